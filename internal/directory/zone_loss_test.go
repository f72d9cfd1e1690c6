package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

// Most of these writes reach their shards through nodes whose failure the coordinator does not detect.
func TestCrossShardWritesOutlastASilentZoneByLittleMoreThanItsDetection(t *testing.T) {
	const nodeCount, shardCount = 45, 90
	cluster := newTestCluster(t, nodeCount, directory.Tuning{})
	cluster.preSplit(shardCount)
	cluster.world.RunFor(15 * time.Second)
	for index := 0; index < nodeCount; index += zoneCount {
		cluster.nodes[index].process.PowerOff()
	}
	entries, successCount := cluster.listLiveNodes(), 0
	for index := range shardCount {
		request := newPut(makeKey(index), nil)
		request.Write.Mutations = append(request.Write.Mutations, &pb.Mutation{Key: makeKey((index + shardCount/2 + 1) % shardCount)})
		entry := entries[index%len(entries)]
		entry.Loop.Post(func() {
			entry.Serve(request, func(response *pb.Response) {
				require.Nil(t, response.Error)
				successCount++
			})
		})
	}
	cluster.world.RunFor(time.Second)
	require.Equal(t, shardCount, successCount)
}
