package routing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// makeShuffledRoutes returns the routes of count adjacent shards in random order.
func makeShuffledRoutes(count int) []*pb.Route {
	routes := make([]*pb.Route, count)
	for position, index := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		routes[position] = newRoute(uint64(index+2), 1, fmt.Sprintf("tenant/%016d", index), fmt.Sprintf("tenant/%016d", index+1), 1, 1)
	}
	return routes
}

func BenchmarkCache(b *testing.B) {
	for _, count := range []int{64, 10_000, 100_000} {
		routes, cache := makeShuffledRoutes(count), NewCache()
		b.Run(fmt.Sprint("fill/", count), func(b *testing.B) {
			for b.Loop() {
				cache = NewCache()
				cache.UpdateAll(routes)
			}
		})
		b.Run(fmt.Sprint("find/", count), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				cache.Find(routes[index%count].Shard.Start)
			}
		})
	}
}
