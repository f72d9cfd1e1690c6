package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
)

// hangingFS blocks the reads of the files that it opens, from a send on started until release is closed.
type hangingFS struct {
	env.FS
	started, release chan struct{}
}

type hangingFile struct {
	env.File
	system hangingFS
}

func (system hangingFS) Open(path string) (env.File, error) {
	file, err := system.FS.Open(path)
	return hangingFile{file, system}, err
}

func (file hangingFile) ReadAt([]byte, int64) (int, error) {
	file.system.started <- struct{}{}
	<-file.system.release
	return 0, nil
}

// startHungRead blocks a goroutine in a read of one of the node's tables, until finishRead.
func (node *testNode) startHungRead(t *testing.T) (finishRead func()) {
	volumes, finished := node.store.volumes, make(chan struct{})
	system := hangingFS{volumes.FS, make(chan struct{}), make(chan struct{})}
	volumes.FS = system
	file, err := volumes.Open(node.listTables()[0])
	require.NoError(t, err)
	volumes.FS = system.FS
	go func() {
		defer close(finished)
		_, _ = file.ReadAt(nil, 0) // It never fails.
	}()
	<-system.started
	return func() {
		close(system.release)
		<-finished
	}
}

// repeatOperations keeps the node's tables busy with operations of minDuration to maxDuration, up to maxGap apart.
func (cluster *testCluster) repeatOperations(node *testNode, minDuration, maxDuration, maxGap time.Duration) {
	random := rand.New(rand.NewPCG(uint64(node.id), 0))
	var runOperation func()
	runOperation = func() {
		operation := node.store.volumes.StartOperation()
		cluster.world.Schedule(minDuration+time.Duration(random.Int64N(int64(maxDuration-minDuration)+1)), func() {
			operation.FinishOperation()
			cluster.world.Schedule(time.Duration(random.Int64N(int64(maxGap)+1)), runOperation)
		})
	}
	runOperation()
}

// countElectionsUnderLoad writes ten times per second for duration.
func (cluster *testCluster) countElectionsUnderLoad(duration time.Duration) uint64 {
	startCount := cluster.countElections()
	for deadline := cluster.world.GetMonotonicTime() + duration; cluster.world.GetMonotonicTime() < deadline; cluster.world.RunFor(100 * time.Millisecond) {
		cluster.writeWithRetries(cluster.makePut("key", "value"), time.Minute)
	}
	return cluster.countElections() - startCount
}

func TestLeaderWhoseTableReadHangsHandsOver(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	cluster.requestCheckpoints()
	stalled := cluster.waitForLeader()
	finishRead := stalled.startHungRead(t)
	cluster.world.RunFor(3 * time.Second)
	require.NotEqual(t, stalled.id, cluster.waitForLeader().id)
	cluster.world.RunFor(time.Minute)
	require.False(t, stalled.liveness.CanLead(stalled.id))
	require.Equal(t, "disk stalled", stalled.store.Disk.GetDiskFault())
	require.Equal(t, 4, cluster.countHealthyVoters())

	finishRead()
	cluster.world.RunFor(time.Second)
	require.Empty(t, stalled.store.Disk.GetDiskFault())
	cluster.waitUntil("the node may lead", time.Minute, func() bool { return stalled.liveness.CanLead(stalled.id) })
}

func TestSlowTablesCauseNoSeriesOfTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		areAllSlow                       bool
		minDuration, maxDuration, maxGap time.Duration
		maxElectionCount                 uint64
	}{
		"endless compaction": {false, time.Millisecond, 300 * time.Millisecond, 0, 0},
		"slow disk":          {false, time.Second, 2 * time.Second, 0, 0},
		"very slow disk":     {false, 3 * time.Second, 4 * time.Second, 5 * time.Second, 1},
		"all disks":          {true, 3 * time.Second, 5 * time.Second, 5 * time.Second, 2},
		"all disks, uneven":  {true, time.Second, 6 * time.Second, 2 * time.Second, 4},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			leader := cluster.waitForLeader()
			for _, node := range cluster.nodes {
				if node == leader || test.areAllSlow {
					cluster.repeatOperations(node, test.minDuration, test.maxDuration, test.maxGap)
				}
			}
			electionCount := cluster.countElectionsUnderLoad(5 * time.Minute)
			t.Log("elections:", electionCount)
			require.LessOrEqual(t, electionCount, test.maxElectionCount)
		})
	}
}

func TestEquallyLaggingReplicasKeepTheirLeader(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.waitForLeader()
	for _, node := range cluster.nodes {
		node.process.SetTaskLatency(env.TaskFlush, simenv.Latency{Min: 20 * time.Second, Max: 20 * time.Second})
	}
	cluster.put("key", "value")
	cluster.requestCheckpoints()
	startCount, leader := cluster.countElections(), cluster.waitForLeader()
	leader.startSplit()
	cluster.world.RunFor(15 * time.Second)
	info, _ := leader.findReplica(testShardID)
	require.Greater(t, info.Lag, 5*time.Second)
	require.Equal(t, startCount, cluster.countElections())
}

