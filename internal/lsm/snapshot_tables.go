package lsm

import (
	"encoding/binary"
	"fmt"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

// A snapshot of tables reproduces the sender's checkpoint: its runs, its garbage, and the tombstones and watermarks that
// account for that garbage. See journal/file-snapshots.md. The payload of a chunk is a sequence of parts:
//
//	kind (1) | length of the body (4) | body
const (
	partHeaderBytes = 5

	// partWatermarks is the first. Its body is ErasedThrough, TombstonesDroppedThrough and ShadowedFrom (8 each).
	partWatermarks = 1
	// partTable starts each table. Its body is the table's GC threshold (8) and run ID (8).
	partTable = 2
	// partFile has a piece of a table.FileEncoder.
	partFile = 3
	// partBlocks has the output of a table.StreamEncoder, for a table whose file must not be sent.
	partBlocks = 4

	// minPartBytes is the space below which a chunk gets no further part, because a block would exceed it.
	minPartBytes = 16 << 10
	// A checkpoint with more garbage than maxSentGarbageFraction is merged instead.
	maxSentGarbageFraction = 0.25
)

// GetErasedThrough returns Tree.GetErasedThrough of the checkpoint's tables.
func (reader *SnapshotReader) GetErasedThrough() hlc.Timestamp { return reader.base.getErasedThrough() }

// GetOfferedBytes returns about the space that the snapshot takes after SendTables, or zero if it must not be sent that way.
func (reader *SnapshotReader) GetOfferedBytes() int64 {
	var sentBytes, liveBytes int64
	for _, live := range reader.base.tables {
		sentBytes, liveBytes = sentBytes+live.spanBytes, liveBytes+live.file.FileBytes-live.garbageBytes
	}
	if reader.checkpoint.tree != nil || float64(sentBytes-liveBytes) > maxSentGarbageFraction*float64(sentBytes) {
		return 0
	}
	return sentBytes
}

// SendTables makes the snapshot of a published checkpoint one of tables. It precedes the first ReadChunk.
// maxTableBytes is the receiver's Engine.GetSnapshotTableBytes.
func (reader *SnapshotReader) SendTables(maxTableBytes int64) {
	reader.tables = &tableEncoder{base: reader.base, maxTableBytes: maxTableBytes, unsent: reader.base.tables}
}

// GetSnapshotTableBytes returns the size of the tables that the engine writes, or zero if it cannot store a snapshot of tables.
func (engine *Engine) GetSnapshotTableBytes() int64 {
	if !engine.boundsTables.Load() {
		return 0
	}
	return engine.getMaxTableBytes()
}

// tableEncoder produces the parts of a snapshot of tables.
type tableEncoder struct {
	base          *version
	maxTableBytes int64
	hasStarted    bool
	unsent        []liveTable
	// At most one of file and cursor is set. It reads the table before unsent.
	file   *table.FileEncoder
	cursor *table.Cursor
	blocks table.StreamEncoder
}

// appendPart appends a part whose body appendBody appends.
func appendPart(chunk []byte, kind byte, appendBody func([]byte) []byte) []byte {
	start := len(chunk) + partHeaderBytes
	if chunk = appendBody(append(chunk, kind, 0, 0, 0, 0)); chunk != nil {
		binary.LittleEndian.PutUint32(chunk[start-4:], uint32(len(chunk)-start))
	}
	return chunk
}

func appendNumbersPart(chunk []byte, kind byte, numbers ...uint64) []byte {
	return appendPart(chunk, kind, func(body []byte) []byte {
		for _, number := range numbers {
			body = binary.LittleEndian.AppendUint64(body, number)
		}
		return body
	})
}

// appendParts fills chunk up to about maxBytes.
func (encoder *tableEncoder) appendParts(chunk []byte, maxBytes int) (_ []byte, isLast bool, err error) {
	if record := encoder.base.record; !encoder.hasStarted {
		chunk = appendNumbersPart(chunk, partWatermarks, record.ErasedThrough, record.TombstonesDroppedThrough, record.ShadowedFrom)
		encoder.hasStarted = true
	}
	for isFull := false; !isFull && err == nil; isFull = isFull || len(chunk)+min(minPartBytes, maxBytes/2) > maxBytes {
		switch {
		case encoder.file != nil:
			chunk = appendPart(chunk, partFile, func(body []byte) []byte {
				var isComplete bool
				if body, isComplete, err = encoder.file.AppendPiece(body, maxBytes-len(body)); isComplete {
					encoder.file = nil
				}
				return body
			})
		case encoder.cursor != nil:
			chunk = appendPart(chunk, partBlocks, func(body []byte) []byte {
				body, err = encoder.appendBlocks(body, maxBytes)
				return body
			})
			isFull = encoder.cursor != nil
		case len(encoder.unsent) > 0:
			live := encoder.unsent[0]
			chunk, encoder.unsent = appendNumbersPart(chunk, partTable, uint64(live.gcThreshold), live.runID), encoder.unsent[1:]
			err = encoder.openTable(live)
		default:
			return chunk, true, nil
		}
	}
	return chunk, false, err
}

// openTable chooses the file if the shard owns all its keys, and the receiver would not divide it.
func (encoder *tableEncoder) openTable(live liveTable) (err error) {
	if encoder.base.ownsAllKeys(live) && live.file.CanStreamFile() && live.file.StoredBytes/2 <= encoder.maxTableBytes {
		encoder.file, err = live.file.NewFileEncoder()
		return err
	}
	encoder.cursor, encoder.blocks = &table.Cursor{}, table.StreamEncoder{}
	encoder.cursor.Open(live.file.Table, live.span.Intersect(encoder.base.span), table.ModeBulk)
	return nil
}

// appendBlocks appends the cursor's next entries. Hidden ones stay, as in a file, so the table keeps its GC threshold.
func (encoder *tableEncoder) appendBlocks(chunk []byte, maxBytes int) (_ []byte, err error) {
	cursor := encoder.cursor
	chunk, isLast := appendBlockStream(&encoder.blocks, chunk, maxBytes, cursor.Next, func(remainingBytes int) (table.WholeBlock, bool) {
		whole, isFound := cursor.GetWholeBlock()
		storedBytes, _ := whole.GetSizes()
		return whole, isFound && storedBytes < remainingBytes
	})
	if isLast {
		err = cursor.GetError()
		encoder.closeCursor()
	}
	return chunk, err
}

// closeCursor accepts a nil encoder.
func (encoder *tableEncoder) closeCursor() {
	if encoder != nil && encoder.cursor != nil {
		encoder.cursor.Close()
		encoder.cursor = nil
	}
}

// tableDecoder is the state of a SnapshotWriter that receives tables.
type tableDecoder struct {
	// source has the sender's watermarks. It is nil in a merged snapshot.
	source *manifestpb.Checkpoint
	// sourceRunID is the sender's ID of the builder's run.
	sourceRunID uint64
	// isCopyingFile is set while the builder's file is an incomplete copy.
	isCopyingFile bool
}

func (writer *SnapshotWriter) writeParts(payload []byte) error {
	for len(payload) > 0 {
		if len(payload) < partHeaderBytes || uint64(binary.LittleEndian.Uint32(payload[1:])) > uint64(len(payload)-partHeaderBytes) {
			return fmt.Errorf("%w: the part in the last %d bytes is truncated", ErrCorruption, len(payload))
		}
		end := partHeaderBytes + int(binary.LittleEndian.Uint32(payload[1:]))
		if err := writer.writePart(payload[0], payload[partHeaderBytes:end]); err != nil {
			return err
		}
		payload = payload[end:]
	}
	return nil
}

func (writer *SnapshotWriter) writePart(kind byte, body []byte) error {
	builder, received := &writer.builder, &writer.received
	getNumber := func(index int) uint64 { return binary.LittleEndian.Uint64(body[8*index:]) }
	switch hasTable := received.sourceRunID != 0; {
	case kind == partWatermarks && len(body) == 24 && received.source == nil && len(builder.heldFiles) == 0:
		received.source = &manifestpb.Checkpoint{ErasedThrough: getNumber(0), TombstonesDroppedThrough: getNumber(1), ShadowedFrom: getNumber(2)}
		builder.erasedThrough, builder.bypassesPageCache = hlc.Timestamp(received.source.ErasedThrough), true
		return nil
	case kind == partTable && len(body) == 16 && received.source != nil && !received.isCopyingFile:
		if builder.writer != nil {
			if err := builder.finishTable(false); err != nil {
				return err
			}
		}
		if getNumber(1) != received.sourceRunID {
			received.sourceRunID, builder.runID = getNumber(1), 0
		}
		builder.gcThreshold, writer.previous = hlc.Timestamp(getNumber(0)), table.Entry{}
		return nil
	case kind == partFile && hasTable && (builder.writer == nil || received.isCopyingFile):
		err := builder.addFilePiece(body)
		received.isCopyingFile = builder.writer != nil
		return err
	case kind == partBlocks && hasTable && !received.isCopyingFile:
		return writer.writeBlocks(body)
	}
	return fmt.Errorf("%w: unexpected part of kind %d with %d bytes", ErrCorruption, kind, len(body))
}

// addFilePiece continues the copy of a table. Its file is no spare, whose old contents would fill the holes.
func (builder *tableBuilder) addFilePiece(piece []byte) (err error) {
	if builder.writer == nil {
		if err := builder.createTable(false); err != nil {
			return err
		}
	}
	if builder.file.Table, err = builder.writer.AddFilePiece(piece); builder.file.Table != nil {
		builder.addFinishedTable()
	}
	return err
}

// checkReceivedTables fails unless tables are runs within span.
func checkReceivedTables(tables []liveTable, span keyspan.Span) error {
	for _, live := range tables {
		if !span.ContainsSpan(live.span) {
			return fmt.Errorf("%w: table %d has keys outside the shard's span", ErrCorruption, live.file.number)
		}
	}
	if err := checkRuns(tables); err != nil {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return nil
}
