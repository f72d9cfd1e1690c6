package lsm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A snapshot has a checkpoint's tombstones, and then either its tables, or its merged entries without the garbage. A chunk is
//
//	CRC-32C of the rest (4) | version (1) | kind (1) | sequence (8) | GC threshold (8) | delete threshold (8) | payload
const (
	snapshotVersion  = 2
	chunkHeaderBytes = 30

	// Only the recorded snapshots of earlier releases have kinds 2 and 3.
	chunkTombstones  = 1 // The payload is a list of tombstones.
	chunkEntries     = 2 // The payload is a sequence of records.
	chunkLastEntries = 3
	chunkBlocks      = 4 // The payload is the output of a table.StreamEncoder.
	chunkLastBlocks  = 5
	chunkTables      = 6 // The payload is the output of a tableEncoder.
	chunkLastTables  = 7

	// maxChunkExpansion bounds a chunk's records over its size limit, and so the duration of its tasks.
	maxChunkExpansion = 8

	// tombstoneOverheadBytes estimates a tombstone's encoded size without its keys.
	tombstoneOverheadBytes = 64
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// SnapshotReader streams a checkpoint. Its methods must not overlap.
type SnapshotReader struct {
	// base has the tables, and checkpoint the rest.
	base       *version
	checkpoint Checkpoint
	tombstones []tombstone.Tombstone
	// After the first chunk, exactly one of entries and tables is set.
	entries  *garbageFilter
	tables   *tableEncoder
	encoder  table.StreamEncoder
	sequence uint64
	isClosed bool
	// spare is memory for the next chunk.
	spare []byte
}

// OpenSnapshot pins the last published checkpoint, without I/O. It returns nil after Close.
func (tree *Tree) OpenSnapshot() *SnapshotReader {
	view := tree.AcquireView()
	if view == nil {
		return nil
	}
	base := view.version
	return &SnapshotReader{base: base, checkpoint: Checkpoint{
		metadata: base.record.Metadata, segments: base.record.MetadataSegments, tombstones: base.published,
		gcThreshold: base.gcThreshold, deleteThreshold: base.deleteThreshold,
	}}
}

// OpenSnapshot is Tree.OpenSnapshot for the tree's latest checkpoint, which is unpublished. It reads the frozen write
// buffers instead of their table. The call must not overlap Publish, but the reading may.
func (checkpoint *Checkpoint) OpenSnapshot() *SnapshotReader {
	reader := checkpoint.tree.OpenSnapshot()
	if reader != nil {
		reader.checkpoint = *checkpoint
	}
	return reader
}

// GetMetadata returns the checkpoint's metadata.
func (reader *SnapshotReader) GetMetadata() []byte { return reader.checkpoint.metadata }

// GetSpan returns the checkpoint's span.
func (reader *SnapshotReader) GetSpan() keyspan.Span {
	return reader.base.span.Intersect(reader.checkpoint.spanLimit)
}

// ReuseChunk lets the next ReadChunk overwrite chunk.
func (reader *SnapshotReader) ReuseChunk(chunk []byte) { reader.spare = chunk }

// ReadChunk returns the next compressed chunk in a new slice. It exceeds maxBytes by at most one entry or tombstone.
func (reader *SnapshotReader) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	base, checkpoint := reader.base, &reader.checkpoint
	if reader.isClosed {
		return nil, false, errors.New("read snapshot: the reader is closed")
	}
	if reader.tables != nil && reader.sequence == 0 {
		reader.tombstones = listTombstonesAbove(checkpoint.tombstones, hlc.Timestamp(base.record.TombstonesDroppedThrough))
	} else if reader.tables == nil && reader.entries == nil {
		span := reader.GetSpan()
		if !span.Equal(base.span) {
			checkpoint.tombstones = checkpoint.tombstones.Clip(span)
		}
		reader.tombstones = listTombstonesAbove(checkpoint.tombstones, checkpoint.gcThreshold)
		reader.entries = openGarbageFilter(mergeInput{
			buffers: checkpoint.buffers, tables: base.tables, tombstones: checkpoint.tombstones, span: span, timestamp: checkpoint.gcThreshold,
		}, checkpoint.deleteThreshold, nil)
	}
	var rawBytes uint64
	for _, live := range base.tables {
		rawBytes += live.file.RawBytes
	}
	chunk, reader.spare = slices.Grow(reader.spare[:0], chunkHeaderBytes+int(min(uint64(maxBytes), 2*rawBytes))), nil
	chunk = append(chunk, 0, 0, 0, 0, snapshotVersion, 0)
	chunk = binary.LittleEndian.AppendUint64(chunk, reader.sequence)
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(checkpoint.gcThreshold))
	chunk = binary.LittleEndian.AppendUint64(chunk, uint64(checkpoint.deleteThreshold))
	var kind byte
	switch {
	case len(reader.tombstones) > 0:
		kind, chunk = chunkTombstones, reader.appendTombstones(chunk, maxBytes)
	case reader.tables != nil:
		kind = chunkTables
		chunk, isLast, err = reader.tables.appendParts(chunk, maxBytes)
	default:
		chunk, isLast = appendBlockStream(&reader.encoder, chunk, maxBytes, reader.entries.nextEntry, reader.takeBlock)
		kind, err = chunkBlocks, reader.entries.err
	}
	if err != nil {
		return nil, false, err
	}
	if chunk[5] = kind; isLast {
		chunk[5]++ // The kind of a last chunk follows that of the others.
	}
	reader.sequence++
	binary.LittleEndian.PutUint32(chunk, crc32.Checksum(chunk[4:], checksumTable))
	return chunk, isLast, nil
}