func (node *testNode) startSplit() {
	node.process.Post(func() {
		node.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{testShardID + 1}, func(*pb.Error) {})
	})
}

func TestLeaderWhoseMoveWaitsForACheckpointHandsOver(t *testing.T) {
	cluster := startTestCluster(t, 6)
	stalled := cluster.waitForLeader()
	cluster.put("key", "value")
	stalled.process.SetStalled(env.TaskFlush, true)
	cluster.requestCheckpoints()
	info, _ := stalled.findReplica(testShardID)
	replaced := info.Descriptor.FindReplica(cluster.listFollowers()[0].id).GetReplicaID()
	stalled.process.Post(func() {
		stalled.store.AddReplica(testShardID, info.Descriptor.Generation, 6, replaced, func(*pb.Error) {})
	})
	cluster.world.RunFor(5 * time.Second)
	require.NotEqual(t, stalled.id, cluster.waitForLeader().id)
	require.Equal(t, "value", cluster.get("key"))
}

func (cluster *testCluster) countHealthyVoters() int {
	info, _ := cluster.waitForLeader().findReplica(testShardID)
	return info.CountHealthyVoters()
}

func TestLeaderCountsNoVoterWithoutAReplicaOrDiskSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	cluster.requestCheckpoints()
	require.Equal(t, 5, cluster.countHealthyVoters())
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	leader.process.SetStalled(env.TaskFlush, true) // It sends no snapshot.
	followers[0].reportCorruption(testShardID)
	cluster.put("key", "value")
	cluster.world.RunFor(2 * time.Second)
	require.Equal(t, 4, cluster.countHealthyVoters())
	leader.process.SetStalled(env.TaskFlush, false)
	cluster.waitUntil("five healthy voters", time.Minute, func() bool { return cluster.countHealthyVoters() == 5 })

	cluster.fillDisk(followers[1], 100<<10)
	cluster.world.RunFor(time.Second)
	cluster.sendToLeader(cluster.makeDelete("key"))
	cluster.world.RunFor(time.Second)
	require.Equal(t, 4, cluster.countHealthyVoters())
}

func TestLeaderHasNoHealthyQuorumWithThreeFullDisks(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	leader := cluster.waitForLeader()
	for index, follower := range cluster.listFollowers()[:3] {
		cluster.fillDisk(follower, 0)
		cluster.world.RunFor(5 * time.Second)
		info, _ := leader.findReplica(testShardID)
		require.True(t, info.IsLeader)
		require.Equal(t, index < 2, info.HasHealthyQuorum(false), "%d full disks", index+1)
		require.Equal(t, index < 1, info.HasHealthyQuorum(true), "%d full disks and the leader's", index+1)
	}
}

func TestLeaderHandsOverAlthoughTwoOtherDisksHang(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("key", "value")
	cluster.requestCheckpoints()
	followers := cluster.listFollowers()
	for _, node := range []*testNode{followers[0], followers[1], cluster.waitForLeader()} {
		defer node.startHungRead(t)()
	}
	cluster.world.RunFor(15 * time.Second)
	require.Contains(t, []identity.NodeID{followers[2].id, followers[3].id}, cluster.waitForLeader().id)
}

func TestFullLeaderKeepsServingWhileNoQuorumHasSpace(t *testing.T) {
	for _, fullFollowerCount := range []int{2, 4} {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond, 4 * time.Second} {
			cluster := startTestCluster(t, 5)
			cluster.restartWithHistory(time.Hour)
			cluster.put("key", "value")
			cluster.world.RunFor(5 * time.Second)
			leader := cluster.waitForLeader()
			for _, node := range cluster.listFollowers()[:fullFollowerCount] {
				cluster.fillDisk(node, 100<<10)
			}
			cluster.world.RunFor(delay)
			cluster.fillDisk(leader, 100<<10)
			for range 5 {
				response := cluster.sendRequest(leader, makeGet("key", 0), time.Second)
				require.NotNil(t, response.GetGet(), "%d full followers, delay %s: %v", fullFollowerCount, delay, response)
				cluster.sendRequest(leader, cluster.makePut("key", "refused"), time.Second)
				cluster.world.RunFor(time.Second)
			}
		}
	}
}

// A latest scan of several shards reads or fences each of them at the highest of their timestamps.
func TestShardWithThreeFullDisksServesAReadAboveItsLastEntry(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartWithHistory(time.Hour)
	cluster.put("key", "value")
	leader, full := cluster.waitForLeader(), cluster.listFollowers()[:3]
	for _, node := range full {
		cluster.fillDisk(node, 100<<10)
	}
	cluster.world.RunFor(time.Second)
	require.Equal(t, "value", cluster.get("key"))
	request := makeGet("key", uint64(leader.store.options.Clock.GetPhysicalTime()))
	require.NotNil(t, cluster.sendRequest(leader, request, 5*time.Second).GetGet())

	for _, node := range full {
		require.NoError(t, node.fileSystem.Remove("/data/filler"))
	}
	require.NotNil(t, cluster.sendToLeader(request).GetGet())
}
