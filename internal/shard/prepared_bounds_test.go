package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestPreparedBoundsExcludeNoOverlappingWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	makeKey := func() []byte {
		key := bytes.Repeat([]byte{1}, []int{0, 7, 15}[random.IntN(3)])
		for range 1 + random.IntN(3) {
			key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
		}
		return key
	}
	var state State
	excludedCount := 0
	for range 20000 {
		prepared := &PreparedWrite{Part: &pb.WriteRequest{}}
		for range random.IntN(4) {
			prepared.Part.Mutations = append(prepared.Part.Mutations, &pb.Mutation{Key: makeKey()})
		}
		if random.IntN(4) == 0 {
			prepared.Part.RangeDeletes = []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey()))}
		}
		prepared.SortPart()
		if state.Prepared = []*PreparedWrite{prepared}; random.IntN(4) > 0 { // Otherwise the bounds are stale.
			state.updatePreparedBounds()
		}
		for _, span := range []keyspan.Span{{Start: makeKey()}, {End: makeKey()}, keyspan.FromKey(makeKey())} {
			if state.isPreparedOutside(0, makePrefixRange(span)) {
				excludedCount++
				require.False(t, prepared.Overlaps(span), "part %v, span %v", prepared.Part, span)
			}
		}
	}
	require.Greater(t, excludedCount, 5000)
}
