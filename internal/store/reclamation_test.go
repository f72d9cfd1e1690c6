package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
)

// startClusterWithHistory returns a cluster whose erasure schedule, like the default one, frees nothing for hours.
func startClusterWithHistory(t *testing.T, history time.Duration) *testCluster {
	cluster := startTestCluster(t, 5)
	cluster.restartWithHistory(history)
	return cluster
}

func (cluster *testCluster) restartWithHistory(history time.Duration) {
	cluster.history, cluster.erasureDeadline = history, 24*time.Hour
	for _, node := range cluster.nodes {
		node.kill()
		cluster.startNode(node)
		cluster.waitUntil("a verified replica", 5*time.Second, node.isVerified)
	}
}

func (cluster *testCluster) getMaxFileBytes(suffix string) (maxBytes int) {
	for _, node := range cluster.nodes {
		maxBytes = max(maxBytes, node.getFileBytes(suffix))
	}
	return maxBytes
}

func (node *testNode) getFileBytes(suffix string) (byteCount int) {
	for _, name := range node.listFiles(suffix) {
		byteCount += node.fileSystem.GetAllocatedBytes(name)
	}
	return byteCount
}

func formatTenantKey(index int) string { return fmt.Sprintf("tenant%d/%04d", index%4, index) }

// putTenantRows writes to four tenants in turn, until the disk is full or maxRowCount is reached.
func (cluster *testCluster) putTenantRows(maxRowCount int) (rowCount int) {
	value := makeIncompressibleValue(8 << 10)
	for ; rowCount < maxRowCount; rowCount++ {
		cluster.world.RunFor(50 * time.Millisecond)
		response := cluster.sendRequest(cluster.waitForLeader(), cluster.makePut(formatTenantKey(rowCount), value), time.Second)
		if response.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_DISK_FULL {
			cluster.world.RunFor(3 * time.Second) // A compaction may have needed the space only briefly.
			if cluster.getPutRefusal() != "" {
				break
			}
		}
	}
	return rowCount
}

func (cluster *testCluster) getPutRefusal() string {
	return cluster.waitForLeader().store.GetPutRefusal(testShardID)
}

// deleteTenants removes the first tenantCount tenants of putTenantRows.
func (cluster *testCluster) deleteTenants(tenantCount, rowCount int, usesPointDeletes bool) {
	request := cluster.makePut("", "")
	request.Write.Mutations = nil
	if !usesPointDeletes {
		spans := []*pb.Span{{Start: []byte("tenant"), End: fmt.Append(nil, "tenant", tenantCount)}}
		request.Write.RangeDeletes = spans
		request.Write.Cutoff = uint64(cluster.waitForLeader().store.shardsByID[testShardID].replica.GetState().HighestTimestamp)
	}
	for index := 0; usesPointDeletes && index < rowCount; index++ {
		if index%4 < tenantCount {
			request.Write.Mutations = append(request.Write.Mutations, &pb.Mutation{Key: []byte(formatTenantKey(index)), Delete: true})
		}
	}
	cluster.sendToLeader(request)
}

var deletions = map[string]struct {
	tenantCount      int
	usesPointDeletes bool
}{
	"purge of all tenants": {4, false}, "purge of one tenant": {1, false},
	"point deletes of all tenants": {4, true}, "point deletes of one tenant": {1, true},
}

func TestIdleShardFreesSpaceWithinAMinuteAfterTheHistory(t *testing.T) {
	const history, rowCount = 10 * time.Minute, 400
	for name, deletion := range deletions {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithHistory(t, history)
			cluster.putTenantRows(rowCount)
			// The regular steps of the GC threshold are 75 s apart, so the history will end just after one.
			cluster.world.RunFor(history)
			leader := cluster.waitForLeader().store.shardsByID[testShardID].replica
			threshold := leader.GetState().GCThreshold
			cluster.waitUntil("a regular step", history, func() bool { return leader.GetState().GCThreshold > threshold })
			cluster.world.RunFor(5 * time.Second)
			for _, node := range cluster.nodes {
				if deletion.tenantCount < 2 { // Less than half of a table is rewritten only on a disk that is over 70% full.
					cluster.fillDisk(node, 18<<20)
				}
			}
			readTimestamp := cluster.put("last", "value")
			cluster.deleteTenants(deletion.tenantCount, rowCount, deletion.usesPointDeletes)
			cluster.world.RunFor(history - time.Second)
			require.NotEmpty(t, cluster.sendToLeader(makeGet(formatTenantKey(0), readTimestamp)).Get.GetRow().GetValue())
			cluster.world.RunFor(time.Minute)
			const tenantBytes = rowCount / 4 * (8 << 10)
			require.InDelta(t, (4-deletion.tenantCount)*tenantBytes, cluster.getMaxFileBytes(".table"), tenantBytes/8)
			require.Equal(t, "value", cluster.get("last"))
		})
	}
}

