package store

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// One request in sampleInterval is sampled, and the last sampleCount samples are kept.
	sampleInterval = 31
	sampleCount    = 64
)

// loadSamples counts a shard's requests and remembers some of their keys.
type loadSamples struct {
	requestCount uint64
	keys         [][]byte
}

func (load *loadSamples) recordRequest(key []byte) {
	if load.requestCount++; load.requestCount%sampleInterval != 0 {
		return
	}
	if len(load.keys) < sampleCount {
		load.keys = append(load.keys, bytes.Clone(key))
		return
	}
	sample := &load.keys[load.requestCount/sampleInterval%sampleCount]
	*sample = append((*sample)[:0], key...)
}

// GetLoadSplitKey returns the shortest key that puts between a third and two thirds of the shard's
// recent requests on each side, or nil if there is none or too few requests were sampled.
func (store *Store) GetLoadSplitKey(id identity.ShardID) []byte {
	local := store.shardsByID[id]
	if local == nil || len(local.load.keys) < sampleCount {
		return nil
	}
	keys := slices.SortedFunc(slices.Values(local.load.keys), bytes.Compare)
	var best []byte
	for distance := range sampleCount / 6 {
		for _, index := range []int{sampleCount/2 - distance, sampleCount/2 + distance} {
			if separator := findSeparator(keys[index-1], keys[index]); separator != nil && (best == nil || len(separator) < len(best)) {
				best = separator
			}
		}
	}
	return bytes.Clone(best)
}

// findSeparator returns the shortest prefix of upper that is above lower, or nil if they are equal.
func findSeparator(lower, upper []byte) []byte {
	for index := range upper {
		if index == len(lower) || lower[index] != upper[index] {
			return upper[:index+1]
		}
	}
	return nil
}

// FindSplitKey calls done with a key that halves the shard's bytes, or nil if there is none.
func (store *Store) FindSplitKey(id identity.ShardID, done func(key []byte)) {
	if target, _ := store.findReplica(id); target != nil {
		done(target.GetMachine().GetTree().FindSplitKey())
	} else {
		done(nil)
	}
}