func (reader *SnapshotReader) appendTombstones(chunk []byte, maxBytes int) []byte {
	count := 0
	for size := len(chunk); count < len(reader.tombstones) && (count == 0 || size < maxBytes); count++ {
		span := reader.tombstones[count].Span
		size += tombstoneOverheadBytes + len(span.Start) + len(span.End)
	}
	chunk = tombstone.AppendEncoded(chunk, reader.tombstones[:count])
	reader.tombstones = reader.tombstones[count:]
	return chunk
}

// appendBlockStream appends the results of nextEntry up to about maxBytes. takeBlock returns the stored block that the
// last entry starts, if it is below remainingBytes and the snapshot needs all its entries unchanged.
func appendBlockStream(encoder *table.StreamEncoder, chunk []byte, maxBytes int, nextEntry func() *table.Entry,
	takeBlock func(remainingBytes int) (table.WholeBlock, bool)) (_ []byte, isLast bool) {
	encoder.Output = chunk
	for recordBytes := 0; recordBytes/maxChunkExpansion <= maxBytes; {
		entry := nextEntry()
		if entry == nil {
			isLast = true
			break
		}
		storedBytes, addedBytes := entry.GetRecordSize(), entry.GetRecordSize()
		if whole, isTaken := takeBlock(maxBytes - encoder.GetSize()); isTaken {
			storedBytes, addedBytes = whole.GetSizes()
			encoder.AddBlock(whole)
		} else {
			encoder.AddEntry(entry)
		}
		recordBytes += addedBytes
		// Stop while another block of about this size still fits, so that none is divided.
		if encoder.GetSize()+2*storedBytes > maxBytes {
			break
		}
	}
	encoder.FinishBlock()
	chunk, encoder.Output = encoder.Output, nil
	return chunk, isLast
}

// takeBlock is the argument of appendBlockStream for the merged entries.
func (reader *SnapshotReader) takeBlock(remainingBytes int) (table.WholeBlock, bool) {
	whole, isFound := reader.entries.findWholeBlock()
	if !isFound {
		return whole, false
	}
	storedBytes, _ := whole.GetSizes()
	return whole, storedBytes < remainingBytes && reader.entries.keepBlock(whole)
}

