package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/replica"
)

// An isolated leader logs a later Rejoin than the one that its successor has committed, and that entry is overwritten.
func TestOverwrittenRejoinSupersedesNoDisk(t *testing.T) {
	cluster := startTestCluster(t, 5)
	deposed, followers := cluster.waitForLeader(), cluster.listFollowers()
	rebooted := followers[0]
	var deliverProbe func()
	isWithheld := true
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, payload []byte) (time.Duration, bool) {
		if message.Kind == replica.KindProbe && to == deposed && deliverProbe == nil {
			deliverProbe = makeDelivery(from, to, payload)
		}
		return 0, from != deposed && (to != deposed || !isWithheld && message.Kind == replica.KindProbe)
	})
	rebooted.cutPower()
	cluster.startNode(rebooted)
	deposed.process.Pause()
	cluster.waitUntil("a rejoin under another leader", 5*time.Second, rebooted.isVerified)
	before, _ := deposed.findReplica(testShardID)
	deposed.process.Resume()
	cluster.world.RunFor(300 * time.Millisecond)
	isWithheld = false
	deliverProbe()
	cluster.world.RunFor(50 * time.Millisecond)
	after, _ := deposed.findReplica(testShardID)
	require.Greater(t, after.LastIndex, before.LastIndex)
	cluster.world.SetFilter(nil)
	cluster.put("first", "acknowledged")
	cluster.world.RunFor(time.Second)

	followers[1].kill()
	followers[2].kill()
	rebooted.kill()
	cluster.startNode(rebooted)
	require.Equal(t, "acknowledged", cluster.get("first"))
}
