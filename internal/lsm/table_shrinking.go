package lsm

import (
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

// An erasure divides a table that is larger than the free space within its own space. After some steps of the merge, a
// revision frees the blocks that those have passed. See journal/bugs/large-shard-blocks-erasure.md.

// getShrinkingBytes returns the output after which a rewrite of live should free a part of its file, or zero if it cannot.
func (current *version) getShrinkingBytes(live liveTable, options PlanOptions) int64 {
	const metadataDivisor = 32 // Each revision writes the index and the filters again.
	tableBytes := current.engine.getMaxTableBytes()
	outputBytes := (options.MaxReclamationBytes - live.file.StoredBytes/metadataDivisor) / 2
	if live.file.StoredBytes/2 <= tableBytes || outputBytes < tableBytes || live.file.ID == 0 || !current.isSoleReference(live) {
		return 0
	}
	return outputBytes
}

// shrinkInput revises the merge's only input, so that its file has just the keys that remain to be merged. It drops no
// garbage, which would write blocks. It does nothing while the file has an earlier revision.
func (merge *tableMerge) shrinkInput() error {
	compaction, base, input := merge.compaction, merge.base, merge.inputs[0]
	pinned, err := compaction.pinTables(merge.inputs)
	if err != nil {
		return err
	}
	defer pinned.releaseVersion()
	builder := &tableBuilder{
		engine: base.engine, span: input.span.Intersect(base.span), gcThreshold: input.gcThreshold, erasedThrough: base.getErasedThrough(),
		runID: input.runID, pace: base.engine.options.PaceCompaction,
	}
	defer builder.releaseTables()
	if builder.beginRevision(input.file); builder.revised == nil {
		return nil
	}
	revised, err := builder.copyEntries(input.file.Table, compaction.isCancelled)
	if err != nil {
		return err
	}
	err = compaction.commitTables(func(current *version, _ *manifestpb.Checkpoint) []liveTable {
		_, tables := partitionTables(current.tables, merge.inputs)
		tables = append(tables, revised...)
		sortTables(tables)
		return tables
	})
	if err == nil {
		merge.inputs, merge.unfreedBytes = revised, 0
	}
	return err
}

// copyEntries writes a revision with all entries of source in the builder's span. It polls isCancelled.
func (builder *tableBuilder) copyEntries(source *table.Table, isCancelled func() bool) ([]liveTable, error) {
	var cursor table.Cursor
	cursor.Open(source, builder.span, table.ModeBulk)
	defer cursor.Close()
	for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
		if isCancelled() {
			return nil, ErrClosed
		}
		if err := builder.prepareTable(entry.Key, 0); err != nil {
			return nil, err
		}
		if err := builder.writer.AddFromSource(&cursor, entry); err != nil {
			return nil, err
		}
	}
	if err := cursor.GetError(); err != nil {
		return nil, err
	}
	return builder.finishTables()
}
