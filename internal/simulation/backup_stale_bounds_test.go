package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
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
	target := source.startNextCluster()
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	addBound := func(old []byte) ([]byte, *pb.Error) { // The record is then that of cluster version 5.
		record := new(backuppb.RestoreRecord)
		require.NoError(t, record.UnmarshalVT(old))
		record.Restore.StaleSpans[0].Span = &pb.Span{Start: bound}
		return shardpb.MustMarshal(record), nil
	}
	gateway := target.machines[0].node
	gateway.Loop.Post(func() {
		gateway.Directory.UpdateSetting("restore", addBound, func(failure *pb.Error) { require.Nil(t, failure) })
	})
	require.True(t, target.runUntil(func() bool { return target.hasKeyInRestoreRecord(bound) }, time.Minute))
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
