package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestSnapshotCarriesMetadataAboveMessageLimit(t *testing.T) {
	const writeCount = 3
	cluster := startTestClusterWithMemory(t, 6, 2<<30)
	leader := cluster.waitForLeader()
	cluster.splitShard("m", 3)
	for index := range writeCount { // These stores have no coordinator, so the writes stay pending.
		request := cluster.makePut("z", "")
		for part := range 3 {
			request.Write.Mutations = append(request.Write.Mutations,
				&pb.Mutation{Key: fmt.Appendf(nil, "a%d/%d", index, part), Value: make([]byte, pb.MaxValueBytes)})
		}
		require.Nil(t, cluster.sendRequest(leader, request, time.Second))
	}
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6,
			info.Descriptor.FindReplica(leader.id%5+1).GetReplicaID(), done)
	})
	added := cluster.nodes[5].store
	cluster.waitUntil("a snapshot on node 6", 20*time.Second, func() bool { return added.stats.InstalledSnapshots > 0 })
	require.Len(t, added.shardsByID[testShardID].replica.GetState().Pending, writeCount)
}
