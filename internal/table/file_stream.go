package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A file stream copies a table to another node without decoding a data block. It has only the blocks that the table uses, so
// no byte of another revision leaves the node. Each piece is an extent of adjacent blocks, or the footer that ends the stream:
//
//	the source's ID (8) | offset (8) | block count (4), or 0 for the footer | length of each block (4) | the file's bytes
//
// The copy keeps the offsets, and has its own number and ID. See journal/file-snapshots.md.
const (
	pieceHeaderBytes = 20
	// These are offsets in the footer.
	footerNumberOffset, footerIDOffset = 28, 76
)

// CanStreamFile is false for a table of an earlier format version.
func (table *Table) CanStreamFile() bool { return table.version == formatVersion }

// FileEncoder produces the file stream of one table.
type FileEncoder struct {
	source *Table
	// handles are the unsent blocks, in the order of the file.
	handles []blockHandle
}

// NewFileEncoder reads the index of a table that CanStreamFile.
func (table *Table) NewFileEncoder() (*FileEncoder, error) {
	// The open table may hide corruption of its footer, root or samples.
	reopened := &Table{store: table.store, Number: table.Number, Length: table.Length}
	end, err := reopened.readFooter()
	if err != nil {
		return nil, err
	}
	encoder := &FileEncoder{source: table, handles: []blockHandle{end.samples}}
	if table.IsRevision() {
		encoder.handles = append(encoder.handles, table.holes)
	}
	var reader blockReader
	if err := errors.Join(encoder.addSubtree(&reader, end.filters, 1), encoder.addSubtree(&reader, end.root, end.height)); err != nil {
		return nil, err
	}
	slices.SortFunc(encoder.handles, func(left, right blockHandle) int { return cmp.Compare(left.offset, right.offset) })
	byteCount := int64(footerBytes)
	for _, handle := range encoder.handles {
		byteCount += handle.length
	}
	if byteCount != table.StoredBytes {
		return nil, makeCorruptionError(table.Number, "its blocks and footer have %d bytes, expected %d", byteCount, table.StoredBytes)
	}
	return encoder, nil
}

// addSubtree adds the block at handle and its descendants, of which height levels are index blocks.
func (encoder *FileEncoder) addSubtree(reader *blockReader, handle blockHandle, height int) error {
	if encoder.handles = append(encoder.handles, handle); height == 0 {
		return nil
	}
	var parent block
	err := reader.fillBlock(&parent, encoder.source, handle, true, readOnce)
	parent.offsets = slices.Clone(parent.offsets)
	for index := 0; err == nil && index < parent.getCount(); index++ {
		err = encoder.addSubtree(reader, parent.getChildHandle(index), height-1)
	}
	return err
}

// AppendPiece appends the next piece, whose checksums it has verified. It exceeds maxBytes only with a single block.
func (encoder *FileEncoder) AppendPiece(output []byte, maxBytes int) (_ []byte, isLast bool, _ error) {
	source, handles := encoder.source, encoder.handles
	extent, count := blockHandle{source.Length - footerBytes, footerBytes}, 0
	if len(handles) > 0 {
		for extent, count = handles[0], 1; count < len(handles) && handles[count].offset == extent.getEnd(); count++ {
			if int(extent.length+handles[count].length)+pieceHeaderBytes+streamLengthBytes*(count+1) > maxBytes {
				break
			}
			extent.length += handles[count].length
		}
	}
	output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, uint64(source.ID)), uint64(extent.offset))
	output = binary.LittleEndian.AppendUint32(output, uint32(count))
	for _, handle := range handles[:count] {
		output = binary.LittleEndian.AppendUint32(output, uint32(handle.length))
	}
	start := len(output)
	output = slices.Grow(output, int(extent.length))[:start+int(extent.length)]
	if err := source.readAt(output[start:], extent.offset, readOnce); err != nil {
		return nil, false, err
	}
	for _, handle := range handles[:count] {
		stored := output[start+int(handle.offset-extent.offset):][:handle.length]
		if _, _, err := verifyStoredBlock(stored, source.ID.getChecksumSeed(handle.offset)); err != nil {
			return nil, false, makeCorruptionError(source.Number, "block at offset %d: %v", handle.offset, err)
		}
	}
	if count == 0 && !isFooterIntact(output[start:]) {
		return nil, false, makeCorruptionError(source.Number, "checksum mismatch in the footer at offset %d", extent.offset)
	}
	encoder.handles = handles[count:]
	return output, count == 0, nil
}

