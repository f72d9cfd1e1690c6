package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// A staged table is in no tree yet, but outlasts a restart: an empty marker file names it, and its label. See journal/restored-tables.md.
const stagedMarkerFormat = "%016x-%016x-%016x-%016x-%016x-%016x.staged"

// StagingLabel identifies a staged table on all nodes. The engine only stores the fields other than ID.
type StagingLabel struct {
	ID                    uint64
	ShardID               identity.ShardID
	Generation, RestoreID uint64
}

// StagedTable describes a staged table.
type StagedTable struct {
	StagingLabel
	// Span has its keys. It is empty if only the marker remains.
	Span keyspan.Span

	number  table.Number
	tableID table.ID
	// file has one reference, or is nil.
	file *tableFile
}

func (staged *StagedTable) getMarkerName() string {
	return fmt.Sprintf(stagedMarkerFormat, staged.ID, uint64(staged.ShardID), staged.Generation, staged.RestoreID, uint64(staged.number), uint64(staged.tableID))
}

// IsUsable is false if the table is missing or corrupt, or was adopted before the engine was opened.
func (staged *StagedTable) IsUsable() bool { return staged.file != nil }

type stagedSet struct {
	mutex  sync.Mutex
	tables map[uint64]StagedTable
}

func (set *stagedSet) parseMarkers(names []string) {
	set.tables = map[uint64]StagedTable{}
	for _, name := range names {
		var staged StagedTable
		if filepath.Ext(name) != ".staged" {
			continue
		}
		_, err := fmt.Sscanf(name, stagedMarkerFormat, &staged.ID, &staged.ShardID, &staged.Generation, &staged.RestoreID, &staged.number, &staged.tableID)
		if err == nil && name == staged.getMarkerName() {
			set.tables[staged.ID] = staged
		}
	}
}

// recoverStagedTables follows the recovery of the trees, and precedes any removal.
func (engine *Engine) recoverStagedTables() error {
	for _, staged := range engine.ListStagedTables() {
		file := engine.files.files[staged.number]
		if file == nil || file.Table != nil || engine.manifest.IsReferenced(staged.number) {
			continue
		}
		opened, err := engine.tables.OpenRevision(staged.number, 0)
		switch {
		case errors.Is(err, ErrCorruption):
		case err != nil:
			return err
		case opened.ID != staged.tableID:
			opened.ReleaseResources()
		default:
			file.Table = opened
			engine.files.acquireFile(file, 0)
			staged.file, staged.Span = file, file.Span
			engine.staged.tables[staged.ID] = staged
		}
	}
	return nil
}

// ListStagedTables returns them in the order of their IDs. It does no I/O.
func (engine *Engine) ListStagedTables() []StagedTable {
	engine.staged.mutex.Lock()
	defer engine.staged.mutex.Unlock()
	return slices.SortedFunc(maps.Values(engine.staged.tables), func(left, right StagedTable) int { return cmp.Compare(left.ID, right.ID) })
}

