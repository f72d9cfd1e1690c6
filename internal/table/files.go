package table

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/env"
)

const fileSuffix = ".table"

// maxResidentReadBytes bounds a read in ReadCached, whose blocks then take under 0.1 ms to decode.
const maxResidentReadBytes = 64 << 10

// Number identifies a table file within its directory.
type Number uint64

// ID distinguishes a table from every other that had its number or its file. It is zero in format version 1.
type ID uint64

// MakeID returns the ID of a table, given a random number that the process drew at its start. The IDs of one
// process differ in the 32 bits that seed checksums, so a block that remains from a recycled file never verifies.
func MakeID(processSalt uint64, number Number) ID {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return ID(processSalt + uint64(number)*oddMultiplier)
}

// getChecksumSeed binds a block's checksum to its table and its offset.
func (id ID) getChecksumSeed(offset int64) uint32 { return uint32(id) ^ uint32(offset) }

// GetFileName returns the name of the table's file.
func (number Number) GetFileName() string { return fmt.Sprintf("%08d%s", uint64(number), fileSuffix) }

// ParseFileName is the inverse of GetFileName.
func ParseFileName(name string) (Number, bool) {
	digits, hasSuffix := strings.CutSuffix(name, fileSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return Number(number), hasSuffix && err == nil
}

// ErrWouldBlock is the error of a read that its ReadMode does not permit.
var ErrWouldBlock = errors.New("the read would block")

// fileCache keeps at most capacity descriptors open, besides those of files that are being read.
type fileCache struct {
	fs        env.FS
	directory string
	capacity  int
	// fetchedBytes is the memory of all Fetches. From maxFetchedBytes on, reads wait for the disk in their own tasks.
	fetchedBytes    atomic.Int64
	maxFetchedBytes int64

	mutex   sync.Mutex
	files   map[Number]*openFile
	recency list.List // Of *openFile, most recently used first.
	// directCount is the number of files that have a second descriptor, for direct reads.
	directCount int
	// recentFetches is nil until a file has a directReader.
	recentFetches *recentFetches
}

type openFile struct {
	env.File
	// directReader may be nil.
	directReader        env.DirectReader
	hasDirectDescriptor bool
	number              Number
	element             *list.Element
	referenceCount      int // One for the cache and one for each read in progress.
}

func (cache *fileCache) getPath(number Number) string {
	return filepath.Join(cache.directory, number.GetFileName())
}

func (cache *fileCache) makeOpenError(number Number, cause error) error {
	if errors.Is(cause, fs.ErrNotExist) {
		return makeCorruptionError(number, "file %s is missing", cache.getPath(number))
	}
	return fmt.Errorf("open table %d: %w: %w", number, ErrUnreadable, cause)
}

// acquireFile opens a file without the mutex, because that may wait for the disk, and every read takes the mutex.
func (cache *fileCache) acquireFile(number Number) (*openFile, error) {
	cache.mutex.Lock()
	cached := cache.acquireCachedLocked(number)
	if cache.mutex.Unlock(); cached != nil {
		return cached, nil
	}
	handle, err := cache.fs.Open(cache.getPath(number))
	if err != nil {
		return nil, cache.makeOpenError(number, err)
	}
	handle.DisableReadahead() // Cursors know better which blocks they need.
	directReader := handle.GetDirectReader()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached = cache.acquireCachedLocked(number); cached != nil {
		_ = handle.Close() // It was not used.
		return cached, nil
	}
	file := &openFile{File: handle, directReader: directReader, number: number, referenceCount: 2}
	if directReader != nil && cache.recentFetches == nil {
		cache.recentFetches = &recentFetches{}
	}
	file.element = cache.recency.PushFront(file)
	cache.files[number] = file
	cache.evictExcessLocked()
	return file, nil
}

func (cache *fileCache) evictExcessLocked() {
	for len(cache.files)+cache.directCount > cache.capacity {
		cache.evictLocked(cache.recency.Back().Value.(*openFile))
	}
}

// acquireForDirectRead returns nil unless the file is open, and has a directReader.
func (cache *fileCache) acquireForDirectRead(number Number) *openFile {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if file := cache.files[number]; file == nil || file.directReader == nil {
		return nil
	}
	file := cache.acquireCachedLocked(number)
	if !file.hasDirectDescriptor {
		file.hasDirectDescriptor, cache.directCount = true, cache.directCount+1
		cache.evictExcessLocked()
	}
	return file
}

func (cache *fileCache) acquireCachedLocked(number Number) *openFile {
	file := cache.files[number]
	if file != nil {
		cache.recency.MoveToFront(file.element)
		file.referenceCount++
	}
	return file
}

func (cache *fileCache) releaseFile(file *openFile) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	file.releaseLocked()
}

func (file *openFile) releaseLocked() {
	if file.referenceCount--; file.referenceCount == 0 {
		_ = file.Close() // The handle was only read.
	}
}

