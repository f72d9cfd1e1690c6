package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/store/snapshot"
)

// startClusterWithBadSector returns a leader that cannot read the table with the key "first".
func startClusterWithBadSector(t *testing.T) (cluster *testCluster, damaged *testNode, tablePath string) {
	cluster = startTestCluster(t, 6)
	cluster.requestCheckpoints()
	damaged = cluster.waitForLeader()
	tablePath = damaged.listTables()[0]
	damaged.fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead && path == tablePath {
			return syscall.EIO
		}
		return nil
	})
	return cluster, damaged, tablePath
}

func TestGetOfABadSectorIsServedByAnotherLeader(t *testing.T) {
	cluster, damaged, tablePath := startClusterWithBadSector(t)
	require.Equal(t, "value", cluster.get("first")) // A node's failure ends the test.
	require.NotEqual(t, damaged.id, cluster.waitForLeader().id)
	cluster.world.RunFor(6 * time.Minute)
	require.NotContains(t, damaged.listTables(), tablePath)
	require.True(t, damaged.isVerified())
}

func TestSnapshotOfABadSectorIsSentByAnotherLeader(t *testing.T) {
	cluster, damaged, _ := startClusterWithBadSector(t)
	info, _ := damaged.findReplica(testShardID)
	cluster.runOperation(damaged, func(done func(*pb.Error)) {
		damaged.store.AddReplica(testShardID, info.Descriptor.Generation, 6,
			info.Descriptor.FindReplica(damaged.id%5+1).GetReplicaID(), done)
	})
	cluster.waitUntil("a snapshot on node 6", 2*snapshot.ChunkTimeout, func() bool { return cluster.nodes[5].store.stats.InstalledSnapshots > 0 })
}

func TestPreconditionOnABadSectorStopsNoNode(t *testing.T) {
	cluster, damaged, _ := startClusterWithBadSector(t)
	var failures []string
	damaged.killOnFailure(&failures)
	put := cluster.makePut("first", "newer value")
	put.Write.Precondition = &pb.Precondition{Key: []byte("first"), IfAbsent: true}
	cluster.sendRequest(damaged, put, time.Second)
	require.True(t, len(failures) == 0 || strings.Contains(failures[0], syscall.EIO.Error()), "%v", failures)
	assert.Empty(knownbug.ExpectFailure(t, "bad-sector-exit"), failures)
}
