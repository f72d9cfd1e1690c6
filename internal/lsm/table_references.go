package lsm

import (
	"cmp"
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

// encodeReferences returns the manifest's form of tables.
func (engine *Engine) encodeReferences(tables []liveTable) (references []*manifestpb.Table) {
	for index, live := range tables {
		reference := &manifestpb.Table{
			Number: uint64(live.file.Number), Id: uint64(live.file.ID), GcThreshold: uint64(live.gcThreshold), Length: uint64(live.file.Length),
			ContinuesRun: index > 0 && tables[index-1].runID == live.runID,
		}
		if start := live.start; live.isPartlyMerged() {
			reference.Start = &manifestpb.RecordPosition{BlockOffset: start.BlockOffset, BlockLength: start.BlockLength, RecordIndex: start.RecordIndex}
		}
		if engine.boundsTables.Load() {
			reference.Shadows = live.encodeShadows()
		}
		references = append(references, reference)
	}
	return references
}

// openTables is the inverse of encodeReferences for the tables of record.
func (engine *Engine) openTables(record *manifestpb.Checkpoint) (tables []liveTable, openError error) {
	var runID uint64
	for _, reference := range record.Tables {
		if !reference.ContinuesRun {
			runID = engine.lastRunID.Add(1)
		}
		file := engine.files.addRecoveredFile(table.Number(reference.Number), hlc.Timestamp(record.ErasedThrough))
		if file.Table == nil && reference.Length > 0 { // One table after another would take three disk requests each.
			engine.tables.PrefetchMetadata(file.number, int64(reference.Length))
		}
		tables = append(tables, liveTable{file: file, runID: runID, gcThreshold: hlc.Timestamp(reference.GcThreshold)})
	}
	// A file without the expected ID may hold rows of any age, so the checkpoint's watermark does not apply to it.
	for index, reference := range record.Tables {
		live := &tables[index]
		err := engine.openReferencedTable(live.file, reference)
		if err == nil {
			engine.files.raiseWatermark(live.file, hlc.Timestamp(record.ErasedThrough))
			live.shadows = decodeShadows(live.file.SpaceSamples, reference.Shadows)
			err = live.recoverSpan(reference.Start)
		}
		openError = cmp.Or(openError, err)
	}
	if openError != nil {
		return nil, openError
	}
	if err := checkRuns(tables); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return tables, nil
}

// recoverSpan takes the start of the table's reference, which may be nil.
func (live *liveTable) recoverSpan(start *manifestpb.RecordPosition) (err error) {
	if live.span = live.file.Span; start != nil {
		live.start = table.Position{BlockOffset: start.BlockOffset, BlockLength: start.BlockLength, RecordIndex: start.RecordIndex}
		live.span.Start, err = live.file.ReadKey(live.start)
	}
	return err
}

// openReferencedTable opens file unless it is open, and checks that it is the table that a checkpoint names.
func (engine *Engine) openReferencedTable(file *tableFile, reference *manifestpb.Table) (err error) {
	wasOpen := file.Table != nil
	if !wasOpen {
		file.Table, err = engine.tables.OpenRevision(file.number, int64(reference.Length))
	}
	switch {
	case err != nil:
		return err
	case file.ID != table.ID(reference.Id):
		return fmt.Errorf("%w: table %d has ID %#x, but the manifest expects %#x", ErrCorruption, file.number, file.ID, reference.Id)
	case wasOpen:
		return nil
	}
	return engine.files.recoverRevisions(file)
}
