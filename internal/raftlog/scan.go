package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
)

// SegmentSummary describes the valid part of a segment file.
type SegmentSummary struct {
	SegmentHeader
	// ValidBytes is the end of the last valid batch. The rest of FileBytes is torn, or left from
	// the file's earlier use.
	ValidBytes, FileBytes int64
	BatchCount            uint64
	LowestTimestamp       hlc.Timestamp
	lastBatchOffset       int64
}

// Summary describes the valid prefix of a log.
type Summary struct {
	Segments []SegmentSummary
	// Corruption is the damage that ends the prefix, or nil. It matches ErrCorruption.
	Corruption error
	// HasTornTail reports that an incomplete batch follows the prefix.
	HasTornTail bool
	// obsoleteNames are the spares and the segments after the prefix, in ascending order.
	obsoleteNames []string
}

// getLastSequence returns the sequence of the last valid batch, or zero.
func (summary *Summary) getLastSequence() uint64 {
	if len(summary.Segments) == 0 {
		return 0
	}
	last := summary.Segments[len(summary.Segments)-1]
	return last.FirstSequence + last.BatchCount - 1
}

// Scan reads the log in directory without changing it, and calls visit for each record of its
// valid prefix. The record and its data are valid only during the call. The error reports failed
// I/O or an unsupported format; damage is reported in the Summary. It ignores the segments that are set aside.
func Scan(fileSystem env.FS, directory string, visit func(segmentNumber uint64, record *Record)) (*Summary, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	generations := splitGenerations(names)
	return scanGeneration(fileSystem, directory, generations[len(generations)-1], visit)
}

func scanGeneration(fileSystem env.FS, directory string, scanned generation, visit func(uint64, *Record)) (_ *Summary, err error) {
	summary := &Summary{}
	var data []byte
	for _, name := range scanned.names {
		number, isSegment := parseFileName(name, segmentSuffix)
		if _, isSpare := parseFileName(name, spareSuffix); isSpare || isSegment && summary.Corruption != nil {
			summary.obsoleteNames = append(summary.obsoleteNames, name)
			continue
		}
		if !isSegment {
			continue
		}
		segmentPath, segmentCount := path.Join(directory, name), len(summary.Segments)
		if data, err = readFile(fileSystem, segmentPath, data); err != nil {
			return nil, err
		}
		if err := summary.scanSegment(number, data, visit); errors.Is(err, ErrCorruption) {
			summary.Corruption = fmt.Errorf("read %s: %w", segmentPath, err)
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", segmentPath, err)
		}
		if len(summary.Segments) == segmentCount {
			summary.obsoleteNames = append(summary.obsoleteNames, name)
		}
	}
	summary.HasTornTail = summary.HasTornTail && summary.Corruption == nil
	return summary, nil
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

// scanSegment visits the valid batches of a segment, and adds it to the summary if it has any.
func (summary *Summary) scanSegment(number uint64, data []byte, visit func(uint64, *Record)) error {
	header, offset, err := decodeSegmentHeader(data)
	if err != nil {
		return err
	}
	if header.Number != number {
		return fmt.Errorf("%w: the header has segment number %d", ErrCorruption, header.Number)
	}
	if count := len(summary.Segments); count > 0 {
		previousNumber, lastSequence := summary.Segments[count-1].Number, summary.getLastSequence()
		if number != previousNumber+1 || header.FirstSequence != lastSequence+1 {
			return fmt.Errorf("%w: it starts with batch %d, but segment %d ends with batch %d",
				ErrCorruption, header.FirstSequence, previousNumber, lastSequence)
		}
	}
	segment := SegmentSummary{SegmentHeader: header, FileBytes: int64(len(data)), LowestTimestamp: hlc.MaxTimestamp}
	record := &Record{}
	for {
		batch, payload, isValid := decodeBatch(data[offset:], header.Salt, header.FirstSequence+segment.BatchCount)
		if !isValid {
			break
		}
		if err := decodeRecords(payload, offset+batchHeaderBytes, record, func(record *Record) { visit(number, record) }); err != nil {
			return err
		}
		segment.BatchCount++
		segment.LowestTimestamp = min(segment.LowestTimestamp, batch.lowestTimestamp)
		segment.lastBatchOffset = int64(offset)
		offset += batchHeaderBytes + len(payload)
	}
	segment.ValidBytes = int64(offset)
	if segment.BatchCount > 0 {
		summary.Segments = append(summary.Segments, segment)
	}
	tail, sequence := data[offset:], header.FirstSequence+segment.BatchCount
	if segment.BatchCount == 0 || containsLaterBatch(tail, header.Salt, sequence) {
		return fmt.Errorf("%w: batch %d at offset %d was synced, but is invalid", ErrCorruption, sequence, offset)
	}
	summary.HasTornTail = len(tail) >= 8 && binary.LittleEndian.Uint64(tail) == header.Salt
	return nil
}
