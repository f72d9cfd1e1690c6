package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldDiskRejoinsWhenNoFollowerMayLead(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	for _, follower := range followers {
		follower.process.Post(func() { follower.liveness.SetDraining(true) })
	}
	restored := followers[0]
	oldCopy := restored.fileSystem.Clone()
	commitTimestamp := cluster.put("first", "newer")
	cluster.world.RunFor(400 * time.Millisecond)
	restored.kill()
	restored.fileSystem = oldCopy
	cluster.startNode(restored)
	cluster.waitUntil("the rejoin", time.Second, restored.isVerified)
	cluster.requireValueOnReplica(restored, "first", commitTimestamp, "newer")
	require.NotZero(t, leader.store.GetStats().Replicas.TermRequests)
	require.Same(t, leader, cluster.waitForLeader())
}
