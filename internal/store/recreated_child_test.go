package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
)

// restoreManifest replaces the manifest of a stopped node with the one in oldCopy.
func (cluster *testCluster) restoreManifest(node *testNode, oldCopy *memfs.FS) {
	for _, name := range oldCopy.ListFiles() {
		if strings.HasSuffix(name, "MANIFEST") {
			require.NoError(cluster.t, node.fileSystem.Remove(name))
			file, err := node.fileSystem.Create(name)
			require.NoError(cluster.t, err)
			_, err = file.WriteAt(oldCopy.ReadFile(name), 0)
			require.NoError(cluster.t, err)
			require.NoError(cluster.t, file.Sync())
			require.NoError(cluster.t, file.Close())
		}
	}
}

// One disk has two faults. A corrupt table makes the node remove a child's log records, and the manifest
// then loses the split. The witness still matches, but the child that the split creates again is not intact.
func TestSplitDoesNotRecreateACorruptChildAsIntact(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	parentLeader, copies := cluster.waitForLeader(), cluster.copyDisks()
	cluster.runOperation(parentLeader, func(done func(*pb.Error)) {
		parentLeader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{childID}, done)
	})
	cluster.put("z", "old")
	cluster.world.RunFor(time.Second)
	leader := cluster.findLeader(childID)
	followers := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == leader })
	damaged := followers[0]
	cluster.connectGroups([]*testNode{leader, damaged, followers[1]})
	cluster.put("z", "acknowledged")

	cluster.connectGroups()
	damaged.process.Post(func() {
		damaged.store.ReportStorageError(damaged.store.shardsByID[childID].replica.GetMachine(), lsm.ErrCorruption)
	})
	cluster.world.RunFor(100 * time.Millisecond)
	damaged.process.Post(func() { damaged.store.log.Sync(func() {}) }) // As any other shard's next entry would.
	cluster.world.RunFor(100 * time.Millisecond)
	damaged.kill()
	cluster.restoreManifest(damaged, copies[damaged])
	cluster.connectGroups([]*testNode{damaged, followers[2], followers[3]})
	cluster.startNode(damaged)
	cluster.requireNoStaleRead("z", "acknowledged")
}
