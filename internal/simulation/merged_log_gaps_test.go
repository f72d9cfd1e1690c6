package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard"
)

func configureSevenMachinesWithLongHistory(parameters *parameters) {
	configureSevenMachinesThatGiveUpEntries(parameters)
	parameters.historyDuration, parameters.erasureDeadline = time.Minute, 5*time.Minute
}

func TestMergeWithAShardThatReturnedLateKeepsOneBackupPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		lateIndex    int
		deletesBound bool
	}{"the target": {0, false}, "the source": {1, false}, "the target at a deleted bound": {0, true}, "the source at a deleted bound": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
			source.splitAt(4)
			shards := source.listDataShards()
			source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
			source.assignVoters(shards[1-test.lateIndex].GetShardID(), 0, 1, 2)
			source.assignVoters(shards[test.lateIndex].GetShardID(), 3, 1, 2)
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putKeys(1, 6))
			source.restartOnDisks(func() { source.machines[3].powerOff(forever) })
			source.runFor(15 * time.Second)
			source.failFiles("changes/") // The merged shard must write the time of the gap.
			source.machines[3].start()
			commit := source.putKeys(2, 7)
			if test.deletesBound {
				source.commitWrite(source.makePurge("", 4))
				source.mergeAfterUploadOutage(func() {})
			} else {
				require.Nil(t, source.tryMerge())
				source.store.InjectError = nil
			}
			source.requireRestorableRows()
			periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
			assert.Len(t, periods, 1)
			require.Less(t, periods[0].StartTimestamp, commit)
		})
	}
}

func TestLogGapKeepsNoDeletedBound(t *testing.T) {
	for name, deletesFirst := range map[string]bool{"deleted before the gap": true, "deleted after the merge": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				configureAutomaticMerges(parameters)
				parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 1, 20*time.Second, 2*time.Minute
			})
			source.putEveryKey()
			key := source.splitAtNewRow()
			source.runFor(2 * time.Second)
			var receipt *pb.Purge
			if deletesFirst {
				receipt = source.deleteRow(key)
			}
			source.restartOnDisks(func() {})
			require.Nil(t, source.tryMerge())
			source.runFor(time.Second)
			if !deletesFirst {
				require.NotNil(t, source.machines[0].findReplica(firstShard).GetState().LogGaps[0].Span)
				receipt = source.deleteRow(key)
			}
			source.requireKeyErasure(receipt, key, source.runBriefly)
		})
	}
}

func TestRecoveryKeepsAPurgeFromTheLogGapOfAMergedNeighbor(t *testing.T) {
	t.Parallel()
	require.NotEqual(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, recoverAfterIdleMerge(t, false))
	assert.NotEqual(knownbug.ExpectFailure(t, "idle-merge-gives-up-purges"), pb.PurgeState_PURGE_STATE_GIVEN_UP, recoverAfterIdleMerge(t, true))
}

// recoverAfterIdleMerge returns the state of an intact purge. With lacksReceipts, the merge gets no answer about it.
func recoverAfterIdleMerge(t *testing.T, lacksReceipts bool) pb.PurgeState {
	source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
	source.putKeys(1, 6)
	key := source.splitAtNewRow()
	source.runFor(2 * time.Second)
	purge := source.commitWrite(source.makePurge("intact", 1))
	source.restartOnDisks(func() {})
	for _, holder := range source.machines {
		if lacksReceipts {
			holder.node.Directory.Merges.FindPurges = func(keyspan.Span, shard.LogGaps, int, func([]*pb.Purge, *pb.Error)) {}
		}
	}
	source.offerMergeOf(source.listDataShards()[1])
	require.True(t, source.waitUntil(func() bool { return len(source.listDataShards()) == 1 }, 5*time.Second))
	source.runFor(time.Second)
	source.restartOnDisks(func() {})
	source.recoverAmong(source.listRunning())
	source.runFor(10 * time.Second)
	for _, holder := range source.machines {
		for _, plan := range holder.node.Directory.GetRecoveries() {
			encoded, err := plan.MarshalVT()
			require.NoError(t, err)
			require.NotContains(t, string(encoded), string(key))
		}
	}
	return source.getPurgeState(source.machines[0], purge.Id)
}

