package directory_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/replica"
)

func TestLeadershipsOfAFailedNodeAreDividedEvenly(t *testing.T) {
	for trial := range 40 {
		failedIndex, startDelay := trial%5, time.Duration(trial/5)*137*time.Millisecond
		t.Run(fmt.Sprint("node ", failedIndex+1, " after ", startDelay), func(t *testing.T) {
			cluster := newTestCluster(t, 5, directory.Tuning{})
			cluster.world.RunFor(startDelay)
			cluster.preSplit(20)
			cluster.world.RunFor(20 * time.Second)
			failed := cluster.nodes[failedIndex]
			failedLeaders := slices.DeleteFunc(failed.Store.AppendReplicas(nil), func(local *replica.Replica) bool { return !local.IsLeader() })
			failedCount := len(failedLeaders)
			require.GreaterOrEqual(t, failedCount, 3)
			cluster.killNodes(failed)
			cluster.world.RunFor(100 * time.Millisecond)
			// Only the failed node's shards count, because the balancer may transfer others meanwhile.
			gains := make([]int, len(cluster.listLiveNodes()))
			for index, survivor := range cluster.listLiveNodes() {
				for _, previous := range failedLeaders {
					if survivor.Store.FindReplica(previous.GetShardID()).IsLeader() {
						gains[index]++
					}
				}
			}
			require.Equal(t, (failedCount+1)/2, slices.Max(gains), "node %d led %d shards; the others gained %v", failed.id, failedCount, gains)
		})
	}
}

// With every log busy, a sync waits for the one in progress. The new leader needs four in sequence:
// its term, the votes, its first entry and the write.
func TestElectionOnSlowDisksNeedsOneCampaign(t *testing.T) {
	const shardCount, syncDuration = 10, 2 * time.Second
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(shardCount)
	var longestWait, totalWait time.Duration
	trialCount := *slowDiskTrialCount
	for range trialCount {
		cluster.world.RunFor(20 * time.Second)
		leader := cluster.nodes[cluster.nodes[0].Routes.Find(makeKey(0)).LeaderNodeId-1]
		via := cluster.nodes[int(leader.id)%len(cluster.nodes)]
		random, isLoaded := cluster.newRandom(), true
		var sendWrite func()
		sendWrite = func() {
			if isLoaded {
				via.Loop.Schedule(50*time.Millisecond, sendWrite)
				via.Serve(newPut(makeKey(random.IntN(shardCount)), nil), func(*pb.Response) {})
			}
		}
		via.Loop.Post(sendWrite)
		for _, target := range cluster.nodes {
			target.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: syncDuration - 50*time.Millisecond, Max: syncDuration})
		}
		cluster.world.RunFor(2*syncDuration + time.Duration(random.Int64N(int64(syncDuration))))
		cluster.killNodes(leader)
		wait := cluster.waitUntil("a write succeeds", 2*time.Minute, func() bool {
			_, failure := await(cluster, via, func(done func(bool, *pb.Error)) {
				via.Serve(newPut(makeKey(0), nil), func(response *pb.Response) { done(true, response.Error) })
			})
			return failure == nil
		})
		longestWait, totalWait, isLoaded = max(longestWait, wait), totalWait+wait, false
		for _, target := range cluster.listLiveNodes() {
			target.process.SetTaskLatency(env.TaskLog, simenv.Latency{Max: time.Millisecond})
		}
		cluster.restartNodes(leader)
	}
	t.Logf("mean %v, longest %v", totalWait/time.Duration(trialCount), longestWait)
	require.LessOrEqual(t, longestWait, 8*syncDuration+time.Second)
}

var slowDiskTrialCount = flag.Int("trials", 4, "the number of failovers in TestElectionOnSlowDisksNeedsOneCampaign")

func TestDecommissionWaitsForANewLeadersReports(t *testing.T) {
	cluster := newTestCluster(t, 8, directory.Tuning{})
	cluster.world.RunFor(5 * time.Second)
	cluster.killNodes(cluster.getDirectoryLeader())
	require.Nil(t, cluster.setNodeState(8, pb.NodeState_NODE_STATE_DECOMMISSIONING))
}
