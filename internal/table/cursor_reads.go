package table

const (
	// maxWindowBytes bounds a read of several blocks.
	maxWindowBytes = 256 << 10
	// A read may pass over maxWindowGapBytes, such as a filter block. Neighbors in a revision can be far apart.
	maxWindowGapBytes = 32 << 10
	// A scan first reads the blocks of a page of 50 messages, and then twice as many each time.
	minWindowBlockCount, maxWindowBlockCount = 3, 256
	// From this count on, it also has the disk read ahead.
	readaheadBlockCount = 24
	maxReadaheadBytes   = 4 * maxWindowBytes
)

// SetReadMode applies mode to a cursor that was just opened, other than in ModeBulk.
func (cursor *Cursor) SetReadMode(mode ReadMode) {
	if cursor.mode != ModeBulk {
		cursor.readMode = mode
	}
}

// DescribeReads reports whether a scan has read a data block of its table from the file, and whether the first was on the disk only.
func (cursor *Cursor) DescribeReads() (hasReadFile, hasWaited bool) {
	return cursor.windowBlockCount > 0 || cursor.hasWaited, cursor.hasWaited
}

// SeekTogether moves the cursors of a scan that were just opened down their tables, so that their CPU cache misses
// and their disk reads overlap. It ignores closed cursors. Calling it is optional. Its only error is ErrWouldBlock.
func SeekTogether(cursors []Cursor) error {
	descendCachedBlocks(cursors)
	err := readFirstBlocks(cursors)
	if err == nil && resumeInterleavedCursors(cursors) {
		err = readFirstBlocks(cursors)
	}
	return err
}

func readFirstBlocks(cursors []Cursor) error {
	for isWaiting := true; isWaiting; {
		isWaiting = false
		for index := range cursors {
			for cursor := &cursors[index]; cursor.needsFileRead() && !cursor.deferFirstBlock(); {
				if !cursor.tryEnterChild() {
					isWaiting = true
					break
				}
			}
		}
		for index := 0; isWaiting && index < len(cursors); index++ {
			if cursor := &cursors[index]; cursor.needsFileRead() {
				if !cursor.readMode.IsBlocking() {
					return ErrWouldBlock
				}
				cursor.enterNextBlock()
			}
		}
	}
	return nil
}

// needsFileRead reports whether a scan has yet to reach its first data block.
func (cursor *Cursor) needsFileRead() bool {
	if len(cursor.path) == 0 || cursor.leaf.block != nil || cursor.isDeferred {
		return false
	}
	parent := &cursor.path[len(cursor.path)-1]
	return parent.low < parent.high && !cursor.isChildHidden(parent.block, parent.peekIndex(cursor.mode == ModeReverse))
}

// tryEnterChild enters the next child, or has the disk start to read it. The blocking read reports any error.
func (cursor *Cursor) tryEnterChild() (isEntered bool) {
	parent := &cursor.path[len(cursor.path)-1]
	low, high := parent.low, parent.high
	index := parent.takeIndex(cursor.mode == ModeReverse)
	mode := cursor.readMode
	if mode.IsBlocking() {
		mode.access = accessStarting
	}
	child, err := cursor.loadChild(parent, index, mode)
	if err != nil {
		if parent.low, parent.high = low, high; len(cursor.path) == cursor.table.height && !mode.IsCached() {
			cursor.hasWaited = true
		}
		return false
	}
	cursor.descent = parent.makeDescent(child, index)
	cursor.enterBlock()
	return true
}

// loadChild returns the child that the last block of the path has just taken.
func (cursor *Cursor) loadChild(parent *blockRange, index int, mode ReadMode) (*block, error) {
	// Bulk reads go to the file, so that they find its corruption while the cache still hides it.
	if child := parent.children[index].Load(); child != nil && cursor.mode != ModeBulk {
		child.markReferenced()
		return child, nil
	}
	var child *block
	var err error
	var fetched *fetch
	if len(cursor.path) == cursor.table.height {
		fetched = mode.fetches.findRead(cursor.table, parent.getChildHandle(index))
	}
	if fetched != nil {
		child, err = cursor.decodeFetchedChild(fetched, parent.getChildHandle(index), mode)
	} else {
		child, err = cursor.decodeChild(parent, index, mode)
	}
	if err != nil {
		return nil, err
	}
	// In format version 1, a block that remains from the file's previous table has a valid checksum.
	if cursor.table.ID == 0 && !parent.describesChild(index, child) {
		offset := parent.getChildHandle(index).offset
		return nil, makeCorruptionError(cursor.table.Number, "the block at offset %d does not match its index record", offset)
	}
	if cursor.filter != nil {
		cursor.filter.ExcessWork += len(child.data) / BytesPerWork
		cursor.filter.LoadingWork += len(child.data) / BytesPerWork
	}
	if cursor.mode != ModeBulk && (fetched == nil || fetched.priorCount > 0) {
		parent.markReferenced() // Its eviction would take its children with it.
		cursor.table.store.cache.addBlock(&parent.children[index], child)
	}
	return child, nil
}

