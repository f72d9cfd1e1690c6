package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A file is an sstable, the properties, their length (4) and their checksum (4). An sstable key is
//
//	key | 0 | inverted timestamp (8) | position among equal timestamps (4) | suffix length (1)
//
// and an sstable value is flags (1), the optional request ID and the value.
const (
	suffixBytes      = 13
	trailerBytes     = 8
	writeBufferBytes = 256 << 10
)

var comparer = (&pebble.Comparer{
	Name: "tidemark.versions",
	Split: func(key []byte) int {
		if len(key) == 0 {
			return 0
		}
		return len(key) - int(key[len(key)-1])
	},
	AbbreviatedKey: func([]byte) uint64 { return 0 },
	Separator:      func(destination, left, _ []byte) []byte { return append(destination, left...) },
	Successor:      func(destination, key []byte) []byte { return append(destination, key...) },
	ImmediateSuccessor: func(destination, prefix []byte) []byte {
		return append(append(destination, prefix...), 0)
	},
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
}).EnsureDefaults()

// Options configures a Store.
type Options struct {
	FS              env.FS
	Directory       string
	BlockCacheBytes int64
	MaxOpenFiles    int
}

// Store creates, opens and removes the tables of one directory. It is safe for concurrent use.
type Store struct {
	files         fileCache
	cache         *pebble.Cache
	readerOptions sstable.ReaderOptions
	writerOptions sstable.WriterOptions
}

// Stats describes a Store's block cache.
type Stats struct {
	CacheBytes, CacheHitCount, CacheMissCount int64
}

// NewStore returns a store for an existing directory.
func NewStore(options Options) *Store {
	schema := colblk.DefaultKeySchema(comparer, 16)
	filter := bloom.FilterPolicy(10)
	store := &Store{
		files: fileCache{fs: options.FS, directory: options.Directory, capacity: options.MaxOpenFiles, files: map[Number]*openFile{}},
		cache: pebble.NewCache(options.BlockCacheBytes),
		readerOptions: sstable.ReaderOptions{
			Comparer: comparer, KeySchemas: sstable.MakeKeySchemas(&schema),
			Filters:              map[string]sstable.FilterPolicy{filter.Name(): filter},
			FilterMetricsTracker: &sstable.FilterMetricsTracker{},
		},
		writerOptions: sstable.WriterOptions{
			Comparer: comparer, KeySchema: &schema, TableFormat: sstable.TableFormatPebblev7,
			BlockSize: 16 << 10, IndexBlockSize: 128 << 10, Compression: sstable.MinLZCompression,
			FilterPolicy: filter, DisableValueBlocks: true,
		},
	}
	store.readerOptions.CacheOpts.CacheHandle = store.cache.NewHandle()
	return store
}

// GetStats returns the store's counters.
func (store *Store) GetStats() Stats {
	metrics := store.cache.Metrics()
	return Stats{metrics.Size, metrics.Hits, metrics.Misses}
}

// Close closes the open files.
func (store *Store) Close() { store.files.evictAll() }

// RemoveTable unlinks a table that has no cursor. The caller syncs the directory.
func (store *Store) RemoveTable(number Number) error {
	store.files.evictFile(number)
	options := store.makeReaderOptions(number).CacheOpts
	options.CacheHandle.EvictFile(options.FileNum)
	if err := store.files.fs.Remove(store.files.getPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove table %d: %w", number, err)
	}
	return nil
}

func assignNumber[T ~uint64](destination *T, number Number) { *destination = T(number) }

func (store *Store) makeReaderOptions(number Number) sstable.ReaderOptions {
	options := store.readerOptions
	assignNumber(&options.CacheOpts.FileNum, number)
	return options
}

// Writer writes one table.
type Writer struct {
	store      *Store
	number     Number
	output     fileWritable
	writer     sstable.RawWriter
	collector  propertyCollector
	key, value []byte
	position   uint32
}

type fileWritable struct {
	file    env.File
	pending []byte
	offset  int64
}

func (output *fileWritable) Write(data []byte) error {
	if output.pending = append(output.pending, data...); len(output.pending) < writeBufferBytes {
		return nil
	}
	return output.writePending()
}

func (output *fileWritable) writePending() error {
	count, err := output.file.WriteAt(output.pending, output.offset)
	output.offset += int64(count)
	output.pending = output.pending[:0]
	return err
}

func (*fileWritable) Finish() error { return nil }
func (*fileWritable) Abort()        {}