func TestRecoveryReturnsNoExpiredReceiptAfterAHeldLogGap(t *testing.T) {
	t.Parallel()
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 1, 5*time.Second, 20*time.Second
	})
	source.putKeys(1, 6)
	hold := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1)))}
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.sendHold(hold, done) }))
	source.shortenReceiptRetention()
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
		requestSchedule(gateway, 0, 40, done)
	})
	source.waitForCoverage(source.putKeys(6))
	source.restartOnDisks(func() {})
	source.commitWrite(source.makePurge("held", 1))
	expired := source.commitWrite(source.makePurge("job", 6))
	source.runFor(time.Minute)
	require.True(t, source.waitUntil(func() bool { return !source.hasReceipt(expired) }, 5*time.Minute))
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.PurgeSettings, *pb.Error)) { // It must not expire a second time.
		gateway.Purges.ChangeSettings(&pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 3600}, "", done)
	})
	source.restartOnDisks(func() {})
	source.recoverAmong(source.listRunning())
	source.runFor(10 * time.Second)
	source.waitForCoverage(source.putKeys(7))
	require.False(t, source.hasReceipt(expired))
}

func TestMergedShardContinuesNoChangeFilesOfItsLostWrites(t *testing.T) {
	t.Parallel()
	source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
	source.splitAt(4)
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	source.assignVoters(firstShard, 0, 1, 2)
	rolledBackID := source.listDataShards()[1].GetShardID()
	source.assignVoters(rolledBackID, 3, 4, 5)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 6))
	oldDisks := copyDisks(source.machines[3:6])
	source.waitForCoverage(source.putKeys(7))
	source.failFiles("changes/") // The merged shard must write the time of the gap.
	source.restartOnDisks(func() {
		for index, disk := range oldDisks {
			source.machines[3+index].disk, source.machines[3+index].isRolledBack = disk, true
		}
		clear(source.observed.descriptors)
		source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
	})
	source.putKeys(2, 8)
	source.assignVoters(rolledBackID, 0, 1, 2)
	require.Nil(t, source.tryMerge())
	source.store.InjectError = nil
	source.runFor(30 * time.Second)
	require.False(t, source.hasRow(source.machines[0], 7))
	source.requireRestorableRows()
}

func TestMergeKeepsInDoubtEachPurgeWithAKeyOfTheShardOnOldDisks(t *testing.T) {
	t.Parallel()
	for rolledBackIndex, keys := range []struct{ lost, intact int }{{1, 6}, {6, 1}} {
		source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
		source.splitAt(4)
		shards := source.listDataShards()
		rolledBackID := shards[rolledBackIndex].GetShardID()
		source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
		source.assignVoters(shards[1-rolledBackIndex].GetShardID(), 0, 1, 2)
		source.assignVoters(rolledBackID, 3, 4, 5)
		source.putKeys(1, 2, 6, 7)
		source.runFor(time.Second)
		oldDisks := copyDisks(source.machines[3:6])
		lost := source.commitWrite(source.makePurge("lost", keys.lost))
		halfLost := source.commitWrite(source.makePurge("half lost", 2, 7))
		intact := source.commitWrite(source.makePurge("intact", keys.intact))
		source.runFor(time.Second)
		source.restartOnDisks(func() {
			for index, disk := range oldDisks {
				source.machines[3+index].disk, source.machines[3+index].isRolledBack = disk, true
			}
			clear(source.observed.descriptors)
			source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
		})
		source.putKeys(3, 8)
		source.assignVoters(rolledBackID, 0, 1, 2)
		require.Nil(t, source.tryMerge())
		source.runFor(time.Second)
		source.recoverAmong(source.listRunning())
		source.runFor(10 * time.Second)
		require.True(t, source.hasRow(source.machines[0], keys.lost))
		for purge, isGivenUp := range map[*pb.Purge]bool{lost: true, halfLost: true, intact: false} {
			require.Equal(t, isGivenUp, source.getPurgeState(source.machines[0], purge.Id) == pb.PurgeState_PURGE_STATE_GIVEN_UP, "%v", purge)
		}
	}
}
