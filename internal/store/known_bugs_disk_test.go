package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestNodeStartsWithAManifestLargerThanItsFreeSpace(t *testing.T) {
	const freeBytes, maxPurgeCount = 4 << 20, 1000
	cluster := startTestCluster(t, 5)
	cluster.restartWithHistory(time.Hour)
	full := cluster.listFollowers()[0]
	cluster.fillDisk(full, freeBytes)
	cluster.removeTombstoneBudget()
	require.Nil(t, cluster.writeUntilRefused(maxPurgeCount, func(key string) *pb.Request {
		return cluster.makeRangeDelete(keyspan.FromKey([]byte(key)))
	}))
	cluster.requestCheckpoints()
	full.kill()
	cluster.startNode(full)
	cluster.world.RunFor(time.Second)

	full.kill()
	require.NoError(t, full.fileSystem.Remove("/data/filler"))
	cluster.startNode(full)
	cluster.waitUntil("a verified replica", 10*time.Second, full.isVerified)
}

func TestShardThatSplitsOnStalledTablesServesGets(t *testing.T) {
	cluster := startTestCluster(t, 5)
	stalled := cluster.waitForLeader()
	setTablesStalled := func(isStalled bool) {
		stalled.process.SetStalled(env.TaskFlush, isStalled)
		stalled.process.SetStalled(env.TaskApply, isStalled) // It runs the applies that may block on the tables.
	}
	setTablesStalled(true)
	cluster.put("key", "value")
	cluster.world.RunFor(time.Second)
	require.Equal(t, "value", cluster.get("key"))
	stalled.process.Post(func() {
		stalled.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{testShardID + 1}, func(*pb.Error) {})
	})
	cluster.world.RunFor(time.Minute)
	for _, node := range cluster.nodes {
		require.True(t, node == stalled || node.getDescriptor(testShardID+1) != nil, "node %d has not applied the split", node.id)
	}
	response := cluster.sendRequest(cluster.waitForLeader(), makeGet("key", 0), 5*time.Second)
	assert.NotNil(t, response.GetGet(), "response to a get: %v", response)

	setTablesStalled(false)
	require.Equal(t, "value", cluster.get("key"))
}

func TestReplicasThatShareACorruptTableAreRebuiltOnADiskThatHoldsThemOnce(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.put("a", makeIncompressibleValue(100<<10))
	cluster.put("p", makeIncompressibleValue(100<<10))
	cluster.requestCheckpoints()
	damaged := cluster.listFollowers()[0]
	// Tables may use 50 KiB more, which is less than a compaction or a snapshot of either part needs.
	cluster.fillDisk(damaged, int64(damaged.store.Disk.GetLogReserve(env.DiskUsage{TotalBytes: 64 << 20}))+50<<10)
	cluster.splitShard("m", childID)
	cluster.world.RunFor(time.Second)
	damaged.kill()
	for _, path := range damaged.listTables() {
		require.True(t, damaged.fileSystem.Corrupt(path, int64(len(damaged.fileSystem.ReadFile(path))-1)))
	}
	cluster.startNode(damaged)
	require.EqualValues(t, 2, damaged.store.GetStats().CorruptReplicas)
	areBothVerified := func() bool {
		child, _ := damaged.findReplica(childID)
		return child.IsVerified && damaged.isVerified()
	}
	cluster.world.RunFor(5 * time.Second)
	require.True(t, areBothVerified())
}

func TestNodeStartsWithAnUnreadableFile(t *testing.T) {
	for _, suffix := range []string{".log", "MANIFEST", ".table"} {
		t.Run(suffix, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.requestCheckpoints()
			damaged := cluster.listFollowers()[0]
			damaged.kill()
			paths := damaged.fileSystem.ListFiles()
			damagedPath := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, suffix) })]
			damaged.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationRead && path == damagedPath {
					return syscall.EIO
				}
				return nil
			})
			err := cluster.tryStartNode(damaged)
			if err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			assert.NoError(knownbug.ExpectFailure(t, "bad-sector-exit"), err)
		})
	}
}
