package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestSuccessorStartsAboveItsRepositoryAndGivesUpTheLostPurges(t *testing.T) {
	source := startSource(t)
	origin := source.putRow()
	source.createBackup()
	var receipt *pb.Purge
	var lostBase uint64
	source.giveUp(func() {
		source.world.AdvanceWallTime(time.Minute)
		source.runFor(5 * time.Second)
		receipt, lostBase = source.purgeRow(), source.createBackup()
		source.waitForLedger()
		source.world.AdvanceWallTime(-time.Minute)
	}, source.machines[:2], source.machines[2:])
	require.Greater(t, source.commitWrite(source.makePut(9)).CommitTimestamp, lostBase)
	status := source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp > lostBase })
	require.Equal(t, source.successor.plan.SuccessorId, status.Repository.WriterClusterId)
	require.True(t, source.hasReceipt(receipt))
	require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, source.readRepository(source.store.Files).GetMarkedState(receipt.Id))

	target := source.startTarget().restoreBackup(0, false)
	require.Equal(t, origin, target.readRow(0))
	require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, target.getPurgeState(target.machines[0], receipt.Id))
}

func TestRecoveryWithoutTheRepositoryMustDetachIt(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	source.failFiles("")
	operator := source.newOperator(source.machines, func(delay time.Duration) bool {
		source.runFor(delay)
		return true
	})
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	_, err = operator.FoundSuccessor(survey, 7)
	require.ErrorContains(t, err, "--detach-backup")
	source.putRow()
	operator.DetachesBackup = true
	_, err = operator.FoundSuccessor(survey, 7)
	require.NoError(t, err)
	source.store.InjectError = nil
	source.runFor(time.Second)
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Repository == nil })
	require.Equal(t, source.firstClusterID, source.readRepository(source.store.Files).State.Summary.WriterClusterId)
}
