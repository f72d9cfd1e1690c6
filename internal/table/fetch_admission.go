package table

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Most data on the disk is read once, so each cache admits it only when it is needed again. Its first fetch is decoded into
// transient blocks, and its second into the block cache. A third read goes through the kernel's page cache. See journal/direct-reads.md.
const maxDirectFetchCount = 2

// recentFetches is a lossy map from extents to how often they were fetched. It covers about 1 GB of them.
// Each element is a hash, with the count in its low bits.
type recentFetches [1 << recentFetchBits]atomic.Uint32

const recentFetchBits, fetchCountMask = 16, 3

func (recent *recentFetches) locateExtent(number Number, extent blockHandle) (element *atomic.Uint32, tag uint32) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash := (uint64(number)*oddMultiplier ^ uint64(extent.offset)) * oddMultiplier
	return &recent[hash>>(64-recentFetchBits)], uint32(hash>>recentFetchBits) &^ fetchCountMask
}

func (recent *recentFetches) countFetches(number Number, extent blockHandle) uint32 {
	element, tag := recent.locateExtent(number, extent)
	if count := element.Load() ^ tag; count <= fetchCountMask {
		return count
	}
	return 0
}

func (recent *recentFetches) addFetch(number Number, extent blockHandle) (priorCount uint32) {
	priorCount = recent.countFetches(number, extent)
	element, tag := recent.locateExtent(number, extent)
	element.Store(tag | min(priorCount+1, maxDirectFetchCount))
	return priorCount
}

// transientBlock is a data block that belongs to one Fetches.
type transientBlock struct {
	block
	table  *Table
	handle blockHandle
}

var transientBlockPool = sync.Pool{New: func() any { return &transientBlock{} }}

func (transient *transientBlock) release() {
	if transient.table = nil; cap(transient.data) <= maxResidentReadBytes {
		transientBlockPool.Put(transient)
	}
}

// decodeTransient returns the data block at handle, which is within the fetched extent.
func (request *fetch) decodeTransient(handle blockHandle) (*block, error) {
	fetches := request.owner
	isEqual := func(other *transientBlock) bool { return other.table == request.table && other.handle == handle }
	if index := slices.IndexFunc(fetches.transientBlocks, isEqual); index >= 0 {
		return &fetches.transientBlocks[index].block, nil
	}
	transient := transientBlockPool.Get().(*transientBlock)
	reader := blockReader{window: request.Buffer, windowOffset: request.Offset, offsets: transient.offsets}
	if err := reader.fillBlock(&transient.block, request.table, handle, false, ReadBlocking); err != nil {
		return nil, err
	}
	fetches.chargeBytes(request.table, cap(transient.data))
	transient.table, transient.handle, fetches.transientBlocks = request.table, handle, append(fetches.transientBlocks, transient)
	return &transient.block, nil
}
