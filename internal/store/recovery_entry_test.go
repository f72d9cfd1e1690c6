package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// An append can end after any entry. One follower receives only the first entry of the recovery's leader, whose
// disk then loses its term. That entry wins the election among all five voters against the absent voter's longer log.
func TestFirstEntryOfARecoveryBeginsItsEpoch(t *testing.T) {
	cluster := startTestCluster(t, 5)
	absent, _ := cluster.permitRecoveryWithout(func() { cluster.putRows("given-up", 5) })
	copies := cluster.copyDisks()
	var leader, follower *testNode
	var first replica.Message
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		if message.Raft.Type != raft.Append || len(message.Raft.Entries) == 0 {
			return 0, true
		}
		if leader == nil && to != absent && identity.GetEpoch(message.Raft.Entries[0].Term) != 0 {
			leader, follower, first = from, to, *message
			first.Raft.Entries = []raft.Entry{message.Raft.Entries[0]}
			first.Raft.Entries[0].Data = append([]byte(nil), first.Raft.Entries[0].Data...)
		}
		return 0, false
	})
	cluster.waitUntil("the recovery's first append", 5*time.Second, func() bool { return leader != nil })
	cluster.world.RunFor(20 * time.Millisecond)
	follower.process.Post(func() { follower.store.deliverMessage(&first) })
	cluster.world.RunFor(20 * time.Millisecond)
	require.Equal(t, first.Raft.Entries[0].Term, follower.store.shardsByID[testShardID].replica.GetLogGroup().GetTerm(first.Raft.Entries[0].Index))

	cluster.restoreDisks(copies, leader)
	cluster.world.SetFilter(nil)
	cluster.connectGroups(cluster.nodes)
	cluster.cutPowerAndRestart()
	cluster.world.RunFor(5 * time.Second)
	timestamp := cluster.putRows("later", 30)
	cluster.requireRowsOnEveryNode("later", 30, timestamp, "value")
	cluster.requireRowsOnEveryNode("given-up", 5, timestamp, "")
	require.Len(t, absent.store.ListGivenUpWrites(), 1)
}
