package table

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/wilvane/tidemark/internal/env"
)

const (
	// A data block ends before the record that would take it past blockBytes, or past
	// blockToKeyRatio times the record's key, so that long keys do not inflate the index.
	blockBytes      = 8 << 10
	blockToKeyRatio = 16

	writeBufferBytes = 512 << 10
)

// writerBuffers is the memory that writers reuse.
type writerBuffers struct {
	// records is the next data block.
	records []byte
	// hashes belong to the keys of the next filter block.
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
	compression   Compression
	isOverwriting bool
	// indexesOrigins is constant, because a block's highest origin must cover all of its entries.
	indexesOrigins bool
	sampler        spaceSampler
	gaps           gapDetector
	// reviser is nil unless the table is a revision.
	reviser *reviser
	// unindexed describes the last data block. It has a handle from when that is stored until the next key is known.
	unindexed childReference
	index     indexLevel
	// filterRecords is the index block of the filter blocks.
	filterRecords []byte

	// CheckWrite, if set, runs before each write to the file. Its error fails the table.
	CheckWrite func(byteCount int) error
	// AfterWrite, if set, runs after each large write to the file, and may block.
	AfterWrite func(byteCount int)
	// BypassesPageCache removes all but the end of the file from the page cache, as it reaches the disk.
	BypassesPageCache bool

	writtenBytes int64
	// dirtyBytes were written since the last writeback began. copiedBytes is the length of the blocks that AddFilePiece has stored.
	dirtyBytes  int
	copiedBytes int64
	err         error
}

// EnableIndexedOrigins makes the indexes of later tables store the origins of loaded versions, by which SkipHidden omits
// their blocks. It follows the gate version.IndexedOrigins.
func (store *Store) EnableIndexedOrigins() { store.indexesOrigins.Store(true) }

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
	return &Writer{
		writerBuffers: buffers, store: store, number: number, id: id, file: file, compression: compression,
		indexesOrigins: store.indexesOrigins.Load(),
	}
}

// Add appends entry, which must sort after the previous one.
func (writer *Writer) Add(entry *Entry) error {
	if len(writer.records)+entry.GetRecordSize() > max(blockBytes, blockToKeyRatio*len(entry.Key)) || writer.gaps.followsGap(entry.Key) {
		writer.finishDataBlock()
	}
	writer.observeEntry(entry)
	if writer.records = entry.AppendRecord(writer.records); writer.compression == CompressionFast {
		writer.gaps.observeRecords(writer.records, entry.Key, youngSequenceBytes)
	}
	return writer.err
}

// observeEntry adds entry to the index, the filters and the properties.
func (writer *Writer) observeEntry(entry *Entry) {
	reference := &writer.unindexed
	if reference.handle.length != 0 {
		writer.indexLastBlock(entry.Key)
	}
	reference.maxTimestamp = max(reference.maxTimestamp, entry.Timestamp)
	if writer.indexesOrigins {
		reference.maxOrigin = max(reference.maxOrigin, entry.GetOrigin())
	}
	if isNewKey := writer.collector.addEntry(entry); isNewKey {
		if writer.hashes = append(writer.hashes, hashKey(entry.Key)); len(writer.hashes) == filterKeyCount {
			writer.finishFilterBlock()
		}
	}
}

func (writer *Writer) indexLastBlock(nextKey []byte) {
	reference, followsGap := &writer.unindexed, writer.gaps.followsGap(nextKey)
	reference.key = append(reference.key[:0], writer.collector.lastKey...)
	if !followsGap {
		reference.key = shortenSeparator(reference.key, nextKey)
	}
	writer.index.addReference(*reference)
	reference.handle, reference.maxTimestamp, reference.maxOrigin, reference.firstKey = blockHandle{}, 0, 0, reference.firstKey[:0]
	if followsGap {
		reference.firstKey, writer.gaps.prefix = append(reference.firstKey, nextKey...), writer.gaps.prefix[:0]
	}
}

func (writer *Writer) finishDataBlock() {
	if len(writer.records) > 0 {
		writer.observeDataBlock(writer.records, writer.storeCompressedBlock(writer.records, writer.compression))
		writer.records = writer.records[:0]
	}
}

// addStoredBlock appends a data block that is encoded already. locateBlock returns its position in the file.
func (writer *Writer) addStoredBlock(records []byte, locateBlock func() blockHandle) {
	writer.finishDataBlock()
	for entry := range listRecords(records) {
		writer.observeEntry(entry)
	}
	writer.observeDataBlock(records, locateBlock())
}

// observeDataBlock follows observeEntry for the block's last entry.
func (writer *Writer) observeDataBlock(records []byte, handle blockHandle) {
	sampler := &writer.sampler
	writer.unindexed.handle, writer.unindexed.largeBytes = handle, countLargeBytes(len(records))
	writer.gaps.observeBlock(records, writer.collector.lastKey)
	sampler.addBlock(records, handle.length)
	sampler.lastKey, sampler.lastTimestamp = append(sampler.lastKey[:0], writer.collector.lastKey...), writer.collector.lastTimestamp
}

func (writer *Writer) finishFilterBlock() {
	if len(writer.hashes) > 0 {
		handle := writer.storeBlock((&Entry{Value: buildFilter(writer.hashes)}).AppendRecord(nil))
		writer.filterRecords = (&Entry{Key: writer.collector.lastKey, Value: handle.appendTo(nil)}).AppendRecord(writer.filterRecords)
		writer.hashes = writer.hashes[:0]
	}
}

