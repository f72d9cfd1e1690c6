package data

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// newRouteCache returns the routes of the shards between bounds, which are sorted.
func newRouteCache(bounds [][]byte) *routing.Cache {
	cache, starts := routing.NewCache(), slices.Concat([][]byte{nil}, bounds, [][]byte{nil})
	for index := range len(bounds) + 1 {
		cache.Update(&pb.Route{Shard: &pb.ShardDescriptor{Id: uint64(index + 2), Generation: 1, Start: starts[index], End: starts[index+1]}})
	}
	return cache
}

func TestLimitedRequestVisitsTheSameRoutesInALargerCluster(t *testing.T) {
	const maxCount = 100
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "%06d", index) }
	for _, shardCount := range []int{1000, 10_000} {
		var bounds [][]byte
		for index := 1; index < shardCount; index++ {
			bounds = append(bounds, makeKey(index))
		}
		var visitCount int
		query := &routeQuery{routes: newRouteCache(bounds), clipRoutes: func(routes []*pb.Route) []*pb.Route {
			visitCount += len(routes)
			return routes
		}}
		query.request = &pb.GetRoutesRequest{MaxRouteCount: maxCount}
		routes, isPartial := query.listRoutes()
		require.Empty(t, routes)
		require.True(t, isPartial)
		require.Equal(t, maxCount+1, visitCount)

		for keyIndex, firstIndex := range map[int]int{10: 0, 500: 450, shardCount - 1: shardCount - maxCount} {
			visitCount, query.request = 0, &pb.GetRoutesRequest{MaxRouteCount: maxCount, Span: pb.NewSpan(keyspan.Span{}), NearKey: makeKey(keyIndex)}
			routes, _ = query.listRoutes()
			require.Equal(t, query.routes.List(keyspan.Span{})[firstIndex:firstIndex+maxCount], routes)
			require.LessOrEqual(t, visitCount, 2*maxCount+1)
		}

		query.request = &pb.GetRoutesRequest{MaxRouteCount: uint32(shardCount)}
		routes, isPartial = query.listRoutes()
		require.Len(t, routes, shardCount)
		require.False(t, isPartial)
	}
}

func TestLimitedRequestRevealsNoHiddenBound(t *testing.T) {
	visible := keyspan.Span{Start: []byte{20}, End: []byte{30}}
	clipRoutes := func(routes []*pb.Route) (clipped []*pb.Route) {
		for _, route := range routes {
			if span := route.Shard.GetKeySpan().Intersect(visible); !span.IsEmpty() {
				clipped = append(clipped, &pb.Route{Shard: &pb.ShardDescriptor{Start: span.Start, End: span.End}})
			}
		}
		return clipped
	}
	rapid.Check(t, func(t *rapid.T) {
		var allBounds, visibleBounds [][]byte
		for _, bound := range slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.ByteRange(1, 50), rapid.ID).Draw(t, "bounds"))) {
			if allBounds = append(allBounds, []byte{bound}); visible.ContainsKey([]byte{bound}) {
				visibleBounds = append(visibleBounds, []byte{bound})
			}
		}
		request := &pb.GetRoutesRequest{MaxRouteCount: rapid.Uint32Range(1, 6).Draw(t, "maxCount"), NearKey: []byte{rapid.ByteRange(0, 50).Draw(t, "key")}}
		if start := rapid.ByteRange(0, 40).Draw(t, "start"); start > 0 {
			request.Span = &pb.Span{Start: []byte{start}, End: []byte{start + rapid.ByteRange(1, 40).Draw(t, "length")}}
		}
		expected, isPartialExpected := (&routeQuery{request: request, routes: newRouteCache(visibleBounds), clipRoutes: clipRoutes}).listRoutes()
		actual, isPartial := (&routeQuery{request: request, routes: newRouteCache(allBounds), clipRoutes: clipRoutes}).listRoutes()
		require.EqualExportedValues(t, append([]*pb.Route{}, expected...), append([]*pb.Route{}, actual...))
		require.Equal(t, isPartialExpected, isPartial)
	})
}
