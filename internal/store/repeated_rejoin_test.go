package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A delayed probe can make a leader log a Rejoin for an incarnation that is Current by then. No append follows it.
func TestRejoinThatACurrentReplicaAppliesSurvivesARestart(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("first", "acknowledged")
	cluster.world.RunFor(time.Second)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	rejoined := followers[0].store.shardsByID[testShardID].replica
	machine := rejoined.GetRejoin()
	command := &shardpb.Rejoin{ReplicaId: uint64(rejoined.GetID()), Incarnation: uint64(machine.GetIncarnation())}
	leader.process.Post(func() {
		leader.store.shardsByID[testShardID].replica.Propose(&shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: command}}, func(shard.Result) {})
	})
	cluster.waitUntil("the Rejoin", 5*time.Second, func() bool {
		return rejoined.GetState().Rejoins.GetIncarnation(rejoined.GetID()) == command.Incarnation
	})
	cluster.world.RunFor(50 * time.Millisecond)

	followers[1].kill()
	followers[2].kill()
	followers[0].kill()
	cluster.startNode(followers[0])
	require.Equal(t, "acknowledged", cluster.get("first"))
}
