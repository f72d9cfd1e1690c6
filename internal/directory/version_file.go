package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/version"
)

// VersionFileName is the file with the node's pinned version: the cluster version that a binary must support to open the
// data directory. It does not exist at version.FirstClusterVersion.
const VersionFileName = "cluster-version"

func locateVersionFile(fileSystem env.FS, dataDirectory string) statefile.File {
	return statefile.File{FS: fileSystem, Path: filepath.Join(dataDirectory, VersionFileName), Magic: "TMCV", Version: 1}
}

func readPinnedVersion(file statefile.File) (uint32, error) {
	var stored directorypb.ClusterRecord
	err := file.ReadMessage(&stored)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return max(stored.Version, version.FirstClusterVersion), err
}

// CheckPinnedVersion fails if dataDirectory needs a binary that supports more than maxVersion. It precedes the use of any other
// file. A damaged file passes: the records and each shard have their own versions, and the node writes the file again.
func CheckPinnedVersion(fileSystem env.FS, dataDirectory string, maxVersion uint32) error {
	file := locateVersionFile(fileSystem, dataDirectory)
	pinnedVersion, err := readPinnedVersion(file)
	if err != nil && !errors.Is(err, statefile.ErrDamaged) {
		return err
	}
	if err := version.CheckSupport(pinnedVersion, maxVersion); err != nil {
		return fmt.Errorf("%s: %w", file.Path, err)
	}
	return nil
}

// versionFile raises the node's pinned version, with one write at a time.
type versionFile struct {
	file     statefile.File
	loop     env.Loop
	executor env.Executor
	// pinnedVersion is durable.
	pinnedVersion uint32
	isWriting     bool
	// deferredPins run after the write in progress.
	deferredPins []func()
}

// openVersionFile pins the version at which the node has founded or joined its cluster. It blocks on I/O.
func openVersionFile(options *Options) (*versionFile, error) {
	opened := &versionFile{file: locateVersionFile(options.FS, options.DataDirectory), loop: options.Loop, executor: options.Executor}
	storedVersion, err := readPinnedVersion(opened.file)
	if errors.Is(err, statefile.ErrDamaged) {
		options.Logger.Warn("pinning the cluster version again", "error", err)
		return opened, nil
	}
	if err != nil {
		return nil, err
	}
	opened.pinnedVersion = max(storedVersion, options.Founding.GetClusterVersion(), options.Seed.GetRequiredVersion())
	if err := version.CheckSupport(opened.pinnedVersion, options.Tuning.MaxVersion); err != nil {
		return nil, err
	}
	if opened.pinnedVersion > storedVersion {
		return opened, opened.writeVersion(opened.pinnedVersion)
	}
	// A killed process may have renamed the file without syncing its directory.
	return opened, options.FS.SyncDirectory(options.DataDirectory)
}

func (file *versionFile) writeVersion(clusterVersion uint32) error {
	return file.file.WriteMessage(&directorypb.ClusterRecord{Version: clusterVersion})
}

// pinVersion calls done with nil once no binary without clusterVersion can open the data directory.
func (file *versionFile) pinVersion(clusterVersion uint32, done func(error)) {
	switch {
	case clusterVersion <= file.pinnedVersion || clusterVersion == version.FirstClusterVersion:
		done(nil)
	case file.isWriting:
		file.deferredPins = append(file.deferredPins, func() { file.pinVersion(clusterVersion, done) })
	default:
		file.isWriting = true
		env.RunTask(file.executor, file.loop, env.TaskFlush, func() error { return file.writeVersion(clusterVersion) }, func(err error) {
			if err == nil {
				file.pinnedVersion = clusterVersion
			}
			deferredPins := file.deferredPins
			file.isWriting, file.deferredPins = false, nil
			done(err)
			for _, pin := range deferredPins {
				pin()
			}
		})
	}
}
