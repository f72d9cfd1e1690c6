package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// fillDisk is writeFiller for a node that has used up its ballast.
func (cluster *testCluster) fillDisk(node *testNode, freeBytes int64) {
	require.NoError(cluster.t, node.fileSystem.ResizeBallast("/data", 0))
	cluster.writeFiller(node, freeBytes)
}

// writeFiller leaves freeBytes of a 64 MiB disk, as another program might.
func (cluster *testCluster) writeFiller(node *testNode, freeBytes int64) {
	node.fileSystem.SetCapacity(64 << 20)
	filler, err := node.fileSystem.Create("/data/filler")
	require.NoError(cluster.t, err)
	usage, err := node.fileSystem.GetDiskUsage("/data")
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, filler.Truncate(int64(usage.AvailableBytes)-freeBytes))
}

func TestLogWaitsForDiskSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	full, value := cluster.listFollowers()[0], makeIncompressibleValue(100<<10)
	cluster.fillDisk(full, 0)
	written := cluster.put("key", value) // The node has not measured its disk yet. Its failure ends the test.
	cluster.world.RunFor(5 * time.Second)
	require.Positive(t, full.store.log.GetSyncDelay())
	require.NoError(t, full.fileSystem.Remove("/data/filler"))
	cluster.world.RunFor(time.Second)
	require.Zero(t, full.store.log.GetSyncDelay())
	full.cutPower()
	cluster.startNode(full)
	require.NoError(t, full.store.log.GetStats().Corruption)
	cluster.requireValueOnReplica(full, "key", written, value)
}

func TestCorruptReplicaIsRebuiltOnADiskThatHoldsItOnce(t *testing.T) {
	cluster := startTestCluster(t, 5)
	written := cluster.fillShard()
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	damaged.kill()
	for _, path := range damaged.listTables() {
		require.True(t, damaged.fileSystem.Corrupt(path, int64(len(damaged.fileSystem.ReadFile(path))-1)))
	}
	cluster.fillDisk(damaged, 3<<20)
	cluster.startNode(damaged)
	require.Positive(t, damaged.store.GetStats().CorruptReplicas)
	cluster.waitUntil("the rebuild", 5*time.Second, damaged.isVerified)
	cluster.requireValueOnReplica(damaged, "first", written, "value")
}

func TestOpenTablesStayWithinTheirBudget(t *testing.T) {
	const openTableCount, shardCount = 2, 8
	cluster := startTestCluster(t, 5)
	for index := shardCount - 1; index > 0; index-- {
		cluster.put(fmt.Sprint(index), "value")
		cluster.splitShard(fmt.Sprint(index), testShardID+identity.ShardID(index))
		cluster.world.RunFor(time.Second)
	}
	node := cluster.nodes[0]
	options := node.store.options
	node.kill()
	require.Greater(t, len(node.listTables()), 2*openTableCount)
	counting := &handleCountingFS{FS: node.fileSystem}
	options.FS, options.Budgets.OpenTableCount = counting, openTableCount
	reopened := newStore(options)
	_, err := reopened.openEngine(identity.Ownership{Owner: identity.Owner{NodeID: node.id}})
	require.NoError(t, err)
	require.LessOrEqual(t, counting.openCount, openTableCount)
}

// handleCountingFS counts the tables that are open.
type handleCountingFS struct {
	*memfs.FS
	openCount int
}

type countedFile struct {
	env.File
	system *handleCountingFS
}

func (system *handleCountingFS) Open(path string) (env.File, error) {
	file, err := system.FS.Open(path)
	if err != nil || !strings.HasSuffix(path, ".table") {
		return file, err
	}
	system.openCount++
	return countedFile{file, system}, nil
}

func (file countedFile) Close() error {
	file.system.openCount--
	return file.File.Close()
}

func (cluster *testCluster) makeDelete(key string) *pb.Request {
	deletion := cluster.makePut(key, "")
	deletion.Write.Mutations[0].Delete = true
	return deletion
}

func (cluster *testCluster) makeRangeDelete(span keyspan.Span) *pb.Request {
	deletion := cluster.makePut("", "")
	deletion.Write.Mutations, deletion.Write.RangeDeletes = nil, []*pb.Span{pb.NewSpan(span)}
	deletion.Write.Cutoff = deletion.Write.Id.Timestamp
	return deletion
}

