package chaos

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// usedSpace is the size of a data directory while Faults.CapacityBytes is set. A small disk has thousands of tables,
// so a walk for each operation would slow the node. One walk a second finds what other programs have changed.
type usedSpace struct {
	// mutex makes the check of the capacity and the change that it permits atomic.
	mutex       sync.Mutex
	byteCount   int64
	measureTime time.Time
}

// measureDirectory returns the total size of the files under directory, skipping those that vanish.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// lockSpace returns the capacity. It locks and refreshes system.space, unless there is no capacity.
func (system *faultyFS) lockSpace() (capacityBytes int64, unlock func()) {
	if capacityBytes = system.faults.CapacityBytes.Load(); capacityBytes <= 0 {
		return 0, func() {}
	}
	space := &system.space
	if space.mutex.Lock(); time.Since(space.measureTime) > time.Second {
		space.byteCount, space.measureTime = measureDirectory(system.dataDirectory), time.Now()
	}
	return capacityBytes, space.mutex.Unlock
}

// trackSizes precedes a change of the files at paths, and finish follows it.
func (system *faultyFS) trackSizes(paths ...string) (finish func()) {
	capacityBytes, unlock := system.lockSpace()
	if capacityBytes == 0 {
		return unlock
	}
	addSizes := func(sign int64) {
		for _, path := range paths {
			system.space.byteCount += sign * measureDirectory(path)
		}
	}
	addSizes(-1)
	return func() {
		addSizes(1)
		unlock()
	}
}

func (system *faultyFS) GetDiskUsage(directory string) (env.DiskUsage, error) {
	usage, err := system.FS.GetDiskUsage(directory)
	capacityBytes, unlock := system.lockSpace()
	defer unlock()
	if capacityBytes > 0 {
		usage.TotalBytes, usage.AvailableBytes = uint64(capacityBytes), uint64(max(0, capacityBytes-system.space.byteCount))
	}
	return usage, err
}

func (system *faultyFS) ResizeBallast(directory string, size int64) error {
	defer system.trackSizes(filepath.Join(directory, env.BallastFileName))()
	return system.FS.ResizeBallast(directory, size)
}

// limitedFile refuses a write that would grow the data directory beyond Faults.CapacityBytes.
type limitedFile struct {
	env.File
	system *faultyFS
}

func (file limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	capacityBytes, unlock := file.system.lockSpace()
	defer unlock()
	if space := &file.system.space; capacityBytes > 0 {
		size, err := file.GetSize()
		if err != nil {
			return 0, err
		}
		growth := max(0, offset+int64(len(data))-size)
		if growth > 0 && space.byteCount+growth > capacityBytes {
			return 0, fmt.Errorf("injected capacity of %d bytes: %w", capacityBytes, syscall.ENOSPC)
		}
		space.byteCount += growth
	}
	return file.File.WriteAt(data, offset)
}

func (file limitedFile) Truncate(size int64) error {
	capacityBytes, unlock := file.system.lockSpace()
	defer unlock()
	if capacityBytes > 0 {
		previousSize, err := file.GetSize()
		if err != nil {
			return err
		}
		file.system.space.byteCount += size - previousSize
	}
	return file.File.Truncate(size)
}
