package table

import "iter"

// WholeBlock is a data block that a merge may copy without encoding it again. It is valid until
// its cursor moves.
type WholeBlock struct{ cursor *Cursor }

// GetWholeBlock succeeds if the last entry of a ModeBulk cursor is the first of a block that lies
// within its span. It refuses a small block, so that merging joins those.
func (cursor *Cursor) GetWholeBlock() (_ WholeBlock, isFound bool) {
	leaf := &cursor.leaf
	return WholeBlock{cursor}, leaf.low == 1 && leaf.high == leaf.getCount() && len(leaf.data) >= blockBytes/2 && !cursor.table.Number.IsClone()
}

// GetTable returns the table that holds the block.
func (whole WholeBlock) GetTable() *Table { return whole.cursor.table }

// GetLastKey returns the block's highest key.
func (whole WholeBlock) GetLastKey() []byte {
	return whole.cursor.leaf.getKey(whole.cursor.leaf.high - 1)
}

// ListEntries yields the entries from firstIndex on. Each is valid until the next.
func (whole WholeBlock) ListEntries(firstIndex int) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var entry Entry
		for index := firstIndex; index < whole.cursor.leaf.high; index++ {
			if entry.DecodeRecord(whole.cursor.leaf.getRecord(index)); !yield(&entry) {
				return
			}
		}
	}
}

// AddBlock appends the entries of whole, which must sort after the previous one, and moves its
// cursor past them. The block keeps its compression.
func (writer *Writer) AddBlock(whole WholeBlock) error {
	writer.addStoredBlock(whole.cursor.leaf.data, func() blockHandle { return writer.storeEncodedBlock(whole.takeEncodedBlock()) })
	return writer.err
}

// GetSizes returns the block's length in its file, and that of its records.
func (whole WholeBlock) GetSizes() (storedBytes, recordBytes int) {
	return int(whole.cursor.bulkHandle.length), len(whole.cursor.leaf.data)
}

// takeEncodedBlock returns the stored block without its checksum, and moves the cursor past it.
func (whole WholeBlock) takeEncodedBlock() []byte {
	cursor := whole.cursor
	stored := cursor.dataReader.getStoredBlock(cursor.bulkHandle)
	cursor.leaf.low = cursor.leaf.high
	return stored[:len(stored)-checksumBytes]
}

// GetTable returns the table of an open cursor.
func (cursor *Cursor) GetTable() *Table { return cursor.table }
