package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestSlowRebuildKeepsNoPurgedRowOfAnotherShard(t *testing.T) {
	const secret = "q8Zk1vTn4xWb7Rm0"
	cluster := startClusterWithLargeTable(t)
	cluster.splitShard("s", testShardID+1)
	cluster.world.RunFor(time.Second)
	leader, damaged := cluster.waitForLeader(), cluster.listFollowers()[0]
	for index := range 100 {
		cluster.put(fmt.Sprintf("more%03d", index), makeIncompressibleValue(64<<10+index))
	}
	cluster.world.RunFor(30 * time.Second) // The log is then within its budget.
	for _, node := range cluster.nodes {
		node.store.sender.SetRateLimit(80 << 10) // The snapshot outlasts the erasure deadline.
	}
	cluster.put("logged", "acknowledged")
	cluster.world.RunFor(time.Second)
	damaged.reportCorruption(testShardID)
	cluster.world.RunFor(time.Second)
	cluster.put("later", "acknowledged")
	cluster.put("z", secret)
	cluster.world.RunFor(time.Second)
	purgeTimestamp := cluster.sendToLeader(cluster.makeRangeDelete(keyspan.Span{Start: []byte("z")})).Write.CommitTimestamp
	require.True(t, damaged.hasBytes(secret))

	cluster.world.RunFor(30 * time.Second)
	incoming := damaged.store.Snapshots.FindTransfer(testShardID)
	require.NotNil(t, incoming, "the snapshot is in progress")
	senderLog := leader.store.shardsByID[testShardID].replica.GetLogGroup()
	require.LessOrEqual(t, senderLog.GetBaseIndex(), incoming.State.AppliedIndex, "the sender keeps the entries after its snapshot")
	for _, node := range cluster.nodes {
		assert.False(t, node.hasBytes(secret), "node %d has the purged value; the sender is node %d", node.id, leader.id)
	}
	assert.GreaterOrEqual(knownbug.ExpectFailure(t, "kept-log-delays-erasure"), damaged.store.log.GetLowestTimestamp(), hlc.Timestamp(purgeTimestamp), "the log's watermark delays the receipt")

	cluster.waitUntil("the rebuild", 2*time.Minute, damaged.isVerified)
	cluster.requireValueOnReplica(damaged, "later", cluster.put("last", "value"), "acknowledged")
}

func TestKeptLogsThatAreRewrittenForErasureKeepTheLastCopiesOfAWrite(t *testing.T) {
	const secret = "q8Zk1vTn4xWb7Rm0"
	cluster := startClusterWithLargeTable(t)
	cluster.splitShard("s", testShardID+1)
	cluster.world.RunFor(time.Second)
	followers := cluster.listFollowers()
	holders := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}
	followers[2].kill()
	followers[3].kill()
	cluster.put("first", "acknowledged")
	cluster.put("z", secret)
	cluster.requestCheckpoints() // The write precedes the checkpoint whose tables become corrupt.
	for _, node := range holders {
		node.reportCorruption(testShardID)
	}
	cluster.put("z", "replacement")
	cluster.world.RunFor(30 * time.Second)
	for _, node := range holders {
		require.NotNil(t, node.store.shardsByID[testShardID].corruption.keptLog)
		require.False(t, node.hasBytes(secret))
		tableDamages["flipped bit"](node, node.findLargestTable())
		node.cutPower()
	}
	cluster.startNodes()
	cluster.recoverShard()
	require.Equal(t, "acknowledged", cluster.get("first"))
}
