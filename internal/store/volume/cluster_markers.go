package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/identity"
)

// The files of a recovered node keep their owner. The name of one more file in the directories of its tables and its log
// therefore records the successor, so that a volume from before the recovery cannot join it.
const clusterMarkerPrefix = "SUCCESSOR-"

func (layout Layout) listExpectedMarkers() []string {
	if layout.Plan == nil {
		return nil
	}
	return []string{fmt.Sprintf("%scluster-%d", clusterMarkerPrefix, layout.Plan.SuccessorId)}
}

// RequireSuccessor adds the successor of Plan to ownership. It returns the marker, unless that exists, which records
// that the manifest names the successor.
func (layout Layout) RequireSuccessor(ownership *identity.Ownership) (unmarkedPaths []string, _ error) {
	if layout.Plan == nil {
		return nil, nil
	}
	ownership.SuccessorID = identity.ClusterID(layout.Plan.SuccessorId)
	path := filepath.Join(layout.DataDirectory, TableDirectoryName, fmt.Sprintf("JOINED-cluster-%d", ownership.SuccessorID))
	_, err := GetFileSize(layout.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return []string{path}, nil
	}
	ownership.IsSuccessorRequired = true
	return nil, err
}

// CheckClusterMarkers refuses a directory with data of another recovery than the node's, and marks one without data.
func (layout Layout) CheckClusterMarkers() error {
	if _, _, _, err := layout.CheckStorageDirectories(); err != nil {
		return err
	}
	return layout.updateClusterMarkers(false)
}

// ReplaceClusterMarkers marks the directories for the successor of Plan, whatever they hold.
func (layout Layout) ReplaceClusterMarkers() error { return layout.updateClusterMarkers(true) }

func (layout Layout) updateClusterMarkers(marksData bool) error {
	expected := layout.listExpectedMarkers()
	for _, ownerPath := range layout.ListOwnerPaths() {
		directory := filepath.Dir(ownerPath)
		names, err := layout.FS.List(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hasData := slices.ContainsFunc(names, isStorageFile)
		actual := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, clusterMarkerPrefix) })
		if slices.Equal(actual, expected) {
			continue
		}
		if hasData && !marksData {
			return fmt.Errorf("a recovery separates directory %s from the rest of the data directory: it has the markers %v, expected %v. "+
				"Mount the current volume, or empty the data directory", directory, actual, expected)
		}
		if err := layout.writeClusterMarkers(directory, actual, expected); err != nil {
			return err
		}
	}
	return nil
}

func (layout Layout) writeClusterMarkers(directory string, obsolete, expected []string) error {
	err := layout.FS.MakeDirectory(directory)
	for _, name := range obsolete {
		err = errors.Join(err, layout.FS.Remove(filepath.Join(directory, name)))
	}
	for _, name := range expected {
		err = errors.Join(err, WriteMarkerFiles(layout.FS, []string{filepath.Join(directory, name)}))
	}
	return errors.Join(err, layout.FS.SyncDirectory(directory))
}
