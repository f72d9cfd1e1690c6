package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

// A merge of all runs becomes due on a disk that has 4 MiB, which is above its reservations.
func TestMergeOfTablesThatDidNotFitIsNotRepeatedInEachSweep(t *testing.T) {
	cluster := startClusterWithHistory(t, time.Hour)
	node, value, tableCount := cluster.nodes[0], makeIncompressibleValue(128<<10), 0
	node.store.Scheduler.MergeFanIn = 100
	putRows := func(tableIndex, rowCount int) {
		for row := range rowCount {
			cluster.put(fmt.Sprintf("%02d/%d", row, tableIndex), value)
		}
		node.process.Post(node.store.shardsByID[testShardID].replica.RequestCheckpoint)
		cluster.world.RunFor(5 * time.Second)
	}
	for tableIndex, rowCount := range []int{8, 20, 20} {
		putRows(tableIndex, rowCount)
	}
	cluster.fillDisk(node, 4<<20)
	cluster.world.RunFor(time.Second)
	require.True(t, node.store.Disk.IsFull())
	require.False(t, node.store.Disk.RefusesPointDeletes())
	putRows(3, 1)
	tree := node.store.shardsByID[testShardID].replica.GetMachine().GetTree()
	runCount := tree.GetStats().RunCount
	node.store.Scheduler.MergeFanIn = runCount
	node.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationCreate && strings.HasSuffix(path, ".table") {
			tableCount++
		}
		return nil
	})
	cluster.world.RunFor(2 * time.Minute)
	assert.Less(t, tableCount, 10, "only checkpoints may create tables")

	require.GreaterOrEqual(t, tree.GetStats().RunCount, runCount)
	require.NoError(t, node.fileSystem.Remove("/data/filler"))
	cluster.world.RunFor(time.Minute)
	assert.Less(t, tree.GetStats().RunCount, 4, "the merge runs once its output fits")
}