// beginBlock returns the position of the next block in pending, and in the file.
func (writer *Writer) beginBlock() (start int, offset int64) {
	if len(writer.pending) >= writeBufferBytes {
		writer.writePending()
	}
	return len(writer.pending), writer.writtenBytes + int64(len(writer.pending))
}

// storeBlock is for the blocks other than those of data.
func (writer *Writer) storeBlock(records []byte) blockHandle {
	return writer.storeCompressedBlock(records, CompressionFast)
}

func (writer *Writer) storeCompressedBlock(records []byte, compression Compression) blockHandle {
	start, offset := writer.beginBlock()
	writer.pending = appendStoredBlock(writer.pending, records, writer.id.getChecksumSeed(offset), compression)
	return blockHandle{offset, int64(len(writer.pending) - start)}
}

// storeEncodedBlock stores a payload that ends with its encoding.
func (writer *Writer) storeEncodedBlock(encoded []byte) blockHandle {
	start, offset := writer.beginBlock()
	writer.pending = appendChecksum(append(writer.pending, encoded...), start, writer.id.getChecksumSeed(offset))
	return blockHandle{offset, int64(len(writer.pending) - start)}
}

// IsFullBefore reports whether entryBytes of records from key on might take the file past maxBytes. It is false
// if the table has a version of key, because all versions of a key belong in one table.
func (writer *Writer) IsFullBefore(key []byte, entryBytes int, maxBytes int64) bool {
	const metadataDivisor = 8 // Long keys or small records take this part of the file for its index, filters and samples.
	byteCount := writer.writtenBytes + int64(len(writer.pending)+len(writer.records)+entryBytes)
	return byteCount > maxBytes-maxBytes/metadataDivisor && writer.collector.EntryCount > 0 && !bytes.Equal(key, writer.collector.lastKey)
}

// ThinSamples keeps a quarter of the samples so far. An open table has them in memory, and one of several in a run needs fewer.
func (writer *Writer) ThinSamples() {
	const stride = 4
	writer.collector.Samples = keepEvery(writer.collector.Samples, stride)
	writer.sampler.samples, writer.sampler.stride = keepEvery(writer.sampler.samples, stride), stride*writer.sampler.stride
}

// keepEvery keeps the elements whose index is a multiple of stride, in place.
func keepEvery[Element any](elements []Element, stride int) []Element {
	keptCount := (len(elements) + stride - 1) / stride
	for index := range keptCount {
		elements[index] = elements[stride*index]
	}
	return elements[:keptCount]
}

// GetWrittenBytes returns a lower bound of the table's length. It includes a write that has failed.
func (writer *Writer) GetWrittenBytes() int64 { return writer.writtenBytes }

// writePending writes a multiple of writeBufferBytes if it can, which fills large folios of the page cache.
func (writer *Writer) writePending() {
	count := len(writer.pending)
	if count >= writeBufferBytes {
		count -= count % writeBufferBytes
	}
	if writer.err == nil && writer.CheckWrite != nil {
		writer.recordError(writer.CheckWrite(count))
	}
	if writer.err == nil {
		_, err := writer.file.WriteAt(writer.pending[:count], writer.writtenBytes)
		if writer.dirtyBytes += count; err == nil && writer.dirtyBytes >= writeBufferBytes {
			if err = writer.file.StartWriteback(); writer.BypassesPageCache {
				writer.file.EvictPages(writer.writtenBytes)
			}
			if writer.AfterWrite != nil {
				writer.AfterWrite(writer.dirtyBytes)
			}
			writer.dirtyBytes = 0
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
	if writer.reviser != nil {
		writer.addHeldEntries()
		writer.keepStretch()
	}
	if writer.collector.EntryCount == 0 {
		writer.recordError(errors.New("it has no entry"))
	} else {
		writer.writeEnd()
	}
	return writer.syncAndOpen()
}

// syncAndOpen ends the writer after the footer.
func (writer *Writer) syncAndOpen() (*Table, error) {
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
	return writer.store.OpenRevision(writer.number, writer.writtenBytes)
}

// storeIndex stores the levels of the index, from the lowest to the root.
func (writer *Writer) storeIndex() (end footer) {
	writer.unindexed.key = writer.collector.lastKey
	writer.index.addReference(writer.unindexed)
	_, startOffset := writer.beginBlock()
	var encoded []byte
	for level := writer.index; ; {
		var parents indexLevel
		for _, packed := range level {
			encoded = packed.appendTo(encoded[:0])
			end.root = writer.storeEncodedBlock(encoded)
			parents.addReference(childReference{packed.last.key, packed.maxTimestamp, end.root, packed.largeBytes, nil, packed.maxOrigin})
		}
		if end.height++; len(level) == 1 {
			end.indexBytes = end.root.offset - startOffset
			return end
		}
		level = parents
	}
}

func (writer *Writer) writeEnd() {
	writer.finishDataBlock()
	writer.finishFilterBlock()
	end := writer.storeIndex()
	var samples []byte
	for _, sample := range writer.collector.Samples {
		samples = sample.appendRecord(samples, nil)
	}
	end.filters, end.samples = writer.storeBlock(writer.filterRecords), writer.storeBlock(writer.sampler.appendRecords(samples))
	if writer.reviser != nil {
		writer.storeHoles(&end)
	}
	writer.pending = end.appendTo(writer.pending, writer.number, writer.id, &writer.collector.Properties)
	writer.writeAllPending()
}

func (writer *Writer) writeAllPending() {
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
	writer.records, writer.hashes, writer.pending = writer.records[:0], writer.hashes[:0], writer.pending[:0]
	writerBufferPool.Put(writer.writerBuffers)
	writer.writerBuffers = nil
}
