package tidemarkpb

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// MaxPurgeKeyBytes limits the keys of a purge's point deletes, which its receipt lists.
const MaxPurgeKeyBytes = 1 << 20

// IsPurge reports whether the write gets a receipt: it has range deletes or a name. request may be nil.
func (request *WriteRequest) IsPurge() bool {
	return len(request.GetRangeDeletes()) > 0 || request.GetPurge().GetName() != ""
}

// IsKeyPurge reports whether the write is a purge without range deletes, whose cutoff is just below its commit timestamp.
func (request *WriteRequest) IsKeyPurge() bool {
	return request.IsPurge() && len(request.RangeDeletes) == 0
}

// HasPuts reports whether the write has a mutation that is no point delete.
func (request *WriteRequest) HasPuts() bool {
	return slices.ContainsFunc(request.Mutations, func(mutation *Mutation) bool { return !mutation.Delete })
}

// validatePurgeKeys checks the point deletes of a purge.
func (request *WriteRequest) validatePurgeKeys() *Error {
	if !request.IsPurge() {
		return nil
	}
	keyBytes := 0
	for _, mutation := range request.Mutations {
		if mutation.Delete {
			keyBytes += len(mutation.Key)
		}
	}
	switch {
	case keyBytes == 0 && request.IsKeyPurge():
		return NewInvalidError("purge.name is %q, but the write has no range_deletes and no point deletes", request.Purge.Name)
	case keyBytes > MaxPurgeKeyBytes:
		return NewInvalidError("the point deletes of a purge have %d bytes of keys, above the limit of %d; divide them among several writes",
			keyBytes, MaxPurgeKeyBytes)
	}
	return nil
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