func isFooterIntact(data []byte) bool {
	const checkedBytes = footerBytes - checksumBytes
	return len(data) == footerBytes && binary.LittleEndian.Uint32(data[checkedBytes:]) == crc32.Checksum(data[:checkedBytes], checksumTable)
}

// AddFilePiece stores the next piece of a FileEncoder in a new file, to which nothing else is added.
// It verifies the source's checksums again. After the last piece it returns the synced table, and the caller syncs the directory.
func (writer *Writer) AddFilePiece(piece []byte) (*Table, error) {
	if len(piece) < pieceHeaderBytes {
		return nil, makeCorruptionError(writer.number, "a piece of %d bytes is truncated", len(piece))
	}
	sourceID, offset := ID(binary.LittleEndian.Uint64(piece)), int64(binary.LittleEndian.Uint64(piece[8:]))
	lengthBytes, piece := streamLengthBytes*int64(binary.LittleEndian.Uint32(piece[16:])), piece[pieceHeaderBytes:]
	if lengthBytes > int64(len(piece)) || !writer.seekForward(offset) {
		return nil, makeCorruptionError(writer.number, "the piece at offset %d is truncated or out of order", offset)
	}
	if lengthBytes == 0 {
		return writer.finishCopy(piece)
	}
	data := piece[lengthBytes:]
	for encoded := range slices.Chunk(piece[:lengthBytes], streamLengthBytes) {
		length := int(binary.LittleEndian.Uint32(encoded))
		if length < blockTrailerBytes || length > len(data) {
			return nil, makeCorruptionError(writer.number, "the block at offset %d has %d of %d bytes", offset, len(data), length)
		}
		if _, _, err := verifyStoredBlock(data[:length], sourceID.getChecksumSeed(offset)); err != nil {
			return nil, makeCorruptionError(writer.number, "block at offset %d: %v", offset, err)
		}
		offset, data = writer.storeEncodedBlock(data[:length-checksumBytes]).getEnd(), data[length:]
		writer.copiedBytes += int64(length)
	}
	return nil, writer.err
}

// seekForward leaves a hole before offset. It returns false if the file already reaches beyond that.
func (writer *Writer) seekForward(offset int64) bool {
	gapBytes := offset - writer.writtenBytes - int64(len(writer.pending))
	if gapBytes > 0 {
		writer.writeAllPending()
		writer.writtenBytes = offset
	}
	return gapBytes >= 0
}

func (writer *Writer) finishCopy(sourceFooter []byte) (*Table, error) {
	if !isFooterIntact(sourceFooter) {
		return nil, makeCorruptionError(writer.number, "checksum mismatch in a footer of %d bytes", len(sourceFooter))
	}
	start := len(writer.pending)
	writer.pending = append(writer.pending, sourceFooter[:footerBytes-checksumBytes]...)
	binary.LittleEndian.PutUint64(writer.pending[start+footerNumberOffset:], uint64(writer.number))
	binary.LittleEndian.PutUint64(writer.pending[start+footerIDOffset:], uint64(writer.id))
	writer.pending = appendChecksum(writer.pending, start, 0)
	writer.writeAllPending()
	copied, err := writer.syncAndOpen()
	if err == nil && copied.StoredBytes != writer.copiedBytes+footerBytes {
		copied.ReleaseResources()
		return nil, fmt.Errorf("%w: table %d has received %d of %d bytes", ErrCorruption, writer.number, writer.copiedBytes+footerBytes, copied.StoredBytes)
	}
	return copied, err
}
