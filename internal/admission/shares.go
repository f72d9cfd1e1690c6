package admission

// Shares bounds the requests that a node forwards at once. It refuses first those of the key prefix, and then those of the shard,
// that hold the most, so that one slow key or shard leaves slots for all others.
type Shares struct {
	// Limit bounds the sum of the weights. One prefix gets at most a third of it and one more weight, and one shard half.
	Limit int

	usedCount                 int
	prefixCounts, shardCounts map[uint64]int
}

// Slot is a request's part of Shares.
type Slot struct {
	prefix, shardID uint64
	weight          int
}

// TryAcquire returns the slot of a request for key, which the shard with shardID holds.
func (shares *Shares) TryAcquire(key []byte, shardID uint64, weight int) (slot Slot, isAcquired bool) {
	first, second := HashPrefixes(key)
	slot = Slot{prefix: first*31 + second, shardID: shardID, weight: weight}
	if freeCount := shares.Limit - shares.usedCount; 2*shares.prefixCounts[slot.prefix] >= freeCount || shares.shardCounts[shardID] >= freeCount {
		return slot, false
	}
	if shares.prefixCounts == nil {
		shares.prefixCounts, shares.shardCounts = map[uint64]int{}, map[uint64]int{}
	}
	shares.addSlots(slot, weight)
	return slot, true
}

// Release returns an acquired slot.
func (shares *Shares) Release(slot Slot) { shares.addSlots(slot, -slot.weight) }

func (shares *Shares) addSlots(slot Slot, count int) {
	addCount := func(counts map[uint64]int, key uint64) {
		if counts[key] += count; counts[key] == 0 {
			delete(counts, key)
		}
	}
	shares.usedCount += count
	addCount(shares.prefixCounts, slot.prefix)
	addCount(shares.shardCounts, slot.shardID)
}
