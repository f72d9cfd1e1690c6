package repository

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/rowblock"
)

// changeBatchLength is the highest number of indexes, or of pieces, that are downloaded together.
const changeBatchLength = 64

// changePiece is a piece whose records count through writerEnd.
type changePiece struct {
	*backuppb.Piece
	file      *DataFile
	writerEnd hlc.Timestamp
}

// getDownloadBytes returns the limit of one batch of downloads.
func (reader *RowReader) getDownloadBytes() int { return max(reader.MaxChangeBytes/4, blockBytes) }

// readChanges adds the records of run that follow the base, up to the part's timestamp or the end of the run's writer.
func (reader *RowReader) readChanges(run *backuppb.Run) error {
	writerEnd := getWriterEnd(reader.Part, Stream(run.Stream).GetWriterID())
	reached, end := max(run.StartTimestamp, reader.Part.Base.EndTimestamp), min(run.EndTimestamp, writerEnd)
	if rollback := FindRollback(reader.Part, end); rollback != nil {
		end = rollback.StartTimestamp
	}
	names, err := reader.repository.findChangeFiles(run, reached)
	for batch := range slices.Chunk(names, min(changeBatchLength, reader.getDownloadBytes()/indexPrefixBytes)) {
		if err != nil || reached >= end {
			break
		}
		files, errs := make([]*DataFile, len(batch)), make([]error, len(batch))
		_ = reader.repository.store.RunConcurrently(len(batch), func(index int) error {
			files[index], errs[index] = reader.repository.OpenDataFile(batch[index], false)
			return nil // The file may not be needed.
		})
		var pieces []changePiece
		for index := 0; index < len(batch) && reached < end; index++ {
			if errs[index] != nil {
				return errs[index]
			}
			for _, piece := range files[index].selectPieces(run) {
				if piece.StartTimestamp <= reached {
					reached = max(reached, piece.EndTimestamp)
				}
				if piece.ByteCount > 0 {
					pieces = append(pieces, changePiece{piece, files[index], hlc.Timestamp(writerEnd)})
				}
			}
		}
		err = reader.addPieces(pieces)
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

// addPieces adds the versions and the range deletes of pieces.
func (reader *RowReader) addPieces(pieces []changePiece) (err error) {
	if reader.HoldTimestamp != 0 {
		for _, piece := range pieces {
			piece.Span, piece.file = nil, piece.file.copyWithoutIndex() // selectPieces was the last use of the span.
			reader.heldPieces = append(reader.heldPieces, piece)
		}
	}
	for len(pieces) > 0 && err == nil {
		var rangeDeletes []byte // They are not verified until visitBatch returns.
		pieces, err = reader.visitBatch(pieces, func(record *rowblock.Record) {
			if record.Kind == rowblock.RangeDelete {
				rangeDeletes = rowblock.AppendRecord(rangeDeletes, record)
			} else {
				reader.addVersion(record)
			}
		})
		if err == nil {
			err = rowblock.VisitRecords(rangeDeletes, reader.addRangeDelete)
		}
	}
	return err
}

// readDeferredVersions replaces the changes, which have all been returned, with the newest versions of deferredKey that remain.
// heldPieces are newest first, so it reads little more than the pieces that have those versions.
func (reader *RowReader) readDeferredVersions() (err error) {
	through := reader.deferredThrough
	reader.changes, reader.changeBytes, reader.deferredThrough = nil, 0, 0
	reader.heldPieces = slices.DeleteFunc(reader.heldPieces, func(piece changePiece) bool { return piece.StartTimestamp >= uint64(through) })
	for pieces := reader.heldPieces; len(pieces) > 0 && pieces[0].EndTimestamp > uint64(reader.deferredThrough) && err == nil; {
		pieces, err = reader.visitBatch(pieces, func(record *rowblock.Record) {
			if record.Kind != rowblock.RangeDelete && record.Commit <= through && slices.Equal(record.Key, reader.deferredKey) {
				reader.addVersion(record)
			}
		})
	}
	reader.compactChanges()
	return err
}

// visitBatch passes to visit the part's records in the first of pieces that fit in one batch of downloads, and returns the other
// pieces. After an error, the visited records may be corrupt.
func (reader *RowReader) visitBatch(pieces []changePiece, visit func(*rowblock.Record)) (remaining []changePiece, err error) {
	filterRecords := func(piece changePiece) func(*rowblock.Record) {
		return func(record *rowblock.Record) {
			if record.Commit > hlc.Timestamp(reader.Part.Base.EndTimestamp) && record.Commit <= piece.writerEnd &&
				FindRollback(reader.Part, uint64(record.Commit)) == nil {
				visit(record)
			}
		}
	}
	count, freeBytes := 0, uint64(reader.getDownloadBytes())
	for ; count < min(len(pieces), changeBatchLength) && pieces[count].ByteCount <= freeBytes; count++ {
		freeBytes -= pieces[count].ByteCount
	}
	if count == 0 {
		return pieces[1:], pieces[0].file.streamPiece(pieces[0].Piece, reader.getDownloadBytes(), filterRecords(pieces[0]))
	}
	blocks, errs := make([][]byte, count), make([]error, count)
	_ = reader.repository.store.RunConcurrently(count, func(index int) error {
		blocks[index], errs[index] = pieces[index].file.ReadPiece(pieces[index].Piece)
		return nil
	})
	err = cmp.Or(errs...)
	for index := 0; index < count && err == nil; index++ {
		err = VisitRecords(blocks[index], filterRecords(pieces[index]))
	}
	return pieces[count:], err
}
