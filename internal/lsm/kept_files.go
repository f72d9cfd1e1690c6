package lsm

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/manifest"
)

// damagedManifestName holds a corrupt manifest, or is empty for a missing one. While it exists, Open removes no table.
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
	path := filepath.Join(options.Directory, damagedManifestName)
	if slices.Contains(names, manifest.FileName) {
		err = options.FS.Rename(filepath.Join(options.Directory, manifest.FileName), path)
	} else if !slices.Contains(names, damagedManifestName) {
		file, createErr := options.FS.Create(path)
		if createErr != nil {
			return createErr
		}
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return err
	}
	return options.FS.SyncDirectory(options.Directory)
}

// pinKeptFiles runs in Open, before any removal.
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
	if err := engine.options.FS.Remove(filepath.Join(engine.options.Directory, damagedManifestName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := engine.syncDirectory(); err != nil {
		return err
	}
	engine.kept.isPresent.Store(false)
	return nil
}
