package table

import (
	"slices"
	"sync/atomic"
)

// blockReader reads blocks through a reusable window of one file.
type blockReader struct {
	window       []byte
	windowOffset int64
	offsets      []uint32
}

// resetWindow empties the window. It drops a large one, which a block may alias.
func (reader *blockReader) resetWindow() {
	if reader.window = reader.window[:0]; cap(reader.window) > maxReusedBytes {
		reader.window = nil
	}
}

func (reader *blockReader) containsBlock(handle blockHandle) bool {
	return blockHandle{reader.windowOffset, int64(len(reader.window))}.containsBlock(handle)
}

// fillWindow reads extent, which holds whole blocks.
func (reader *blockReader) fillWindow(table *Table, extent blockHandle, mode ReadMode) (err error) {
	if !(blockHandle{0, table.Length}).containsBlock(extent) {
		return makeCorruptionError(table.Number, "a block of %d bytes at offset %d is outside the file", extent.length, extent.offset)
	}
	reader.resetWindow()
	reader.window, reader.windowOffset = slices.Grow(reader.window, int(extent.length))[:extent.length], extent.offset
	if mode != readOnce && table.index.containsBlock(extent) {
		err = table.copyIndexBlock(reader.window, extent.offset, mode)
	} else {
		err = table.readAt(reader.window, extent.offset, mode)
	}
	if err != nil {
		reader.resetWindow()
	}
	return err
}

// fillBlock decodes a block into destination, whose data it reuses. destination.offsets is valid until the next call.
func (reader *blockReader) fillBlock(destination *block, table *Table, handle blockHandle, isIndex bool, mode ReadMode) (err error) {
	if !reader.containsBlock(handle) {
		if err := reader.fillWindow(table, handle, mode); err != nil {
			return err
		}
	}
	checksumSeed := table.ID.getChecksumSeed(handle.offset)
	if destination.data, err = decodeStoredBlock(destination.data, reader.getStoredBlock(handle), checksumSeed); err == nil {
		err = destination.findOffsets(reader.offsets[:0], isIndex)
		reader.offsets = destination.offsets
	}
	if err != nil {
		return makeCorruptionError(table.Number, "block at offset %d: %v", handle.offset, err)
	}
	table.translateBlock(destination, isIndex)
	return nil
}

// getStoredBlock returns a block that is within the window.
func (reader *blockReader) getStoredBlock(handle blockHandle) []byte {
	return reader.window[handle.offset-reader.windowOffset:][:handle.length]
}

// readBlock returns a new block, ready to be cached.
func (reader *blockReader) readBlock(table *Table, handle blockHandle, isIndex bool, mode ReadMode) (*block, error) {
	if !reader.containsBlock(handle) { // The first attempt of a cold read allocates nothing.
		if err := reader.fillWindow(table, handle, mode); err != nil {
			return nil, err
		}
	}
	loaded := &block{}
	if err := reader.fillBlock(loaded, table, handle, isIndex, mode); err != nil {
		return nil, err
	}
	loaded.offsets = slices.Clone(loaded.offsets)
	loaded.computeHeads()
	if isIndex {
		loaded.children = make([]atomic.Pointer[block], loaded.getCount())
	}
	return loaded, nil
}
