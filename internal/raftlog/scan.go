package raftlog

import (
	"errors"
	"fmt"
	"path"
	"sync"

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
	visitRecords := func(segmentNumber uint64, records []Record) {
		for index := range records {
			visit(segmentNumber, &records[index])
		}
	}
	return scanner{fileSystem: fileSystem, directory: directory, visitRecords: visitRecords}.scanGeneration(generations[len(generations)-1])
}

// scanner reads the segments of one directory.
type scanner struct {
	fileSystem env.FS
	directory  string
	// workerCount is the number of segments that are decoded at once. Above one, each has a goroutine.
	workerCount int
	// prepareRecords, if not nil, receives a segment's records on the goroutine that decoded them.
	prepareRecords func([]Record)
	// visitRecords receives the records of each segment of the valid prefix, in order. They are valid only during the call.
	visitRecords func(segmentNumber uint64, records []Record)
}

func (scanner scanner) scanGeneration(scanned generation) (*Summary, error) {
	summary, unreadNumbers := &Summary{}, scanned.listSegmentNumbers()
	buffers := make([]decodedSegment, max(scanner.workerCount, 1))
	var pending []decodedSegment
	for _, name := range scanned.names {
		number, isSegment := parseFileName(name, segmentSuffix)
		if _, isSpare := parseFileName(name, spareSuffix); isSpare || isSegment && summary.Corruption != nil {
			summary.obsoleteNames = append(summary.obsoleteNames, name)
			continue
		}
		if !isSegment {
			continue
		}
		if len(pending) == 0 {
			pending = buffers[:min(len(buffers), len(unreadNumbers))]
			scanner.decodeSegments(unreadNumbers, pending)
			unreadNumbers = unreadNumbers[len(pending):]
		}
		if pending[0].readError != nil {
			return nil, pending[0].readError
		}
		segmentPath, segmentCount := path.Join(scanner.directory, name), len(summary.Segments)
		err := summary.addSegment(number, &pending[0], scanner.visitRecords)
		if errors.Is(err, ErrCorruption) {
			summary.Corruption = fmt.Errorf("read %s: %w", segmentPath, err)
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", segmentPath, err)
		}
		if len(summary.Segments) == segmentCount {
			summary.obsoleteNames = append(summary.obsoleteNames, name)
		}
		pending = pending[1:]
	}
	summary.HasTornTail = summary.HasTornTail && summary.Corruption == nil
	return summary, nil
}

// decodeSegments fills each element of results from the segment with the corresponding element of numbers.
func (scanner scanner) decodeSegments(numbers []uint64, results []decodedSegment) {
	decodeSegment := func(index int) {
		results[index].decodeFile(scanner.fileSystem, path.Join(scanner.directory, formatFileName(numbers[index], segmentSuffix)))
		if scanner.prepareRecords != nil {
			scanner.prepareRecords(results[index].records)
		}
	}
	var workers sync.WaitGroup
	for index := 1; index < len(results); index++ {
		workers.Go(func() { decodeSegment(index) })
	}
	decodeSegment(0)
	workers.Wait()
}

// addSegment visits the valid batches of a segment that continues the summary, and adds it if it has any.
func (summary *Summary) addSegment(number uint64, decoded *decodedSegment, visitRecords func(uint64, []Record)) error {
	if decoded.headerError != nil {
		return decoded.headerError
	}
	if decoded.Number != number {
		return fmt.Errorf("%w: the header has segment number %d", ErrCorruption, decoded.Number)
	}
	if count := len(summary.Segments); count > 0 {
		previousNumber, lastSequence := summary.Segments[count-1].Number, summary.getLastSequence()
		if number != previousNumber+1 || decoded.FirstSequence != lastSequence+1 {
			return fmt.Errorf("%w: it starts with batch %d, but segment %d ends with batch %d",
				ErrCorruption, decoded.FirstSequence, previousNumber, lastSequence)
		}
	}
	visitRecords(number, decoded.records)
	if decoded.BatchCount > 0 {
		summary.Segments = append(summary.Segments, decoded.SegmentSummary)
	}
	summary.HasTornTail = decoded.hasTornTail
	return decoded.batchError
}
