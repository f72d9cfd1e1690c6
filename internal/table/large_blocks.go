package table

import (
	"sync"

	"github.com/minio/minlz"
)

const (
	// measuredWindowBytes is the unit in which the data blocks of an earlier format are read for their lengths.
	measuredWindowBytes = 256 << 10
	// measuredEntryBytes is the memory of one element of measuredLengths.largeBytes.
	measuredEntryBytes = 32
)

// countLargeBytes returns the decoded length of a data block if the block is large, and otherwise zero. The stored
// length says nothing of it: megabytes of zeros are stored in less than a small block.
func countLargeBytes(decodedBytes int) int64 {
	if decodedBytes <= blockBytes {
		return 0
	}
	return int64(decodedBytes)
}

// measuredLengths holds what the index of format versions 1 and 2 lacks. A subtree is read for it once, at its first sample.
type measuredLengths struct {
	mutex sync.Mutex
	// largeBytes maps the offset of each measured index block, and of each large data block under one, to its childReference.largeBytes.
	// The root has the offset -1.
	largeBytes map[int64]int64
}

// findLargeBytes returns childReference.largeBytes of a child of parent, which has height levels of index blocks.
func (table *Table) findLargeBytes(parent *block, index, height int) (int64, error) {
	measured := table.measured
	if measured == nil {
		return parent.getLargeBytes(index), nil
	}
	measured.mutex.Lock()
	defer measured.mutex.Unlock()
	handle := parent.getChildHandle(index)
	if height > 1 {
		return table.measureSubtree(handle, height-1)
	}
	if _, isMeasured := measured.largeBytes[-1]; !isMeasured && parent == table.root {
		largeBytes, err := table.measureDataBlocks(parent)
		if err != nil {
			return 0, err
		}
		table.recordLargeBytes(-1, largeBytes)
	}
	return measured.largeBytes[handle.offset], nil
}

func (table *Table) measureSubtree(handle blockHandle, height int) (int64, error) {
	largeBytes, isMeasured := table.measured.largeBytes[handle.offset]
	if isMeasured {
		return largeBytes, nil
	}
	parent, err := (&blockReader{}).readBlock(table, handle, true, ReadBlocking)
	if err == nil && height == 1 {
		largeBytes, err = table.measureDataBlocks(parent)
	}
	for index := 0; err == nil && height > 1 && index < parent.getCount(); index++ {
		var childBytes int64
		childBytes, err = table.measureSubtree(parent.getChildHandle(index), height-1)
		largeBytes += childBytes
	}
	if err == nil {
		table.recordLargeBytes(handle.offset, largeBytes)
	}
	return largeBytes, err
}

// measureDataBlocks verifies the children of parent, and takes their lengths from the headers without decoding them.
func (table *Table) measureDataBlocks(parent *block) (totalBytes int64, _ error) {
	var reader blockReader
	end := parent.getChildHandle(parent.getCount() - 1).getEnd()
	for index := range parent.getCount() {
		handle := parent.getChildHandle(index)
		if !reader.containsBlock(handle) {
			extent := blockHandle{handle.offset, max(handle.length, min(measuredWindowBytes, end-handle.offset))}
			if err := reader.fillWindow(table, extent, readOnce); err != nil {
				return 0, err
			} else if !reader.containsBlock(handle) {
				return 0, makeCorruptionError(table.Number, "the block at offset %d has only %d bytes", handle.offset, handle.length)
			}
		}
		payload, encoding, err := verifyStoredBlock(reader.getStoredBlock(handle), table.ID.getChecksumSeed(handle.offset))
		decodedBytes := len(payload)
		if err == nil && encoding == encodingMinLZ {
			decodedBytes, err = minlz.DecodedLen(payload)
		}
		if err != nil {
			return 0, makeCorruptionError(table.Number, "block at offset %d: %v", handle.offset, err)
		}
		if largeBytes := countLargeBytes(decodedBytes); largeBytes != 0 {
			table.recordLargeBytes(handle.offset, largeBytes)
			totalBytes += largeBytes
		}
	}
	return totalBytes, nil
}

func (table *Table) recordLargeBytes(offset, largeBytes int64) {
	table.measured.largeBytes[offset] = largeBytes
	table.pinnedBytes.Add(measuredEntryBytes)
	table.store.memoryBytes.Add(measuredEntryBytes)
}
