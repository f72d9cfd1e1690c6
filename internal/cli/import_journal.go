package cli

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// journalRow is a version that the import has written.
type journalRow struct {
	Key       []byte
	Timestamp hlc.Timestamp
	// sourceTimestamp is that of the exported or restored version on this cluster's timeline, or zero if that is unknown.
	sourceTimestamp hlc.Timestamp
}

// importJournal records each imported row, in an unlinked temporary file.
type importJournal struct {
	file   *os.File
	size   int64
	chunks []journalChunk
}

// journalChunk locates the records of one chunk, and bounds their keys and timestamps.
type journalChunk struct {
	offset                           int64
	length, rowCount                 int
	span                             keyspan.Span
	maxTimestamp, minSourceTimestamp hlc.Timestamp
	// holdsUndos is set if the rows are the puts of an undo, and not the file's.
	holdsUndos bool
	// unwritten holds the records if the file has refused them.
	unwritten []byte
	// isUndone is indexed by row, and is nil before the chunk's first undo.
	isUndone []bool
}

// markUndone excludes the row at rowIndex, which is undone or replaced for good, from later undos.
func (chunk *journalChunk) markUndone(rowIndex int) {
	if chunk.isUndone == nil {
		chunk.isUndone = make([]bool, chunk.rowCount)
	}
	chunk.isUndone[rowIndex] = true
}

// journalHeaderBytes precede each key: its two timestamps, and its length.
const journalHeaderBytes = 8 + 8 + 4

func (app *app) createImportJournal() (*importJournal, error) {
	file, err := os.CreateTemp("", "tidemark-import-")
	if err != nil {
		return nil, fmt.Errorf("create the import's journal in TMPDIR: %w", err)
	}
	app.cleanups = append(app.cleanups, func() { _ = file.Close() })
	return &importJournal{file: file}, os.Remove(file.Name())
}

func (journal *importJournal) appendRows(rows []journalRow, areUndos bool) error {
	if len(rows) == 0 {
		return nil
	}
	chunk := journalChunk{offset: journal.size, rowCount: len(rows), minSourceTimestamp: hlc.MaxTimestamp, holdsUndos: areUndos}
	firstKey, lastKey := string(rows[0].Key), string(rows[0].Key)
	var records []byte
	for _, row := range rows {
		records = binary.LittleEndian.AppendUint64(records, uint64(row.Timestamp))
		records = binary.LittleEndian.AppendUint64(records, uint64(row.sourceTimestamp))
		chunk.minSourceTimestamp = min(chunk.minSourceTimestamp, row.sourceTimestamp)
		records = append(binary.LittleEndian.AppendUint32(records, uint32(len(row.Key))), row.Key...)
		firstKey, lastKey = min(firstKey, string(row.Key)), max(lastKey, string(row.Key))
		chunk.maxTimestamp = max(chunk.maxTimestamp, row.Timestamp)
	}
	chunk.length, chunk.span = len(records), keyspan.Span{Start: []byte(firstKey), End: keyspan.GetSuccessor([]byte(lastKey))}
	if _, err := journal.file.WriteAt(records, chunk.offset); err != nil {
		chunk.unwritten = records
		journal.chunks = append(journal.chunks, chunk)
		return fmt.Errorf("write the import's journal: %w", err)
	}
	journal.chunks, journal.size = append(journal.chunks, chunk), journal.size+int64(chunk.length)
	return nil
}

// findOverlappedRows returns the rows of chunk that were written after the cutoff of one of purges, whose source that
// cutoff may cover, and that are not yet undone. It also returns their indexes in chunk.
func (journal *importJournal) findOverlappedRows(chunk journalChunk, purges []tombstone.Tombstone) (rows []journalRow, rowIndexes []int, err error) {
	purges = slices.DeleteFunc(slices.Clone(purges), func(purge tombstone.Tombstone) bool {
		return chunk.maxTimestamp <= purge.Cutoff || chunk.minSourceTimestamp > purge.Cutoff || !purge.Span.Overlaps(chunk.span)
	})
	if len(purges) == 0 {
		return nil, nil, nil
	}
	return journal.findRows(chunk, func(row journalRow) bool {
		return slices.ContainsFunc(purges, func(purge tombstone.Tombstone) bool {
			return tombstone.CoversVersion(purge.Cutoff, row.sourceTimestamp) && purge.Cutoff < row.Timestamp && purge.Span.ContainsKey(row.Key)
		})
	})
}

// findRows returns the rows of chunk that are selected and not yet undone, and their indexes in chunk.
func (journal *importJournal) findRows(chunk journalChunk, isSelected func(journalRow) bool) (rows []journalRow, rowIndexes []int, err error) {
	records := chunk.unwritten
	if records == nil {
		records = make([]byte, chunk.length)
		if _, err := journal.file.ReadAt(records, chunk.offset); err != nil {
			return nil, nil, fmt.Errorf("read the import's journal: %w", err)
		}
	}
	for index := range chunk.rowCount {
		end := journalHeaderBytes + binary.LittleEndian.Uint32(records[16:])
		row := journalRow{
			Key: records[journalHeaderBytes:end], Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(records)),
			sourceTimestamp: hlc.Timestamp(binary.LittleEndian.Uint64(records[8:])),
		}
		if records = records[end:]; chunk.isUndone != nil && chunk.isUndone[index] {
			continue
		}
		if isSelected(row) {
			rows, rowIndexes = append(rows, row), append(rowIndexes, index)
		}
	}
	return rows, rowIndexes, nil
}
