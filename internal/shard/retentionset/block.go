package retentionset

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

const (
	// maxBlockBytes bounds what one change encodes and the next checkpoint writes. A block of one policy may exceed it.
	maxBlockBytes = 16 << 10
	// metadataField is the number of shardpb.Metadata's field retention_blocks.
	metadataField = 27
	// trailerBytes follow the bounds of a policy: its Keep and its Timestamp.
	trailerBytes = 16
	// hasAuthorFlag is set in the encoded Keep if authorBytes of AuthorHash follow the trailer.
	hasAuthorFlag uint64 = 1 << 63
	authorBytes          = 8
)

// ClassSummary describes the policies of one lag class that remove rows. It is zero if there are none.
type ClassSummary struct {
	ShortestKeep, LongestKeep time.Duration
	LastChange                hlc.Timestamp
}

func (summary *ClassSummary) addSummary(added ClassSummary) {
	if added.ShortestKeep == 0 {
		return
	}
	summary.LongestKeep, summary.LastChange = max(summary.LongestKeep, added.LongestKeep), max(summary.LastChange, added.LastChange)
	if IsShorter(added.ShortestKeep, summary.ShortestKeep) {
		summary.ShortestKeep = added.ShortestKeep
	}
}

// block is one or more consecutive policies, which are read in place. docs/internals/formats/entries.md has the encoding.
type block struct {
	// segment is a shardpb.Metadata whose only content is data.
	segment *lsm.MetadataSegment
	data    []byte
	// first is the span of the first policy, and hull contains those of all.
	first, hull keyspan.Span
	policyCount int
	classes     [ClassCount]ClassSummary
}

// cutPolicy decodes the first policy of data. byteCount is zero if it is truncated.
func cutPolicy(data []byte) (policy Policy, byteCount int) {
	start, startBytes := protowire.ConsumeBytes(data)
	if startBytes < 0 {
		return Policy{}, 0
	}
	end, endBytes := protowire.ConsumeBytes(data[startBytes:])
	if endBytes < 0 || len(data) < startBytes+endBytes+trailerBytes {
		return Policy{}, 0
	}
	trailer := data[startBytes+endBytes:]
	keep, timestamp := binary.LittleEndian.Uint64(trailer), binary.LittleEndian.Uint64(trailer[8:])
	policy = Policy{Span: keyspan.Span{Start: start, End: end}, Keep: time.Duration(keep &^ hasAuthorFlag), Timestamp: hlc.Timestamp(timestamp)}
	byteCount = startBytes + endBytes + trailerBytes
	if keep&hasAuthorFlag == 0 {
		return policy, byteCount
	} else if len(trailer) < trailerBytes+authorBytes {
		return Policy{}, 0
	}
	policy.AuthorHash = binary.LittleEndian.Uint64(trailer[trailerBytes:])
	return policy, byteCount + authorBytes
}

// appendPolicy reverses cutPolicy.
func appendPolicy(data []byte, policy Policy) []byte {
	data = protowire.AppendBytes(protowire.AppendBytes(data, policy.Start), policy.End)
	fields := []uint64{uint64(policy.Keep), uint64(policy.Timestamp)}
	if policy.AuthorHash != 0 {
		fields = []uint64{uint64(policy.Keep) | hasAuthorFlag, uint64(policy.Timestamp), policy.AuthorHash}
	}
	for _, field := range fields {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return data
}

func (source *block) listPolicies(yield func(Policy) bool) {
	for data := source.data; len(data) > 0; {
		policy, byteCount := cutPolicy(data)
		if !yield(policy) {
			return
		}
		data = data[byteCount:]
	}
}

// appendBlocks encodes sorted policies.
func appendBlocks(blocks []*block, policies []Policy) []*block {
	var data []byte
	for _, policy := range policies {
		data = appendPolicy(data, policy)
		if middle := len(policies) / 2; len(data) > maxBlockBytes && middle > 0 {
			return appendBlocks(appendBlocks(blocks, policies[:middle]), policies[middle:])
		}
	}
	return appendEncodedBlock(blocks, data)
}

// appendEncodedBlock appends the block of data, unless that is empty.
func appendEncodedBlock(blocks []*block, data []byte) []*block {
	if len(data) == 0 {
		return blocks
	}
	encoded, err := decodeBlock(NewSegment(data))
	if err != nil {
		panic(fmt.Sprintf("encode %d bytes of retention policies: %v", len(data), err))
	}
	return append(blocks, encoded)
}

// replacePolicy returns the blocks that have replacement in place of the policy of span, if any. It encodes only replacement, unless the block overflows.
func (source *block) replacePolicy(span keyspan.Span, replacement []Policy) []*block {
	startOffset, endOffset := 0, 0
	for endOffset < len(source.data) {
		policy, byteCount := cutPolicy(source.data[endOffset:])
		order := CompareSpans(policy.Span, span)
		if order > 0 {
			break
		}
		if endOffset += byteCount; order < 0 {
			startOffset = endOffset
		}
	}
	var inserted []byte
	for _, policy := range replacement {
		inserted = appendPolicy(inserted, policy)
	}
	data := slices.Concat(source.data[:startOffset], inserted, source.data[endOffset:])
	if len(data) > maxBlockBytes {
		return appendBlocks(nil, slices.Collect((&block{data: data}).listPolicies))
	}
	return appendEncodedBlock(nil, data)
}

func decodeBlock(segment *lsm.MetadataSegment) (*block, error) {
	data, _ := protowire.ConsumeBytes(segment.Data[protowire.SizeTag(metadataField):])
	decoded := &block{segment: segment, data: data}
	var previous Policy
	for offset := 0; offset == 0 || offset < len(data); decoded.policyCount++ {
		policy, byteCount := cutPolicy(data[offset:])
		if byteCount == 0 || policy.IsEmpty() || offset > 0 && CompareSpans(previous.Span, policy.Span) >= 0 {
			return nil, fmt.Errorf("retention block of %d bytes has a truncated, invalid or unsorted policy at offset %d", len(data), offset)
		}
		if offset == 0 {
			decoded.first, decoded.hull = policy.Span, policy.Span
		} else if !decoded.hull.ContainsSpan(policy.Span) {
			decoded.hull.End = policy.End
		}
		decoded.classes[policy.GetClass()].addSummary(ClassSummary{policy.Keep, policy.Keep, policy.Timestamp})
		previous, offset = policy, offset+byteCount
	}
	return decoded, nil
}

// NewSegment returns the segment for one element of shardpb.Metadata's retention_blocks.
func NewSegment(data []byte) *lsm.MetadataSegment {
	return &lsm.MetadataSegment{Data: protowire.AppendBytes(protowire.AppendTag(nil, metadataField, protowire.BytesType), data)}
}

// IsSegment reports whether segment holds retention policies.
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
	for _, segment := range segments {
		if !IsSegment(segment) {
			continue
		}
		decoded, err := decodeBlock(segment)
		if err != nil {
			return nil, err
		}
		if len(blocks) > 0 && CompareSpans(blocks[len(blocks)-1].first, decoded.first) >= 0 {
			return nil, fmt.Errorf("retention block %d does not sort after the previous one", len(blocks))
		}
		blocks = append(blocks, decoded)
	}
	return newSet(blocks), nil
}