// CreateTable starts a table of about expectedBytes. The caller ends it with Finish or Abort.
func (store *Store) CreateTable(number Number, _ int64) (*Writer, error) {
	file, err := store.files.fs.Create(store.files.getPath(number))
	if err != nil {
		return nil, fmt.Errorf("create table %d: %w", number, err)
	}
	writer := &Writer{store: store, number: number, output: fileWritable{file: file}}
	writer.writer = sstable.NewRawWriter(&writer.output, store.writerOptions)
	return writer, nil
}

// Add appends entry, which must sort after the previous one.
func (writer *Writer) Add(entry *Entry) error {
	if writer.position++; writer.collector.addEntry(entry) {
		writer.position = 0
	}
	key := binary.BigEndian.AppendUint64(appendPrefix(writer.key[:0], entry.Key), ^uint64(entry.Timestamp))
	writer.key = append(binary.BigEndian.AppendUint32(key, writer.position), suffixBytes)
	writer.value = append(writer.value[:0], entry.getFlags())
	if entry.HasID() {
		writer.value = appendRequestID(writer.value, entry.ID)
	}
	writer.value = append(writer.value, entry.Value...)
	return writer.writer.Add(pebble.MakeInternalKey(writer.key, 0, pebble.InternalKeyKindSet), writer.value, false)
}

func appendPrefix(destination, key []byte) []byte { return append(append(destination, key...), 0) }

// Finish syncs and opens a table that has at least one entry. The caller syncs the directory.
func (writer *Writer) Finish() (*Table, error) {
	err := writer.writer.Close()
	writer.writer = nil
	if err == nil {
		err = writer.writeTrailer()
	}
	if err = errors.Join(err, writer.output.file.Close()); err != nil {
		return nil, fmt.Errorf("write table %d: %w", writer.number, err)
	}
	return writer.store.OpenTable(writer.number)
}

func (writer *Writer) writeTrailer() error {
	properties, err := json.Marshal(writer.collector.finishProperties())
	if err != nil {
		return err
	}
	output := &writer.output
	output.pending = binary.LittleEndian.AppendUint32(append(output.pending, properties...), uint32(len(properties)))
	output.pending = binary.LittleEndian.AppendUint32(output.pending, crc32.ChecksumIEEE(properties))
	if err := output.writePending(); err != nil {
		return err
	}
	return output.file.Sync()
}

// Abort closes the file unless Finish was called. The caller removes it.
func (writer *Writer) Abort() {
	if writer.writer != nil {
		_ = writer.writer.Close()
		_ = writer.output.file.Close()
		writer.writer = nil
	}
}

// Table is an immutable table. It is safe for concurrent use.
type Table struct {
	Properties
	Number    Number
	FileBytes int64
	reader    *sstable.Reader
}

type readError struct{ error }

type fileReadable struct {
	files  *fileCache
	number Number
	size   int64
}

func (readable *fileReadable) ReadAt(_ context.Context, destination []byte, offset int64) error {
	if err := readable.files.readAt(readable.number, destination, offset); err != nil {
		return readError{err}
	}
	return nil
}

func (*fileReadable) Close() error         { return nil }
func (readable *fileReadable) Size() int64 { return readable.size }
func (readable *fileReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	handle := objstorage.MakeNoopReadHandle(readable)
	return &handle
}

// classifyError treats every error that did not come from the file system as corruption.
func classifyError(number Number, err error) error {
	if err == nil {
		return nil
	}
	if cause, isReadError := errors.AsType[readError](err); isReadError {
		return cause.error
	}
	return makeCorruptionError(number, "%v", err)
}

// OpenTable reads a table's properties and index.
func (store *Store) OpenTable(number Number) (*Table, error) {
	size, err := store.files.getSize(number)
	if err != nil {
		return nil, err
	}
	var trailer [trailerBytes]byte
	if err := store.files.readAt(number, trailer[:], max(size-trailerBytes, 0)); err != nil {
		return nil, err
	}
	offset := size - trailerBytes - int64(binary.LittleEndian.Uint32(trailer[:]))
	if offset < 0 {
		return nil, makeCorruptionError(number, "properties start at offset %d", offset)
	}
	properties := make([]byte, size-trailerBytes-offset)
	if err := store.files.readAt(number, properties, offset); err != nil {
		return nil, err
	}
	table := &Table{Number: number, FileBytes: size}
	if crc32.ChecksumIEEE(properties) != binary.LittleEndian.Uint32(trailer[4:]) || json.Unmarshal(properties, &table.Properties) != nil {
		return nil, makeCorruptionError(number, "invalid properties at offset %d", offset)
	}
	table.reader, err = sstable.NewReader(context.Background(), &fileReadable{&store.files, number, offset}, store.makeReaderOptions(number))
	return table, classifyError(number, err)
}

