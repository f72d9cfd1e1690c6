package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
)

// The file is cacheMagic, a little-endian uint32 format version, the CRC-32C of the rest, and a
// directorypb.CacheFile. It is replaced atomically.
const (
	cacheFileName      = "directory-cache"
	cacheMagic         = "TMDC"
	cacheFormatVersion = 1
	cacheHeaderBytes   = 12

	nodeWriteDelay       = 200 * time.Millisecond
	cacheWriteRetryDelay = 5 * time.Second
)

var (
	errDamagedCache = errors.New("damaged directory cache")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// getRouteWriteDelay bounds the write rate to about 30 KB/s. A stale route only costs a redirect.
func getRouteWriteDelay(shardCount int) time.Duration {
	return time.Second + time.Duration(shardCount)*4*time.Millisecond
}

// cacheFile persists the node's catalog, so that it restarts and serves while the directory is down.
type cacheFile struct {
	directory *Directory
	// clusterVersion is the version in the latest write.
	clusterVersion uint32
	// timer is nil unless changes wait for the deadline.
	timer     env.Timer
	deadline  time.Duration
	isWriting bool
}

func (file *cacheFile) getPath() string {
	return filepath.Join(file.directory.options.DataDirectory, cacheFileName)
}

// read returns nil if the file does not exist.
func (file *cacheFile) read() (*directorypb.CacheFile, error) {
	path := file.getPath()
	handle, err := file.directory.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer handle.Close()
	size, err := handle.GetSize()
	if err != nil {
		return nil, err
	}
	if size < cacheHeaderBytes {
		return nil, fmt.Errorf("%w %s: size %d is below the header's %d", errDamagedCache, path, size, cacheHeaderBytes)
	}
	encoded := make([]byte, size)
	if _, err := handle.ReadAt(encoded, 0); err != nil {
		return nil, err
	}
	contents, err := decodeCache(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", errDamagedCache, path, err)
	}
	return contents, nil
}

func decodeCache(encoded []byte) (*directorypb.CacheFile, error) {
	if version := binary.LittleEndian.Uint32(encoded[4:]); string(encoded[:4]) != cacheMagic || version != cacheFormatVersion {
		return nil, fmt.Errorf("magic %q and format version %d, expected %q and %d", encoded[:4], version, cacheMagic, cacheFormatVersion)
	}
	expected, actual := binary.LittleEndian.Uint32(encoded[8:]), crc32.Checksum(encoded[cacheHeaderBytes:], castagnoliTable)
	if expected != actual {
		return nil, fmt.Errorf("checksum mismatch: expected %#x, actual %#x", expected, actual)
	}
	contents := &directorypb.CacheFile{}
	return contents, contents.UnmarshalVT(encoded[cacheHeaderBytes:])
}

// write may run on any goroutine. The contents are durable when it returns.
func (file *cacheFile) write(contents *directorypb.CacheFile) error {
	encoded := make([]byte, cacheHeaderBytes+contents.SizeVT())
	if _, err := contents.MarshalToSizedBufferVT(encoded[cacheHeaderBytes:]); err != nil {
		return err
	}
	copy(encoded, cacheMagic)
	binary.LittleEndian.PutUint32(encoded[4:], cacheFormatVersion)
	binary.LittleEndian.PutUint32(encoded[8:], crc32.Checksum(encoded[cacheHeaderBytes:], castagnoliTable))

	fileSystem, path := file.directory.options.FS, file.getPath()
	handle, err := fileSystem.Create(path + ".tmp")
	if err != nil {
		return err
	}
	if _, err = handle.WriteAt(encoded, 0); err == nil {
		err = handle.Sync()
	}
	if err := errors.Join(err, handle.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".tmp", path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// scheduleWrite saves the catalog within delay, or once the write in progress has ended.
func (file *cacheFile) scheduleWrite(delay time.Duration) {
	loop := file.directory.options.Loop
	deadline := loop.GetMonotonicTime() + delay
	if file.timer != nil {
		if file.deadline <= deadline {
			return
		}
		file.timer.Cancel()
	}
	file.deadline, file.timer = deadline, loop.Schedule(delay, file.startWrite)
}

func (file *cacheFile) startWrite() {
	file.timer = nil
	if file.isWriting {
		file.scheduleWrite(nodeWriteDelay)
		return
	}
	directory := file.directory
	contents := &directorypb.CacheFile{Sequence: directory.sequence, Records: slices.Collect(directory.catalog.records.listFrom(0))}
	file.isWriting, file.clusterVersion = true, directory.GetClusterVersion()
	directory.options.Executor.Submit(env.TaskFlush, func() {
		err := file.write(contents)
		directory.options.Loop.Post(func() {
			file.isWriting = false
			if err != nil {
				directory.options.Logger.Warn("cannot save the directory cache", "error", err)
				file.scheduleWrite(cacheWriteRetryDelay)
			}
		})
	})
}
