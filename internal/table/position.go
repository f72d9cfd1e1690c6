package table

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// Position names a record of one revision of a table. The zero value names none.
type Position struct{ BlockOffset, BlockLength, RecordIndex uint64 }

// FindFirstKey returns a copy of the table's lowest key in span, and the position of one of its records. The key is nil if there is none.
func (table *Table) FindFirstKey(span keyspan.Span) ([]byte, Position, error) {
	var cursor Cursor
	cursor.Open(table, span, ModeBulk)
	defer cursor.Close()
	entry := cursor.Next()
	if entry == nil {
		return nil, Position{}, cursor.GetError()
	}
	handle := cursor.bulkHandle
	return append([]byte{}, entry.Key...), Position{uint64(handle.offset), uint64(handle.length), uint64(cursor.leaf.getTakenIndex(false))}, nil
}

// ReadKey returns the key at a position that FindFirstKey has returned.
func (table *Table) ReadKey(position Position) ([]byte, error) {
	leaf, err := (&blockReader{}).readBlock(table, blockHandle{int64(position.BlockOffset), int64(position.BlockLength)}, false, readOnce)
	if err != nil {
		return nil, err
	}
	if position.RecordIndex >= uint64(leaf.getCount()) {
		return nil, makeCorruptionError(table.Number, "the block at offset %d has %d records, and none at index %d",
			position.BlockOffset, leaf.getCount(), position.RecordIndex)
	}
	return bytes.Clone(leaf.getKey(int(position.RecordIndex))), nil
}
