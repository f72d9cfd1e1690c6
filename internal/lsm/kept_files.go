package lsm

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/table"
)

// damagedManifestName holds the first corrupt manifest, or is empty for a missing or stale one. While it exists, Open removes no table.
const damagedManifestName = manifest.FileName + ".damaged"

// keptFiles are the files of a lost manifest. They may hold any version, so they hold back every watermark.
type keptFiles struct {
	isPresent atomic.Bool
	// tables each have one reference. fileSet.removalMutex guards the slice.
	tables []*tableFile
}

// KeepFiles lets an Open without MustExist start with an empty manifest, although the directory's is corrupt
// or missing. The tables keep their names until RemoveKeptFiles. The engine must not be open.
func KeepFiles(options Options) error {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return err
	}
	path := filepath.Join(options.Directory, manifest.FileName)
	switch hasManifest, hasKeptFiles := slices.Contains(names, manifest.FileName), slices.Contains(names, damagedManifestName); {
	case hasManifest:
		keptName := damagedManifestName
		for number := 2; slices.Contains(names, keptName); number++ {
			keptName = fmt.Sprintf("%s.%d", damagedManifestName, number)
		}
		err = options.FS.Rename(path, filepath.Join(options.Directory, keptName))
	case !hasKeptFiles:
		err = createMarker(options, damagedManifestName)
	}
	if err != nil {
		return err
	}
	return options.FS.SyncDirectory(options.Directory)
}

// createMarker creates an empty file. The caller syncs the directory.
func createMarker(options Options, name string) error {
	file, err := options.FS.Create(filepath.Join(options.Directory, name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// KeepObsoleteFiles replaces RemoveObsoleteFiles if the manifest may be stale. The tables that it does not name stay until RemoveKeptFiles.
func (engine *Engine) KeepObsoleteFiles() error {
	if engine.HasKeptFiles() || len(engine.files.listObsoleteFiles(engine.manifest)) == 0 {
		return nil
	}
	if err := createMarker(engine.options, damagedManifestName); err != nil {
		return err
	}
	engine.kept.isPresent.Store(true)
	engine.pinKeptFiles()
	return engine.syncDirectory()
}

// SkipTableNumbers gives every new table a number above lastNumber.
func (engine *Engine) SkipTableNumbers(lastNumber uint64) {
	engine.files.mutex.Lock()
	defer engine.files.mutex.Unlock()
	engine.files.lastNumber = max(engine.files.lastNumber, table.Number(lastNumber))
}

// pinKeptFiles runs before any removal.
func (engine *Engine) pinKeptFiles() {
	if !engine.HasKeptFiles() {
		return
	}
	engine.kept.tables = engine.files.listObsoleteFiles(engine.manifest)
	for _, file := range engine.kept.tables {
		file.referenceCount, file.wasObsolete = 1, true
	}
}

// HasKeptFiles reports whether the directory has files that KeepFiles left. It does no I/O.
func (engine *Engine) HasKeptFiles() bool { return engine.kept.isPresent.Load() }

// RemoveKeptFiles durably removes the files that KeepFiles left.
func (engine *Engine) RemoveKeptFiles() error {
	engine.files.removalMutex.Lock()
	defer engine.files.removalMutex.Unlock()
	engine.files.releaseFiles(engine.kept.tables...)
	engine.kept.tables = nil
	if err := engine.removeObsoleteFilesLocked(); err != nil {
		return err
	}
	names, err := engine.options.FS.List(engine.options.Directory)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) { // The first name holds back the watermarks, so it goes last.
		if !strings.HasPrefix(name, damagedManifestName) {
			continue
		}
		if err := engine.options.FS.Remove(filepath.Join(engine.options.Directory, name)); err != nil {
			return err
		}
		if err := engine.syncDirectory(); err != nil {
			return err
		}
	}
	if err := engine.syncDirectory(); err != nil { // An earlier call may have failed after its last removal.
		return err
	}
	engine.kept.isPresent.Store(false)
	return nil
}
