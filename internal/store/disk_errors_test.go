package store

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
)

// killOnFailure ends the node's process at its first fatal error, which it appends to failures.
func (node *testNode) killOnFailure(failures *[]string) {
	process := node.process
	node.store.options.OnFailure = func(err error) {
		*failures = append(*failures, fmt.Sprintf("node %d: %v", node.id, err))
		process.Kill()
	}
}

// restartFailedNodes starts every node that killOnFailure has ended, as a service manager does.
func (cluster *testCluster) restartFailedNodes(failures *[]string) {
	for _, node := range cluster.nodes {
		if !node.process.IsAlive() {
			node.fileSystem.CloseHandles()
			cluster.startNode(node)
			node.killOnFailure(failures)
		}
	}
}

// requestCheckpoints makes every replica of the first shard start a checkpoint.
func (cluster *testCluster) requestCheckpoints() {
	cluster.world.RunFor(500 * time.Millisecond) // Lazy followers apply the last entry.
	for _, node := range cluster.nodes[:5] {
		node.process.Post(node.store.shardsByID[testShardID].replica.RequestCheckpoint)
	}
	cluster.world.RunFor(500 * time.Millisecond)
}

// fillDisks leaves each node about 1 MiB: less than the reservation of its log.
func (cluster *testCluster) fillDisks() {
	for _, node := range cluster.nodes[:5] {
		require.NoError(cluster.t, node.fileSystem.ResizeBallast("/data", 0))
		node.fileSystem.SetCapacity(64 << 20)
		filler, err := node.fileSystem.Create("/data/filler")
		require.NoError(cluster.t, err)
		require.NoError(cluster.t, filler.Truncate(63<<20))
	}
	cluster.world.RunFor(500 * time.Millisecond)
}

func (node *testNode) listTables() []string {
	return slices.DeleteFunc(node.fileSystem.ListFiles(), func(name string) bool { return !strings.HasSuffix(name, ".table") })
}

func TestSplitOnFullDiskStopsNoNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.put("unflushed", "value")
	var failures []string
	for _, node := range cluster.nodes {
		node.killOnFailure(&failures)
	}
	cluster.fillDisks()
	leader := cluster.waitForLeader()
	leader.process.Post(func() {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{3}, func(*pb.Error) {})
	})
	for range 3 {
		cluster.world.RunFor(3 * time.Second)
		cluster.restartFailedNodes(&failures)
	}
	require.Empty(t, failures, "%d exits in three starts of five nodes", len(failures))
	require.Equal(t, "value", cluster.get("unflushed"))
}

// The runbook's remedy for a full disk is to add nodes, and it says that deletes and reads continue.
func TestMoveOffFullDiskKeepsShardAvailable(t *testing.T) {
	cluster := startTestCluster(t, 6)
	cluster.put("unflushed", "value")
	for _, node := range cluster.nodes[:5] {
		cluster.writeFiller(node, 0)
	}
	cluster.requestCheckpoints()
	require.Equal(t, "value", cluster.get("unflushed"))

	leader := cluster.waitForLeader()
	info, _ := leader.findReplica(testShardID)
	replaced := info.Descriptor.FindReplica(cluster.listFollowers()[0].id).GetReplicaID()
	leader.process.Post(func() {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6, replaced, func(*pb.Error) {})
	})
	cluster.world.RunFor(time.Minute)

	leader = cluster.waitForLeader()
	read := cluster.sendRequest(leader, makeGet("unflushed", 0), 10*time.Second)
	assert.NotNil(t, read.GetGet(), "response to a get: %v", read)
	deletion := cluster.makePut("unflushed", "")
	deletion.Write.Mutations[0].Delete = true
	deleted := cluster.sendRequest(leader, deletion, 10*time.Second)
	assert.NotNil(t, deleted.GetWrite(), "response to a delete: %v", deleted)
}

func TestUnreadableSectorDoesNotStopNodeAfterEveryRestart(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	tablePath := damaged.listTables()[0]
	var failures []string
	damaged.killOnFailure(&failures)
	// Only the data block is unreadable, so the injector is absent while the node opens its tables.
	failTableRead := func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead && path == tablePath {
			return syscall.EIO
		}
		return nil
	}
	cluster.put("first", "newer value") // The erasure of the older value needs a compaction.

	// The runbook says that five failed reads, a minute apart, count as corruption.
	const restartInterval, restartCount = time.Second, 600
	for range restartCount {
		damaged.fileSystem.SetInjector(failTableRead)
		cluster.world.RunFor(restartInterval)
		damaged.fileSystem.SetInjector(nil)
		cluster.restartFailedNodes(&failures)
	}
	require.NotContains(t, damaged.listTables(), tablePath, "the node exited %d times in 10 minutes, and still has the table", len(failures))
}

func TestScrubFindsCorruptTableFooter(t *testing.T) {
	const period = 5 * time.Second
	cluster := startTestCluster(t, 5)
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	tablePath := damaged.listTables()[0]
	require.True(t, damaged.fileSystem.Corrupt(tablePath, int64(len(damaged.fileSystem.ReadFile(tablePath))-1)))
	damaged.store.Scrubber.SetPeriod(period)
	cluster.world.RunFor(10 * period)
	require.Positive(t, damaged.store.GetStats().ScrubbedBytes)
	require.Equal(t, uint64(1), damaged.store.GetStats().CorruptReplicas)
}

func TestLoggedSplitWaitsForDiskSpace(t *testing.T) {
	cluster := startTestCluster(t, 5)
	written := cluster.put("unflushed", "value")
	full := cluster.listFollowers()[0]
	full.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasSuffix(path, ".table") {
			return syscall.ENOSPC
		}
		return nil
	})
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{3}, done)
	})
	cluster.world.RunFor(3 * time.Second)
	require.NotContains(t, full.store.shardsByID, identity.ShardID(3))
	full.fileSystem.SetInjector(nil)
	cluster.world.RunFor(3 * time.Second)
	cluster.requireValueOnReplica(full, "unflushed", written, "value")
}
