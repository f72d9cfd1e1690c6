package table

import (
	"sync"
	"sync/atomic"
)

// blockCache bounds the memory of the cached blocks, with CLOCK eviction.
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
}

// reserveLocked evicts blocks until size more bytes fit.
func (cache *blockCache) reserveLocked(size int64) {
	for len(cache.blocks) > 0 && cache.usedBytes+size > cache.minCapacityBytes && cache.sharedBytes.Load()+size > cache.capacityBytes {
		cache.hand = (cache.hand + 1) % len(cache.blocks)
		if candidate := cache.blocks[cache.hand]; !candidate.isReferenced.Swap(false) {
			cache.evictLocked(candidate)
		}
	}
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
