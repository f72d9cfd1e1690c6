package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestResultsExpireAfterTheHistoryIsRaised(t *testing.T) {
	isEvicted := func(history time.Duration) bool {
		cluster := startTestCluster(t, 5)
		cluster.world.RunFor(5 * time.Second)
		for _, node := range cluster.nodes {
			node.store.Erasure.SetPolicy(cluster.makeGCPolicy(history, history+20*time.Second))
		}
		put := cluster.makePut("key", "value")
		put.Write.Id.ClientId++
		put.Write.Id.Timestamp -= uint64(shard.RequestLifetime - 10*time.Second)
		cluster.sendToLeader(put)
		cluster.world.RunFor(time.Minute)
		machine := cluster.waitForLeader().store.shardsByID[testShardID].replica.GetMachine()
		return machine.IsRequestExpired(shardpb.ConvertRequestID(put.Write.Id))
	}
	require.True(t, isEvicted(10*time.Second))
	assert.True(t, isEvicted(time.Hour))
}

func TestReplicaMovesOffFullDisks(t *testing.T) {
	cluster := startTestCluster(t, 6)
	cluster.put("unflushed", "value")
	for _, node := range cluster.nodes[:5] { // Not even a flush fits.
		cluster.writeFiller(node, 0)
		node.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationWrite && strings.HasSuffix(path, ".table") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	cluster.world.RunFor(500 * time.Millisecond)
	leader := cluster.waitForLeader()
	info, _ := leader.findReplica(testShardID)
	replaced := info.Descriptor.FindReplica(cluster.listFollowers()[0].id).GetReplicaID()
	leader.process.Post(func() {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6, replaced, func(failure *pb.Error) { require.Nil(t, failure) })
	})
	cluster.world.RunFor(time.Minute)
	require.True(t, cluster.nodes[5].isVerified())
	moved := cluster.nodes[5].getDescriptor(testShardID)
	require.True(t, moved.FindReplica(6).IsVoter())
	require.Nil(t, moved.FindReplica(replaced.GetNode()))
	cluster.requireValueOnReplica(cluster.nodes[5], "unflushed", cluster.sendToLeader(cluster.makeDelete("first")).Write.CommitTimestamp, "value")
}

func TestNodeOutlastsADiskThatAnotherProgramHasFilled(t *testing.T) {
	cluster := startTestCluster(t, 5)
	full := cluster.listFollowers()[0]
	var failures []string
	full.killOnFailure(&failures)
	full.fileSystem.SetCapacity(64 << 20)
	usage, err := full.fileSystem.GetDiskUsage("/data")
	require.NoError(t, err)
	filler, err := full.fileSystem.Create("/data/filler")
	require.NoError(t, err)
	require.NoError(t, filler.Truncate(int64(usage.AvailableBytes)))
	for index := range 100 {
		deletion := cluster.makePut(fmt.Sprint(index, makeIncompressibleValue(2<<10)), "")
		deletion.Write.Mutations[0].Delete = true
		cluster.sendToLeader(deletion)
	}
	cluster.world.RunFor(time.Second)
	assert.Empty(t, failures)
}

func TestReadErrorInACompactionStopsNoNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.requestCheckpoints()
	damaged, failedReadCount := cluster.listFollowers()[0], 0
	tablePath := damaged.listTables()[0]
	damaged.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead && path == tablePath {
			failedReadCount++
			return syscall.EIO
		}
		return nil
	})
	cluster.put("first", "newer value")    // The erasure of the older value needs a compaction.
	cluster.world.RunFor(10 * time.Minute) // A node's failure ends the test.
	require.Positive(t, failedReadCount)
	require.NotContains(t, damaged.listTables(), tablePath)
}

func TestFollowerCatchesUpOnADiskThatHoldsItsShardOnce(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	behind := cluster.listFollowers()[0]
	behind.kill()
	cluster.fillShard()
	cluster.world.RunFor(time.Minute) // Only the newer version of each row remains.
	cluster.fillDisk(behind, 3<<20)
	cluster.startNode(behind)
	cluster.world.RunFor(3 * time.Second)
	assert.Positive(t, behind.store.stats.InstalledSnapshots)
	require.NoError(t, behind.fileSystem.Remove("/data/filler"))
	cluster.waitUntil("the follower catches up", time.Minute, behind.isVerified)
}
