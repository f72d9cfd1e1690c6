package shard

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
)

const (
	// pageOverheadBytes is the memory of a cached page without its key and content.
	pageOverheadBytes = 256
	// bytesPerRecentHash makes the cache remember about as many requests as it holds pages.
	bytesPerRecentHash = 8 << 10
)

// PageCache holds the last results of a node's repeated scans, such as the newest rows of a channel.
// It is safe for concurrent use. journal/page-cache.md has the measurements.
type PageCache struct {
	// OnHit, unless it is nil, gets each page that was served from the cache, with the view of its read. The simulation sets it.
	OnHit func(*lsm.View, *pb.ScanRequest, *pb.ScanPage)

	limitBytes    int64
	lastMachineID atomic.Uint64

	// mutex guards the fields below, and is never held while a page is read.
	mutex       sync.Mutex
	pagesByHash map[uint64]*cachedPage
	// evictionQueue is in order of insertion. A page that was used since goes back to its end.
	evictionQueue []*cachedPage
	// recentHashes admits a request on its second arrival, so that one-time scans copy and evict nothing.
	recentHashes []uint32
	stats        PageCacheStats
	// unfinishedCount is the number of counted misses whose reads will be repeated.
	unfinishedCount int
}

// PageCacheStats describes a PageCache. A hit is a scan that read only the changes since the last one.
type PageCacheStats struct {
	Bytes               int64
	HitCount, MissCount uint64
}

// cachedPage belongs to the reader that set isLocked. PageCache.mutex guards the other fields.
type cachedPage struct {
	pageContent
	hash                        uint64
	key                         string
	chargedBytes                int64
	isLocked, isUsed, isEvicted bool
}

// NewPageCache returns a cache that holds at most limitBytes.
func NewPageCache(limitBytes int64) *PageCache {
	return &PageCache{limitBytes: limitBytes, pagesByHash: map[uint64]*cachedPage{}, recentHashes: make([]uint32, 1+limitBytes/bytesPerRecentHash)}
}

// GetStats returns the current size and counters.
func (cache *PageCache) GetStats() PageCacheStats {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.stats
}

// AddMachine makes the scans of machine use the cache. Call it before the first one. A machine shares
// no pages with an earlier one of its shard, which may have another history after a forced recovery.
func (cache *PageCache) AddMachine(machine *Machine) {
	machine.pageCache = cache
	machine.forgetCachedPages()
}

func appendPageKey(key []byte, machineID uint64, request *pb.ScanRequest) []byte {
	shape := uint64(getRowLimit(request)) << 1
	if request.Reverse {
		shape |= 1
	}
	span := request.Span.GetKeySpan()
	key = binary.AppendUvarint(binary.AppendUvarint(key, machineID), shape)
	return append(append(binary.AppendUvarint(key, uint64(len(span.Start))), span.Start...), span.End...)
}

// lockPage returns the page for request, which may be empty, or nil if the caller must scan without one.
func (cache *PageCache) lockPage(machineID uint64, request *pb.ScanRequest, readTimestamp hlc.Timestamp) *cachedPage {
	if cache == nil {
		return nil
	}
	key := appendPageKey(make([]byte, 0, 128), machineID, request)
	hash := xxhash.Sum64(key)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	page := cache.pagesByHash[hash]
	if recent := &cache.recentHashes[hash%uint64(len(cache.recentHashes))]; page == nil && *recent != uint32(hash>>32) {
		*recent = uint32(hash >> 32)
	} else if page == nil {
		page = &cachedPage{hash: hash, key: string(key), isLocked: true}
		cache.pagesByHash[hash], cache.evictionQueue = page, append(cache.evictionQueue, page)
		return page
	} else if !page.isLocked && page.timestamp <= readTimestamp && page.key == string(key) {
		page.isLocked, page.isUsed = true, true
		return page
	}
	cache.countMissLocked()
	return nil
}

// forgetMiss keeps the repetition of an unfinished read from counting as a second request, which would admit its page.
func (cache *PageCache) forgetMiss(machineID uint64, request *pb.ScanRequest) {
	if cache == nil {
		return
	}
	hash := xxhash.Sum64(appendPageKey(make([]byte, 0, 128), machineID, request))
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.recentHashes[hash%uint64(len(cache.recentHashes))] = 0
	cache.unfinishedCount++
}

// countMissLocked omits the repetitions of unfinished reads.
func (cache *PageCache) countMissLocked() {
	if cache.unfinishedCount > 0 {
		cache.unfinishedCount--
	} else {
		cache.stats.MissCount++
	}
}

// unlockPage charges the page's new size, and evicts pages to make space.
func (cache *PageCache) unlockPage(page *cachedPage) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if page.isLocked = false; page.isUpdated {
		cache.stats.HitCount++
	} else {
		cache.countMissLocked()
	}
	if !page.isEvicted {
		size := int64(pageOverheadBytes + len(page.key) + cap(page.data) + 4*cap(page.bounds) + page.compressed.getMemoryBytes())
		cache.stats.Bytes, page.chargedBytes = cache.stats.Bytes+size-page.chargedBytes, size
	}
	for cache.stats.Bytes > cache.limitBytes {
		oldest := cache.evictionQueue[0]
		cache.evictionQueue[0], cache.evictionQueue = nil, cache.evictionQueue[1:]
		if oldest.isUsed {
			oldest.isUsed, cache.evictionQueue = false, append(cache.evictionQueue, oldest)
			continue
		}
		delete(cache.pagesByHash, oldest.hash)
		oldest.isEvicted, cache.stats.Bytes = true, cache.stats.Bytes-oldest.chargedBytes
	}
}

// forgetCachedPages gives the machine an ID under which no page is cached.
func (machine *Machine) forgetCachedPages() {
	if machine.pageCache != nil {
		machine.pageCacheID.Store(machine.pageCache.lastMachineID.Add(1))
	}
}
