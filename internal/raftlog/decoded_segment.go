package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
)

// decodedSegment is the result of the checks that need no other segment.
type decodedSegment struct {
	SegmentSummary
	// records are those of the valid batches. They refer to entries, and those to data.
	records     []Record
	entries     []RecordEntry
	data        []byte
	hasTornTail bool
	// At most one error is set. batchError describes the first batch that is not valid.
	readError, headerError, batchError error
}

// decodeFile replaces the segment by the one at segmentPath, and reuses its memory.
func (decoded *decodedSegment) decodeFile(fileSystem env.FS, segmentPath string) {
	data, err := readFile(fileSystem, segmentPath, decoded.data)
	*decoded = decodedSegment{records: decoded.records[:0], entries: decoded.entries[:0], data: data, readError: err}
	if err != nil {
		return
	}
	header, offset, err := decodeSegmentHeader(data)
	if err != nil {
		decoded.headerError = err
		return
	}
	decoded.SegmentSummary = SegmentSummary{SegmentHeader: header, FileBytes: int64(len(data)), LowestTimestamp: hlc.MaxTimestamp}
	decoded.batchError = decoded.decodeBatches(offset)
}

// decodeBatches adds the valid batches from offset on.
func (decoded *decodedSegment) decodeBatches(offset int) error {
	record, addRecord := &Record{}, decoded.addRecord
	for {
		batch, payload, isValid := decodeBatch(decoded.data[offset:], decoded.Salt, decoded.FirstSequence+decoded.BatchCount)
		if !isValid {
			break
		}
		if err := decodeRecords(payload, offset+batchHeaderBytes, record, addRecord); err != nil {
			return err
		}
		decoded.BatchCount++
		decoded.LowestTimestamp = min(decoded.LowestTimestamp, batch.lowestTimestamp)
		decoded.lastBatchOffset = int64(offset)
		offset += batchHeaderBytes + len(payload)
	}
	decoded.ValidBytes = int64(offset)
	tail, sequence := decoded.data[offset:], decoded.FirstSequence+decoded.BatchCount
	if decoded.BatchCount == 0 || containsLaterBatch(tail, decoded.Salt, sequence) {
		return fmt.Errorf("%w: batch %d at offset %d was synced, but is invalid", ErrCorruption, sequence, offset)
	}
	decoded.hasTornTail = len(tail) >= 8 && binary.LittleEndian.Uint64(tail) == decoded.Salt
	return nil
}

func (decoded *decodedSegment) addRecord(record *Record) {
	start := len(decoded.entries)
	decoded.entries = append(decoded.entries, record.Entries...)
	decoded.records = append(decoded.records, *record)
	decoded.records[len(decoded.records)-1].Entries = slices.Clip(decoded.entries[start:])
}

// readFile returns the file's contents, in buffer if they fit.
func readFile(fileSystem env.FS, name string, buffer []byte) (data []byte, err error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data = slices.Grow(buffer[:0], int(size))[:size]
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}
