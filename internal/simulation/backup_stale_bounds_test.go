package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
)

// startSourceWithStaleShard returns the first key of the stale span too.
func startSourceWithStaleShard(t *testing.T) (source *backupCluster, bound []byte) {
	source = startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(0, 0))
	source.waitForAllWrites()
	bound = source.stopSecondShard(time.Hour).Start
	source.runFor(50 * time.Second)
	return source, bound
}

func (cluster *backupCluster) hasKeyInRestoreRecord(key []byte) bool {
	return slices.ContainsFunc(cluster.machines, func(observed *machine) bool {
		return bytes.Contains(observed.node.Directory.GetSetting("restore"), key)
	})
}

func TestEndedRestoreKeepsNoBoundOfAStaleSpan(t *testing.T) {
	source, bound := startSourceWithStaleShard(t)
	target := source.startNextCluster()
	restore := target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	require.Len(t, restore.StaleSpans, 1)
	require.Positive(t, restore.StaleSpans[0].Timestamp)
	require.Nil(t, restore.StaleSpans[0].Span)
	target.runFor(time.Second)
	require.False(t, target.hasKeyInRestoreRecord(bound))
}

func TestUpgradeRemovesTheStaleBoundsOfAnEarlierRestore(t *testing.T) {
	source, bound := startSourceWithStaleShard(t)
	target := startLongHistoryClusterWithOptions(t, Options{Seed: 2, ClusterVersion: 5}, source.store.Files, source.world.GetWallTime())
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	target.runFor(10 * time.Second)
	require.True(t, target.hasKeyInRestoreRecord(bound), "an older node would read a missing span as all keys")
	target.upgradeAllMachines()
	require.True(t, target.runUntil(func() bool { return !target.hasKeyInRestoreRecord(bound) }, time.Minute))
}

func TestStaleRestoreIsRepeatedAfterARecoveryThatLostItsEnd(t *testing.T) {
	source, _ := startSourceWithStaleShard(t)
	target := startSevenMachineTarget(source)
	request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{AllowStale: true}, TakeOver: true}
	var expected []checker.Row
	target.loseEndOfRestore(request, pb.RestoreState_RESTORE_STATE_SPLITTING, target.machines[3:6], func() {
		expected = target.scanAllRows()
		target.runFor(maxBackupLag)
	})
	require.Len(t, expected, 3)
	require.Equal(t, expected, target.scanAllRows())
}
