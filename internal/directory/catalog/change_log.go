package catalog

import (
	"cmp"
	"iter"
	"slices"
)

// ChangeLog holds the latest value of each key, in the order of their sequence numbers.
// Reading the changes after a sequence costs nothing for the keys that did not change.
type ChangeLog[Key comparable, Value any] struct {
	latest  map[Key]*change[Value]
	changes []*change[Value]
}

type change[Value any] struct {
	sequence     uint64
	value        Value
	isSuperseded bool
}

// Put reports whether key is new. sequence is at or above every earlier one.
func (log *ChangeLog[Key, Value]) Put(key Key, sequence uint64, value Value) bool {
	if log.latest == nil {
		log.latest = map[Key]*change[Value]{}
	}
	previous := log.latest[key]
	if previous != nil {
		*previous = change[Value]{sequence: previous.sequence, isSuperseded: true}
	}
	log.latest[key] = &change[Value]{sequence: sequence, value: value}
	log.changes = append(log.changes, log.latest[key])
	if len(log.changes) > 2*len(log.latest) {
		log.changes = slices.DeleteFunc(log.changes, func(entry *change[Value]) bool { return entry.isSuperseded })
	}
	return previous == nil
}

// Remove drops key. GetLastSequence does not decrease.
func (log *ChangeLog[Key, Value]) Remove(key Key) {
	if entry := log.latest[key]; entry != nil {
		*entry = change[Value]{sequence: entry.sequence, isSuperseded: true}
		delete(log.latest, key)
	}
}

// Get returns the latest value of key, or the zero value.
func (log *ChangeLog[Key, Value]) Get(key Key) (value Value) {
	if entry := log.latest[key]; entry != nil {
		return entry.value
	}
	return value
}

// GetSequence returns the sequence of the latest value of a key that the log has.
func (log *ChangeLog[Key, Value]) GetSequence(key Key) uint64 { return log.latest[key].sequence }

// GetLastSequence returns the highest sequence, or zero if the log is empty.
func (log *ChangeLog[Key, Value]) GetLastSequence() uint64 {
	if len(log.changes) == 0 {
		return 0
	}
	return log.changes[len(log.changes)-1].sequence
}

// ListFrom yields the latest values whose sequence is at or above firstSequence.
func (log *ChangeLog[Key, Value]) ListFrom(firstSequence uint64) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		first, _ := slices.BinarySearchFunc(log.changes, firstSequence, func(entry *change[Value], sequence uint64) int {
			return cmp.Compare(entry.sequence, sequence)
		})
		for _, entry := range log.changes[first:] {
			if !entry.isSuperseded && !yield(entry.value) {
				return
			}
		}
	}
}
