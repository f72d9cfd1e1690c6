package erasure

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func makeShardSpan(first, end int) keyspan.Span {
	return keyspan.Span{Start: fmt.Appendf(nil, "%06d", first), End: fmt.Appendf(nil, "%06d", end)}
}

// An absent node of a fleet has one in 200 shards, and each shard's writes have keys in its two neighbors.
func TestAbsentWatermarksOfAFleet(t *testing.T) {
	const shardCount, gcThreshold = 100_000, 50
	for _, test := range []struct{ absentCount, minErasedCount int }{{1, 98_000}, {2, 96_000}, {10, 45_000}} {
		random := rand.New(rand.NewPCG(1, 2))
		makeExposure := func(span, exposedSpan keyspan.Span) *directorypb.ShardExposure {
			return &directorypb.ShardExposure{Span: pb.NewSpan(span), ExposedSpan: pb.NewSpan(exposedSpan), Timestamp: 2 * gcThreshold}
		}
		inner, innermost := makeShardSpan(1, shardCount+1), makeShardSpan(2, shardCount)
		shards := []*directorypb.ShardExposure{
			makeExposure(keyspan.Span{End: inner.Start}, keyspan.Span{End: innermost.Start}),
			makeExposure(keyspan.Span{Start: inner.End}, keyspan.Span{Start: innermost.End}),
		}
		isExposed := map[int]bool{0: true, shardCount + 1: true}
		for index := 1; index <= shardCount; index++ {
			isExposed[index] = random.IntN(200) < test.absentCount
			exposure := makeExposure(makeShardSpan(index, index+1), makeShardSpan(index-1, index+2))
			if !isExposed[index] {
				exposure.ExposedSpan, exposure.Timestamp = nil, gcThreshold
			}
			shards = append(shards, exposure)
		}
		require.Zero(t, ComputeAbsentWatermarks(shards[:len(shards)-1]), "a shard without an answer may have logged any key")
		marks, erasedCount := ComputeAbsentWatermarks(shards), 0
		for index := range shardCount + 2 {
			if marks.GetLowestIn(makeShardSpan(index, index+1)) != 0 {
				erasedCount++
				require.False(t, isExposed[index-1] || isExposed[index] || isExposed[index+1], "shard %d", index)
			}
		}
		t.Logf("%d absent nodes: %d shards advance, with %d lagging spans", test.absentCount, erasedCount, len(marks.Lagging))
		require.EqualValues(t, gcThreshold, marks.Base)
		require.GreaterOrEqual(t, erasedCount, test.minErasedCount)
		require.LessOrEqual(t, len(marks.Lagging), maxUnexposedRunCount+1)
	}
	require.Zero(t, ComputeAbsentWatermarks(nil))
}
