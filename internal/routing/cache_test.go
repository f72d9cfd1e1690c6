package routing

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func newRoute(id, generation uint64, start, end string, leader uint32, term uint64) *pb.Route {
	descriptor := &pb.ShardDescriptor{Id: id, Generation: generation, Start: []byte(start), End: []byte(end)}
	for node := range uint64(5) {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: node + 1})
	}
	return &pb.Route{Shard: descriptor, LeaderNodeId: leader, Term: term}
}

// TestCacheKeepsTheNewestDescriptorOfEachKey delivers any subset of a history of splits in any order.
func TestCacheKeepsTheNewestDescriptorOfEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := []*pb.Route{newRoute(2, 1, "", "", 0, 0)}
		history := slices.Clone(current)
		for _, key := range rapid.SliceOfDistinct(rapid.ByteRange(1, 20), rapid.ID).Draw(t, "splitKeys") {
			index := slices.IndexFunc(current, func(route *pb.Route) bool { return route.Shard.GetKeySpan().ContainsKey([]byte{key}) })
			parent, separator := current[index].Shard, string([]byte{key})
			left := newRoute(parent.Id, parent.Generation+1, string(parent.Start), separator, 0, 0)
			right := newRoute(uint64(len(history)+2), parent.Generation+1, separator, string(parent.End), 0, 0)
			current = slices.Replace(current, index, index+1, left, right)
			history = append(history, left, right)
		}
		delivered := rapid.SliceOf(rapid.SampledFrom(history)).Draw(t, "delivered")
		cache := NewCache()
		cache.UpdateAll(delivered)
		require.False(t, cache.UpdateAll(delivered))
		for key := range byte(22) {
			var expected *pb.Route
			for _, route := range delivered {
				if route.Shard.GetKeySpan().ContainsKey([]byte{key}) && route.Shard.Generation > expected.GetShard().GetGeneration() {
					expected = route
				}
			}
			segment := cache.FindSegment([]byte{key})
			require.Same(t, expected.GetShard(), segment.Route.GetShard())
			require.True(t, segment.Span.ContainsKey([]byte{key}))
			for _, route := range current {
				if span := route.Shard.GetKeySpan(); span.Overlaps(segment.Span) {
					require.True(t, segment.Span.ContainsSpan(span), "segment %s cuts the shard %s", segment.Span, span)
				}
			}
		}
	})
}

func TestCacheOrdersLeaderHintsByTerm(t *testing.T) {
	cache := NewCache()
	for _, step := range []struct {
		route              *pb.Route
		hasChanged         bool
		expectedLeader     uint32
		expectedGeneration uint64
	}{
		{newRoute(2, 2, "", "", 0, 6), true, 0, 2},
		{newRoute(2, 2, "", "", 1, 6), true, 1, 2}, // The target of a transfer, which then loses the election.
		{newRoute(2, 2, "", "", 3, 6), true, 3, 2},
		{newRoute(2, 2, "", "", 0, 6), false, 3, 2},
		{newRoute(2, 2, "", "", 4, 5), false, 3, 2},
		{newRoute(2, 3, "", "", 4, 5), true, 3, 3},
		{newRoute(2, 1, "", "", 5, 7), true, 5, 3},
		{newRoute(2, 3, "", "", 0, 8), true, 0, 3},
	} {
		require.Equal(t, step.hasChanged, cache.Update(step.route))
		require.Equal(t, step.expectedLeader, cache.Find([]byte("k")).LeaderNodeId)
		require.Equal(t, step.expectedGeneration, cache.Find([]byte("k")).Shard.Generation)
	}
}

func TestCacheFindsTheEdgesOfASpan(t *testing.T) {
	cache := NewCache()
	routes := []*pb.Route{newRoute(2, 1, "", "g", 0, 0), newRoute(3, 1, "g", "p", 0, 0), newRoute(4, 1, "p", "", 0, 0)}
	cache.UpdateAll(routes)
	span := keyspan.Span{Start: []byte("c"), End: []byte("p")}
	require.Equal(t, routes[:2], cache.List(span))
	require.Equal(t, routes, cache.List(keyspan.Span{}))
	require.Equal(t, []*pb.Route{routes[0], routes[2]}, cache.ListEnds(keyspan.Span{}, 1))
	require.Equal(t, routes, cache.ListEnds(keyspan.Span{}, 2))
	require.Equal(t, routes[:2], cache.ListEnds(span, 3))
	require.Equal(t, `["c", "g")`, cache.FindEdge(span, false).Span.String())
	require.Equal(t, `["g", "p")`, cache.FindEdge(span, true).Span.String())
	require.Equal(t, `["p", unbounded)`, cache.FindEdge(keyspan.Span{}, true).Span.String())
}

func TestNewerRouteJoinsTheSegmentsThatItCovers(t *testing.T) {
	cache, recovered := NewCache(), newRoute(2, 1<<24, "", "t", 0, 0)
	cache.UpdateAll([]*pb.Route{newRoute(2, 2, "", "m", 1, 9), newRoute(3, 2, "m", "t", 0, 0), newRoute(4, 2, "t", "", 0, 0), recovered})
	require.Len(t, cache.GetSegments(keyspan.Span{}), 2)
	require.True(t, cache.FindSegment([]byte("p")).Span.Equal(recovered.Shard.GetKeySpan()))
}

func TestCloneIsIndependentOfItsSource(t *testing.T) {
	cache := NewCache()
	cache.UpdateAll(makeShuffledRoutes(1000))
	expected, clone := cache.List(keyspan.Span{}), cache.Clone()
	require.True(t, cache.Update(newRoute(2, 2, "", "", 0, 0)))
	require.Equal(t, 1, cache.CountSegments())
	require.Equal(t, expected, clone.List(keyspan.Span{}))
}

// A clone shares all nodes of the tree, so the bytes that the next update allocates measure the part of it that the update writes.
func TestCacheUpdateWritesLittleOfALargeCache(t *testing.T) {
	measureUpdate := func(count int) uint64 {
		cache, routes := NewCache(), makeShuffledRoutes(count)
		cache.UpdateAll(routes[100:])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, route := range routes[:100] {
			require.True(t, cache.Clone().Update(route))
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	require.Less(t, measureUpdate(50_000), 2*measureUpdate(5000))
}
