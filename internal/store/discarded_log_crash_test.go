package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/raftlog"
)

// The leader's checkpoint precedes the end of the follower's log, so the log is discarded before the snapshot is installed.
// The installation takes about 18 ms, and the rejoin after it starts a new term.
func TestCrashBetweenTheDiscardOfALogAndItsSnapshotKeepsTheVote(t *testing.T) {
	for name, crash := range map[string]func(*testNode){"kill": (*testNode).kill, "power loss": (*testNode).cutPower} {
		for delay := time.Duration(0); delay < 30*time.Millisecond; delay += 2 * time.Millisecond {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				cluster := startTestCluster(t, 5)
				cluster.put("first", "value")
				cluster.requestCheckpoints()
				cluster.put("second", "value")
				cluster.world.RunFor(time.Second)
				followers := cluster.listFollowers()
				getLog := func(node *testNode) *raftlog.Group { return node.store.shardsByID[testShardID].replica.GetLogGroup() }
				voter := followers[slices.IndexFunc(followers, func(node *testNode) bool { return getLog(node).GetHardState().Vote != 0 })]
				log := getLog(voter)
				expected := log.GetHardState()
				voter.reportCorruption(testShardID)
				for deadline := cluster.world.GetMonotonicTime() + 10*time.Second; log.GetLastIndex() != 0; cluster.world.RunFor(50 * time.Microsecond) {
					require.Less(t, cluster.world.GetMonotonicTime(), deadline, "timeout: the discard of the log")
				}
				cluster.world.RunFor(delay)
				crash(voter)
				cluster.connectGroups(slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == voter }))
				cluster.startNode(voter)
				cluster.world.RunFor(100 * time.Millisecond)
				actual := getLog(voter).GetHardState()
				hasKeptVote := actual.Term == expected.Term && actual.Vote == expected.Vote
				require.True(t, hasKeptVote || actual.Term > expected.Term, "the hard state is %+v after %+v", actual, expected)
				require.False(t, voter.isVerified(), "the replica has lost entries")
				cluster.connectGroups(cluster.nodes)
				cluster.waitUntil("a verified replica", time.Minute, voter.isVerified)
				cluster.requireValueOnReplica(voter, "second", cluster.put("last", "value"), "value")
			})
		}
	}
}
