package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardThatInstallsASnapshotDuringAnotherShardsLossStaysComplete(t *testing.T) {
	const otherShardID = testShardID + 100
	cluster := startTestCluster(t, 5)
	lagging := cluster.listFollowers()[0]
	others := []*testNode{}
	for _, node := range cluster.nodes {
		if node != lagging {
			others = append(others, node)
		}
	}
	cluster.waitUntil("the verification", time.Minute, lagging.isVerified)
	cluster.connectGroups(others)
	cluster.fillShard()
	cluster.fillShard()
	cluster.world.RunFor(time.Minute)
	cluster.connectGroups(cluster.nodes)
	cluster.waitUntil("the installation", time.Minute, func() bool { return lagging.store.shardsByID[testShardID].replica == nil })
	lagging.store.Repair.MarkShardLoss(otherShardID)
	require.False(t, lagging.store.Repair.Loss.IsComplete(testShardID))
	cluster.waitUntil("the record", time.Minute, func() bool { return lagging.store.Repair.Loss.IsComplete(testShardID) })
	require.True(t, lagging.store.Repair.Loss.IsAffected(otherShardID))
}