// decodeFetchedChild returns the data block at handle. It reads no window, because the next blocks may not have been fetched.
func (cursor *Cursor) decodeFetchedChild(fetched *fetch, handle blockHandle, mode ReadMode) (*block, error) {
	if cursor.windowBlockCount, cursor.hasWaited = max(cursor.windowBlockCount, minWindowBlockCount), true; fetched.priorCount == 0 {
		return fetched.decodeTransient(handle)
	}
	return cursor.dataReader.readBlock(cursor.table, handle, false, mode)
}

func (cursor *Cursor) decodeChild(parent *blockRange, index int, mode ReadMode) (*block, error) {
	handle, table := parent.getChildHandle(index), cursor.table
	if len(cursor.path) < table.height {
		return cursor.indexReader.readBlock(table, handle, true, mode)
	}
	if !cursor.dataReader.containsBlock(handle) {
		if err := cursor.fillDataWindow(parent, index, mode); err != nil {
			return nil, err
		}
	}
	if cursor.mode != ModeBulk {
		return cursor.dataReader.readBlock(table, handle, false, mode)
	}
	if cursor.bulkHandle = handle; cursor.bulkBlock == nil {
		cursor.bulkBlock = &block{}
	}
	return cursor.bulkBlock, cursor.dataReader.fillBlock(cursor.bulkBlock, table, handle, false, mode)
}

// fillDataWindow reads the data block at index, and some of the span's next ones, in one request.
func (cursor *Cursor) fillDataWindow(parent *blockRange, index int, mode ReadMode) error {
	blockCount := min(max(2*cursor.windowBlockCount, minWindowBlockCount), maxWindowBlockCount)
	switch cursor.mode {
	case ModeGet:
		blockCount = 1
	case ModeBulk:
		blockCount = maxWindowBlockCount
	}
	window, isLast := cursor.selectWindow(parent, index, blockCount)
	if cursor.mode == ModeBulk && !isLast && !cursor.table.IsRevision() {
		window.length = max(window.length, min(maxWindowBytes, cursor.table.Length-window.offset))
	}
	if err := cursor.dataReader.fillWindow(cursor.table, window, mode); err != nil {
		return err
	}
	cursor.windowBlockCount = blockCount
	if mode.IsBlocking() && blockCount >= readaheadBlockCount && !isLast {
		start, length := window.getEnd(), min(int64(blockCount)*blockBytes, maxReadaheadBytes)
		if cursor.mode == ModeReverse {
			start = max(window.offset-length, 0)
		}
		cursor.table.store.files.startReadahead(cursor.table.Number, start, length)
	}
	return nil
}

// selectWindow returns the extent of at most blockCount children from index on, in the cursor's direction.
// isLast is set if the span ends within them.
func (cursor *Cursor) selectWindow(parent *blockRange, index, blockCount int) (window blockHandle, isLast bool) {
	step, hasBound := 1, parent.endIndex >= 0
	if cursor.mode == ModeReverse {
		step, hasBound = -1, parent.startIndex >= 0
	}
	window = parent.getChildHandle(index)
	for index += step; blockCount > 1 && parent.low <= index && index < parent.high; index, blockCount = index+step, blockCount-1 {
		added := parent.getChildHandle(index)
		start, end := min(window.offset, added.offset), max(window.getEnd(), added.getEnd())
		if end-start > min(maxWindowBytes, window.length+added.length+maxWindowGapBytes) {
			break
		}
		window = blockHandle{start, end - start}
	}
	return window, hasBound && (index < parent.low || index >= parent.high)
}
