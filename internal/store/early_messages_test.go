package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica"
)

// The real loop can read its sockets before it runs the task that starts the recovered replicas.
func TestReplicaIgnoresRejoinMessagesBeforeItStarts(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies, messages := cluster.copyDisks(), map[*testNode][]*replica.Message{}
	cluster.filterReplicaMessages(func(_, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		messages[to] = append(messages[to], message)
		return 0, true
	})
	cluster.restartNodes((*testNode).cutPower, cluster.nodes...)
	cluster.transferLeadership(cluster.waitForLeader(), cluster.listFollowers()[0])
	cluster.world.RunFor(time.Second)
	cluster.world.SetFilter(nil)

	for _, node := range cluster.nodes {
		cluster.restoreDisks(copies, node)
		expected, _ := node.findReplica(testShardID)
		for _, message := range messages[node] {
			node.store.deliverMessage(message)
		}
		actual, _ := node.findReplica(testShardID)
		require.Equal(t, expected.Status, actual.Status)
	}
}
