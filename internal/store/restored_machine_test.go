package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// A process that resumes from a snapshot of its memory is Current, and lacks entries that the leader counts as acknowledged.
// A simulated process cannot be copied, so the test withholds an entry and sends the acknowledgement in its name.
func TestHeartbeatRevealsAMachineRestoredWithItsMemory(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, restored := cluster.waitForLeader(), cluster.listFollowers()[0]
	var acknowledgement replica.Message
	isWithheld := false
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		if from == restored && message.Kind == replica.KindRaft && message.Raft.Type == raft.AppendResponse {
			acknowledgement = *message
		}
		return 0, !isWithheld || to != restored
	})
	cluster.put("first", "old")
	cluster.world.RunFor(time.Second)
	isWithheld = true
	cluster.put("first", "acknowledged")
	info, _ := leader.findReplica(testShardID)
	acknowledgement.Raft.Index = info.LastIndex
	restored.process.Post(func() { restored.store.host.SendMessage(&acknowledgement) })
	cluster.world.RunFor(100 * time.Millisecond)
	isWithheld = false

	commitTimestamp := cluster.put("second", "value")
	cluster.world.RunFor(5 * time.Second)
	require.EqualValues(t, 1, restored.store.GetStats().CorruptReplicas)
	cluster.requireValueOnReplica(restored, "first", commitTimestamp, "acknowledged")
}