// Close releases the checkpoint. It does no I/O, and may be called again.
func (reader *SnapshotReader) Close() {
	if reader.isClosed {
		return
	}
	reader.isClosed = true
	if reader.entries != nil {
		_ = reader.entries.close() // ReadChunk has returned the error.
	}
	reader.tables.closeCursor()
	reader.base.releaseVersion()
}

// SnapshotWriter receives a snapshot. Its methods must not overlap.
type SnapshotWriter struct {
	spec                         TreeSpec
	builder                      tableBuilder
	gcThreshold, deleteThreshold hlc.Timestamp
	received                     tableDecoder
	tombstones                   []tombstone.Tombstone
	decoder                      table.StreamDecoder
	// previous is the last entry, without its value.
	previous   table.Entry
	sequence   uint64
	isComplete bool
	// tables are durable once the last chunk is written.
	tables []liveTable
	err    error
}

// NewSnapshotWriter does no I/O. The caller ends the writer with Install or Abort.
func (engine *Engine) NewSnapshotWriter(spec TreeSpec) *SnapshotWriter {
	return &SnapshotWriter{spec: spec, builder: tableBuilder{engine: engine, span: spec.Span}}
}

// SetMetadata replaces the metadata of the spec, and retains it.
func (writer *SnapshotWriter) SetMetadata(metadata []byte) { writer.spec.Metadata = metadata }

// WriteChunk stores the next chunk of a SnapshotReader. After an error the writer can only be aborted.
func (writer *SnapshotWriter) WriteChunk(chunk []byte) error {
	if writer.err == nil {
		if err := writer.decodeChunk(chunk); err != nil {
			writer.err = fmt.Errorf("write chunk %d of a snapshot of shard %d: %w", writer.sequence, writer.spec.ShardID, err)
		}
		writer.sequence++
	}
	return writer.err
}

func (writer *SnapshotWriter) decodeChunk(chunk []byte) error {
	if len(chunk) < chunkHeaderBytes || binary.LittleEndian.Uint32(chunk) != crc32.Checksum(chunk[4:], checksumTable) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorruption, len(chunk))
	}
	if chunk[4] != snapshotVersion {
		return fmt.Errorf("format version %d is not supported: expected %d", chunk[4], snapshotVersion)
	}
	threshold := hlc.Timestamp(binary.LittleEndian.Uint64(chunk[14:]))
	if writer.sequence == 0 {
		writer.gcThreshold, writer.builder.gcThreshold, writer.builder.erasedThrough = threshold, threshold, threshold
		writer.deleteThreshold = hlc.Timestamp(binary.LittleEndian.Uint64(chunk[22:]))
	}
	if sequence := binary.LittleEndian.Uint64(chunk[6:]); sequence != writer.sequence || threshold != writer.gcThreshold || writer.isComplete {
		return fmt.Errorf("%w: unexpected chunk with sequence %d and GC threshold %d", ErrCorruption, sequence, threshold)
	}
	kind := chunk[5]
	err := writer.writePayload(kind, chunk[chunkHeaderBytes:])
	writer.isComplete = kind == chunkLastEntries || kind == chunkLastBlocks || kind == chunkLastTables
	if err != nil || !writer.isComplete {
		return err
	}
	return writer.finishTables()
}

func (writer *SnapshotWriter) finishTables() (err error) {
	if writer.received.isCopyingFile {
		return fmt.Errorf("%w: the last table has no footer", ErrCorruption)
	}
	if writer.tables, err = writer.builder.finishTables(); err != nil {
		return err
	}
	return checkReceivedTables(writer.tables, writer.spec.Span)
}

