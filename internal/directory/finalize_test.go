package directory_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/version"
)

const oldVersion, newVersion = version.BaselineClusterVersion, version.LatestClusterVersion

// newUpgradedCluster returns a cluster at oldVersion, whose nodes have all reported that they support newVersion.
func newUpgradedCluster(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 5, directory.Tuning{MaxVersion: oldVersion})
	cluster.tuning.MaxVersion = newVersion
	for _, target := range cluster.nodes {
		require.NoError(t, cluster.restartWithVersion(target, newVersion))
		cluster.world.RunFor(3 * time.Second)
	}
	return cluster
}

func (cluster *testCluster) restartWithVersion(target *testNode, maxVersion uint32) error {
	cluster.killNodes(target)
	target.config.Tuning.MaxVersion = maxVersion
	return cluster.startNode(target)
}

func (cluster *testCluster) finalizeUpgrade() *pb.Error {
	return cluster.run(cluster.nodes[0], func(via *directory.Directory, done func(*pb.Error)) { via.FinalizeVersion(newVersion, nil, done) })
}

// raceFinalization calls interfere at delay after the start of a finalization, and returns the result of that.
func (cluster *testCluster) raceFinalization(delay time.Duration, interfere func()) (failure *pb.Error) {
	via, isDone := cluster.nodes[0], false
	via.Loop.Post(func() {
		via.Directory.FinalizeVersion(newVersion, nil, func(result *pb.Error) { failure, isDone = result, true })
	})
	cluster.world.RunFor(delay)
	interfere()
	cluster.waitUntil("the finalization has returned", time.Minute, func() bool { return isDone })
	return failure
}

// runAtEachDelay calls test with delays that span a finalization, and requires both of its results to occur.
func runAtEachDelay(t *testing.T, test func(t *testing.T, cluster *testCluster, delay time.Duration) bool) {
	t.Parallel()
	results := make([]bool, 30)
	t.Cleanup(func() { require.Subset(t, results, []bool{false, true}) })
	for index := range results {
		delay := time.Duration(index*index) * 50 * time.Microsecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) { results[index] = test(t, newUpgradedCluster(t), delay) })
	}
}

func TestNewClusterHasTheHighestVersionOfAllFounders(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{MaxVersion: newVersion})
	for _, target := range cluster.nodes {
		require.EqualValues(t, newVersion, target.Directory.GetClusterVersion())
		require.ErrorContains(t, cluster.restartWithVersion(target, oldVersion), fmt.Sprintf("%s: cluster version %d needs a newer binary", directory.VersionFileName, newVersion))
	}
	mixed := &directory.Founding{Founders: []*directory.Founder{{MaxVersion: newVersion + 1}, {MaxVersion: newVersion}, {MaxVersion: newVersion + 2}}}
	require.EqualValues(t, newVersion, mixed.GetClusterVersion())
}

// The record of the stopped node says that it supports the version.
func TestFinalizationChangesNothingWhileANodeIsDown(t *testing.T) {
	cluster := newUpgradedCluster(t)
	cluster.killNodes(cluster.nodes[3])
	require.Contains(t, cluster.finalizeUpgrade().GetMessage(), "nothing was changed: node 4 at address-3")
	for _, target := range cluster.nodes {
		require.NoError(t, cluster.restartWithVersion(target, oldVersion))
	}
	cluster.waitUntilSettled()
	require.EqualValues(t, oldVersion, cluster.getDirectoryLeader().Directory.GetClusterVersion())
}

func TestRollbackAndConcurrentFinalizationNeverBothSucceed(t *testing.T) {
	runAtEachDelay(t, func(t *testing.T, cluster *testCluster, delay time.Duration) bool {
		var startErr error
		failure := cluster.raceFinalization(delay, func() { startErr = cluster.restartWithVersion(cluster.nodes[3], oldVersion) })
		require.True(t, failure != nil || startErr != nil)
		cluster.world.RunFor(3 * time.Second)
		require.NoError(t, cluster.nodes[3].failure)

		require.NoError(t, cluster.restartWithVersion(cluster.nodes[3], newVersion))
		cluster.world.RunFor(3 * time.Second)
		require.Nil(t, cluster.finalizeUpgrade())
		return startErr == nil
	})
}

