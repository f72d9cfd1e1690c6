// Package rowblock encodes the writes in a backup's files and in a restore's log entries.
// docs/internals/formats/repository.md specifies the encoding.
package rowblock

import (
	"encoding/binary"
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Kind is the operation of a Record.
type Kind uint8

// The kinds. Their values are stored.
const (
	Put Kind = iota
	Delete
	RangeDelete
)

const (
	headerBytes = 15
	// hasOriginFlag is added to the kind if the origin differs from the commit timestamp.
	hasOriginFlag = 0x80
)

// Record is one write. A RangeDelete has its span's start as Key, its span's end as Value, and its cutoff as Origin.
type Record struct {
	Kind       Kind
	Key, Value []byte
	// Origin equals Commit in a Delete, and in a Put that no load has stored.
	Origin, Commit hlc.Timestamp
}

// MakeRangeDelete returns the record of source, without its request ID.
func MakeRangeDelete(source tombstone.Tombstone) *Record {
	return &Record{Kind: RangeDelete, Key: source.Span.Start, Value: source.Span.End, Origin: source.Cutoff, Commit: source.Commit}
}

// GetTombstone reverses MakeRangeDelete. The result aliases the record's keys.
func (record *Record) GetTombstone() tombstone.Tombstone {
	return tombstone.Tombstone{
		Span: keyspan.Span{Start: record.Key, End: record.Value}, RuleVersion: tombstone.CurrentRuleVersion,
		Cutoff: record.Origin, Commit: record.Commit,
	}
}

// AppendRecord appends the encoding of record to block.
func AppendRecord(block []byte, record *Record) []byte {
	block = binary.LittleEndian.AppendUint16(block, uint16(len(record.Key)))
	block = binary.LittleEndian.AppendUint32(block, uint32(len(record.Value)))
	block = binary.LittleEndian.AppendUint64(block, uint64(record.Commit))
	if record.Origin == record.Commit {
		block = append(block, byte(record.Kind))
	} else {
		block = binary.LittleEndian.AppendUint64(append(block, byte(record.Kind)|hasOriginFlag), uint64(record.Origin))
	}
	return append(append(block, record.Key...), record.Value...)
}

// VisitRecords passes each record of block to visit, and stops at a malformed one. Keys and values alias block.
func VisitRecords(block []byte, visit func(*Record)) error {
	var record Record
	for remaining := block; len(remaining) > 0; visit(&record) {
		offset := len(block) - len(remaining)
		remaining = cutRecord(remaining, &record)
		if remaining == nil {
			return fmt.Errorf("the record at offset %d of a block of %d bytes is malformed", offset, len(block))
		}
	}
	return nil
}

// cutRecord decodes the first record of block, and returns the rest, or nil if the record is malformed.
func cutRecord(block []byte, record *Record) []byte {
	if len(block) < headerBytes {
		return nil
	}
	keyBytes, valueBytes := int(binary.LittleEndian.Uint16(block)), int(binary.LittleEndian.Uint32(block[2:]))
	kind, keyOffset, originOffset := Kind(block[14]&^hasOriginFlag), headerBytes, 6
	if block[14]&hasOriginFlag != 0 {
		keyOffset, originOffset = headerBytes+8, headerBytes
	}
	valueOffset, size := keyOffset+keyBytes, keyOffset+keyBytes+valueBytes
	if kind > RangeDelete || keyBytes == 0 && kind != RangeDelete || size > len(block) {
		return nil
	}
	*record = Record{
		Kind: kind, Key: block[keyOffset:valueOffset:valueOffset], Value: block[valueOffset:size:size],
		Commit: hlc.Timestamp(binary.LittleEndian.Uint64(block[6:])), Origin: hlc.Timestamp(binary.LittleEndian.Uint64(block[originOffset:])),
	}
	if record.Origin == 0 || record.Origin > record.Commit {
		return nil
	}
	return block[size:]
}

// CutRecords divides block after the record with which it reaches minBytes or maxCount records.
func CutRecords(block []byte, minBytes, maxCount int) (first, remaining []byte) {
	var record Record
	for remaining = block; len(remaining) > 0 && len(block)-len(remaining) < minBytes && maxCount > 0; maxCount-- {
		remaining = cutRecord(remaining, &record)
	}
	return block[:len(block)-len(remaining)], remaining
}