// writeUntilRefused returns the first error of the leader, or nil after maxCount requests with incompressible keys of 2 KiB.
// It ignores changes of leader, because the first node to fill hands over.
func (cluster *testCluster) writeUntilRefused(maxCount int, makeRequest func(key string) *pb.Request) *pb.Error {
	key, random := make([]byte, 2<<10), rand.NewChaCha8([32]byte{})
	for range maxCount {
		_, _ = random.Read(key)
		response := cluster.sendRequest(cluster.waitForLeader(), makeRequest("row"+string(key)), 5*time.Second)
		require.NotNil(cluster.t, response, "a write got no response")
		code := response.Error.GetCode()
		if response.Error != nil && code != pb.ErrorCode_ERROR_CODE_NOT_LEADER && code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN &&
			code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			return response.Error
		}
		cluster.world.RunFor(5 * time.Millisecond)
	}
	return nil
}

func TestPointDeletesLeaveSpaceForRangeDeletes(t *testing.T) {
	for name, hasFullLeader := range map[string]bool{"three followers": false, "all nodes": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.restartWithHistory(time.Hour)
			fullNodes := cluster.listFollowers()[:3]
			if hasFullLeader {
				fullNodes = cluster.nodes
			}
			for _, node := range fullNodes {
				cluster.fillDisk(node, 7<<20)
			}
			for range 10 { // A client repeats refused deletes.
				failure := cluster.writeUntilRefused(5000, cluster.makeDelete)
				require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, failure.GetCode(), "%v", failure)
				cluster.world.RunFor(time.Second)
			}
			require.Equal(t, "value", cluster.get("first"))
			cluster.sendToLeader(cluster.makeRangeDelete(keyspan.Span{Start: []byte("row")}))
			cluster.restartWithHistory(time.Second)
			cluster.world.RunFor(time.Minute)
			require.Empty(t, cluster.getPutRefusal())
			require.Less(t, cluster.getMaxFileBytes(".table"), 1<<20)
		})
	}
}

func TestRangeDeleteIsAppliedAlthoughFullBuffersCannotBeFlushed(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.process.SetStalled(env.TaskFlush, true)
	}
	for index := 0; cluster.waitForLeader().store.engine.GetBufferBytes() <= DivideMemory(cluster.memoryBytes).WriteBufferBytes*5/4; index++ {
		cluster.put(fmt.Sprint("row", index), makeIncompressibleValue(8<<10))
	}
	for _, node := range cluster.nodes {
		cluster.fillDisk(node, 1<<20)
		node.process.SetStalled(env.TaskFlush, false)
	}
	cluster.world.RunFor(time.Second)
	cluster.sendToLeader(cluster.makeRangeDelete(keyspan.Span{Start: []byte("row")}))
	require.Empty(t, cluster.get("row0"))
}

func TestRangeDeletesLeaveSpaceForAStart(t *testing.T) {
	for _, fullCount := range []int{1, 5} {
		t.Run(fmt.Sprint(fullCount, " full"), func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.restartWithHistory(time.Hour)
			cluster.put("unflushed", "value")
			fullNodes := append([]*testNode{cluster.waitForLeader()}, cluster.listFollowers()...)[:fullCount]
			for _, node := range fullNodes {
				cluster.fillDisk(node, 1<<20)
			}
			var failure *pb.Error
			for range 300 {
				span := keyspan.FromKey([]byte(makeIncompressibleValue(4 << 10)))
				failure = cluster.sendRequest(cluster.waitForLeader(), cluster.makeRangeDelete(span), 5*time.Second).GetError()
				cluster.world.RunFor(20 * time.Millisecond)
			}
			require.Equal(t, fullCount == 5, failure.GetCode() == pb.ErrorCode_ERROR_CODE_DISK_FULL, "%v", failure)
			for _, node := range fullNodes {
				require.Less(t, node.store.log.GetSyncDelay(), 100*time.Millisecond, "the log waits for space")
				node.kill()
				cluster.startNode(node)
				require.NoError(t, node.fileSystem.Remove("/data/filler"))
				cluster.waitUntil("a verified replica", 10*time.Second, node.isVerified)
			}
			cluster.put("last", "value")
		})
	}
}