// Mode selects how a cursor reads.
type Mode uint8

// The modes of a cursor.
const (
	ModeForward Mode = iota
	ModeReverse
	ModeGet  // Forward, over a span that holds one key.
	ModeBulk // Forward, without filling the block cache.
)

// Cursor yields a table's entries within a span. The zero value is closed.
type Cursor struct {
	table        *Table
	mode         Mode
	iterator     sstable.Iterator
	pool         *sstable.BufferPool
	lower, upper []byte
	mustSeek     bool
	isExhausted  bool
	entry        Entry
	err          error
}

// Open positions a closed cursor before the first entry of span, in the mode's direction.
func (cursor *Cursor) Open(table *Table, span keyspan.Span, mode Mode) {
	span = span.Intersect(table.Span)
	*cursor = Cursor{
		table: table, mode: mode, mustSeek: true, isExhausted: span.IsEmpty(),
		lower: appendPrefix(cursor.lower[:0], span.Start), upper: appendPrefix(cursor.upper[:0], span.End),
	}
	options := sstable.IterOptions{Lower: cursor.lower, Upper: cursor.upper, FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock}
	if mode == ModeBulk {
		cursor.pool = &sstable.BufferPool{}
		cursor.pool.Init(4)
		options.Env.Block.BufferPool = cursor.pool
	}
	cursor.iterator, cursor.err = table.reader.NewPointIter(context.Background(), options)
}

// Next returns the next entry, which is valid until the following call, or nil at the end or
// after an error.
func (cursor *Cursor) Next() *Entry {
	if cursor.err != nil || cursor.isExhausted {
		return nil
	}
	step := cursor.iterator.Next
	if cursor.mode == ModeReverse {
		step = cursor.iterator.Prev
	}
	var pair = makeNil(step)
	switch {
	case !cursor.mustSeek:
		pair = step()
	case cursor.mode == ModeReverse:
		pair = cursor.iterator.SeekLT(cursor.upper, 0)
	case cursor.mode == ModeGet:
		pair = cursor.iterator.SeekPrefixGE(cursor.lower, cursor.lower, 0)
	default:
		pair = cursor.iterator.SeekGE(cursor.lower, 0)
	}
	cursor.mustSeek = false
	if pair == nil {
		cursor.err, cursor.isExhausted = cursor.iterator.Error(), true
		return nil
	}
	entry, key, value := &cursor.entry, pair.K.UserKey, pair.InPlaceValue()
	entry.Key = key[:len(key)-suffixBytes-1]
	entry.Timestamp = hlc.Timestamp(^binary.BigEndian.Uint64(key[len(key)-suffixBytes:]))
	entry.IsDelete, entry.ID, entry.Value = value[0]&flagDelete != 0, tombstone.RequestID{}, value[1:]
	if value[0]&flagID != 0 {
		entry.ID, entry.Value = decodeRequestID(value[1:]), value[1+requestIDBytes:]
	}
	return entry
}

// makeNil declares a variable of a type that is internal to Pebble.
func makeNil[T any](func() *T) *T { return nil }

// SkipHidden lets Next omit entries in interval that cutoff covers. The last entry is in interval.
func (cursor *Cursor) SkipHidden(interval keyspan.Span, cutoff hlc.Timestamp) {
	if cursor.mode == ModeGet || !tombstone.CoversVersion(cutoff, cursor.table.MaxTimestamp) {
		return
	}
	cursor.mustSeek = true
	if cursor.mode == ModeReverse {
		cursor.upper = appendPrefix(nil, interval.Start)
	} else {
		cursor.lower = appendPrefix(nil, interval.End)
		cursor.isExhausted = interval.IsUnbounded()
	}
	cursor.isExhausted = cursor.isExhausted || bytes.Compare(cursor.lower, cursor.upper) >= 0
}

// GetError returns the error that ended the iteration, if any.
func (cursor *Cursor) GetError() error { return classifyError(cursor.table.Number, cursor.err) }

// Close releases the cursor's blocks.
func (cursor *Cursor) Close() {
	if cursor.iterator != nil {
		_ = cursor.iterator.Close() // GetError reports the same error.
	}
	if cursor.pool != nil {
		cursor.pool.Release()
	}
	*cursor = Cursor{lower: cursor.lower, upper: cursor.upper}
}
