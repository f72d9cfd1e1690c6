package lsm

import (
	"errors"
	"math"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// tableBuilder writes the tables of one run, or the revision of one table. A file is opened with its first entry.
type tableBuilder struct {
	engine *Engine
	// span contains the keys of the entries.
	span keyspan.Span
	// gcThreshold is the one that the entries were filtered with.
	gcThreshold hlc.Timestamp
	// erasedThrough is the watermark of the entries' source.
	erasedThrough hlc.Timestamp
	// runID is zero for a new run, until its first table is finished.
	runID uint64
	// isLongLived is set if the table is unlikely to be rewritten soon.
	isLongLived       bool
	bypassesPageCache bool
	isFlush           bool
	// If endsAtFullTable is set, buildTables writes at most one table, and sets nextKey if entries remain from that key on.
	endsAtFullTable bool
	nextKey         []byte
	// indexedSpans are those of the tree's visibility index when the merge began.
	indexedSpans []keyspan.Span
	// pace may be nil.
	pace func(byteCount int)

	// expectedBytes estimates the size of the remaining tables, to choose a spare.
	expectedBytes int64

	// writer is nil between two tables. It writes file, and may reach maxBytes.
	writer   *table.Writer
	file     *tableFile
	maxBytes int64
	// revised is the source of the revision, if the builder writes one.
	revised *tableFile
	// tables are finished. heldFiles has the builder's references: to new files, and to the spares that those overwrite.
	tables    []liveTable
	heldFiles []*tableFile
}

// beginRevision precedes the first entry, all of which are from source. It has no effect if source cannot be revised now.
func (builder *tableBuilder) beginRevision(source *tableFile) {
	if builder.engine.files.beginRevision(source) {
		builder.revised = source
	}
}

// EnableZstdBlocks lets later windows use table.CompressionSmall. It follows the gate version.ZstdBlocks.
func (engine *Engine) EnableZstdBlocks() { engine.usesZstd.Store(true) }

func (builder *tableBuilder) getCompression() table.Compression {
	if builder.isLongLived && builder.engine.usesZstd.Load() {
		return table.CompressionSmall
	}
	return table.CompressionFast
}

// isFullBefore reports whether the current table must end before entryBytes of entries that start with key.
func (builder *tableBuilder) isFullBefore(key []byte, entryBytes int) bool {
	return builder.writer != nil && builder.revised == nil && builder.writer.IsFullBefore(key, entryBytes, builder.maxBytes)
}

// prepareTable makes writer one that has room for entryBytes of entries that start with key.
func (builder *tableBuilder) prepareTable(key []byte, entryBytes int) error {
	if builder.isFullBefore(key, entryBytes) {
		if err := builder.finishTable(true); err != nil {
			return err
		}
	}
	if builder.writer != nil {
		return nil
	}
	return builder.createTable(true)
}

// addMergedEntry adds the last entry of filter, and perhaps the rest of its block.
func (builder *tableBuilder) addMergedEntry(filter *garbageFilter, entry *table.Entry) error {
	if err := builder.prepareTable(entry.Key, entry.GetRecordSize()); err != nil {
		return err
	}
	if builder.revised != nil {
		return builder.writer.AddFromSource(filter.sources[0].run.cursor, entry)
	}
	whole, isFound := filter.findWholeBlock()
	if isFound && builder.mayCopyBlock(whole) && filter.keepBlock(whole) {
		builder.engine.copiedBlockCount.Add(1)
		return builder.writer.AddBlock(whole)
	}
	return builder.writer.Add(entry)
}

func (builder *tableBuilder) createTable(mayUseSpare bool) (err error) {
	engine, compression := builder.engine, builder.getCompression()
	if builder.revised != nil {
		builder.file = &tableFile{number: builder.revised.number, erasedThrough: builder.erasedThrough}
		builder.writer, err = engine.tables.ReviseTable(builder.revised.Table, compression)
	} else {
		builder.file, builder.maxBytes = engine.files.allocateFile(builder.span, builder.erasedThrough), engine.getMaxTableBytes()
		id := table.MakeID(engine.tableSalt, builder.file.number)
		var spare *tableFile
		if mayUseSpare {
			spare = engine.files.takeSpare(min(builder.expectedBytes, builder.maxBytes))
		}
		if builder.heldFiles = append(builder.heldFiles, builder.file, spare); spare != nil {
			engine.reusedFileCount.Add(1)
			builder.writer, err = engine.tables.OverwriteTable(spare.number, builder.file.number, id, compression)
		} else {
			builder.writer, err = engine.tables.CreateTable(builder.file.number, id, compression)
		}
	}
	if err != nil {
		return err
	}
	builder.writer.CheckWrite, builder.writer.AfterWrite = builder.checkWrite, builder.pace
	builder.writer.BypassesPageCache = builder.bypassesPageCache && builder.revised == nil
	return nil
}

func (builder *tableBuilder) checkWrite(byteCount int) error {
	if check := builder.engine.options.CheckTableWrite; check != nil {
		return check(byteCount, builder.isFlush)
	}
	return nil
}

// mayCopyBlock is false if the block should be compressed harder, or if the table must end within it.
func (builder *tableBuilder) mayCopyBlock(whole table.WholeBlock) bool {
	storedBytes, _ := whole.GetSizes()
	return whole.IsCompressedAs(builder.getCompression()) && !builder.isFullBefore(whole.GetLastKey(), storedBytes)
}

// finishTable syncs the current table. isFull says whether it ends because of its size.
func (builder *tableBuilder) finishTable(isFull bool) (err error) {
	if isFull {
		builder.writer.ThinSamples()
	}
	if builder.file.Table, err = builder.writer.Finish(); err != nil {
		return err
	}
	builder.file.isBounded = builder.revised == nil && builder.maxBytes != math.MaxInt64
	builder.addFinishedTable()
	return nil
}

func (builder *tableBuilder) addFinishedTable() {
	if builder.runID == 0 {
		builder.runID = builder.engine.lastRunID.Add(1)
	}
	live := liveTable{file: builder.file, span: builder.file.Span, runID: builder.runID, gcThreshold: builder.gcThreshold}
	builder.tables, builder.writer = append(builder.tables, live), nil
	builder.expectedBytes -= builder.file.FileBytes
}

// finishTables makes the tables durable and returns them.
func (builder *tableBuilder) finishTables() ([]liveTable, error) {
	if builder.writer != nil {
		if err := builder.finishTable(builder.nextKey != nil); err != nil {
			return nil, err
		}
	}
	if len(builder.heldFiles) == 0 {
		return builder.tables, nil
	}
	return builder.tables, builder.engine.syncDirectory()
}

// buildTables writes the entries of filter and closes it. It polls isCancelled.
func (builder *tableBuilder) buildTables(filter *garbageFilter, isCancelled func() bool) ([]liveTable, error) {
	filter.unmovedSpans = builder.indexedSpans
	witnessPacer := readPacer{pace: builder.pace}
	var err error
	for err == nil && builder.nextKey == nil {
		entry := filter.nextEntry()
		if entry == nil {
			break
		}
		switch {
		case filter.isWitnessEntry():
			witnessPacer.countEntry(entry)
		case builder.endsAtFullTable && builder.isFullBefore(entry.Key, entry.GetRecordSize()):
			builder.nextKey = append([]byte{}, entry.Key...)
		default:
			err = builder.addMergedEntry(filter, entry)
		}
		if isCancelled() {
			err = ErrClosed
		}
	}
	if err = errors.Join(filter.close(), err); err != nil {
		return nil, err
	}
	tables, err := builder.finishTables()
	if err != nil {
		return nil, err
	}
	for _, live := range tables {
		if filter.rewritten.Timestamp != 0 {
			live.file.hasRewrittenVersions, live.file.unmovedSpans = true, filter.unmovedSpans
		}
	}
	return tables, nil
}

// releaseTables ends the builder's references. A file is obsolete unless a version includes it.
func (builder *tableBuilder) releaseTables() {
	if builder.writer != nil {
		builder.writer.Abort()
	}
	if builder.revised != nil {
		builder.engine.files.endRevision(builder.revised, builder.file)
	}
	// After a failure, a new file may still hold its spare's contents. One pass removes both.
	builder.engine.files.releaseFiles(builder.heldFiles...)
	builder.writer, builder.file, builder.revised, builder.heldFiles = nil, nil, nil, nil
}
