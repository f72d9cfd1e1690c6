package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestLazyFollowersGetMergedAppendsUntilANeighborIsLate(t *testing.T) {
	const writeCount = 200
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	leader := cluster.waitForLeader()
	neighbor, lazy := cluster.nodes[int(leader.id)%5], cluster.nodes[int(leader.id+1)%5]
	appendCounts := map[identity.NodeID]int{}
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if message, _ := replica.DecodeMessage(payload); channel == transport.ChannelReplica && len(message.Raft.Entries) > 0 {
			appendCounts[to]++
		}
		return true
	})
	var commitTimestamp uint64
	for range writeCount {
		commitTimestamp = cluster.put("key", "value")
	}
	require.GreaterOrEqual(t, appendCounts[neighbor.id], writeCount)
	require.Less(t, appendCounts[lazy.id], writeCount/2)
	cluster.requireValueOnReplica(lazy, "key", commitTimestamp, "value")

	cluster.world.RunFor(time.Second)
	neighbor.process.Pause()
	require.NotNil(t, cluster.sendRequest(leader, cluster.makePut("key", "hedged"), 35*time.Millisecond).GetWrite())
}

func TestOneLazyFollowerStandsInForASlowNeighbor(t *testing.T) {
	const writeCount = 200
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	leader := cluster.waitForLeader()
	slow, substitute, lazy := cluster.nodes[int(leader.id)%5], cluster.nodes[int(leader.id+1)%5], cluster.nodes[int(leader.id+2)%5]
	messageCounts := map[identity.NodeID]int{}
	cluster.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		if channel == transport.ChannelReplica {
			messageCounts[to]++
		}
		return channel != transport.ChannelReplica || from != slow.id
	})
	for range writeCount {
		cluster.put("key", "value")
	}
	clear(messageCounts)
	startTime := cluster.world.GetMonotonicTime()
	for range writeCount {
		cluster.put("key", "value")
		cluster.get("key")
	}
	require.GreaterOrEqual(t, messageCounts[substitute.id], 2*writeCount)
	require.Less(t, messageCounts[lazy.id], writeCount/4)
	require.Less(t, cluster.world.GetMonotonicTime()-startTime, writeCount*5*time.Millisecond, "no request waits for a hedge")
}

// countMessages counts the replica messages to each node from now on.
func (cluster *testCluster) countMessages() map[identity.NodeID]int {
	messageCounts := map[identity.NodeID]int{}
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		if channel == transport.ChannelReplica {
			messageCounts[to]++
		}
		return true
	})
	return messageCounts
}

func TestHedgeAsksOneFollowerUntilTheLateNeighborAnswers(t *testing.T) {
	const requestCount = 100
	for name, sendRequest := range map[string]func(*testCluster){
		"reads":  func(cluster *testCluster) { cluster.get("key") },
		"writes": func(cluster *testCluster) { cluster.put("key", "value") },
	} {
		cluster := startTestClusterWithMemory(t, 5, 64<<20)
		leader := cluster.waitForLeader()
		late, substitute, lazy := cluster.nodes[int(leader.id)%5], cluster.nodes[int(leader.id+1)%5], cluster.nodes[int(leader.id+2)%5]
		sendRequests := func(count int) (messageCounts map[identity.NodeID]int, hedgeCount uint64) {
			messageCounts, hedgeCount = cluster.countMessages(), leader.store.host.GetStats().Hedges
			for range count {
				sendRequest(cluster)
			}
			return messageCounts, leader.store.host.GetStats().Hedges - hedgeCount
		}
		cluster.put("key", "value")
		sendRequests(1000)
		late.process.Pause()
		messageCounts, hedgeCount := sendRequests(requestCount)
		require.NotZero(t, hedgeCount, name)
		require.Less(t, hedgeCount, uint64(requestCount/10), name)
		require.GreaterOrEqual(t, messageCounts[substitute.id], requestCount, name)
		require.Less(t, messageCounts[lazy.id], requestCount/4, name)

		late.process.Resume()
		sendRequests(requestCount)
		messageCounts, _ = sendRequests(requestCount)
		require.Less(t, messageCounts[substitute.id], requestCount/4, name)
	}
}

func TestLazyAppendsShareTheSyncsOfAnotherShard(t *testing.T) {
	const roundCount = 100
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	leader := cluster.waitForLeader()
	lazy := cluster.nodes[int(leader.id+1)%5]
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{3}, done)
	})
	cluster.world.RunFor(time.Second)
	leader.process.Post(func() { require.Nil(t, leader.store.TransferLeader(3, lazy.id)) })
	cluster.world.RunFor(time.Second)
	syncCount := lazy.store.log.GetStats().SyncCount
	for range roundCount {
		require.NotNil(t, cluster.sendRequest(lazy, cluster.makePut("z", "value"), time.Second).GetWrite())
		// The entry exceeds what a leader holds back, and what a connection delays.
		require.NotNil(t, cluster.sendRequest(leader, cluster.makePut("a", makeIncompressibleValue(70<<10)), time.Second).GetWrite())
		cluster.world.RunFor(5 * time.Millisecond)
	}
	require.Less(t, lazy.store.log.GetStats().SyncCount-syncCount, uint64(roundCount*3/2))
}

func TestLazyAppendsWaitForASync(t *testing.T) {
	const writeCount = 200
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	leader := cluster.waitForLeader()
	lazy := cluster.nodes[int(leader.id+1)%5]
	cluster.put("key", "value")
	cluster.world.RunFor(time.Second)
	messageCounts, syncCount := cluster.countMessages(), lazy.store.log.GetStats().SyncCount
	var commitTimestamp uint64
	for range writeCount { // Each entry exceeds what a leader holds back, and what a connection delays.
		commitTimestamp = cluster.put("key", makeIncompressibleValue(70<<10))
	}
	require.GreaterOrEqual(t, messageCounts[lazy.id], writeCount)
	require.Less(t, lazy.store.log.GetStats().SyncCount-syncCount, uint64(writeCount/2))
	cluster.requireValueOnReplica(lazy, "key", commitTimestamp, makeIncompressibleValue(70<<10))
}
