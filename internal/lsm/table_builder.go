package lsm

import (
	"errors"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// tableBuilder writes at most one new table, and the revisions of some sources. A file is opened with its first entry.
type tableBuilder struct {
	engine *Engine
	// span contains the keys of the entries.
	span keyspan.Span
	// gcThreshold is the one that the entries were filtered with.
	gcThreshold hlc.Timestamp
	// erasedThrough is the watermark of the entries' source.
	erasedThrough hlc.Timestamp
	// isLongLived is set if the table is unlikely to be rewritten soon.
	isLongLived       bool
	bypassesPageCache bool
	isFlush           bool
	// indexedSpans are those of the tree's visibility index when the merge began.
	indexedSpans []keyspan.Span
	// pace may be nil.
	pace func(byteCount int)

	// expectedBytes estimates the table's size, to choose a spare.
	expectedBytes int64

	file, spare *tableFile
	writer      *table.Writer
	revisions   []*revisionBuilder
}

// revisionBuilder writes the entries that a merge keeps of source.
type revisionBuilder struct {
	source, file *tableFile
	writer       *table.Writer
}

// beginRevisions precedes the first entry. The entries of those sources that cannot be revised now go to the new table.
func (builder *tableBuilder) beginRevisions(sources []liveTable) {
	for _, live := range sources {
		if builder.engine.files.beginRevision(live.file) {
			builder.revisions = append(builder.revisions, &revisionBuilder{source: live.file})
		}
	}
}

func (builder *tableBuilder) findRevision(source *table.Table) *revisionBuilder {
	for _, revision := range builder.revisions {
		if revision.source.Table == source {
			return revision
		}
	}
	return nil
}

func (builder *tableBuilder) getCompression() table.Compression {
	if builder.isLongLived {
		return table.CompressionSmall
	}
	return table.CompressionFast
}

// addMergedEntry adds the last entry of filter, and perhaps the rest of its block.
func (builder *tableBuilder) addMergedEntry(filter *garbageFilter, entry *table.Entry) error {
	if cursor, isTable := filter.sources[0].cursor.(*table.Cursor); isTable {
		if revision := builder.findRevision(cursor.GetTable()); revision != nil {
			return builder.addRevisedEntry(revision, cursor, entry)
		}
	}
	whole, isFound := filter.findWholeBlock()
	if isFound && builder.mayCopyFrom(whole.GetTable()) && filter.keepBlock(whole) {
		builder.engine.copiedBlockCount.Add(1)
		return builder.writer.AddBlock(whole)
	}
	return builder.addEntry(entry)
}

func (builder *tableBuilder) addRevisedEntry(revision *revisionBuilder, cursor *table.Cursor, entry *table.Entry) (err error) {
	if revision.writer == nil {
		revision.writer, err = builder.engine.tables.ReviseTable(revision.source.Table, builder.getCompression())
		if err != nil {
			return err
		}
		revision.writer.CheckWrite, revision.writer.AfterWrite = builder.checkWrite, builder.pace
	}
	return revision.writer.AddFromSource(cursor, entry)
}

func (builder *tableBuilder) addEntry(entry *table.Entry) error {
	if builder.file == nil {
		if err := builder.createTable(); err != nil {
			return err
		}
	}
	return builder.writer.Add(entry)
}

func (builder *tableBuilder) createTable() (err error) {
	builder.file = builder.engine.files.allocateFile(builder.span, builder.erasedThrough)
	id, compression := table.MakeID(builder.engine.tableSalt, builder.file.number), builder.getCompression()
	if builder.spare = builder.engine.files.takeSpare(builder.expectedBytes); builder.spare != nil {
		builder.engine.reusedFileCount.Add(1)
		builder.writer, err = builder.engine.tables.OverwriteTable(builder.spare.number, builder.file.number, id, compression)
	} else {
		builder.writer, err = builder.engine.tables.CreateTable(builder.file.number, id, compression)
	}
	if err != nil {
		return err
	}
	builder.writer.AfterWrite, builder.writer.BypassesPageCache = builder.pace, builder.bypassesPageCache
	builder.writer.CheckWrite = builder.checkWrite
	return nil
}

func (builder *tableBuilder) checkWrite(byteCount int) error {
	if check := builder.engine.options.CheckTableWrite; check != nil {
		return check(byteCount, builder.isFlush)
	}
	return nil
}

// mayCopyFrom is false before the first entry, and if source's blocks should be compressed harder.
func (builder *tableBuilder) mayCopyFrom(source *table.Table) bool {
	return builder.writer != nil && (!builder.isLongLived || source.MaxTimestamp >= source.MinTimestamp.Add(longLivedDuration))
}

// finishTable makes the table durable and returns it, or nothing if it has no entry.
func (builder *tableBuilder) finishTable() (_ []liveTable, err error) {
	if builder.file == nil {
		return nil, nil
	}
	if builder.file.Table, err = builder.writer.Finish(); err != nil {
		return nil, err
	}
	return []liveTable{{file: builder.file, gcThreshold: builder.gcThreshold}}, builder.engine.syncDirectory()
}

// buildTable writes the entries of filter and closes it. It polls isCancelled.
func (builder *tableBuilder) buildTable(filter *garbageFilter, isCancelled func() bool) ([]liveTable, error) {
	filter.unmovedSpans = builder.indexedSpans
	var err error
	for err == nil {
		entry := filter.nextEntry()
		if entry == nil {
			break
		}
		err = builder.addMergedEntry(filter, entry)
		if isCancelled() {
			err = ErrClosed
		}
	}
	if err = errors.Join(filter.close(), err); err != nil {
		return nil, err
	}
	tables, err := builder.finishTable()
	for _, revision := range builder.revisions {
		if revision.writer != nil && err == nil {
			revision.file = &tableFile{number: revision.source.number, erasedThrough: builder.erasedThrough}
			revision.file.Table, err = revision.writer.Finish()
			tables = append(tables, liveTable{file: revision.file, gcThreshold: builder.gcThreshold})
		}
	}
	for _, live := range tables {
		if filter.rewritten.Timestamp != 0 {
			live.file.hasRewrittenVersions, live.file.unmovedSpans = true, filter.unmovedSpans
		}
	}
	if err != nil {
		return nil, err
	}
	return tables, nil
}

// releaseTable ends the builder's reference. The file is obsolete unless a version includes it.
func (builder *tableBuilder) releaseTable() {
	if builder.writer != nil {
		builder.writer.Abort()
	}
	for _, revision := range builder.revisions {
		if revision.writer != nil {
			revision.writer.Abort()
		}
		builder.engine.files.endRevision(revision.source, revision.file)
	}
	builder.revisions = nil
	// After a failure, the new file may still hold the spare's contents. One pass removes both.
	builder.engine.files.releaseFiles(builder.file, builder.spare)
	builder.file, builder.spare, builder.writer = nil, nil, nil
}
