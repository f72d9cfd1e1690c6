package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
)

// planTakeOver makes a dry run, and returns the request that follows it. No other cluster runs meanwhile.
func (cluster *backupCluster) planTakeOver(observesWriter bool) *pb.RestoreClusterRequest {
	planned := requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Restore, *pb.Error)) {
		selected := &pb.RestoreSource{Url: repositoryURL}
		gateway.Backups.RestoreCluster(&pb.RestoreClusterRequest{Source: selected, TakeOver: true, IsDryRun: true, ObservesWriter: observesWriter}, done)
	})
	require.False(cluster.t, planned.IsWriterRunning)
	return &pb.RestoreClusterRequest{Source: planned.Source, TakeOver: true, ExpectedWriterState: planned.WriterState}
}

func (cluster *backupCluster) readWriterID() uint64 {
	return cluster.readRepository(cluster.store.Files).State.Summary.WriterClusterId
}

// requireNoTakeOver calls changeRepository before the cluster gets request, or else between that and the fence.
func (cluster *backupCluster) requireNoTakeOver(request *pb.RestoreClusterRequest, isBeforeCall bool, changeRepository func(), expectedError string) {
	if isBeforeCall {
		changeRepository()
		require.Contains(cluster.t, cluster.tryRestore(request).GetMessage(), expectedError)
	} else {
		cluster.store.InjectError = func(string) error { // Else the fence could precede the response.
			if slices.ContainsFunc(cluster.machines, func(observed *machine) bool { return observed.node.Backups.IsRestoring() }) {
				return errors.New("injected error")
			}
			return nil
		}
		require.Nil(cluster.t, cluster.tryRestore(request))
		cluster.runFor(time.Second)
		cluster.store.InjectError = nil
		changeRepository()
		restore := cluster.waitForRestore()
		require.Equal(cluster.t, pb.RestoreState_RESTORE_STATE_CANCELLED, restore.State)
		require.Contains(cluster.t, restore.Error, expectedError)
	}
	require.NotEqual(cluster.t, cluster.firstClusterID, cluster.readWriterID())
	require.Empty(cluster.t, cluster.scanAllRows())
}

func TestTakeOverDoesNotFenceAWriterThatReturnsAfterThePlan(t *testing.T) {
	for _, isBeforeCall := range []bool{true, false} {
		t.Run(fmt.Sprintf("before the call=%t", isBeforeCall), func(t *testing.T) {
			t.Parallel()
			source := startLongHistorySource(t)
			target := source.startNextCluster()
			target.requireNoTakeOver(target.planTakeOver(true), isBeforeCall, func() {
				source.putKeys(2, 3)
				source.waitForAllWrites()
			}, "has written to")
			target.runFor(time.Minute)
			require.Nil(t, target.tryRestore(target.planTakeOver(true)))
			require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
			require.Equal(t, source.scanAllRows(), target.scanAllRows())
		})
	}
}

func TestTakeOverDoesNotFenceAWriterThatAppendsJustBeforeTheFence(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	target := source.startNextCluster()
	target.requireNoTakeOver(target.planTakeOver(true), false, func() {
		hasAppended := false
		target.store.InjectError = func(name string) error {
			if name == "changes" && !hasAppended { // The target has read the segments.
				hasAppended = true
				source.purgeRow()
				source.waitForLedger()
			}
			return nil
		}
	}, "has written to")
}

func TestOnlyOneOfTwoPlannedTakeOversSucceeds(t *testing.T) {
	for _, observesWriter := range []bool{true, false} {
		for _, isBeforeCall := range []bool{true, false} {
			t.Run(fmt.Sprintf("observes writer=%t/before the call=%t", observesWriter, isBeforeCall), func(t *testing.T) {
				t.Parallel()
				source := startLongHistorySource(t)
				first := source.startNextCluster()
				second := first.startNextCluster()
				firstRequest := first.planTakeOver(observesWriter)
				second.requireNoTakeOver(second.planTakeOver(observesWriter), isBeforeCall, func() {
					require.Nil(t, first.tryRestore(firstRequest))
					require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, first.waitForRestore().State)
				}, "has taken")
				require.Equal(t, first.firstClusterID, first.readWriterID())
			})
		}
	}
}

// The successor's directory lacks the fence of its predecessor, and its shards have rows.
func TestRecoveredRestoreDoesNotFenceTheClusterThatHasTakenOverFromIt(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.waitForAllWrites()
	target := startSevenMachineTarget(source)
	var third *backupCluster
	target.loseEndOfRestore(target.planTakeOver(true), pb.RestoreState_RESTORE_STATE_CLOSING, target.machines[:3], func() {
		target.waitForAllWrites()
		third = startLongHistoryCluster(t, 77, target.store.Files, target.world.GetWallTime())
		third.completeRestore(nil, true)
	})
	require.Equal(t, third.firstClusterID, target.readWriterID())
	require.Len(t, target.scanAllRows(), 2)
	target.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.IsFenced })
}
