package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/env"
)

// FS is the file system of the tables and the log. A volume that is detached from a running node leaves
// its bare mount point. No file may be created there, and none counts as missing or as removed.
type FS struct {
	env.FS
	dataDirectory, ownerFileName string
	// isOwnerRequired is set once the owner files exist.
	isOwnerRequired atomic.Bool
	// operations omits those on the log's open files, which the log measures itself.
	operations operationTracker
}

// NewFS wraps layout.FS.
func NewFS(layout Layout) *FS {
	return &FS{FS: layout.FS, dataDirectory: layout.DataDirectory, ownerFileName: layout.getOwnerFileName()}
}

// RequireOwnerFiles starts the checks for a detached volume. Call it once the owner files exist.
func (system *FS) RequireOwnerFiles() { system.isOwnerRequired.Store(true) }

func (system *FS) trackFile(path string, file env.File) env.File {
	if filepath.Base(filepath.Dir(path)) != TableDirectoryName {
		return file
	}
	return trackedFile{file, system}
}

func (system *FS) checkOwnerFile(directory string) error {
	if !system.isOwnerRequired.Load() {
		return nil
	}
	file, err := system.FS.Open(filepath.Join(directory, system.ownerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: directory %s has lost the file %s", ErrMissingVolume, directory, system.ownerFileName)
	} else if err != nil {
		return err
	}
	return file.Close()
}

// confirmAbsence returns err, unless that says that path does not exist and the volume is not known to be there.
func (system *FS) confirmAbsence(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if ownerErr := system.checkOwnerFile(filepath.Dir(path)); ownerErr != nil {
			return ownerErr
		}
	}
	return err
}

// Create implements env.FS.
func (system *FS) Create(path string) (env.File, error) {
	defer system.StartOperation().FinishOperation()
	if err := system.checkOwnerFile(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := system.FS.Create(path)
	if err != nil {
		return nil, err
	}
	// The volume may have been detached since the first check. The next start would take the file for the volume's.
	if err := system.checkOwnerFile(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close(), system.FS.Remove(path))
	}
	return system.trackFile(path, file), nil
}

// Rename implements env.FS.
func (system *FS) Rename(oldPath, newPath string) error {
	defer system.StartOperation().FinishOperation()
	return system.confirmAbsence(oldPath, system.FS.Rename(oldPath, newPath))
}

// Open implements env.FS.
func (system *FS) Open(path string) (env.File, error) {
	defer system.StartOperation().FinishOperation()
	file, err := system.FS.Open(path)
	if err != nil {
		return nil, system.confirmAbsence(path, err)
	}
	return system.trackFile(path, file), nil
}

// Remove implements env.FS.
func (system *FS) Remove(path string) error {
	defer system.StartOperation().FinishOperation()
	return system.confirmAbsence(path, system.FS.Remove(path))
}

// SyncDirectory checks afterwards, because a sync of the mount point makes no name on the volume durable.
func (system *FS) SyncDirectory(directory string) error {
	defer system.StartOperation().FinishOperation()
	if err := system.FS.SyncDirectory(directory); err != nil {
		return err
	}
	return system.checkOwnerFile(directory)
}

// GetDiskUsage implements env.FS.
func (system *FS) GetDiskUsage(directory string) (env.DiskUsage, error) {
	defer system.StartOperation().FinishOperation()
	return system.FS.GetDiskUsage(directory)
}

// ResizeBallast implements env.FS.
func (system *FS) ResizeBallast(directory string, size int64) error {
	if size > 0 && directory != system.dataDirectory {
		if err := system.checkOwnerFile(directory); err != nil {
			return err
		}
	}
	return system.FS.ResizeBallast(directory, size)
}
