package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossOfAChildLetsItsParentRecover(t *testing.T) {
	const childID = testShardID + 1
	for name, isSplitKnown := range map[string]bool{"no peer has the split": false, "a stopped peer has the split": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.put("a", "on five nodes")
			cluster.put("z", "on five nodes")
			cluster.world.RunFor(time.Second)
			followers := cluster.listFollowers()
			damaged, lagging, late := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}, followers[2], followers[3]
			lagging.kill()
			if !isSplitKnown {
				late.kill()
			}
			cluster.splitShard("m", childID)
			cluster.world.RunFor(time.Second)
			if isSplitKnown {
				late.kill()
			}
			cluster.startNode(lagging)
			for _, node := range damaged {
				node.kill()
				node.removeAndSave(t, node.listFiles(".table")...)
				cluster.startNode(node)
			}
			cluster.world.RunFor(5 * time.Second)
			for _, node := range damaged {
				require.Contains(t, node.store.Repair.ListCorruptShards(), childID, "its tables may return")
			}
			cluster.startNode(late)
			cluster.recoverShard()
			require.Equal(t, "on five nodes", cluster.get("a"))
			require.Equal(t, "on five nodes", cluster.get("z"))
		})
	}
}

func TestIntactChildLetsItsCorruptParentRecover(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.put("a", "on five nodes") // The child gets no table.
	cluster.world.RunFor(time.Second)
	followers := cluster.listFollowers()
	damaged := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}
	followers[2].kill()
	followers[3].kill()
	cluster.splitShard("m", childID)
	cluster.world.RunFor(time.Second)
	cluster.put("z", "after the split")
	for _, node := range damaged {
		node.kill()
		removeFiles(".table")(node)
	}
	cluster.startNodes()
	cluster.recoverShard()
	require.Equal(t, "on five nodes", cluster.get("a"))
	require.Equal(t, "after the split", cluster.get("z"))
}
