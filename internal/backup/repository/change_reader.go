package repository

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/rowblock"
)

const (
	// changeBatchLength is the number of change files whose pieces are in memory together.
	changeBatchLength = 64
	// recordOverheadBytes is the memory of a rowblock.Record without its key and value.
	recordOverheadBytes = 80
)

// readChanges adds the records of run that follow the base, up to the part's timestamp or the end of the run's writer.
func (reader *RowReader) readChanges(run *backuppb.Run) error {
	writerEnd := getWriterEnd(reader.Part, Stream(run.Stream).GetWriterID())
	addChange := func(record *rowblock.Record) { reader.addChange(record, hlc.Timestamp(writerEnd)) }
	reached, end := max(run.StartTimestamp, reader.Part.Base.EndTimestamp), min(run.EndTimestamp, writerEnd)
	if rollback := FindRollback(reader.Part, end); rollback != nil {
		end = rollback.StartTimestamp
	}
	names, err := reader.repository.findChangeFiles(run, reached)
	for batch := range slices.Chunk(names, changeBatchLength) {
		if err != nil || reached >= end {
			break
		}
		pieces, blocks, errs := make([][]*backuppb.Piece, len(batch)), make([][]byte, len(batch)), make([]error, len(batch))
		_ = reader.repository.store.RunConcurrently(len(batch), func(index int) error {
			pieces[index], blocks[index], errs[index] = reader.repository.readRunPieces(run, batch[index])
			return nil // The file may not be needed.
		})
		for index := 0; index < len(batch) && reached < end && err == nil; index++ {
			for _, piece := range pieces[index] {
				if piece.StartTimestamp <= reached {
					reached = max(reached, piece.EndTimestamp)
				}
			}
			err = cmp.Or(errs[index], VisitRecords(blocks[index], addChange))
		}
	}
	if err == nil && reached < end {
		err = newInvalidError(Stream(run.Stream).getPath(), fmt.Errorf("the changes after %s are missing", formatTimestamp(reached)))
	}
	return err
}

// findChangeFiles returns the existing files of run, from the first whose pieces end above timestamp.
func (repository *Repository) findChangeFiles(run *backuppb.Run, timestamp uint64) ([]FileName, error) {
	names, err := repository.listFiles(Stream(run.Stream), run.FirstSequence, int(run.LastSequence-run.FirstSequence)+pageLength/2)
	names = slices.DeleteFunc(names, func(name FileName) bool { return name.Sequence > run.LastSequence })
	if timestamp == run.StartTimestamp {
		return names, err
	}
	// A file's timestamp is at most the start of its pieces, and normally close to it.
	first := sort.Search(len(names), func(index int) bool { return uint64(names[index].Timestamp) > timestamp })
	for ; first > 0 && err == nil; first-- {
		var file *DataFile
		file, err = repository.OpenDataFile(names[first-1], false)
		if pieces := file.selectPieces(run); len(pieces) > 0 && pieces[0].StartTimestamp <= timestamp {
			return names[first-1:], err
		}
	}
	return names, err
}

func (file *DataFile) selectPieces(changes *backuppb.Run) []*backuppb.Piece {
	return slices.DeleteFunc(slices.Clone(file.Pieces), func(piece *backuppb.Piece) bool {
		return !piece.Span.GetKeySpan().Equal(changes.Span.GetKeySpan())
	})
}

func (repository *Repository) readRunPieces(run *backuppb.Run, name FileName) (pieces []*backuppb.Piece, blocks []byte, _ error) {
	file, err := repository.OpenDataFile(name, false)
	pieces = file.selectPieces(run)
	for index := 0; index < len(pieces) && err == nil; index++ {
		var next []byte
		next, err = file.ReadPiece(pieces[index])
		blocks = append(blocks, next...)
	}
	if err != nil {
		return nil, nil, err
	}
	return pieces, blocks, nil
}

func (reader *RowReader) addChange(record *rowblock.Record, writerEnd hlc.Timestamp) {
	switch {
	case record.Commit <= hlc.Timestamp(reader.Part.Base.EndTimestamp) || record.Commit > writerEnd:
	case FindRollback(reader.Part, uint64(record.Commit)) != nil:
	case record.Kind == rowblock.RangeDelete:
		reader.addRangeDelete(record)
	case reader.Span.ContainsKey(record.Key):
		copied, data := *record, slices.Concat(record.Key, record.Value)
		copied.Key, copied.Value = data[:len(record.Key)], data[len(record.Key):]
		reader.changes, reader.changeBytes = append(reader.changes, copied), reader.changeBytes+len(data)+recordOverheadBytes
		if reader.changeBytes > reader.MaxChangeBytes {
			reader.shortenSpan()
		}
	}
}

func (reader *RowReader) sortChanges() {
	slices.SortFunc(reader.changes, func(left, right rowblock.Record) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(right.Commit, left.Commit))
	})
}

// shortenSpan drops the keys that have about the upper half of the changes, but never the first key.
func (reader *RowReader) shortenSpan() {
	reader.sortChanges()
	keptBytes := 0
	for index, change := range reader.changes {
		if keptBytes >= reader.changeBytes/2 && !bytes.Equal(change.Key, reader.changes[index-1].Key) {
			reader.Span.End, reader.changes = bytes.Clone(change.Key), slices.Delete(reader.changes, index, len(reader.changes))
			break
		}
		keptBytes += len(change.Key) + len(change.Value) + recordOverheadBytes
	}
	reader.changeBytes, reader.MaxChangeBytes = keptBytes, max(reader.MaxChangeBytes, keptBytes+keptBytes/4)
}
