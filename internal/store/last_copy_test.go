package store

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/store/volume"
)

const testManifestPath, testAcceptancePath = "/data/tables/MANIFEST", "/data/accept-data-loss"

func (cluster *testCluster) recoverShard() {
	cluster.world.RunFor(5 * time.Second)
	cluster.recoverOn(cluster.nodes)
}

// startSoleVoter returns a node with tables, and with one logged write in each of its last three segments.
func startSoleVoter(t *testing.T, learners ...*pb.ReplicaDescriptor) (*testCluster, *testNode) {
	cluster := &testCluster{t: t, world: simenv.NewWorld(1), memoryBytes: 2 << 20, erasureDeadline: time.Hour}
	node := &testNode{id: 1, fileSystem: memfs.New(cluster.world.NewRandom()), witness: &raftlog.MemoryWitness{}, isAlone: true}
	cluster.nodes = []*testNode{node}
	replicas := append([]*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, 1))}}, learners...)
	cluster.startNode(node, &pb.ShardDescriptor{Id: uint64(testShardID), Generation: 1, NextReplicaSequence: 3, Replicas: replicas})
	cluster.fillShard()
	for index := range 3 {
		node.kill()
		cluster.startNode(node)
		cluster.put(fmt.Sprint("logged", index), "value")
	}
	return cluster, node
}

func (cluster *testCluster) requireLoggedWrites() {
	for index := range 3 {
		require.Equal(cluster.t, "value", cluster.get(fmt.Sprint("logged", index)))
	}
}

// removeAndSave removes paths, and returns the function that restores them.
func (node *testNode) removeAndSave(t *testing.T, paths ...string) (restoreFiles func()) {
	contents := readAllFiles(node.fileSystem)
	for _, path := range paths {
		require.NoError(t, node.fileSystem.Remove(path))
	}
	return func() {
		for _, path := range paths {
			node.writeFile(t, path, []byte(contents[path]))
		}
	}
}

func TestSoleVoterLosesNothingIfAFileIsAbsentForOneStart(t *testing.T) {
	for name, selectPaths := range map[string]func(tables, segments []string) []string{
		"tables":         func(tables, _ []string) []string { return tables },
		"middle segment": func(_, segments []string) []string { return segments[len(segments)-2:][:1] },
		"first segments": func(_, segments []string) []string { return segments[:len(segments)-2] },
		"last segment":   func(_, segments []string) []string { return segments[len(segments)-1:] },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, node := startSoleVoter(t)
			node.kill()
			restoreFiles := node.removeAndSave(t, selectPaths(node.listFiles(".table"), node.listFiles(".log"))...)
			require.ErrorContains(t, cluster.tryStartNode(node), "create the empty file "+testAcceptancePath)
			node.kill()
			restoreFiles()
			cluster.startNode(node)
			cluster.requireLoggedWrites()
		})
	}
}

func TestAcceptanceOfDataLossAppliesToOneStart(t *testing.T) {
	for name, damage := range map[string]func(*testNode){"manifest": corruptFiles("MANIFEST"), "log": corruptFiles(".log")} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			node := cluster.listFollowers()[0]
			node.kill()
			node.isAlone = true // Its catalog is from before the cluster grew.
			damage(node)
			require.Error(t, cluster.tryStartNode(node))
			node.kill()
			node.writeFile(t, testAcceptancePath, nil)
			cluster.startNode(node)
			cluster.requireValueOnReplica(node, "first", cluster.put("second", "value"), "value")
			node.kill()
			damage(node)
			require.ErrorContains(t, cluster.tryStartNode(node), testAcceptancePath)
		})
	}
}

func TestSoleVoterThatFindsCorruptionKeepsItsLog(t *testing.T) {
	cluster, node := startSoleVoter(t)
	node.process.Post(func() {
		node.store.Scrubber.ReportStorageError(node.store.shardsByID[testShardID].replica.GetMachine(), lsm.ErrCorruption)
	})
	cluster.world.RunFor(time.Second)
	node.kill()
	cluster.startNode(node)
	cluster.recoverShard()
	cluster.requireLoggedWrites()
}

func TestScrubDoesNotCountALearnerAsAPeer(t *testing.T) {
	_, node := startSoleVoter(t, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(2, 2)), Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER})
	require.Empty(t, node.store.Scrubber.ListShards())
}

func (node *testNode) listVolume(volumeName string) []string {
	return slices.DeleteFunc(node.fileSystem.ListFiles(), func(path string) bool { return !strings.HasPrefix(path, "/data/"+volumeName+"/") })
}

func TestDetachedVolumeIsNeitherWrittenNorTakenForCorruption(t *testing.T) {
	for _, volumeName := range []string{"tables", "log"} {
		t.Run(volumeName, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			cluster.fillShard()
			node := cluster.listFollowers()[0]
			var failure error
			node.store.options.OnFailure = func(err error) { failure = err }
			node.store.Scrubber.SetPeriod(time.Second)
			node.removeAndSave(t, node.listVolume(volumeName)...)
			cluster.world.RunFor(5 * time.Second)
			require.Zero(t, node.store.GetStats().CorruptReplicas)
			cluster.fillShard()
			require.ErrorIs(t, failure, volume.ErrMissingVolume)
			require.Empty(t, node.listVolume(volumeName))
		})
	}
}

func TestReplacedVolumeBesideOneOfTheFirstReleaseRequiresNoOwner(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.nodes[0]
	node.kill()
	options := node.store.options
	options.IsInitialized = true
	node.removeAndSave(t, append(node.listVolume("log"), options.getLayout().ListOwnerPaths()[0])...)
	node.writeFile(t, options.getLayout().ListOwnerPaths()[1], nil)
	ownership, _, _, err := options.getLayout().CheckStorageDirectories()
	require.NoError(t, err)
	require.False(t, ownership.IsRequired)
}

func TestWitnessRevealsTheReturnOfAReplacedLog(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	node := cluster.listFollowers()[0]
	node.kill()
	restoreFiles := node.removeAndSave(t, node.listFiles(".log")...)
	cluster.startNode(node)
	cluster.requireValueOnReplica(node, "second", cluster.put("second", "value"), "value")
	cluster.waitUntil("the repair", 10*time.Second, func() bool { return node.store.Repair.Loss.IsComplete(testShardID) })
	cluster.world.RunFor(time.Second)
	node.kill()
	removeFiles(".log")(node)
	restoreFiles()
	cluster.startNode(node)
	require.True(t, node.store.Repair.Loss.IsAffected(testShardID))
}

func TestTableThatCannotBeOpenedDoesNotStopTheNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	cluster.world.RunFor(time.Second)
	node := cluster.listFollowers()[0]
	machine := node.store.shardsByID[testShardID].replica.GetMachine()
	view := machine.GetTree().AcquireView()
	defer view.Release()
	node.fileSystem.SetInjector(func(memfs.Operation, string) error { return syscall.EMFILE })
	err := view.VerifyPaths()
	require.ErrorIs(t, err, syscall.EMFILE)
	node.fileSystem.SetInjector(nil)
	node.process.Post(func() { node.store.Scrubber.ReportStorageError(machine, err) })
	cluster.requireValueOnReplica(node, "second", cluster.put("second", "value"), "value")
	require.Zero(t, node.store.GetStats().CorruptReplicas)
}
