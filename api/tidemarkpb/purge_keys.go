package tidemarkpb

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// IsPurge reports whether the write gets a receipt: it has range deletes or a name. request may be nil.
func (request *WriteRequest) IsPurge() bool {
	return len(request.GetRangeDeletes()) > 0 || request.GetPurge().GetName() != ""
}

// ListDeletedKeys returns the keys of the write's point deletes, in key order. They share memory with request.
func (request *WriteRequest) ListDeletedKeys() (keys [][]byte) {
	for _, mutation := range request.Mutations {
		if mutation.Delete {
			keys = append(keys, mutation.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// ListCoveredSpans returns the purge's spans, followed by one span for each of its keys.
func (purge *Purge) ListCoveredSpans() []*Span {
	spans := slices.Grow(slices.Clip(purge.Spans), len(purge.Keys))
	for _, key := range purge.Keys {
		spans = append(spans, NewSpan(keyspan.FromKey(key)))
	}
	return spans
}

// OverlapsSpan reports whether one of the purge's spans or keys has a key in span.
func (purge *Purge) OverlapsSpan(span keyspan.Span) bool {
	index, _ := slices.BinarySearchFunc(purge.Keys, span.Start, bytes.Compare)
	return index < len(purge.Keys) && span.EndsAfter(purge.Keys[index]) ||
		slices.ContainsFunc(purge.Spans, func(deleted *Span) bool { return deleted.GetKeySpan().Overlaps(span) })
}
