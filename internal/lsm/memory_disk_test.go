package lsm

import (
	"io"
	"io/fs"
	"path/filepath"

	"github.com/wilvane/tidemark/internal/env"
)

const memoryChunkBytes, memoryPageBytes = 64 << 10, 4 << 10

// memoryDisk is a file system in memory that counts bytes, requests and holes. It is not safe for concurrent use.
type memoryDisk struct {
	env.FS
	files      map[string]*memoryFile
	freeChunks [][]byte
	// While cachedPages is nil, every page counts as cached.
	cachedPages map[memoryPage]bool
	diskCounters
}

type diskCounters struct{ writtenBytes, manifestBytes, readBytes, requestCount, requestedBytes, holeCount int64 }

type memoryPage struct {
	file  *memoryFile
	index int64
}

type memoryFile struct {
	disk    *memoryDisk
	chunks  [][]byte
	size    int64
	isTable bool
}

func (disk *memoryDisk) Create(path string) (env.File, error) {
	disk.files[path] = &memoryFile{disk: disk, isTable: filepath.Ext(path) == ".table"}
	return disk.files[path], nil
}

func (disk *memoryDisk) Open(path string) (env.File, error) {
	if disk.files[path] == nil {
		return nil, fs.ErrNotExist
	}
	return disk.files[path], nil
}

func (disk *memoryDisk) Remove(path string) error {
	if file := disk.files[path]; file != nil && file.isTable {
		disk.freeChunks, file.chunks = append(disk.freeChunks, file.chunks...), nil
	}
	delete(disk.files, path)
	return nil
}

func (disk *memoryDisk) Rename(oldPath, newPath string) error {
	disk.files[newPath] = disk.files[oldPath]
	delete(disk.files, oldPath)
	return nil
}

func (disk *memoryDisk) List(string) (names []string, _ error) {
	for path := range disk.files {
		names = append(names, filepath.Base(path))
	}
	return names, nil
}

func (disk *memoryDisk) MakeDirectory(string) error { return nil }
func (disk *memoryDisk) SyncDirectory(string) error { return nil }

func (file *memoryFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	if int64(len(destination)) > file.size-offset {
		destination, err = destination[:max(file.size-offset, 0)], io.EOF
	}
	file.requestPages(offset, int64(len(destination)))
	for count < len(destination) {
		position := offset + int64(count)
		count += copy(destination[count:], file.chunks[position/memoryChunkBytes][position%memoryChunkBytes:])
	}
	file.disk.readBytes += int64(count)
	return count, err
}

func (file *memoryFile) WriteAt(source []byte, offset int64) (count int, _ error) {
	disk := file.disk
	for file.size = max(file.size, offset+int64(len(source))); int64(len(file.chunks))*memoryChunkBytes < file.size; {
		if last := len(disk.freeChunks) - 1; last >= 0 && file.isTable {
			file.chunks, disk.freeChunks = append(file.chunks, disk.freeChunks[last]), disk.freeChunks[:last]
		} else {
			file.chunks = append(file.chunks, make([]byte, memoryChunkBytes))
		}
	}
	for count < len(source) {
		position := offset + int64(count)
		count += copy(file.chunks[position/memoryChunkBytes][position%memoryChunkBytes:], source[count:])
	}
	if file.isTable {
		disk.writtenBytes += int64(count)
	} else {
		disk.manifestBytes += int64(count)
	}
	return count, nil
}

// requestPages counts one request, unless the range is cached.
func (file *memoryFile) requestPages(offset, length int64) (wasCached bool) {
	pages := file.disk.cachedPages
	previousCount := len(pages)
	for index := offset / memoryPageBytes; pages != nil && index*memoryPageBytes < offset+length; index++ {
		pages[memoryPage{file, index}] = true
	}
	if len(pages) > previousCount {
		file.disk.requestCount++
		file.disk.requestedBytes += int64(len(pages)-previousCount) * memoryPageBytes
	}
	return len(pages) == previousCount
}

func (*memoryFile) GetDirectReader() env.DirectReader { return nil }

func (*memoryFile) IsResident(int64, int64) bool { return false }

func (file *memoryFile) TryReadAt(destination []byte, offset int64) bool {
	if !file.requestPages(offset, int64(len(destination))) {
		return false
	}
	count, _ := file.ReadAt(destination, offset)
	return count == len(destination)
}

func (file *memoryFile) ReadOnceAt(destination []byte, offset int64) (int, error) {
	return file.ReadAt(destination, offset)
}

func (file *memoryFile) Truncate(size int64) error {
	file.size = min(file.size, size)
	return nil
}

func (file *memoryFile) PunchHole(int64, int64) error {
	file.disk.holeCount++
	return nil
}

func (file *memoryFile) StartReadahead(offset, length int64) { file.requestPages(offset, length) }
func (file *memoryFile) GetSize() (int64, error)             { return file.size, nil }
func (file *memoryFile) Close() error                        { return nil }
func (file *memoryFile) Sync() error                         { return nil }
func (file *memoryFile) StartWriteback() error               { return nil }
func (file *memoryFile) EvictPages(int64)                    {}
func (file *memoryFile) DisableReadahead()                   {}

func (disk *memoryDisk) GetDiskUsage(string) (env.DiskUsage, error) {
	return env.DiskUsage{TotalBytes: 1 << 40, AvailableBytes: 1 << 40}, nil
}
