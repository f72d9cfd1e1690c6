package sealset

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

const (
	// maxBlockBytes bounds what one change encodes and the next checkpoint writes. A block of one seal may exceed it.
	maxBlockBytes = 32 << 10
	// metadataField is the number of shardpb.Metadata's field seal_blocks.
	metadataField  = 24
	timestampBytes = 8
	// flagHasNames in a timestamp says that a nameList follows.
	flagHasNames = 1 << 63
)

// block is one or more consecutive seals, which are read in place. docs/internals/formats/entries.md has the encoding.
type block struct {
	// segment is a shardpb.Metadata whose only content is data.
	segment     *lsm.MetadataSegment
	data, start []byte
	offsets     []uint32
	starts      keyIndex
}

// cutSeal decodes the first seal of data. byteCount is zero if it is truncated.
func cutSeal(data []byte) (seal Seal, byteCount int) {
	var startBytes, endBytes int
	if seal.Start, startBytes = protowire.ConsumeBytes(data); startBytes < 0 {
		return seal, 0
	}
	if seal.End, endBytes = protowire.ConsumeBytes(data[startBytes:]); endBytes < 0 || len(data) < startBytes+endBytes+timestampBytes {
		return seal, 0
	}
	timestamp := binary.LittleEndian.Uint64(data[startBytes+endBytes:])
	seal.Timestamp, byteCount = hlc.Timestamp(timestamp&^flagHasNames), startBytes+endBytes+timestampBytes
	if timestamp&flagHasNames == 0 {
		return seal, byteCount
	}
	names, nameBytes := protowire.ConsumeBytes(data[byteCount:])
	if nameBytes < 0 {
		return seal, 0
	}
	seal.names = names
	return seal, byteCount + nameBytes
}

func (block *block) getSeal(index int) Seal {
	seal, _ := cutSeal(block.data[block.offsets[index]:])
	return seal
}

// getSpan is getSeal for the lookups of puts, which need no name.
func (block *block) getSpan(index int) keyspan.Span {
	data := block.data[block.offsets[index]:]
	start, startBytes := protowire.ConsumeBytes(data)
	end, _ := protowire.ConsumeBytes(data[startBytes:])
	return keyspan.Span{Start: start, End: end}
}

func (block *block) getSealStart(index int) []byte { return block.getSpan(index).Start }

// findSealIndex returns the index of the last seal that starts at or below key, or else zero.
func (block *block) findSealIndex(key []byte) int {
	return block.starts.findFloor(key, block.getSealStart)
}

// appendBlocks encodes sorted, disjoint seals.
func appendBlocks(blocks []*block, seals []Seal) []*block {
	byteCount := 0
	for _, seal := range seals {
		byteCount += protowire.SizeBytes(len(seal.Start)) + protowire.SizeBytes(len(seal.End)) + timestampBytes
		if len(seal.names) > 0 {
			byteCount += protowire.SizeBytes(len(seal.names))
		}
	}
	switch middle := len(seals) / 2; {
	case byteCount == 0:
		return blocks
	case byteCount > maxBlockBytes && middle > 0:
		return appendBlocks(appendBlocks(blocks, seals[:middle]), seals[middle:])
	}
	data := make([]byte, 0, byteCount)
	for _, seal := range seals {
		data = protowire.AppendBytes(protowire.AppendBytes(data, seal.Start), seal.End)
		if len(seal.names) == 0 {
			data = binary.LittleEndian.AppendUint64(data, uint64(seal.Timestamp))
		} else {
			data = protowire.AppendBytes(binary.LittleEndian.AppendUint64(data, uint64(seal.Timestamp)|flagHasNames), seal.names)
		}
	}
	encoded, err := decodeBlock(NewSegment(data))
	if err != nil {
		panic(fmt.Sprintf("encode %d seals: %v", len(seals), err))
	}
	return append(blocks, encoded)
}

func decodeBlock(segment *lsm.MetadataSegment) (*block, error) {
	data, _ := protowire.ConsumeBytes(segment.Data[protowire.SizeTag(metadataField):])
	decoded := &block{segment: segment, data: data}
	var previous Seal
	for offset := 0; offset == 0 || offset < len(data); {
		seal, byteCount := cutSeal(data[offset:])
		if byteCount == 0 || !seal.names.isValid() || seal.IsEmpty() || offset > 0 && previous.EndsAfter(seal.Start) {
			return nil, fmt.Errorf("seal block of %d bytes has a truncated, empty or unsorted seal at offset %d", len(data), offset)
		}
		decoded.offsets, previous, offset = append(decoded.offsets, uint32(offset)), seal, offset+byteCount
	}
	decoded.start, decoded.starts = decoded.getSealStart(0), newKeyIndex(len(decoded.offsets), decoded.getSealStart)
	return decoded, nil
}

// NewSegment returns the segment for one element of shardpb.Metadata's seal_blocks.
func NewSegment(data []byte) *lsm.MetadataSegment {
	return &lsm.MetadataSegment{Data: protowire.AppendBytes(protowire.AppendTag(nil, metadataField, protowire.BytesType), data)}
}

// IsSegment reports whether segment holds seals.
func IsSegment(segment *lsm.MetadataSegment) bool {
	number, _, _ := protowire.ConsumeTag(segment.Data)
	return number == metadataField
}

// ListSegments returns the set as the segments of a checkpoint.
func (set *Set) ListSegments() (segments []*lsm.MetadataSegment) {
	for _, next := range set.getBlocks() {
		segments = append(segments, next.segment)
	}
	return segments
}

// ImportSegments reverses ListSegments. It skips segments of other kinds.
func ImportSegments(segments []*lsm.MetadataSegment) (*Set, error) {
	var blocks []*block
	var previous Seal
	for _, segment := range segments {
		if !IsSegment(segment) {
			continue
		}
		decoded, err := decodeBlock(segment)
		if err != nil {
			return nil, err
		}
		if len(blocks) > 0 && previous.EndsAfter(decoded.start) {
			return nil, fmt.Errorf("seal block %d starts below the end of the previous one", len(blocks))
		}
		blocks, previous = append(blocks, decoded), decoded.getSeal(len(decoded.offsets)-1)
	}
	return newSet(blocks), nil
}
