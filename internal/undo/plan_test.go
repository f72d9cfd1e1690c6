package undo

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestClippedSpansHaveTheKeysOfBothLists(t *testing.T) {
	const keyCount = 8
	random := rand.New(rand.NewPCG(1, 1))
	drawSpans := func() (spans []keyspan.Span) {
		for range 1 + random.IntN(3) {
			start := byte(random.IntN(keyCount))
			span := keyspan.Span{Start: []byte{start}}
			if end := start + 1 + byte(random.IntN(3)); end < keyCount {
				span.End = []byte{end}
			}
			spans = append(spans, span)
		}
		return spans
	}
	for range 1000 {
		spans, bounds, rows := drawSpans(), drawSpans(), new(pb.ClientRows)
		for _, bound := range bounds {
			rows.Spans = append(rows.Spans, pb.NewSpan(bound))
		}
		clipped := (&plan{request: &pb.UndoRequest{ClientRows: rows}}).clipSpans(slices.Clone(spans))
		for key := range byte(keyCount) {
			containsKey := func(span keyspan.Span) bool { return span.ContainsKey([]byte{key}) }
			expected := slices.ContainsFunc(spans, containsKey) && slices.ContainsFunc(bounds, containsKey)
			require.Equal(t, expected, slices.ContainsFunc(clipped, containsKey), "key %d of %v and %v", key, spans, bounds)
		}
	}
}