func TestOlderNodeJoinsOnlyIfAConcurrentFinalizationFails(t *testing.T) {
	runAtEachDelay(t, func(t *testing.T, cluster *testCluster, delay time.Duration) bool {
		var joinFailure *pb.Error
		failure := cluster.raceFinalization(delay, func() { _, joinFailure = cluster.register("older", oldVersion) })
		require.NotEqual(t, failure == nil, joinFailure == nil, "finalization: %v; join: %v", failure, joinFailure)
		return failure == nil
	})
}

func TestNodeThatJoinsDuringAFinalizationCannotRollBack(t *testing.T) {
	runAtEachDelay(t, func(t *testing.T, cluster *testCluster, delay time.Duration) bool {
		var startErr error
		failure := cluster.raceFinalization(delay, func() {
			cluster.addNodes(1)
			startErr = cluster.restartWithVersion(cluster.nodes[5], oldVersion)
		})
		if failure == nil {
			require.ErrorContains(t, startErr, directory.VersionFileName)
		} else if startErr != nil {
			require.Contains(t, failure.Message, "some nodes can no longer return")
		}
		return failure == nil
	})
}

func TestFinalizationIsRepeatedAfterAFailedPin(t *testing.T) {
	cluster := newUpgradedCluster(t)
	cluster.nodes[3].disk.SetInjector(func(_ memfs.Operation, path string) error {
		if strings.Contains(path, directory.VersionFileName) {
			return syscall.ENOSPC
		}
		return nil
	})
	require.Contains(t, cluster.finalizeUpgrade().GetMessage(), "finalize again: node 4")
	require.EqualValues(t, oldVersion, cluster.getDirectoryLeader().Directory.GetClusterVersion())
	cluster.nodes[3].disk.SetInjector(nil)
	require.Nil(t, cluster.finalizeUpgrade())
	require.EqualValues(t, newVersion, cluster.nodes[0].Directory.GetClusterVersion())
}

func TestMissingOrDamagedVersionFileIsWrittenAgain(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	targets, path := cluster.nodes[:2], filepath.Join("data", directory.VersionFileName)
	require.NoError(t, targets[0].disk.Remove(path))
	emptied, err := targets[1].disk.Create(path)
	require.NoError(t, err)
	require.NoError(t, emptied.Close())
	cluster.restartNodes(targets...)
	cluster.world.RunFor(3 * time.Second)
	for _, target := range targets {
		require.ErrorContains(t, cluster.restartWithVersion(target, oldVersion), path)
	}
}

func TestEarlierReleaseIsRefusedUntilItIsKnownToBeTheBaseline(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{MaxVersion: oldVersion - 1})
	cluster.killNodes(cluster.nodes...)
	first := cluster.nodes[0]
	require.NoError(t, cluster.restartWithVersion(first, newVersion))
	cluster.world.RunFor(3 * time.Second)
	require.ErrorContains(t, first.Directory.CheckEarlierRelease(2), "'tidemark upgrade finalize' first")
	require.NoError(t, cluster.restartWithVersion(first, oldVersion-1), "a node that has raised nothing can return")

	for _, target := range cluster.nodes[:4] {
		require.NoError(t, cluster.restartWithVersion(target, newVersion))
	}
	cluster.waitUntil("the cluster is raised", time.Minute, func() bool { return first.Directory.CheckEarlierRelease(2) == nil })
	require.EqualValues(t, oldVersion, first.Directory.GetClusterVersion())
	require.ErrorContains(t, first.Directory.CheckEarlierRelease(5), "last supported cluster version 5")
	require.ErrorContains(t, cluster.restartWithVersion(first, oldVersion-1), "upgrade the binary")
}
