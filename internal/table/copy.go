package table

import "iter"

// WholeBlock is a data block that a merge may copy without encoding it again. It is valid until
// its cursor moves.
type WholeBlock struct{ cursor *Cursor }

// GetWholeBlock succeeds if the last entry of a ModeBulk cursor is the first of a block that lies
// within its span. It refuses a small block, so that merging joins those.
func (cursor *Cursor) GetWholeBlock() (_ WholeBlock, isFound bool) {
	leaf := &cursor.leaf
	return WholeBlock{cursor}, leaf.low == 1 && leaf.high == leaf.getCount() && len(leaf.data) >= blockBytes/2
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
// cursor past them. The block keeps its compression and its filter.
func (writer *Writer) AddBlock(whole WholeBlock) error {
	if writer.levels[0].count > 0 {
		writer.finishBlock(0)
	}
	for entry := range whole.ListEntries(0) {
		writer.collector.addEntry(entry)
	}
	cursor := whole.cursor
	reference, handle := cursor.bulkReference, decodeBlockHandle(cursor.bulkReference.Value)
	start, offset := writer.beginBlock()
	writer.pending = append(writer.pending, cursor.bulkReader.getStoredBlock(handle)[:handle.length-checksumBytes]...)
	writer.pending = appendChecksum(writer.pending, start, writer.id.getChecksumSeed(offset))
	var valueBuffer [512]byte
	reference.Value = append(blockHandle{offset, handle.length}.appendTo(valueBuffer[:0]), reference.Value[blockHandleBytes:]...)
	writer.addReference(0, &reference)
	cursor.leaf.low = cursor.leaf.high
	return writer.err
}
