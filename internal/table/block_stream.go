package table

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// A block stream carries data blocks to the Writer of another node, which does not compress them again. Each is
//
//	length of the stored block (4) | stored block, with a checksum seed of 0
const streamLengthBytes = 4

// StreamEncoder appends blocks to Output.
type StreamEncoder struct {
	Output []byte
	// records is the next block, whose last record is at lastOffset.
	lastOffset int
	records    []byte
	gaps       gapDetector
}

// GetSize returns the length of Output after FinishBlock, if the last block does not compress.
func (encoder *StreamEncoder) GetSize() int {
	return len(encoder.Output) + streamLengthBytes + len(encoder.records) + blockTrailerBytes
}

// AddEntry appends entry, which must sort after the previous one.
func (encoder *StreamEncoder) AddEntry(entry *Entry) {
	if len(encoder.records)+entry.GetRecordSize() > max(blockBytes, blockToKeyRatio*len(entry.Key)) || encoder.gaps.followsGap(entry.Key) {
		encoder.FinishBlock()
	}
	encoder.passGap(entry.Key)
	encoder.lastOffset, encoder.records = len(encoder.records), entry.AppendRecord(encoder.records)
}

// passGap resets the detector if key starts a block after a gap, as Writer.indexLastBlock does.
func (encoder *StreamEncoder) passGap(key []byte) {
	if len(encoder.records) == 0 && encoder.gaps.followsGap(key) {
		encoder.gaps.prefix = encoder.gaps.prefix[:0]
	}
}

// AddBlock appends the entries of whole as they are stored, and moves its cursor past them.
func (encoder *StreamEncoder) AddBlock(whole WholeBlock) {
	encoder.FinishBlock()
	encoder.passGap(GetRecordKey(whole.cursor.leaf.data))
	encoder.gaps.observeBlock(whole.cursor.leaf.data, whole.GetLastKey())
	encoded := whole.takeEncodedBlock()
	output := binary.LittleEndian.AppendUint32(encoder.Output, uint32(len(encoded)+checksumBytes))
	encoder.Output = appendChecksum(append(output, encoded...), len(output), 0)
}

// FinishBlock moves the remaining entries to Output.
func (encoder *StreamEncoder) FinishBlock() {
	if len(encoder.records) == 0 {
		return
	}
	encoder.gaps.observeBlock(encoder.records, GetRecordKey(encoder.records[encoder.lastOffset:]))
	start := len(encoder.Output)
	encoder.Output = appendStoredBlock(binary.LittleEndian.AppendUint32(encoder.Output, 0), encoder.records, 0, CompressionFast)
	binary.LittleEndian.PutUint32(encoder.Output[start:], uint32(len(encoder.Output)-start-streamLengthBytes))
	encoder.records = encoder.records[:0]
	if cap(encoder.records) > maxReusedBytes {
		encoder.records = nil
	}
}

// StreamDecoder holds one block of a stream.
type StreamDecoder struct {
	encoded []byte
	decoded block
	buffer  []byte
}

// DecodeBlock verifies the first block of stream, and returns the others.
func (decoder *StreamDecoder) DecodeBlock(stream []byte) (rest []byte, err error) {
	length := 0
	if len(stream) >= streamLengthBytes {
		length, stream = int(binary.LittleEndian.Uint32(stream)), stream[streamLengthBytes:]
	}
	if length < blockTrailerBytes || length > len(stream) || !isDataEncoding(stream[length-blockTrailerBytes]) {
		return nil, fmt.Errorf("the next %d of %d bytes are not a data block", length, len(stream))
	}
	decoder.encoded = stream[:length-checksumBytes]
	decoder.decoded.data, err = decodeStoredBlock(decoder.buffer, stream[:length], 0)
	if err != nil {
		return nil, err
	}
	if length <= maxReusedBytes { // A larger block may alias stream.
		decoder.buffer = decoder.decoded.data
	}
	return stream[length:], decoder.decoded.findOffsets(decoder.decoded.offsets[:0], false)
}

func isDataEncoding(encoding byte) bool { return encoding <= encodingMinLZ || encoding == encodingZstd }

// ListEntries yields the entries of the decoded block. Each is valid until the next.
func (decoder *StreamDecoder) ListEntries() iter.Seq[*Entry] {
	return listRecords(decoder.decoded.data)
}

// GetFirstKey returns the key of the decoded block's first entry.
func (decoder *StreamDecoder) GetFirstKey() []byte { return decoder.decoded.getKey(0) }

// GetStoredBytes returns the length of the decoded block in a table.
func (decoder *StreamDecoder) GetStoredBytes() int { return len(decoder.encoded) + checksumBytes }

// AddStreamedBlock appends the block of decoder, whose entries must be sorted and follow the previous one.
func (writer *Writer) AddStreamedBlock(decoder *StreamDecoder) error {
	writer.addStoredBlock(decoder.decoded.data, func() blockHandle { return writer.storeEncodedBlock(decoder.encoded) })
	return writer.err
}