func TestRoomyDiskLeavesAQuarterOfGarbageToTheErasure(t *testing.T) {
	cluster := startClusterWithHistory(t, 20*time.Second)
	rowCount := cluster.putTenantRows(400)
	cluster.requestCheckpoints()
	cluster.world.RunFor(time.Minute)
	engine := cluster.waitForLeader().store.engine
	compactedBytes := engine.GetStats().CompactedBytes
	cluster.deleteTenants(1, rowCount, false)
	cluster.world.RunFor(3 * time.Minute)
	require.Equal(t, compactedBytes, engine.GetStats().CompactedBytes)
}

func TestShorterHistoryFreesAFullDiskAtOnce(t *testing.T) {
	const capacityBytes = 4 << 20
	for _, name := range []string{"purge of all tenants", "purge of one tenant", "point deletes of all tenants"} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithHistory(t, 4*time.Hour)
			for _, node := range cluster.nodes {
				node.fileSystem.SetCapacity(capacityBytes)
			}
			rowCount := cluster.putTenantRows(1000)
			cluster.deleteTenants(deletions[name].tenantCount, rowCount, deletions[name].usesPointDeletes)
			cluster.world.RunFor(10 * time.Second)
			require.Contains(t, cluster.getPutRefusal(), "is full")

			cluster.restartWithHistory(5 * time.Second)
			cluster.world.RunFor(5 * time.Second)
			require.Empty(t, cluster.getPutRefusal())
			require.Greater(t, cluster.putTenantRows(1000), rowCount*deletions[name].tenantCount/4*3/4)
		})
	}
}

func TestFullDiskReleasesTheLogOfPurgedRows(t *testing.T) {
	cluster := startClusterWithHistory(t, 20*time.Second)
	cluster.deleteTenants(4, cluster.putTenantRows(32), false)
	require.Less(t, cluster.getMaxFileBytes(".table"), 8<<10)
	usedBytes := cluster.getMaxFileBytes("")
	for _, node := range cluster.nodes {
		node.fileSystem.SetCapacity(int64(usedBytes) * 5 / 4)
	}
	cluster.world.RunFor(10 * time.Second)
	require.Contains(t, cluster.getPutRefusal(), "is full")
	cluster.world.RunFor(13 * time.Second)
	require.Empty(t, cluster.getPutRefusal())
}

func TestCheckpointThatFindsTheDiskFullAdoptsALaterGCThreshold(t *testing.T) {
	cluster := startClusterWithHistory(t, 20*time.Second)
	node := cluster.listFollowers()[0]
	rowCount := cluster.putTenantRows(200)
	node.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasSuffix(path, ".table") {
			return syscall.ENOSPC
		}
		return nil
	})
	cluster.putTenantRows(4)
	replica := node.store.shardsByID[testShardID].replica
	node.process.Post(replica.RequestCheckpoint)
	cluster.world.RunFor(2 * time.Second)
	require.True(t, replica.IsCheckpointing())

	cluster.deleteTenants(4, rowCount, false)
	cluster.waitUntil("a checkpoint without the purged rows", time.Minute, func() bool { return !replica.IsCheckpointing() })
}

// The overwritten rows are nearly all of the raw bytes, and almost none of the file bytes.
func TestOverwritesOfCompressibleRowsCauseNoRewritesThatCannotFit(t *testing.T) {
	const largeRowCount = 40
	cluster := startClusterWithHistory(t, time.Hour)
	randomValue, zeroValue := makeIncompressibleValue(8<<10), string(make([]byte, 1<<20))
	for index := range largeRowCount {
		for row := range 4 {
			cluster.put(fmt.Sprintf("%02d/kept/%d", index, row), randomValue)
		}
		cluster.put(fmt.Sprintf("%02d/large", index), zeroValue)
	}
	for index := range largeRowCount {
		cluster.put(fmt.Sprintf("%02d/large", index), "")
	}
	node, tableCount := cluster.nodes[0], 0
	node.process.Post(node.store.shardsByID[testShardID].replica.RequestCheckpoint)
	cluster.world.RunFor(10 * time.Second)
	cluster.restartWithHistory(time.Minute)
	node.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationCreate && strings.HasSuffix(path, ".table") {
			tableCount++
		}
		return nil
	})
	for range 240 { // Another program takes the space that the log releases.
		node.fileSystem.SetCapacity(int64(node.getFileBytes("")) + 320<<10)
		cluster.world.RunFor(500 * time.Millisecond)
	}
	require.True(t, node.store.Disk.IsFull())
	require.Less(t, tableCount, 10, "only checkpoints may create tables")
}
