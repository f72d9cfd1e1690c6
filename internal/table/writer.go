package table

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	// A block ends before the record that would take it past blockBytes, or past
	// minIndexRecordCount times the record's key, so that long keys do not inflate the index.
	blockBytes          = 8 << 10
	minIndexRecordCount = 16

	writeBufferBytes = 512 << 10
)

// blockBuilder collects the records of one level's next block.
type blockBuilder struct {
	records      []byte
	count        int
	lastOffset   int
	maxTimestamp hlc.Timestamp
}

func (builder *blockBuilder) addRecord(entry *Entry) {
	builder.lastOffset = len(builder.records)
	builder.records = entry.AppendRecord(builder.records)
	builder.count++
	builder.maxTimestamp = max(builder.maxTimestamp, entry.Timestamp)
}

func (builder *blockBuilder) hasRoom(entry *Entry) bool {
	return builder.count == 0 || len(builder.records)+entry.GetRecordSize() <= max(blockBytes, minIndexRecordCount*len(entry.Key))
}

// writerBuffers is the memory that writers reuse.
type writerBuffers struct {
	// levels[0] builds data blocks, and each later level the index of the one before.
	levels [maxHeight + 1]blockBuilder
	// hashes belong to the keys in levels[0].
	hashes []uint64
	// pending holds the stored blocks after Writer.writtenBytes.
	pending []byte
}

var writerBufferPool = sync.Pool{New: func() any { return &writerBuffers{} }}

// Writer writes one table.
type Writer struct {
	// writerBuffers is nil once the writer has ended.
	*writerBuffers
	store         *Store
	number        Number
	id            ID
	file          env.File
	collector     propertyCollector
	height        int
	compression   Compression
	isOverwriting bool

	// AfterWrite, if set, runs after each large write to the file, and may block.
	AfterWrite func(byteCount int)

	writtenBytes int64
	err          error
}

// CreateTable starts a table. The caller ends it with Finish or Abort.
func (store *Store) CreateTable(number Number, id ID, compression Compression) (*Writer, error) {
	file, err := store.files.fs.Create(store.files.getPath(number))
	if err != nil {
		return nil, fmt.Errorf("create table %d: %w", number, err)
	}
	return store.newWriter(number, id, file, compression), nil
}

// OverwriteTable is CreateTable in the file of an obsolete table, which must not be open.
func (store *Store) OverwriteTable(obsolete, number Number, id ID, compression Compression) (*Writer, error) {
	files := &store.files
	var file env.File
	err := files.fs.Rename(files.getPath(obsolete), files.getPath(number))
	if errors.Is(err, fs.ErrNotExist) { // Something else has deleted the obsolete table.
		return store.CreateTable(number, id, compression)
	} else if err == nil {
		file, err = files.fs.Open(files.getPath(number))
	}
	if err != nil {
		return nil, fmt.Errorf("create table %d from table %d: %w", number, obsolete, err)
	}
	writer := store.newWriter(number, id, file, compression)
	writer.isOverwriting = true
	return writer, nil
}

func (store *Store) newWriter(number Number, id ID, file env.File, compression Compression) *Writer {
	buffers := writerBufferPool.Get().(*writerBuffers)
	return &Writer{writerBuffers: buffers, store: store, number: number, id: id, file: file, compression: compression}
}

// Add appends entry, which must sort after the previous one.
func (writer *Writer) Add(entry *Entry) error {
	data := &writer.levels[0]
	if !data.hasRoom(entry) {
		writer.finishBlock(0)
	}
	if isNewKey := writer.collector.addEntry(entry); isNewKey || data.count == 0 {
		writer.hashes = append(writer.hashes, hashKey(entry.Key))
	}
	data.addRecord(entry)
	return writer.err
}

