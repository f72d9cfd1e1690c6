package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// Two followers refuse range deletes but still log entries, so any other leader could commit the read's timestamp.
func TestFullLeaderHandsOverForAReadThatOthersCanServe(t *testing.T) {
	const fullBytes, nearlyFullBytes = 100 << 10, 600 << 10
	for _, leaderFreeBytes := range []int64{nearlyFullBytes, fullBytes} {
		cluster := startTestCluster(t, 5)
		cluster.restartWithHistory(time.Hour)
		cluster.put("key", "value")
		cluster.world.RunFor(5 * time.Second)
		leader := cluster.waitForLeader()
		for _, node := range cluster.listFollowers()[:2] {
			cluster.fillDisk(node, nearlyFullBytes)
		}
		cluster.world.RunFor(3 * time.Second)
		cluster.fillDisk(leader, leaderFreeBytes)
		cluster.world.RunFor(3 * time.Second)
		var isServed bool
		for range 3 {
			leader = cluster.waitForLeader()
			get := makeGet("key", uint64(leader.store.options.Clock.GetPhysicalTime()))
			isServed = cluster.sendRequest(leader, get, 5*time.Second).GetGet() != nil
		}
		require.True(t, isServed, "the leader has %d free bytes", leaderFreeBytes)
	}
}

// startFullCluster returns five nodes, of which those that selectNodes returns have only the space for their next start.
func startFullCluster(t *testing.T, selectNodes func(*testCluster) []*testNode) *testCluster {
	cluster := startTestCluster(t, 5)
	cluster.restartWithHistory(time.Hour)
	cluster.put("key", "value")
	cluster.world.RunFor(5 * time.Second)
	for _, node := range selectNodes(cluster) {
		cluster.fillDisk(node, fullDiskFreeBytes)
	}
	cluster.world.RunFor(time.Second)
	return cluster
}

const fullDiskFreeBytes = 100 << 10

func listAllNodes(cluster *testCluster) []*testNode { return cluster.nodes }

func listThreeFollowers(cluster *testCluster) []*testNode { return cluster.listFollowers()[:3] }

// readAtCurrentTime needs a new entry. It returns nil without a response.
func (cluster *testCluster) readAtCurrentTime() *pb.Response {
	cluster.world.RunFor(10 * time.Millisecond)
	leader := cluster.waitForLeader()
	return cluster.sendRequest(leader, makeGet("key", uint64(leader.store.options.Clock.GetPhysicalTime())), time.Second)
}

// logManyReads logs entries whose total size is many times fullDiskFreeBytes.
func (cluster *testCluster) logManyReads() {
	for index := range 1000 {
		response := cluster.readAtCurrentTime()
		require.NotNil(cluster.t, response.GetGet(), "read %d: %v", index, response)
	}
}

func (cluster *testCluster) requireSpaceForStart() {
	for _, node := range cluster.nodes {
		usage, err := node.fileSystem.GetDiskUsage("/data")
		require.NoError(cluster.t, err)
		require.Greater(cluster.t, usage.AvailableBytes+usage.BallastBytes, uint64(fullDiskFreeBytes/2), "node %d", node.id)
	}
}

func TestFullShardSurvivesAFailoverAndRestarts(t *testing.T) {
	for name, selectNodes := range map[string]func(*testCluster) []*testNode{"all nodes": listAllNodes, "three followers": listThreeFollowers} {
		t.Run(name, func(t *testing.T) {
			cluster := startFullCluster(t, selectNodes)
			cluster.logManyReads()
			failed := cluster.waitForLeader()
			failed.cutPower()
			require.Equal(t, "value", cluster.get("key"))
			cluster.startNode(failed)
			cluster.waitUntil("the rejoin", 10*time.Second, failed.isVerified)
			for _, node := range cluster.nodes {
				node.kill()
				cluster.startNode(node)
				cluster.waitUntil("a verified replica", 10*time.Second, node.isVerified)
				require.Equal(t, "value", cluster.get("key"))
			}
			cluster.requireSpaceForStart()
			for _, node := range cluster.nodes {
				node.fileSystem.SetCapacity(1 << 30)
			}
			cluster.put("key", "later")
		})
	}
}

func TestFullShardServesAnyNumberOfReadsAboveItsLastEntry(t *testing.T) {
	cluster := startFullCluster(t, listAllNodes)
	servedCount := 0
	for servedCount < 1000 && cluster.readAtCurrentTime().GetGet() != nil {
		servedCount++
	}
	assert.Equal(t, 1000, servedCount)
}

func TestIdleFullShardKeepsTheSpaceForAStart(t *testing.T) {
	cluster := startFullCluster(t, listAllNodes)
	cluster.restartWithHistory(time.Second) // The GC threshold is due many times.
	cluster.world.RunFor(10 * time.Second)
	cluster.world.RunFor(time.Minute)
	cluster.requireSpaceForStart()
	require.NotNil(t, cluster.readAtCurrentTime().GetGet())
}

func TestCutoffPollsLeaveTheSpaceForAStart(t *testing.T) {
	cluster := startFullCluster(t, listAllNodes)
	for range 1000 {
		for _, node := range cluster.nodes {
			node.process.Post(func() {
				node.store.Voters.PollVoter(testShardID, node.store.options.Clock.GetPhysicalTime(), func(*storepb.VoterReport) {})
			})
		}
		cluster.world.RunFor(250 * time.Millisecond)
	}
	cluster.requireSpaceForStart()
	require.Equal(t, "value", cluster.get("key"))
}

func TestIdleShardRefusesTheFirstRangeDeleteAfterItsDisksFill(t *testing.T) {
	cluster := startFullCluster(t, listThreeFollowers)
	response := cluster.sendRequest(cluster.waitForLeader(), cluster.makeRangeDelete(keyspan.FromKey([]byte("key"))), time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, response.GetError().GetCode(), "%v", response)
}
