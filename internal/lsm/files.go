package lsm

import (
	"cmp"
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
	// unmovedSpans are the garbageFilter's, until the file is installed.
	unmovedSpans []keyspan.Span

	// isBounded is set if this process has written the file after EnableBoundedTables.
	isBounded bool
	readCosts readCosts

	// fileSet.mutex guards these fields.
	referenceCount int
	revisionState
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
	// absent has the watermark of each of files that a checkpoint names, but the directory lacked. It may return.
	absent map[table.Number]hlc.Timestamp
	// untrimmed holds the files that may have data of another revision than the one in files.
	untrimmed map[table.Number]bool
	// released includes the number of each unused file, so that the search for obsolete ones need not visit all.
	released map[table.Number]bool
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
	delete(set.absent, file.number)
	oldest := cmp.Or(set.files[file.number].previous, set.files[file.number])
	set.watermarks.SetFile(file.number, oldest.keys, oldest.erasedThrough)
}

// releaseFiles drops one reference to each of files that is not nil, atomically.
func (set *fileSet) releaseFiles(files ...*tableFile) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, file := range files {
		if file != nil {
			set.releaseFileLocked(file)
		}
	}
}

func (set *fileSet) releaseFileLocked(file *tableFile) {
	if file.referenceCount--; file.referenceCount < 0 {
		panic(fmt.Sprintf("table %d has a negative reference count", file.number))
	} else if file.referenceCount == 0 {
		set.released[file.number] = true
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
	for _, erasedThrough := range set.absent {
		builder.AddPresumed(erasedThrough)
	}
}

func (set *fileSet) listObsoleteFiles(checkpoints *manifest.Manifest) []*tableFile {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.isFrozen {
		return nil
	}
	var obsolete []*tableFile
	unused := map[table.Number]bool{} // A map keeps its size, and a start releases every file.
	for number := range set.released {
		if file := set.files[number]; file != nil && file.isUnused() {
			if unused[number] = true; !checkpoints.IsReferenced(number) {
				obsolete = append(obsolete, file)
			}
		}
	}
	set.released = unused
	slices.SortFunc(obsolete, func(left, right *tableFile) int { return cmp.Compare(left.number, right.number) })
	return obsolete
}

func (engine *Engine) removeObsoleteFiles() error {
	engine.files.removalMutex.Lock()
	defer engine.files.removalMutex.Unlock()
	return engine.removeObsoleteFilesLocked()
}

func (engine *Engine) removeObsoleteFilesLocked() error {
	if err := engine.unlinkFilesLocked(); err != nil {
		return err
	}
	return engine.trimFilesLocked()
}

func (engine *Engine) unlinkFilesLocked() error {
	set := &engine.files
	obsolete := set.listObsoleteFiles(engine.manifest)
	obsolete = slices.DeleteFunc(obsolete, func(file *tableFile) bool {
		file.releaseResources()
		file.previous.releaseResources()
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
		delete(set.untrimmed, file.number)
		delete(set.absent, file.number)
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