// finishBlock stores the level's block, and adds it to the level above.
func (writer *Writer) finishBlock(level int) {
	builder := &writer.levels[level]
	var valueBuffer [512]byte
	entry := Entry{Key: GetRecordKey(builder.records[builder.lastOffset:]), Timestamp: builder.maxTimestamp}
	entry.Value = writer.storeBlock(builder.records).appendTo(valueBuffer[:0])
	if level == 0 {
		entry.Value, writer.hashes = appendFilter(entry.Value, writer.hashes), writer.hashes[:0]
	}
	writer.addReference(level, &entry)
	*builder = blockBuilder{records: builder.records[:0]}
}

// addReference adds the index record of a stored block of level to the level above.
func (writer *Writer) addReference(level int, reference *Entry) {
	parent := &writer.levels[level+1]
	if parent.count >= minIndexRecordCount && !parent.hasRoom(reference) {
		writer.finishBlock(level + 1)
	}
	parent.addRecord(reference)
	writer.height = max(writer.height, level+1)
}

// beginBlock returns the position of the next block in pending, and in the file.
func (writer *Writer) beginBlock() (start int, offset int64) {
	if len(writer.pending) >= writeBufferBytes {
		writer.writePending()
	}
	return len(writer.pending), writer.writtenBytes + int64(len(writer.pending))
}

func (writer *Writer) storeBlock(records []byte) blockHandle {
	start, offset := writer.beginBlock()
	writer.pending = appendStoredBlock(writer.pending, records, writer.id.getChecksumSeed(offset), writer.compression)
	return blockHandle{offset, int64(len(writer.pending) - start)}
}

// writePending writes a multiple of writeBufferBytes if it can, which fills large folios of the page cache.
func (writer *Writer) writePending() {
	count := len(writer.pending)
	if count >= writeBufferBytes {
		count -= count % writeBufferBytes
	}
	if writer.err == nil {
		_, err := writer.file.WriteAt(writer.pending[:count], writer.writtenBytes)
		if err == nil && count >= writeBufferBytes {
			if err = writer.file.StartWriteback(); writer.AfterWrite != nil {
				writer.AfterWrite(count)
			}
		}
		writer.recordError(err)
	}
	writer.writtenBytes += int64(count)
	writer.pending = writer.pending[:copy(writer.pending, writer.pending[count:])]
}

func (writer *Writer) recordError(err error) {
	if err != nil && writer.err == nil {
		writer.err = fmt.Errorf("write table %d: %w", writer.number, err)
	}
}

// Finish syncs and opens a table that has at least one entry. The caller syncs the directory.
func (writer *Writer) Finish() (*Table, error) {
	if writer.collector.EntryCount == 0 {
		writer.recordError(errors.New("it has no entry"))
	} else {
		writer.writeEnd()
	}
	if writer.err == nil && writer.isOverwriting {
		writer.recordError(writer.file.Truncate(writer.writtenBytes))
	}
	if writer.err == nil {
		writer.recordError(writer.file.Sync())
	}
	writer.Abort()
	if writer.err != nil {
		return nil, writer.err
	}
	return writer.store.OpenTable(writer.number)
}

func (writer *Writer) writeEnd() {
	for level := 0; level < max(writer.height, 1); level++ {
		if writer.levels[level].count > 0 {
			writer.finishBlock(level)
		}
	}
	var samples []byte
	for _, sample := range writer.collector.Samples {
		samples = (&Entry{Key: sample.Key, Timestamp: sample.Timestamp}).AppendRecord(samples)
	}
	end := footer{root: writer.storeBlock(writer.levels[writer.height].records), samples: writer.storeBlock(samples), height: writer.height}
	writer.pending = end.appendTo(writer.pending, writer.number, writer.id, &writer.collector.Properties)
	for len(writer.pending) > 0 {
		writer.writePending()
	}
}

// Abort closes the file, unless the writer has ended. The caller removes it.
func (writer *Writer) Abort() {
	if writer.writerBuffers == nil {
		return
	}
	writer.recordError(writer.file.Close())
	for level := range writer.levels {
		writer.levels[level] = blockBuilder{records: writer.levels[level].records[:0]}
	}
	writer.hashes, writer.pending = writer.hashes[:0], writer.pending[:0]
	writerBufferPool.Put(writer.writerBuffers)
	writer.writerBuffers = nil
}
