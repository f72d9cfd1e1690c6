package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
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
	for _, node := range damaged {
		node.kill()
		node.writeFile(t, testAcceptancePath, nil)
		cluster.startNode(node)
	}
	cluster.recoverShard()
	cluster.world.RunFor(5 * time.Second)
	require.Equal(t, "after the split", cluster.get("z"))
	assert.True(knownbug.ExpectFailure(t, "corrupt-parent-blocks-recover"), cluster.findLeader(testShardID) != nil, "the parent has a leader")
}
