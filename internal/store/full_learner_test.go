package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestLearnerWhoseSnapshotFillsItsDiskIsNotPromoted(t *testing.T) {
	const reserveBytes = 16 << 20
	cluster := startTestClusterWithMemory(t, 6, 1<<30)
	for index := range 4 {
		cluster.put(fmt.Sprint(index), makeIncompressibleValue(1<<20))
	}
	leader, learner := cluster.waitForLeader(), cluster.nodes[5]
	cluster.fillDisk(learner, reserveBytes+2<<20)
	cluster.world.RunFor(time.Second)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		descriptor := leader.getDescriptor(testShardID)
		leader.store.AddReplica(testShardID, descriptor.Generation, learner.id, descriptor.FindReplica(leader.id%5+1).GetReplicaID(), done)
	})
	cluster.waitUntil("the snapshot", 10*time.Second, func() bool { return learner.store.stats.InstalledSnapshots > 0 })
	require.True(t, learner.store.GetStats().IsDiskFull)
	cluster.world.RunFor(5 * time.Second)
	require.False(t, leader.getDescriptor(testShardID).FindReplica(learner.id).IsVoter())
}
