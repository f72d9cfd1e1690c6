package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// TestFanOutCoversEveryKeyWhileShardsSplit uses one-byte keys. Visits complete in any order, and
// the cache learns of a split at any time, or never.
func TestFanOutCoversEveryKeyWhileShardsSplit(t *testing.T) {
	const keyCount = 30
	rapid.Check(t, func(t *rapid.T) {
		drawKey := rapid.ByteRange(1, keyCount)
		var spans []keyspan.Span
		isNeeded := map[byte]bool{}
		for range rapid.IntRange(1, 5).Draw(t, "spanCount") {
			start := drawKey.Draw(t, "start")
			end := rapid.ByteRange(start+1, keyCount+1).Draw(t, "end")
			spans = append(spans, keyspan.Span{Start: []byte{start}, End: []byte{end}})
			for key := start; key < end; key++ {
				isNeeded[key] = true
			}
		}
		actual, cached := routing.NewCache(), routing.NewCache()
		actual.Update(&pb.Route{Shard: &pb.ShardDescriptor{Id: 2, Generation: 1}})
		splitShard := func(key []byte) {
			parent := actual.Find(key).Shard
			for _, span := range []keyspan.Span{{Start: parent.Start, End: key}, {Start: key, End: parent.End}} {
				route := &pb.Route{Shard: &pb.ShardDescriptor{Id: 2, Generation: parent.Generation + 1, Start: span.Start, End: span.End}}
				if actual.Update(route); rapid.Bool().Draw(t, "isCached") {
					cached.Update(route)
				}
			}
		}

		var visits []func()
		var expectedHighest hlc.Timestamp
		isCovered, doneCount := map[byte]bool{}, 0
		visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
			require.True(t, isNeeded[key[0]], "visit of key %d", key[0])
			visits = append(visits, func() {
				span := actual.Find(key).Shard.GetKeySpan()
				for covered := key[0]; covered <= keyCount && span.ContainsKey([]byte{covered}); covered++ {
					isCovered[covered] = true
				}
				timestamp := rapid.Uint64().Draw(t, "timestamp")
				expectedHighest = max(expectedHighest, hlc.Timestamp(timestamp))
				done(&coordinatorpb.ShardResponse{CoveredEnd: span.End, Timestamp: timestamp})
			})
		}
		job := &job{coordinator: &Coordinator{options: Options{Routes: cached}}}
		job.visitShards(newSpanSet(spans), listAllKeys(), visit, func(highest hlc.Timestamp, failure *pb.Error) {
			doneCount++
			require.Nil(t, failure)
			require.Equal(t, expectedHighest, highest)
			for key := range isNeeded {
				require.True(t, isCovered[key], "key %d", key)
			}
		})
		for len(visits) > 0 {
			for _, key := range rapid.SliceOfN(drawKey, 0, 3).Draw(t, "splitKeys") {
				splitShard([]byte{key})
			}
			index := rapid.IntRange(0, len(visits)-1).Draw(t, "index")
			completeVisit := visits[index]
			visits = slices.Delete(visits, index, index+1)
			completeVisit()
		}
		require.Equal(t, 1, doneCount)
	})
}
