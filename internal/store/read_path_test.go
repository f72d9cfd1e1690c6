package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica"
)

func TestCachedReadWaitsForNoColdRead(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	cluster.put("unflushed", "value")
	leader := cluster.waitForLeader()
	leader.process.SetStalled(env.TaskRead, true)
	var answeredKeys []string
	leader.process.Post(func() {
		for _, key := range []string{"row000", "row100", "unflushed"} {
			leader.store.Serve(makeGet(key, 0), func(response *pb.Response) { answeredKeys = append(answeredKeys, string(response.Get.Row.Key)) })
		}
	})
	cluster.world.RunFor(time.Second)
	require.Equal(t, []string{"unflushed"}, answeredKeys)
	leader.process.SetStalled(env.TaskRead, false)
	cluster.world.RunFor(time.Second)
	require.ElementsMatch(t, []string{"row000", "row100", "unflushed"}, answeredKeys)
}

func TestClosedReplicasConfirmNoRead(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	cluster.world.RunFor(time.Second)
	require.Equal(t, "value", cluster.get("key"))
	leader := cluster.waitForLeader()
	cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		return 0, message.Shard != testShardID
	})
	require.NotNil(t, cluster.sendRequest(leader, makeGet("key", 0), 50*time.Millisecond).GetGet())
	for _, follower := range cluster.listFollowers() {
		follower.process.Post(func() { follower.store.removeShard(follower.store.shardsByID[testShardID]) })
	}
	cluster.world.RunFor(10 * time.Millisecond)
	require.Nil(t, cluster.sendRequest(leader, makeGet("key", 0), time.Second).GetGet())
}

func TestColdGetIsAnsweredAfterItsDirectReads(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	leader := cluster.waitForLeader()
	leader.fileSystem.HasNoResidentPages = true
	leader.process.SetDelegationPeriod(time.Hour)
	require.Equal(t, makeIncompressibleValue(8<<10), cluster.get("row000"))
	require.Positive(t, leader.store.GetStats().Replicas.FetchRounds)
	require.False(t, leader.store.HasWaitingReads())
}

func TestReadExecutesDuringItsConfirmationAndIsAnsweredOnlyAfterIt(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		cluster := startTestCluster(t, 5)
		cluster.put("key", "old")
		leader := cluster.waitForLeader()
		leader.process.SetDelegationPeriod(time.Hour)
		cluster.filterReplicaMessages(func(_, _ *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
			return 0, message.Kind != replica.KindConfirmReply && message.Kind != replica.KindNodeConfirmReply
		})
		var response *pb.Response
		leader.process.Post(func() { leader.store.Serve(makeGet("key", 0), func(result *pb.Response) { response = result }) })
		cluster.put("key", "new")
		require.Nil(t, response)
		if !isConfirmed {
			cluster.connectGroups(cluster.listFollowers())
			cluster.world.RunFor(10 * time.Second)
			require.NotNil(t, response.GetError())
			continue
		}
		cluster.world.SetFilter(nil)
		cluster.world.RunFor(time.Second)
		require.Equal(t, "old", string(response.GetGet().GetRow().GetValue()))
		require.False(t, leader.store.HasWaitingReads())
	}
}