// RemoveStagedTable releases a staged table, if id names one. A crash may undo that.
func (engine *Engine) RemoveStagedTable(id uint64) error {
	engine.staged.mutex.Lock()
	staged, isFound := engine.staged.tables[id]
	delete(engine.staged.tables, id)
	engine.staged.mutex.Unlock()
	if !isFound {
		return nil
	}
	defer engine.files.releaseFiles(staged.file)
	if err := engine.options.FS.Remove(filepath.Join(engine.options.Directory, staged.getMarkerName())); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// acquireStagedFile returns the file with a new reference, or nil.
func (engine *Engine) acquireStagedFile(id uint64) *tableFile {
	engine.staged.mutex.Lock()
	defer engine.staged.mutex.Unlock()
	file := engine.staged.tables[id].file
	if file != nil {
		engine.files.acquireFile(file, 0)
	}
	return file
}

// StagingWriter writes one staged table, from rows or from the pieces of another node's. Its methods must not overlap.
type StagingWriter struct {
	label   StagingLabel
	builder tableBuilder
	encoder *table.FileEncoder
}

// NewStagingWriter does no I/O. The keys are in span, and erasedThrough is the watermark of its tree. The caller closes the writer.
func (engine *Engine) NewStagingWriter(label StagingLabel, span keyspan.Span, erasedThrough hlc.Timestamp) *StagingWriter {
	return &StagingWriter{label: label, builder: tableBuilder{engine: engine, span: span, erasedThrough: erasedThrough, isLongLived: true}}
}

// AddRow adds the only version of a key that exceeds all earlier ones. It adds nothing to a full table, or outside the span.
func (writer *StagingWriter) AddRow(key, value []byte, timestamp hlc.Timestamp) (isAdded bool, _ error) {
	builder, entry := &writer.builder, table.Entry{Key: key, Value: value, Timestamp: timestamp}
	if !builder.span.ContainsKey(key) || builder.isFullBefore(key, entry.GetRecordSize()) {
		return false, nil
	}
	if builder.writer == nil { // A spare could leave the footer before the end of the file.
		if err := builder.createTable(false); err != nil {
			return false, err
		}
	}
	return true, builder.writer.Add(&entry)
}

// FinishRows stages the table of AddRow, which is not empty.
func (writer *StagingWriter) FinishRows() (err error) {
	if err = writer.builder.finishTable(true); err == nil {
		err = writer.stageTable()
	}
	if err == nil {
		writer.encoder, err = writer.builder.file.NewFileEncoder()
	}
	return err
}

// AppendPiece appends the next piece of the table after FinishRows.
func (writer *StagingWriter) AppendPiece(output []byte, maxBytes int) (_ []byte, isLast bool, _ error) {
	return writer.encoder.AppendPiece(output, maxBytes)
}

// AddPiece stores a result of AppendPiece. The last one stages the table.
func (writer *StagingWriter) AddPiece(piece []byte) (isStaged bool, err error) {
	builder := &writer.builder
	builder.bypassesPageCache = true
	if err = builder.addFilePiece(piece); err != nil || len(builder.tables) == 0 {
		return false, err
	}
	if err = checkReceivedTables(builder.tables, builder.span); err == nil {
		err = writer.stageTable()
	}
	return err == nil, err
}

func (writer *StagingWriter) stageTable() error {
	engine, file := writer.builder.engine, writer.builder.file
	staged := StagedTable{StagingLabel: writer.label, Span: file.Span, number: file.number, tableID: file.ID, file: file}
	engine.staged.mutex.Lock()
	if _, isRepeated := engine.staged.tables[staged.ID]; isRepeated {
		engine.staged.mutex.Unlock()
		return nil
	}
	engine.files.acquireFile(file, 0)
	engine.staged.tables[staged.ID] = staged
	engine.staged.mutex.Unlock()
	if err := createMarker(engine.options, staged.getMarkerName()); err != nil {
		return err
	}
	return engine.syncDirectory()
}

// Close leaves a staged table, and lets the next Engine.Reclaim remove an unfinished one.
func (writer *StagingWriter) Close() { writer.builder.releaseTables() }

// AdoptStagedTable adds the staged table id to the tree in a new checkpoint, whose other arguments are those of BeginCheckpoint.
// The tree has no version or tombstone within span, which contains the table's keys. Nothing has read the tree there, or will below the
// table's timestamps, which may therefore be below the GC threshold. It has the contract of Split.
func (tree *Tree) AdoptStagedTable(id uint64, span keyspan.Span, metadata []byte, gcThreshold, highestTimestamp hlc.Timestamp) error {
	engine := tree.engine
	file := engine.acquireStagedFile(id)
	defer engine.files.releaseFiles(file)
	if file == nil || !span.ContainsSpan(file.Span) {
		return fmt.Errorf("%w: shard %d lacks the staged table %#x", ErrCorruption, tree.shardID, id)
	}
	checkpoint := tree.BeginCheckpoint(metadata, gcThreshold, highestTimestamp)
	checkpoint.adopted = &liveTable{file: file, span: file.Span, gcThreshold: checkpoint.gcThreshold}
	// A merge must not find a new table between two of its inputs.
	if checkpoint.mayExtendRun = tree.isCompacting.CompareAndSwap(false, true); checkpoint.mayExtendRun {
		defer tree.isCompacting.Store(false)
	}
	tree.ExpediteCheckpoint()
	return checkpoint.Publish()
}

// addAdoptedTable puts the checkpoint's adopted table, if any, into the first run of tables that it does not overlap, so that no merge is due.
func (checkpoint *Checkpoint) addAdoptedTable(tables []liveTable) []liveTable {
	if checkpoint.adopted == nil {
		return tables
	}
	adopted := *checkpoint.adopted
	adopted.runID = checkpoint.tree.engine.lastRunID.Add(1)
	for run := range listRuns(tables) {
		if checkpoint.mayExtendRun && len(clipRun(run, adopted.span)) == 0 {
			adopted.runID = run[0].runID
			break
		}
	}
	tables = append(tables, adopted)
	sortTables(tables)
	return tables
}
