package store

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/store/volume"
)

func readAllFiles(disk *memfs.FS) map[string]string {
	contents := map[string]string{}
	for _, name := range disk.ListFiles() {
		contents[name] = string(disk.ReadFile(name))
	}
	return contents
}

func (node *testNode) writeFile(t *testing.T, name string, contents []byte) {
	file, err := node.fileSystem.Create(name)
	require.NoError(t, err)
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestNodeWithAnUnmountedVolumeChangesNothing(t *testing.T) {
	for _, prefixes := range [][]string{{"/data/tables/"}, {"/data/log/"}, {"/data/tables/", "/data/log/"}} {
		t.Run(strings.Join(prefixes, ""), func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			node := cluster.nodes[0]
			node.kill()
			for _, name := range node.fileSystem.ListFiles() {
				for _, prefix := range prefixes {
					if strings.HasPrefix(path.Join("/", name), prefix) {
						require.NoError(t, node.fileSystem.Remove(name))
					}
				}
			}
			expected := readAllFiles(node.fileSystem)
			err := cluster.tryStartNode(node)
			require.ErrorIs(t, err, volume.ErrMissingVolume)
			require.ErrorContains(t, err, "create the empty file "+prefixes[0]+"OWNER-cluster-0-node-1")
			require.Equal(t, expected, readAllFiles(node.fileSystem))
		})
	}
}

func TestNodeWithoutPeersKeepsItsLogWithoutAManifest(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.nodes[0]
	node.kill()
	node.isAlone = true
	removeFiles("MANIFEST", ".table")(node)
	expected := readAllFiles(node.fileSystem)
	require.ErrorIs(t, cluster.tryStartNode(node), lsm.ErrCorruption)
	require.Equal(t, expected, readAllFiles(node.fileSystem))
}

func TestNodeRefusesOneFileOfAnotherNode(t *testing.T) {
	for _, suffix := range []string{".log", "MANIFEST"} {
		t.Run(suffix, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			node, peer := cluster.nodes[0], cluster.nodes[1]
			node.kill()
			peer.kill()
			stranger := &testNode{id: node.id, clusterID: 7, fileSystem: memfs.New(cluster.world.NewRandom()), witness: &raftlog.MemoryWitness{}}
			cluster.startNode(stranger)
			stranger.kill()
			for owner, expected := range map[*testNode]string{peer: "node 2 of cluster 0,", stranger: "node 1 of cluster 7,"} {
				name := owner.listFiles(suffix)[0]
				node.writeFile(t, name, owner.fileSystem.ReadFile(name))
				require.ErrorContains(t, cluster.tryStartNode(node), "it belongs to "+expected)
				node.kill()
			}
		})
	}
}

// restoreThreeDisks returns the holders of the last write to copies from before their last restart.
func (cluster *testCluster) restoreThreeDisks() (holders []*testNode) {
	cluster.fillShard()
	oldCopies := map[identity.NodeID]*memfs.FS{}
	for _, node := range cluster.nodes {
		node.kill()
		oldCopies[node.id] = node.fileSystem.Clone()
	}
	cluster.startNodes()
	holders = cluster.acknowledgeOnThreeNodes()
	for _, node := range holders {
		node.fileSystem = oldCopies[node.id]
	}
	return holders
}

func TestThreeBackupsFromBeforeARestartWaitForOperator(t *testing.T) {
	cluster := startTestCluster(t, 5)
	holders := cluster.restoreThreeDisks()
	cluster.startNodes()
	cluster.requireWaitForOperator(holders)
}

func TestThreeRestoredAndRebootedMachinesLoseNoWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.restoreThreeDisks() {
		node.witness = &raftlog.MemoryWitness{}
	}
	cluster.startNodes()
	cluster.world.RunFor(10 * time.Second)
	expectation := knownbug.ExpectFailure(t, "old-backup-undetected")
	if cluster.findLeader(testShardID) != nil {
		assert.Equal(expectation, "acknowledged", cluster.get("first"))
	}
}

// One of the write's three holders returns with an old disk and the matching witness, and the other two stay down.
func TestMachineRestoredWithItsMemoryLosesNoWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.world.RunFor(time.Second)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	restored := followers[0]
	oldCopy, oldWitness := restored.fileSystem.Clone(), &raftlog.MemoryWitness{}
	oldWitness.Store(restored.witness.Load())
	followers[2].kill()
	followers[3].kill()
	cluster.put("first", "acknowledged")
	for _, node := range []*testNode{leader, restored, followers[1]} {
		node.kill()
	}
	restored.fileSystem, restored.witness = oldCopy, oldWitness
	for _, node := range []*testNode{restored, followers[2], followers[3]} {
		cluster.startNode(node)
	}
	cluster.world.RunFor(10 * time.Second)
	expectation := knownbug.ExpectFailure(t, "restored-machine-memory")
	if cluster.findLeader(testShardID) != nil {
		assert.Equal(expectation, "acknowledged", cluster.get("first"))
	}
}
