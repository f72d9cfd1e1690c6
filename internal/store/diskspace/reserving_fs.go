package diskspace

import (
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
)

// ReservingFS keeps tables out of the log's reserve. A flush, compaction or snapshot
// is retried after ENOSPC, whereas no shard of the node progresses while the log waits for space.
type ReservingFS struct {
	env.FS
	Policy Policy
}

// Create implements env.FS.
func (system ReservingFS) Create(path string) (env.File, error) {
	return system.wrapFile(path, system.FS.Create)
}

// Open implements env.FS.
func (system ReservingFS) Open(path string) (env.File, error) {
	return system.wrapFile(path, system.FS.Open)
}

func (system ReservingFS) wrapFile(path string, open func(string) (env.File, error)) (env.File, error) {
	file, err := open(path)
	if err != nil || filepath.Ext(path) != ".table" {
		return file, err
	}
	return reservingFile{file, system, filepath.Dir(path)}, nil
}

type reservingFile struct {
	env.File
	system    ReservingFS
	directory string
}

func (file reservingFile) WriteAt(data []byte, offset int64) (int, error) {
	usage, err := file.system.GetDiskUsage(file.directory)
	if err != nil {
		return 0, err
	}
	if keptBytes := file.system.Policy.GetLogReserve(usage); usage.AvailableBytes < keptBytes+uint64(len(data)) {
		return 0, fmt.Errorf("%d bytes are free, of which %d are kept for the log: %w", usage.AvailableBytes, keptBytes, syscall.ENOSPC)
	}
	return file.File.WriteAt(data, offset)
}
