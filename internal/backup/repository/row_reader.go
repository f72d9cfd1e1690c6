package repository

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// RowQuery selects the versions of Part that a latest read of the restored cluster returns, or one from HoldTimestamp on.
type RowQuery struct {
	Part *backuppb.RestorePart
	// HoldTimestamp is zero if the part is not held.
	HoldTimestamp hlc.Timestamp
	// Purges are those that commit after the part's timestamp or in one of its rollbacks, and are not undone.
	Purges []tombstone.Tombstone
	// MaxChangeBytes limits the memory of the changes. Their downloads take up to half as much again.
	MaxChangeBytes int
}

// RowReader merges a base with its changes.
type RowReader struct {
	RowQuery
	// Span has the first keys of the part, whose changes fit in memory.
	Span       keyspan.Span
	repository *Repository
	// firstReadTimestamp is the lowest timestamp that the restored cluster serves.
	firstReadTimestamp hlc.Timestamp
	tombstones         *tombstone.Index
	firstRead          tombstone.Cursor
	// changes has the unread versions of the change files, by key and newest first.
	changes     []rowblock.Record
	changeBytes int
	// Unless deferredThrough is zero, changes lacks the versions of deferredKey, the last key of Span, through that timestamp.
	// They are in heldPieces, and precede the base's versions of that key, which wait in deferredBase.
	deferredKey, deferredBase []byte
	deferredThrough           hlc.Timestamp
	heldPieces                []changePiece
	// The rest of the base is in blocks, then in the pieces of file, and then in the files of names.
	blocks, buffer []byte
	pieces         []*backuppb.Piece
	file           *DataFile
	names          []FileName
	// lastKey and lastCommit are those of the last version that was considered for output.
	lastKey, output []byte
	lastCommit      hlc.Timestamp
}

// OpenRows reads the changes of query.
func (repository *Repository) OpenRows(query RowQuery) (reader *RowReader, err error) {
	reader = &RowReader{RowQuery: query, Span: query.Part.Span.GetKeySpan(), repository: repository}
	reader.firstReadTimestamp, reader.tombstones = cmp.Or(query.HoldTimestamp, hlc.MaxTimestamp), reader.tombstones.Insert(query.Purges)
	reader.names, err = repository.FindFiles(Stream(query.Part.Base.Stream), query.Part.Base.FirstSequence, query.Part.Base.LastSequence)
	for _, run := range query.Part.Changes {
		if err == nil && run.Span.GetKeySpan().Overlaps(reader.Span) {
			err = reader.readChanges(run)
		}
	}
	reader.compactChanges()
	slices.SortStableFunc(reader.heldPieces, func(left, right changePiece) int { return cmp.Compare(right.EndTimestamp, left.EndTimestamp) })
	reader.firstRead = reader.tombstones.NewCursor(reader.firstReadTimestamp)
	return reader, err
}

func (reader *RowReader) addRangeDelete(record *rowblock.Record) {
	if record.Kind == rowblock.RangeDelete {
		reader.tombstones = reader.tombstones.Insert([]tombstone.Tombstone{record.GetTombstone()})
	}
}

// ReadRecords returns at least minBytes of the next versions, by key and newest first, or all that remain.
func (reader *RowReader) ReadRecords(minBytes int) (records []byte, err error) {
	reader.output = make([]byte, 0, minBytes+min(minBytes, blockBytes))
	for len(reader.output) < minBytes && err == nil {
		isBaseWaiting := len(reader.deferredBase) > 0 || len(reader.blocks)+len(reader.pieces)+len(reader.names) == 0
		switch {
		case isBaseWaiting && len(reader.changes) > 0:
			reader.outputNextChange()
		case isBaseWaiting && reader.deferredThrough != 0:
			err = reader.readDeferredVersions()
		case len(reader.deferredBase) > 0:
			reader.deferredBase, err = nil, rowblock.VisitRecords(reader.deferredBase, reader.outputVersion)
		case len(reader.blocks) > 0:
			reader.buffer, reader.blocks, err = cutBlock(reader.blocks, reader.buffer)
			err = cmp.Or(err, rowblock.VisitRecords(reader.buffer, reader.mergeBaseRecord))
		case len(reader.pieces) > 0:
			err = reader.openNextPiece()
		case len(reader.names) > 0:
			isWholeRun := reader.Span.ContainsSpan(reader.Part.Base.Span.GetKeySpan())
			reader.file, err = reader.repository.OpenDataFile(reader.names[0], isWholeRun && minBytes > 1)
			reader.pieces, reader.names = reader.file.Pieces, reader.names[1:]
		default:
			return reader.output, nil
		}
	}
	return reader.output, err
}

func (reader *RowReader) openNextPiece() (err error) {
	piece := reader.pieces[0]
	reader.pieces = reader.pieces[1:]
	if !reader.Span.EndsAfter(piece.Span.GetStart()) {
		reader.pieces, reader.names = nil, nil
	} else if piece.Span.GetKeySpan().Overlaps(reader.Span) {
		reader.blocks, err = reader.file.ReadPiece(piece)
	}
	if err == nil && piece.StartTimestamp < piece.EndTimestamp {
		err = VisitRecords(reader.blocks, reader.addRangeDelete)
		reader.firstRead = reader.tombstones.NewCursor(reader.firstReadTimestamp)
	}
	return err
}

func (reader *RowReader) mergeBaseRecord(record *rowblock.Record) {
	if record.Kind == rowblock.RangeDelete || !reader.Span.ContainsKey(record.Key) {
		return
	} else if reader.deferredThrough != 0 && bytes.Equal(record.Key, reader.deferredKey) {
		reader.deferredBase = rowblock.AppendRecord(reader.deferredBase, record)
		return
	}
	for len(reader.changes) > 0 && bytes.Compare(reader.changes[0].Key, record.Key) <= 0 {
		reader.outputNextChange()
	}
	reader.outputVersion(record)
}

func (reader *RowReader) outputNextChange() {
	reader.outputVersion(&reader.changes[0])
	reader.changes[0], reader.changes = rowblock.Record{}, reader.changes[1:]
}

// isSuperseded reports whether the preceding version, by key and newest first, repeats version or hides it from every read.
func (reader *RowReader) isSuperseded(version *rowblock.Record, previousKey []byte, previousCommit hlc.Timestamp) bool {
	return bytes.Equal(version.Key, previousKey) && (previousCommit == version.Commit || previousCommit <= reader.firstReadTimestamp)
}

func (reader *RowReader) outputVersion(version *rowblock.Record) {
	if reader.isSuperseded(version, reader.lastKey, reader.lastCommit) {
		return
	}
	reader.lastKey, reader.lastCommit = append(reader.lastKey[:0], version.Key...), version.Commit
	if version.Commit > reader.firstReadTimestamp ||
		version.Kind == rowblock.Put && !reader.firstRead.IsHidden(version.Key, version.Origin, version.Commit) {
		reader.output = rowblock.AppendRecord(reader.output, version)
	}
}

// ListHeldTombstones returns the range deletes above the hold's timestamp, once ReadRecords has returned every version.
func (reader *RowReader) ListHeldTombstones() []tombstone.Tombstone {
	return reader.tombstones.Clip(reader.Span).ListOverlapping(reader.Span, reader.firstReadTimestamp, hlc.MaxTimestamp)
}
