package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
)

// The child's writes fill the log while the parent has no leader. Only the three kept logs have the parent's write.
func TestKeptLogsThatAreRewrittenForSizeKeepTheLastCopiesOfAWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.erasureDeadline = time.Hour // Erasure would truncate the logs.
	cluster.restartNodes((*testNode).kill, cluster.nodes...)
	cluster.splitShard("m", testShardID+1)
	cluster.world.RunFor(time.Second)
	cluster.requestCheckpoints()
	followers := cluster.listFollowers()
	holders := []*testNode{cluster.waitForLeader(), followers[0], followers[1]}
	followers[2].kill()
	followers[3].kill()
	cluster.put("first", "acknowledged")
	cluster.requestCheckpoints() // The write precedes the checkpoint whose tables become corrupt.
	for _, node := range holders {
		node.reportCorruption(testShardID)
	}
	cluster.fillShard()
	for _, node := range holders {
		require.Less(t, node.store.log.GetBytes(), int64(node.store.log.GetStats().WrittenBytes)*3/4, "the kept log pins no old segment")
	}
	cluster.startNode(followers[2])
	cluster.startNode(followers[3])
	cluster.recoverShard()
	require.Equal(t, "acknowledged", cluster.get("first"))
}

// The child's leader offers a snapshot that does not fit. The node reaches no replica of the parent, whose last copy it may hold.
func TestKeptFilesStayForAnotherShardWhenASnapshotDoesNotFit(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.splitShard("m", childID)
	cluster.fillShard()
	cluster.put("first", "acknowledged")
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	damaged.kill()
	removeFiles("MANIFEST")(damaged)
	expectedPaths := damaged.listTables()
	cluster.fillDisk(damaged, 5<<20)
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, from != damaged && to != damaged || message.Shard == childID
	})
	cluster.startNode(damaged)
	for _, node := range cluster.nodes { // The directory provides these routes.
		damaged.store.options.Routes.UpdateAll(node.store.options.Routes.List(keyspan.Span{}))
	}
	cluster.put("z", "value")
	cluster.world.RunFor(5 * time.Second)
	require.True(t, damaged.store.Disk.IsFull())
	require.Subset(t, damaged.listTables(), expectedPaths, "no leader of the parent has shown that it does without them")

	cluster.world.SetFilter(nil)
	cluster.put("a", "value")
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return !damaged.store.Repair.HasKeptFiles() })
	cluster.waitUntil("a snapshot", 10*time.Second, func() bool { return damaged.store.GetStats().InstalledSnapshots > 0 })
}
