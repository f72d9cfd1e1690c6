package table

import (
	"sync"
	"sync/atomic"
)

const (
	// Eviction leaves the newest 1/probationDivisor of the blocks in probation.
	probationDivisor = 4
	// One in admissionInterval passes probation without a hit, so that a cyclic working set displaces an old one.
	admissionInterval = 64
)

// blockCache bounds the memory of the cached blocks. It first evicts those that had no hit during their
// probation, so that a long scan displaces little, and then in CLOCK order.
//
// It has no lookup table: a cached block hangs in a slot of its parent, so a hit is one atomic
// load. Readers pin nothing, because an evicted block lives until the garbage collector frees it.
type blockCache struct {
	capacityBytes int64
	// Other users of sharedBytes, which includes usedBytes, lower the capacity to no less than minCapacityBytes.
	sharedBytes      *atomic.Int64
	minCapacityBytes int64
	missCount        atomic.Int64

	mutex     sync.Mutex
	blocks    []*block
	hand      int
	usedBytes int64
	// probation holds the slots of the newest blocks, oldest first. Some may have been evicted.
	probation   []*atomic.Pointer[block]
	unusedCount int
}

func (current *block) markReferenced() {
	if !current.isReferenced.Load() {
		current.isReferenced.Store(true)
	}
}

func (cache *blockCache) acceptsSize(byteCount int64) bool { return byteCount <= cache.capacityBytes/4 }

func (cache *blockCache) addUsedBytes(delta int64) {
	cache.usedBytes += delta
	cache.sharedBytes.Add(delta)
}

// addBlock caches loaded in slot, unless the slot is taken or the block is too large.
func (cache *blockCache) addBlock(slot *atomic.Pointer[block], loaded *block) {
	cache.missCount.Add(1)
	size := loaded.getMemoryBytes()
	if !cache.acceptsSize(size) {
		return
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if slot.Load() != nil {
		return
	}
	cache.reserveLocked(size)
	loaded.slot, loaded.cacheIndex = slot, len(cache.blocks)
	cache.blocks = append(cache.blocks, loaded)
	cache.addUsedBytes(size)
	slot.Store(loaded)
	for cache.probation = append(cache.probation, slot); len(cache.probation) > len(cache.blocks); {
		cache.endProbationLocked()
	}
}

// reserveLocked evicts blocks until size more bytes fit.
func (cache *blockCache) reserveLocked(size int64) {
	for len(cache.blocks) > 0 && cache.usedBytes+size > cache.minCapacityBytes && cache.sharedBytes.Load()+size > cache.capacityBytes {
		if len(cache.probation) > len(cache.blocks)/probationDivisor {
			if oldest := cache.endProbationLocked(); oldest != nil && !oldest.isReferenced.Load() {
				if cache.unusedCount++; cache.unusedCount%admissionInterval != 0 {
					cache.evictLocked(oldest)
				}
			}
			continue
		}
		cache.hand = (cache.hand + 1) % len(cache.blocks)
		if candidate := cache.blocks[cache.hand]; !candidate.isReferenced.Swap(false) {
			cache.evictLocked(candidate)
		}
	}
}

// endProbationLocked returns the oldest block in probation, or nil if that was evicted.
func (cache *blockCache) endProbationLocked() *block {
	slot := cache.probation[0]
	cache.probation[0], cache.probation = nil, cache.probation[1:]
	return slot.Load()
}

// evictLocked removes a cached block and its descendants, which no reader could find again.
func (cache *blockCache) evictLocked(evicted *block) {
	cache.evictChildrenLocked(evicted)
	lastIndex := len(cache.blocks) - 1
	moved := cache.blocks[lastIndex]
	moved.cacheIndex = evicted.cacheIndex
	cache.blocks[moved.cacheIndex], cache.blocks[lastIndex] = moved, nil
	cache.blocks = cache.blocks[:lastIndex]
	cache.addUsedBytes(-evicted.getMemoryBytes())
	evicted.slot.Store(nil)
	evicted.slot = nil
}

func (cache *blockCache) evictChildrenLocked(parent *block) {
	for index := range parent.children {
		if child := parent.children[index].Load(); child != nil {
			cache.evictLocked(child)
		}
	}
}

// evictSlots takes the mutex once for each slot, so that readers do not wait for all.
func (cache *blockCache) evictSlots(slots []atomic.Pointer[block]) {
	for index := range slots {
		cache.mutex.Lock()
		if child := slots[index].Load(); child != nil {
			cache.evictLocked(child)
		}
		cache.mutex.Unlock()
	}
}

func (cache *blockCache) getUsedBytes() int64 {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.usedBytes
}
