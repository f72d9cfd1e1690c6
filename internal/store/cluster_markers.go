package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// The files of a recovered node keep their owner. The name of one more file in the directories of its tables and its log
// therefore records the successor, so that a volume from before the recovery cannot join it.
const clusterMarkerPrefix = "SUCCESSOR-"

func (options *Options) listExpectedMarkers() []string {
	if options.Plan == nil {
		return nil
	}
	return []string{fmt.Sprintf("%scluster-%d", clusterMarkerPrefix, options.Plan.SuccessorId)}
}

// checkClusterMarkers refuses a directory with data of another recovery than the node's, and marks one without data.
func (options *Options) checkClusterMarkers() error {
	if _, _, _, err := options.checkStorageDirectories(); err != nil {
		return err
	}
	return options.updateClusterMarkers(false)
}

func (options *Options) replaceClusterMarkers() error { return options.updateClusterMarkers(true) }

func (options *Options) updateClusterMarkers(marksData bool) error {
	expected := options.listExpectedMarkers()
	for _, ownerPath := range options.listOwnerPaths() {
		directory := filepath.Dir(ownerPath)
		names, err := options.FS.List(directory)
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
		if err := options.writeClusterMarkers(directory, actual, expected); err != nil {
			return err
		}
	}
	return nil
}

func (options *Options) writeClusterMarkers(directory string, obsolete, expected []string) error {
	err := options.FS.MakeDirectory(directory)
	for _, name := range obsolete {
		err = errors.Join(err, options.FS.Remove(filepath.Join(directory, name)))
	}
	for _, name := range expected {
		err = errors.Join(err, writeMarkerFiles(options.FS, []string{filepath.Join(directory, name)}))
	}
	return errors.Join(err, options.FS.SyncDirectory(directory))
}
