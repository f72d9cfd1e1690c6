package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// startSevenMachineTarget returns a new cluster whose directory is on the first three machines, and whose data shard is on the next three.
func startSevenMachineTarget(source *backupCluster) *backupCluster {
	target := &backupCluster{scenario: &scenario{t: source.t, cluster: newCluster(Options{Seed: 2, Log: getEventWriter()})}}
	target.store = target.useRepository(source.store.Files)
	target.parameters = getScenarioParameters()
	configureSevenMachinesThatGiveUpEntries(&target.parameters)
	target.historyDuration, target.erasureDeadline, target.backupTuning.PageBytes = source.historyDuration, source.erasureDeadline, 1
	target.world.AdvanceWallTime(max(source.world.GetWallTime().Sub(target.world.GetWallTime()), 0))
	target.startMachines()
	target.requireProgress(target.findProblem)
	target.runFor(time.Second)
	target.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	target.assignVoters(firstShard, 3, 4, 5)
	target.client = target.newClient(true, 10*time.Second)
	return target
}

// isRestoreAt reports whether the directory has reached state, and the data shard is closed.
func (cluster *backupCluster) isRestoreAt(state pb.RestoreState) bool {
	return cluster.machines[3].node.Store.FindReplica(firstShard).GetState().IsRestoring() &&
		slices.ContainsFunc(cluster.machines, func(observed *machine) bool { return observed.node.Backups.GetStatus().Restore.GetState() >= state })
}

// loseEndOfRestore takes damaged back to their disks of state, after the restore and then operations have ended.
func (cluster *backupCluster) loseEndOfRestore(request *pb.RestoreClusterRequest, state pb.RestoreState, damaged []*machine, operations func()) {
	require.Nil(cluster.t, cluster.tryRestore(request))
	require.True(cluster.t, cluster.runUntil(func() bool { return cluster.isRestoreAt(state) }, time.Minute))
	oldDisks := copyDisks(damaged)
	require.Equal(cluster.t, pb.RestoreState_RESTORE_STATE_COMPLETE, cluster.waitForRestore().State)
	operations()
	cluster.recoverOnOldDisks(damaged, oldDisks)
	restore := cluster.machines[6].node.Backups.GetStatus().Restore
	require.Equal(cluster.t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.GetState(), restore.GetError())
}

func TestRestoreFinishesAfterARecoveryThatLostItsEnd(t *testing.T) {
	for name, firstDamagedIndex := range map[string]int{"directory": 0, "data shard": 3} {
		for state := pb.RestoreState_RESTORE_STATE_CLOSING; state <= pb.RestoreState_RESTORE_STATE_OPENING; state++ {
			for _, takesOver := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/take-over=%t", name, state, takesOver), func(t *testing.T) {
					t.Parallel()
					source := startLongHistorySource(t)
					restored := source.putKeys(1, 2, 3)
					source.commitWrite(source.makePurge("", 2))
					source.waitForAllWrites()

					target := startSevenMachineTarget(source)
					var expected []checker.Row
					request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: restored}, TakeOver: takesOver}
					target.loseEndOfRestore(request, state, target.machines[firstDamagedIndex:firstDamagedIndex+3], func() {
						if firstDamagedIndex == 0 {
							target.putKeys(1, 4)
							target.commitWrite(target.makePurge("", 3))
						}
						expected = target.scanAllRows()
						target.runFor(maxBackupLag)
					})
					require.Len(t, expected, 2)
					require.Equal(t, expected, target.scanAllRows())
					target.finishRecovery()
					require.Nil(t, target.waitForCall(func(done func(*pb.Error)) { target.createHold("case", keyspan.Span{}, 0, done) }))
					if takesOver {
						target.putKeys(5)
						target.requireRestorableRows()
					}
				})
			}
		}
	}
}

// The successor has more than the restored rows, so the restored time must not stand for its bases.
// Its directory knows no change file, so it cannot show that the data shard has the predecessor's writes either.
func TestBackupsHaveTheWritesBetweenARestoreAndARecoveryThatLostItsEnd(t *testing.T) {
	for _, state := range []pb.RestoreState{pb.RestoreState_RESTORE_STATE_CLOSING, pb.RestoreState_RESTORE_STATE_COPYING_ROWS} {
		t.Run(state.String(), func(t *testing.T) {
			t.Parallel()
			source := startLongHistorySource(t)
			source.putKeys(1, 2)
			source.waitForAllWrites()
			target := startSevenMachineTarget(source)
			target.failSuccessorFiles("bases/")
			target.loseEndOfRestore(&pb.RestoreClusterRequest{TakeOver: true}, state, target.machines[:3], func() {
				target.waitForCoverage(target.putKeys(1, 4))
			})
			expected := target.scanAllRows()
			target.putKeys(5)
			target.runFor(maxBackupLag)
			next := target.startNextCluster()
			require.ErrorContains(t, next.tryRestore(new(pb.RestoreClusterRequest)), "--allow-stale")
			next.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
			require.Equal(t, expected, next.scanAllRows())

			target.store.InjectError = nil
			target.runFor(time.Minute)
			target.requireRestorableRows()
		})
	}
}

// The shard has held versions without their tombstones, and the directory no longer has the hold.
func TestRepeatedRestoreKeepsThePurgesOfAReleasedHold(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.createHold("case", keyspan.Span{}, 0, done) }))
	for range 10 {
		source.putKeys(0, 1, 2)
	}
	purge := source.makePurge("")
	purge.RangeDeletes = []*pb.Span{makeKeySpan(0, 2)}
	source.commitWrite(purge)
	source.waitForCoverage(source.createBackup())
	source.waitForLedger()

	target := startSevenMachineTarget(source)
	damaged := target.machines[3:6]
	require.Nil(t, target.tryRestore(new(pb.RestoreClusterRequest)))
	target.stepUntil(func() bool { return target.isRestoreAt(pb.RestoreState_RESTORE_STATE_COPYING_ROWS) }, "the restore copies rows")
	getAppliedIndex := func() uint64 { return damaged[0].node.Store.FindReplica(firstShard).GetState().AppliedIndex }
	firstIndex := getAppliedIndex()
	target.stepUntil(func() bool { return getAppliedIndex() >= firstIndex+10 }, "the shard has about a third of the versions")
	require.True(t, damaged[0].node.Store.FindReplica(firstShard).GetState().Restore.GetIsHeld())
	oldDisks := copyDisks(damaged)
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	requireCall(target.scenario, func(gateway *node.Node, done func(*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: "case"}, "", func(*pb.Hold) *pb.Error { return nil }, done)
	})
	target.runFor(5 * time.Second)
	target.recoverOnOldDisks(damaged, oldDisks)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}