func TestLeaderWhoseTablesStallHandsOver(t *testing.T) {
	cluster := startTestCluster(t, 5)
	stalled := cluster.waitForLeader()
	stalled.process.SetStalled(env.TaskFlush, true)
	cluster.fillShard()
	require.NotEqual(t, stalled.id, cluster.waitForLeader().id)
	stalled.process.SetStalled(env.TaskFlush, false)
	cluster.waitUntil("the node may lead", time.Minute, func() bool { return stalled.liveness.CanLead(stalled.id) })
}

func TestRemovalWaitsForDiskSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	full := cluster.listFollowers()[0]
	cluster.fillDisk(full, 0)
	full.process.Post(func() { full.store.removeShard(full.store.shardsByID[testShardID]) })
	cluster.world.RunFor(2 * time.Second) // A node's failure ends the test.
	require.Zero(t, full.store.stats.RemovedReplicas)
	require.NoError(t, full.fileSystem.Remove("/data/filler"))
	cluster.waitUntil("the removal", 2*time.Second, func() bool { return full.store.stats.RemovedReplicas == 1 })
}

// proposeGCAdvance proposes a command that no full disk refuses.
func (node *testNode) proposeGCAdvance() {
	command := &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{}}}
	node.process.Post(func() { node.store.Propose(testShardID, command, func(shard.Result) {}) })
}

func TestShardWithoutAQuorumWithSpaceServesGetsAfterACommand(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartWithHistory(time.Hour)
	cluster.put("key", "value")
	cluster.world.RunFor(5 * time.Second)
	leader := cluster.waitForLeader()
	for _, node := range append(cluster.listFollowers()[:2], leader) {
		cluster.fillDisk(node, 100<<10)
	}
	cluster.world.RunFor(time.Second)
	require.Equal(t, "value", cluster.get("key"))
	leader.proposeGCAdvance()
	cluster.world.RunFor(5 * time.Second)
	response := cluster.sendRequest(cluster.waitForLeader(), makeGet("key", 0), 5*time.Second)
	require.NotNil(t, response.GetGet())
}

func TestFullLeaderKeepsTheSpaceForItsNextStart(t *testing.T) {
	for name, test := range map[string]struct {
		fullCount, stoppedCount int
		proposesCommands        bool
	}{
		"reads, two full followers":       {fullCount: 2},
		"reads, four full followers":      {fullCount: 4},
		"reads, two stopped followers":    {stoppedCount: 2},
		"commands, two full followers":    {fullCount: 2, proposesCommands: true},
		"commands, four full followers":   {fullCount: 4, proposesCommands: true},
		"commands, two stopped followers": {stoppedCount: 2, proposesCommands: true},
	} {
		t.Run(name, func(t *testing.T) {
			const freeBytes = 100 << 10
			cluster := startTestCluster(t, 5)
			cluster.restartWithHistory(time.Hour)
			cluster.put("key", "value")
			cluster.world.RunFor(5 * time.Second)
			leader, followers := cluster.waitForLeader(), cluster.listFollowers()
			for _, node := range followers[:test.stoppedCount] {
				node.kill()
			}
			for _, node := range followers[:test.fullCount] {
				cluster.fillDisk(node, freeBytes)
			}
			cluster.world.RunFor(3 * time.Second)
			cluster.fillDisk(leader, freeBytes)
			cluster.world.RunFor(time.Second)
			makeCurrentGet := func() *pb.Request { return makeGet("key", uint64(leader.store.options.Clock.GetPhysicalTime())) }
			for range 1000 {
				if test.proposesCommands {
					leader.proposeGCAdvance()
				} else {
					cluster.sendRequest(leader, makeCurrentGet(), 10*time.Millisecond)
				}
				cluster.world.RunFor(100 * time.Millisecond)
			}
			usage, err := leader.fileSystem.GetDiskUsage("/data")
			require.NoError(t, err)
			const minFreeBytes uint64 = freeBytes * 3 / 4
			require.Greater(t, usage.AvailableBytes+usage.BallastBytes, minFreeBytes)
			require.NotNil(t, cluster.sendRequest(cluster.waitForLeader(), makeGet("key", 0), time.Second).GetGet())
			leader.kill()
			cluster.startNode(leader)
			for _, node := range append(followers[:test.fullCount], leader) {
				require.NoError(t, node.fileSystem.Remove("/data/filler"))
			}
			require.NotNil(t, cluster.sendToLeader(makeCurrentGet()).GetGet())
		})
	}
}
