package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// BenchmarkRouteChanges measures how a node lists, and a client merges, the changes among 100,000 routes. It omits the addresses.
func BenchmarkRouteChanges(b *testing.B) {
	const shardCount, nodeCount = 100_000, 1000
	directory := &Directory{catalog: catalog.NewCopy(0, nil), options: Options{Routes: routing.NewCache()}}
	makeKey := func(index uint64) []byte { return fmt.Appendf(nil, "tenant/%016d", index) }
	for index := range uint64(shardCount) {
		descriptor := &pb.ShardDescriptor{Id: index + 2, Generation: 1, Start: makeKey(index), End: makeKey(index + 1)}
		for replicaIndex := range uint64(5) {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: (index+replicaIndex)%nodeCount + 1})
		}
		directory.catalog.Put(&directorypb.Record{Sequence: index + 1, Shard: descriptor})
		directory.publishShard(descriptor.GetShardID())
	}
	clientCache := routing.NewCache()
	clientCache.UpdateAll(directory.options.Routes.List(keyspan.Span{}))
	for _, changeCount := range []int{0, 100, 1000, shardCount} {
		position := FeedPosition{RecordSequence: uint64(shardCount - changeCount)}
		routes, _ := directory.ListRouteChanges(position)
		require.Len(b, routes, changeCount)
		b.Run(fmt.Sprint("list/", changeCount), func(b *testing.B) {
			for b.Loop() {
				directory.ListRouteChanges(position)
			}
			b.ReportMetric(float64((&pb.GetRoutesResponse{Routes: routes}).SizeVT()), "route-bytes")
		})
		b.Run(fmt.Sprint("merge/", changeCount), func(b *testing.B) {
			for b.Loop() {
				clientCache.UpdateAll(routes)
			}
		})
	}
}
