package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/watermark"
)

// tableFile is a file in the engine's directory. It is removed once neither the manifest nor
// anything in memory refers to it.
type tableFile struct {
	// Table is nil while the file is being written, and if it is corrupt.
	*table.Table
	number table.Number
	// hasRewrittenVersions is set if the merge that wrote the file has moved a loaded version to its origin.
	hasRewrittenVersions bool

	// fileSet.mutex guards these fields.
	referenceCount int
	// wasObsolete keeps the file from becoming a spare later: it was one, or a failed removal may have unlinked it.
	wasObsolete bool
	// erasedThrough is the file's watermark while no checkpoint accounts for it.
	erasedThrough hlc.Timestamp
	// keys contains the keys in the file. It is every key while they are unknown.
	keys keyspan.Span
}

// fileSet tracks every table file, from before its creation until its removal is durable.
type fileSet struct {
	mutex      sync.Mutex
	files      map[table.Number]*tableFile
	lastNumber table.Number
	// watermarks has the keys and erasedThrough of each of files.
	watermarks watermark.Index[table.Number]
	// isFrozen is set once the manifest's durable contents are unknown.
	isFrozen bool
	spares   spareSet

	// removalMutex serializes removeObsoleteFiles.
	removalMutex sync.Mutex
}

// allocateFile returns a new file with one reference.
func (set *fileSet) allocateFile(keys keyspan.Span, erasedThrough hlc.Timestamp) *tableFile {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.lastNumber++
	file := &tableFile{number: set.lastNumber, referenceCount: 1, keys: keys, erasedThrough: erasedThrough}
	set.files[file.number] = file
	set.indexWatermark(file)
	return file
}

// acquireFile adds a reference from a version whose watermark is erasedThrough.
func (set *fileSet) acquireFile(file *tableFile, erasedThrough hlc.Timestamp) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	file.referenceCount++
	file.keys, file.erasedThrough = file.Span, max(file.erasedThrough, erasedThrough)
	set.indexWatermark(file)
}

// indexWatermark follows each change of the file's keys or erasedThrough. The caller holds mutex.
func (set *fileSet) indexWatermark(file *tableFile) {
	set.watermarks.SetFile(file.number, file.keys, file.erasedThrough)
}

// releaseFiles drops one reference to each of files that is not nil, atomically.
func (set *fileSet) releaseFiles(files ...*tableFile) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, file := range files {
		if file == nil {
			continue
		}
		if file.referenceCount--; file.referenceCount < 0 {
			panic(fmt.Sprintf("table %d has a negative reference count", file.number))
		}
	}
}

func (set *fileSet) freezeFiles() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.isFrozen = true
}

func (set *fileSet) addWatermarks(builder *watermark.Builder) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.watermarks.AddToBuilder(builder)
}

func (set *fileSet) listObsoleteFiles(checkpoints *manifest.Manifest) []*tableFile {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.isFrozen {
		return nil
	}
	var obsolete []*tableFile
	for number, file := range set.files {
		if file.referenceCount == 0 && !checkpoints.IsReferenced(number) {
			obsolete = append(obsolete, file)
		}
	}
	slices.SortFunc(obsolete, func(left, right *tableFile) int { return cmp.Compare(left.number, right.number) })
	return obsolete
}

func (engine *Engine) removeObsoleteFiles() error {
	engine.files.removalMutex.Lock()
	defer engine.files.removalMutex.Unlock()
	return engine.removeObsoleteFilesLocked()
}

func (engine *Engine) removeObsoleteFilesLocked() error {
	set := &engine.files
	obsolete := set.listObsoleteFiles(engine.manifest)
	obsolete = slices.DeleteFunc(obsolete, func(file *tableFile) bool {
		if file.Table != nil {
			file.ReleaseResources()
		}
		return set.keepSpare(file)
	})
	if len(obsolete) == 0 {
		return nil
	}
	for _, file := range obsolete {
		if err := engine.tables.RemoveTable(file.number); err != nil {
			return err
		}
	}
	if err := engine.syncDirectory(); err != nil {
		return err
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, file := range obsolete {
		delete(set.files, file.number)
		set.watermarks.RemoveFile(file.number)
	}
	return nil
}

// tryRemoveObsoleteFiles leaves errors and waiting to Reclaim, because the caller's own work is done.
func (engine *Engine) tryRemoveObsoleteFiles() {
	if !engine.files.removalMutex.TryLock() {
		return
	}
	defer engine.files.removalMutex.Unlock()
	if err := engine.removeObsoleteFilesLocked(); err != nil {
		engine.options.Logger.Warn("cannot remove obsolete tables", "error", err)
	}
}

func (engine *Engine) syncDirectory() error {
	if err := engine.options.FS.SyncDirectory(engine.options.Directory); err != nil {
		return fmt.Errorf("sync directory %s: %w", engine.options.Directory, err)
	}
	return nil
}

// tableBuilder writes at most one table. The file is created with the first entry.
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
	// pace may be nil.
	pace func(byteCount int)

	// expectedBytes estimates the table's size, to choose a spare.
	expectedBytes int64

	file, spare *tableFile
	writer      *table.Writer
}

func (builder *tableBuilder) addEntry(entry *table.Entry) (err error) {
	if builder.file == nil {
		builder.file = builder.engine.files.allocateFile(builder.span, builder.erasedThrough)
		id, compression := table.MakeID(builder.engine.tableSalt, builder.file.number), table.CompressionFast
		if builder.isLongLived {
			compression = table.CompressionSmall
		}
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
	}
	return builder.writer.Add(entry)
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
	var err error
	for err == nil {
		entry := filter.nextEntry()
		if entry == nil {
			break
		}
		if whole, isFound := filter.findWholeBlock(); isFound && builder.mayCopyFrom(whole.GetTable()) && filter.keepBlock(whole) {
			err = builder.writer.AddBlock(whole)
			builder.engine.copiedBlockCount.Add(1)
		} else {
			err = builder.addEntry(entry)
		}
		if isCancelled() {
			err = ErrClosed
		}
	}
	if err = errors.Join(filter.close(), err); err != nil {
		return nil, err
	}
	if builder.file != nil {
		builder.file.hasRewrittenVersions = filter.rewritten.Timestamp != 0
	}
	return builder.finishTable()
}

// releaseTable ends the builder's reference. The file is obsolete unless a version includes it.
func (builder *tableBuilder) releaseTable() {
	if builder.writer != nil {
		builder.writer.Abort()
	}
	// After a failure, the new file may still hold the spare's contents. One pass removes both.
	builder.engine.files.releaseFiles(builder.file, builder.spare)
	builder.file, builder.spare, builder.writer = nil, nil, nil
}
