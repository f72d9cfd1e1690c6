// Package volume checks that the volumes of a node's tables and log are its own, present and responsive.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest"
	"github.com/wilvane/tidemark/internal/recovery"
)

// The subdirectories of the data directory.
const (
	TableDirectoryName = "tables"
	LogDirectoryName   = "log"
)

// Layout names the directories of a node, and their expected owner. Its fields are those of store.Options.
type Layout struct {
	FS            env.FS
	DataDirectory string
	ClusterID     identity.ClusterID
	NodeID        identity.NodeID
	Plan          *recovery.Plan
	IsInitialized bool
}

// The tables and the log may be on volumes of their own, which can be missing or mounted at the wrong path.
// The name of a file in each directory records its owner. The file is not empty once the manifest and the
// log's last segment name that owner too.
const ownerFilePrefix = "OWNER-"

// ErrMissingVolume matches the error of store.Open for an initialized node whose tables or log are absent, and that of
// a file operation on a volume that was detached later. No file has changed.
var ErrMissingVolume = errors.New("a volume is missing")

func (layout Layout) getOwnerFileName() string {
	return fmt.Sprintf("%scluster-%d-node-%d", ownerFilePrefix, layout.ClusterID, layout.NodeID)
}

// ListOwnerPaths returns the owner files of the tables and of the log.
func (layout Layout) ListOwnerPaths() (paths []string) {
	for _, directory := range []string{TableDirectoryName, LogDirectoryName} {
		paths = append(paths, filepath.Join(layout.DataDirectory, directory, layout.getOwnerFileName()))
	}
	return paths
}

// isStorageFile reports whether name is a manifest, a table or a log segment.
func isStorageFile(name string) bool {
	return name == manifest.FileName || filepath.Ext(name) == ".table" || filepath.Ext(name) == ".log"
}

// CheckStorageDirectories refuses a directory of another node, and an empty one in place of the node's own. It changes nothing.
// unmarkedPaths are the owner files that are missing or empty.
func (layout Layout) CheckStorageDirectories() (ownership identity.Ownership, unmarkedPaths []string, hasData bool, _ error) {
	paths := layout.ListOwnerPaths()
	var hasOwnedData, hasUnownedData bool
	for _, path := range paths {
		directory, expectedName := filepath.Dir(path), filepath.Base(path)
		names, err := layout.FS.List(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return ownership, nil, false, err
		}
		for _, name := range names {
			if strings.HasPrefix(name, ownerFilePrefix) && name != expectedName {
				return ownership, nil, false, fmt.Errorf("directory %s belongs to another node: it has %s, expected %s", directory, name, expectedName)
			}
		}
		var size int64
		switch hasFiles := slices.ContainsFunc(names, isStorageFile); {
		case slices.Contains(names, expectedName):
			hasOwnedData = hasOwnedData || hasFiles
			if size, err = GetFileSize(layout.FS, path); err != nil {
				return ownership, nil, false, err
			}
		case hasFiles: // Release 0.1.0 wrote no owner file.
			hasUnownedData = true
		case layout.IsInitialized:
			return ownership, nil, false, fmt.Errorf("%w: directory %s has none of this node's files. Mount its volume and start again. "+
				"If the volume is lost for good, create the empty file %s, and the node fetches its data from its peers",
				ErrMissingVolume, directory, path)
		}
		if size == 0 {
			unmarkedPaths = append(unmarkedPaths, path)
		}
	}
	// Beside an owned directory, the files in one without an owner file must prove their owner themselves.
	isRequired := len(unmarkedPaths) < len(paths) || hasOwnedData && hasUnownedData
	ownership = identity.Ownership{Owner: identity.Owner{ClusterID: layout.ClusterID, NodeID: layout.NodeID}, IsRequired: isRequired}
	return ownership, unmarkedPaths, hasOwnedData || hasUnownedData, nil
}

// GetFileSize returns the size in bytes of the file at path.
func GetFileSize(fileSystem env.FS, path string) (int64, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	size, err := file.GetSize()
	return size, errors.Join(err, file.Close())
}

// WriteMarkerFiles durably creates files that are not empty.
func WriteMarkerFiles(fileSystem env.FS, paths []string) error {
	for _, path := range paths {
		file, err := fileSystem.Create(path)
		if err != nil {
			return err
		}
		if _, err = file.WriteAt([]byte{'\n'}, 0); err == nil {
			err = file.Sync()
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
		if err := fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	}
	return nil
}
