package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
	"github.com/wilvane/tidemark/internal/shard/sealset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// SpanRules are the parts of a State that can be large, so that a checkpoint stores them as shared segments.
type SpanRules struct {
	// Seals holds the keys of the shard whose puts are refused.
	Seals *sealset.Set
	// Retention holds the policies that overlap the shard.
	Retention *retentionset.Set
}

// GetRuleMemoryBytes estimates the memory of the seals and the policies.
func (rules SpanRules) GetRuleMemoryBytes() int64 {
	return rules.Seals.GetMemoryBytes() + rules.Retention.GetMemoryBytes()
}

func (rules SpanRules) clipRules(span keyspan.Span) SpanRules {
	return SpanRules{rules.Seals.ClipTo(span), rules.Retention.ClipTo(span)}
}

func (rules SpanRules) listRuleSegments() []*lsm.MetadataSegment {
	return append(rules.Seals.ListSegments(), rules.Retention.ListSegments()...)
}

func isRuleSegment(segment *lsm.MetadataSegment) bool {
	return sealset.IsSegment(segment) || retentionset.IsSegment(segment)
}

// importSpanRules returns the rules of a checkpoint. Those of an installed snapshot are in its metadata, and others in segments.
func importSpanRules(segments []*lsm.MetadataSegment, metadata *shardpb.Metadata) (rules SpanRules, err error) {
	segments = slices.Clip(segments)
	for _, data := range metadata.SealBlocks {
		segments = append(segments, sealset.NewSegment(data))
	}
	for _, data := range metadata.RetentionBlocks {
		segments = append(segments, retentionset.NewSegment(data))
	}
	rules.Seals, err = sealset.ImportSegments(segments)
	if err == nil {
		rules.Retention, err = retentionset.ImportSegments(segments)
	}
	return rules, err
}