func (cache *fileCache) evictLocked(file *openFile) {
	delete(cache.files, file.number)
	cache.recency.Remove(file.element)
	if file.hasDirectDescriptor {
		cache.directCount--
	}
	file.releaseLocked()
}

func (cache *fileCache) evictFile(number Number) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if file := cache.files[number]; file != nil {
		cache.evictLocked(file)
	}
}

func (cache *fileCache) evictAll() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for cache.recency.Len() > 0 {
		cache.evictLocked(cache.recency.Back().Value.(*openFile))
	}
}

// readAt fills destination. A file that ends too early is corrupt.
func (table *Table) readAt(destination []byte, offset int64, mode ReadMode) error {
	cache, number, extent := &table.store.files, table.Number, blockHandle{offset, int64(len(destination))}
	if fetched := mode.fetches.findRead(table, extent); fetched != nil {
		copy(destination, fetched.Buffer[offset-fetched.Offset:])
		return nil
	}
	if mode.IsCached() {
		return table.readResident(destination, offset, mode.fetches)
	}
	file, err := cache.acquireFile(number)
	if err != nil {
		return err
	}
	defer cache.releaseFile(file)
	var count int
	switch {
	case mode.IsBlocking():
		count, err = file.ReadAt(destination, offset)
	case mode == readOnce:
		count, err = file.ReadOnceAt(destination, offset)
	case mode.access == accessNonBlocking && cache.canFetch(mode.fetches, file, extent) && !file.IsResident(offset, extent.length):
		mode.fetches.recordMiss(table, extent)
		return ErrWouldBlock
	case file.TryReadAt(destination, offset):
		return nil
	default:
		return ErrWouldBlock
	}
	switch {
	case count == len(destination):
		return nil
	case errors.Is(err, io.EOF):
		return makeCorruptionError(number, "file ends within the %d bytes at offset %d", len(destination), offset)
	default:
		return fmt.Errorf("read table %d at offset %d: %w: %w", number, offset, ErrUnreadable, err)
	}
}

// readResident is readAt for the loop, which must not open or close a file, or wait for a goroutine that does. Even a
// non-blocking read can wait for a stalled disk's queue if it starts a request, so the range must be resident first.
func (table *Table) readResident(destination []byte, offset int64, fetches *Fetches) error {
	cache, extent := &table.store.files, blockHandle{offset, int64(len(destination))}
	if len(destination) > maxResidentReadBytes || !cache.mutex.TryLock() {
		return ErrWouldBlock
	}
	defer cache.mutex.Unlock()
	file := cache.files[table.Number]
	if file == nil {
		return ErrWouldBlock
	}
	cache.recency.MoveToFront(file.element)
	switch isResident := file.IsResident(offset, extent.length); {
	case isResident && file.TryReadAt(destination, offset):
		return nil
	case !isResident && cache.canFetch(fetches, file, extent):
		fetches.recordMiss(table, extent)
	}
	return ErrWouldBlock
}

func (cache *fileCache) startReadahead(number Number, offset, length int64) {
	if file, err := cache.acquireFile(number); err == nil { // The read reports the error.
		file.StartReadahead(offset, length)
		cache.releaseFile(file)
	}
}

func (cache *fileCache) getSize(number Number) (int64, error) {
	file, err := cache.acquireFile(number)
	if err != nil {
		return 0, err
	}
	defer cache.releaseFile(file)
	size, err := file.GetSize()
	if err != nil {
		return 0, fmt.Errorf("get the size of table %d: %w: %w", number, ErrUnreadable, err)
	}
	return size, nil
}

// VerifyPath checks that the table's path still names this table. The cached descriptor
// keeps a removed or replaced file readable, but only until the process ends.
func (table *Table) VerifyPath() (err error) {
	uncached := NewStore(Options{FS: table.store.files.fs, Directory: table.store.files.directory, MaxOpenFiles: 1})
	defer uncached.files.evictAll()
	named := &Table{store: uncached, Number: table.Number, Length: table.Length}
	if _, err := named.readFooter(); err != nil {
		return err
	}
	if named.ID != table.ID {
		return makeCorruptionError(table.Number, "the file has ID %#x, expected %#x", named.ID, table.ID)
	}
	return nil
}

// VerifyMetadata reads the parts of the file that a cursor does not read.
func (table *Table) VerifyMetadata() error {
	if err := table.VerifyPath(); err != nil {
		return err
	}
	reopened, err := table.store.readTable(table.Number, table.Length)
	if err == nil {
		_, err = reopened.readHoles()
	}
	if err != nil || !reopened.HasFilterBlocks() {
		return err
	}
	filters := FilterReader{Table: reopened}
	for index := 0; index < reopened.filters.getCount() && err == nil; index++ {
		err = filters.readFilter(index)
	}
	return err
}

func makeCorruptionError(number Number, format string, arguments ...any) error {
	return fmt.Errorf("read table %d: %w: %s", number, ErrCorruption, fmt.Sprintf(format, arguments...))
}
