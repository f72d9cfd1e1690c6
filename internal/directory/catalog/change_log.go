package catalog

import (
	"iter"
	"sort"

	"github.com/tidwall/btree"
)

// ChangeLog holds the latest value of each key, in the order of their sequence numbers.
// Reading the changes after a sequence costs nothing for the keys that did not change. The zero value is an empty log.
type ChangeLog[Key comparable, Value any] struct {
	ChangeList[Value]
	latest                   map[Key]*change[Value]
	lastSequence, lastSerial uint64
}

// ChangeList is the ordered part of a ChangeLog.
type ChangeList[Value any] struct {
	// changes is indexed by serial number.
	changes btree.Map[uint64, *change[Value]]
}

// change is immutable. Its serial number, which starts at 1, orders the changes that have the same sequence.
type change[Value any] struct {
	sequence, serial uint64
	value            Value
}

// Put reports whether key is new. sequence is at or above every earlier one.
func (log *ChangeLog[Key, Value]) Put(key Key, sequence uint64, value Value) bool {
	if log.latest == nil {
		log.latest = map[Key]*change[Value]{}
	}
	previous := log.latest[key]
	if previous != nil {
		log.changes.Delete(previous.serial)
	}
	log.lastSequence, log.lastSerial = sequence, log.lastSerial+1
	entry := &change[Value]{sequence: sequence, serial: log.lastSerial, value: value}
	log.latest[key] = entry
	log.changes.Load(entry.serial, entry)
	return previous == nil
}

// Remove drops key. GetLastSequence does not decrease.
func (log *ChangeLog[Key, Value]) Remove(key Key) {
	if entry := log.latest[key]; entry != nil {
		log.changes.Delete(entry.serial)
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
func (log *ChangeLog[Key, Value]) GetLastSequence() uint64 { return log.lastSequence }

// TakeSnapshot returns, in constant time, a list that any goroutine may read.
func (log *ChangeLog[Key, Value]) TakeSnapshot() *ChangeList[Value] {
	return &ChangeList[Value]{changes: *log.changes.Copy()}
}

// ListFrom yields the latest values whose sequence is at or above firstSequence.
func (list *ChangeList[Value]) ListFrom(firstSequence uint64) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		list.changes.Ascend(list.findSerial(firstSequence), func(_ uint64, entry *change[Value]) bool { return yield(entry.value) })
	}
}

// findSerial returns a serial number that separates the changes before firstSequence from the others.
func (list *ChangeList[Value]) findSerial(firstSequence uint64) uint64 {
	index := sort.Search(list.changes.Len(), func(index int) bool {
		_, entry, _ := list.changes.GetAt(index)
		return entry.sequence >= firstSequence
	})
	previousSerial, _, _ := list.changes.GetAt(index - 1)
	return previousSerial + 1
}
