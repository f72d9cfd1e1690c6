package diskspace

import (
	"errors"
	"path/filepath"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
)

// blockBytes is the unit in which a ballast is released.
const blockBytes = 4096

// RefillBallasts is MeasureVolumes, and then resizes each ballast to hold the reservations, as far as there is space.
// The first call ends the node's start. It blocks on I/O.
func (allocator *Allocator) RefillBallasts() (Measurement, error) {
	allocator.ballastMutex.Lock()
	defer allocator.ballastMutex.Unlock()
	volumes, err := allocator.listVolumes()
	if err != nil {
		return Measurement{}, err
	}
	needsBallast := false
	for _, usage := range volumes {
		reserved := allocator.getReservations(usage)
		needsBallast = needsBallast || usage.AvailableBytes < reserved.logBytes
		if usage.getUsableBytes() > 2*reserved.reserveBytes { // Many nodes may share the volume.
			reserved.compactionBytes = min(reserved.compactionBytes, 4*reserved.logBytes)
		}
		minBytes, maxBytes := reserved.getBallastRange()
		size := min(usage.BallastBytes, maxBytes)
		if size < minBytes { // The excess makes growth rare.
			size = min(minBytes+minBytes/8, maxBytes, usage.getUsableBytes())
		}
		// A failure leaves a smaller ballast, and the next call repeats the attempt.
		if size -= size % blockBytes; size != usage.BallastBytes && allocator.fileSystem.ResizeBallast(usage.directory, int64(size)) != nil {
			size = usage.BallastBytes
		}
		startBytes := allocator.startBytes[usage.directory]
		if startBytes < size/2 || startBytes > size { // The latter follows an operator's removal of the ballast.
			startBytes = size / 2
		}
		allocator.startBytes[usage.directory] = min(startBytes, reserved.getStartBytes()) / blockBytes * blockBytes
	}
	allocator.needsBallast.Store(needsBallast)
	return allocator.summarizeVolumes(volumes), nil
}

// retryWithBallast repeats an operation on path that has returned failure, if that is ENOSPC. Before each attempt it releases part
// of the ballast: first byteCount, because another program may take any excess, and then twice as much each time.
func (allocator *Allocator) retryWithBallast(failure error, path string, byteCount int, operation func() error) error {
	if !errors.Is(failure, syscall.ENOSPC) {
		return failure
	}
	allocator.needsBallast.Store(true)
	allocator.ballastMutex.Lock()
	defer allocator.ballastMutex.Unlock()
	usage, err := allocator.findVolume(filepath.Dir(path))
	if err != nil {
		return failure
	}
	size, minBytes := usage.BallastBytes, allocator.startBytes[usage.directory]
	for stepBytes := uint64(max(byteCount+blockBytes-1, blockBytes) / blockBytes * blockBytes); size > minBytes; stepBytes *= 2 {
		size -= min(stepBytes, size-minBytes)
		if allocator.fileSystem.ResizeBallast(usage.directory, int64(size)) != nil {
			break
		}
		failure = operation()
		if !errors.Is(failure, syscall.ENOSPC) {
			break
		}
	}
	return failure
}

// WrapFS returns a file system whose operations release ballast instead of failing with ENOSPC. A sync is never repeated.
func (allocator *Allocator) WrapFS(fileSystem env.FS) env.FS {
	return releasingFS{fileSystem, allocator}
}

// WrapDataDirectory is Allocator.WrapFS for the small files that a node writes outside its store, as in a recovery.
func WrapDataDirectory(fileSystem env.FS, dataDirectory string) env.FS {
	return NewAllocator(Policy{}, fileSystem, dataDirectory, nil).WrapFS(fileSystem)
}

type releasingFS struct {
	env.FS
	allocator *Allocator
}

func (system releasingFS) runOperation(path string, operation func() error) error {
	return system.allocator.retryWithBallast(operation(), path, 0, operation)
}

func (system releasingFS) Create(path string) (env.File, error) {
	var file env.File
	err := system.runOperation(path, func() (err error) {
		file, err = system.FS.Create(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &releasingFile{file, system.allocator, path}, nil
}

func (system releasingFS) Open(path string) (env.File, error) {
	file, err := system.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return &releasingFile{file, system.allocator, path}, nil
}

func (system releasingFS) MakeDirectory(path string) error {
	return system.runOperation(path, func() error { return system.FS.MakeDirectory(path) })
}

func (system releasingFS) Rename(oldPath, newPath string) error {
	return system.runOperation(newPath, func() error { return system.FS.Rename(oldPath, newPath) })
}

type releasingFile struct {
	env.File
	allocator *Allocator
	path      string
}

func (file *releasingFile) WriteAt(data []byte, offset int64) (int, error) {
	var count int
	write := func() (err error) {
		count, err = file.File.WriteAt(data, offset)
		return err
	}
	err := file.allocator.retryWithBallast(write(), file.path, len(data), write)
	return count, err
}

// StartDirectWrite leaves a write that may need the ballast to WriteAt.
func (file *releasingFile) StartDirectWrite(data []byte, offset int64, done func(error)) bool {
	direct, isDirect := file.File.(env.DirectFile)
	return isDirect && !file.allocator.needsBallast.Load() && direct.StartDirectWrite(data, offset, done)
}
