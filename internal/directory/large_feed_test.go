package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

// A page of the feed has at most 14,000 hints, and a node's reports are 50 ms apart.
func TestSyncDoesNotWaitForLeaderHints(t *testing.T) {
	const hintCount = 100_000
	cluster := newTestCluster(t, 5, directory.Tuning{})
	leader := cluster.getDirectoryLeader()
	other := cluster.nodes[int(leader.id)%len(cluster.nodes)]
	require.Nil(t, cluster.run(leader, func(via *directory.Directory, done func(*pb.Error)) { via.ReportHints(hintCount, done) }))
	require.Nil(t, cluster.run(other, (*directory.Directory).Sync))
	require.Less(t, other.Directory.GetStats().ReceivedHintCount, uint64(hintCount/2))
	cluster.waitUntil("the node has all hints", 5*time.Second, func() bool { return other.Directory.GetStats().ReceivedHintCount >= hintCount })
}

func TestFaultOfANodeDoesNotRewriteEveryCacheFileAtOnce(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{})
	cluster.world.RunFor(5 * time.Second)
	observer, target := cluster.nodes[0], cluster.nodes[5]
	cluster.killNodes(target)
	isUnreachable := func() bool { return observer.Directory.GetNode(target.id).UnreachableTimestamp != 0 }
	cluster.waitUntil("the fault is recorded", 10*time.Second, isUnreachable)
	cluster.world.RunFor(500 * time.Millisecond)
	cluster.restartNodes(observer)
	require.False(t, isUnreachable())
}
