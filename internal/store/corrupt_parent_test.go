package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServingChildLetsItsCorruptParentRecover(t *testing.T) {
	cluster := startClusterWithLargeTable(t)
	followers := cluster.listFollowers()
	damaged := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}
	followers[2].kill()
	followers[3].kill()
	cluster.splitShard("s", testShardID+1)
	cluster.put("z", "after the split")
	cluster.world.RunFor(time.Second)
	for _, node := range damaged {
		tableDamages["flipped bit"](node, node.findLargestTable())
		node.reportCorruption(testShardID)
	}
	cluster.world.RunFor(time.Second)
	cluster.startNode(followers[2])
	cluster.startNode(followers[3])
	cluster.recoverShard()
	require.Equal(t, "after the split", cluster.get("z"))
	require.Equal(t, "value", cluster.get("first"))
	timestamp := max(cluster.put("a", "value"), cluster.put("z", "after the recovery"))
	for _, node := range cluster.nodes {
		cluster.requireValueOnReplica(node, "first", timestamp, "value")
		cluster.requireValueOnReplica(node, "z", timestamp, "after the recovery")
	}
}