func (writer *SnapshotWriter) writePayload(kind byte, payload []byte) error {
	switch kind {
	case chunkTombstones:
		tombstones, err := tombstone.Decode(payload)
		writer.tombstones = append(writer.tombstones, tombstones...)
		return err
	case chunkEntries, chunkLastEntries:
		return writer.writeEntries(payload)
	case chunkBlocks, chunkLastBlocks:
		return writer.writeBlocks(payload)
	case chunkTables, chunkLastTables:
		return writer.writeParts(payload)
	default:
		return fmt.Errorf("%w: unknown chunk kind %d", ErrCorruption, kind)
	}
}

func (writer *SnapshotWriter) writeEntries(payload []byte) error {
	var entry table.Entry
	for len(payload) > 0 {
		size := entry.DecodeRecord(payload)
		if size == 0 {
			return fmt.Errorf("%w: the record in the last %d bytes is truncated", ErrCorruption, len(payload))
		}
		if err := writer.admitEntry(&entry); err != nil {
			return err
		}
		if err := writer.builder.prepareTable(entry.Key, size); err != nil {
			return err
		}
		if err := writer.builder.writer.Add(&entry); err != nil {
			return err
		}
		payload = payload[size:]
	}
	return nil
}

func (writer *SnapshotWriter) writeBlocks(payload []byte) (err error) {
	for len(payload) > 0 {
		payload, err = writer.decoder.DecodeBlock(payload)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrCorruption, err)
		}
		for entry := range writer.decoder.ListEntries() {
			if err := writer.admitEntry(entry); err != nil {
				return err
			}
		}
		if err := writer.builder.prepareTable(writer.decoder.GetFirstKey(), writer.decoder.GetStoredBytes()); err != nil {
			return err
		}
		if err := writer.builder.writer.AddStreamedBlock(&writer.decoder); err != nil {
			return err
		}
	}
	return nil
}

// admitEntry checks the next entry's key.
func (writer *SnapshotWriter) admitEntry(entry *table.Entry) error {
	if !writer.spec.Span.ContainsKey(entry.Key) || (writer.previous.Timestamp != 0 && entry.Compare(&writer.previous) < 0) {
		return fmt.Errorf("%w: a record is out of order or outside %v", ErrCorruption, writer.spec.Span)
	}
	writer.previous = table.Entry{Key: append(writer.previous.Key[:0], entry.Key...), Timestamp: entry.Timestamp, ID: entry.ID}
	return nil
}

// Install closes the shard's tree, if any, and atomically replaces its checkpoint, of any replica
// ID, with the snapshot. It ends the writer, even after an error. After ENOSPC the previous
// checkpoint is unchanged, and Engine.ReopenTree opens it.
func (writer *SnapshotWriter) Install() (*Tree, error) {
	engine := writer.builder.engine
	defer engine.tryRemoveObsoleteFiles()
	defer writer.Abort()
	if writer.err != nil {
		return nil, writer.err
	}
	if !writer.isComplete {
		return nil, fmt.Errorf("install a snapshot of shard %d: the last chunk is missing after %d chunks", writer.spec.ShardID, writer.sequence)
	}
	engine.retireTree(writer.spec.ShardID)
	change := writer.spec.makeChange(manifestpb.ChangeKind_CHANGE_KIND_REPLACE, writer.gcThreshold, writer.deleteThreshold)
	change.Checkpoint.TombstoneBatches = encodeTombstones(writer.tombstones)
	change.Checkpoint.ShadowedFrom = writer.received.source.GetShadowedFrom()
	staged := engine.stageVersion(writer.received.source, change, writer.tables, buildIndex(writer.tombstones))
	if err := engine.commitVersions(staged); err != nil {
		return nil, err
	}
	return engine.addTree(staged.version), nil
}

// Abort ends the writer. The next Engine.Reclaim removes its files. It may be called again, and after Install.
func (writer *SnapshotWriter) Abort() {
	writer.builder.releaseTables()
	if writer.err == nil {
		writer.err = fmt.Errorf("the snapshot writer of shard %d has ended", writer.spec.ShardID)
	}
}
