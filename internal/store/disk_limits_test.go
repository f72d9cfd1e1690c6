package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
)

// fillDisk leaves freeBytes of a 64 MiB disk, as another program might.
func (cluster *testCluster) fillDisk(node *testNode, freeBytes int64) {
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
	reopened := &Store{options: options}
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
