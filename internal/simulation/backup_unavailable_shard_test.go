package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

const outageEverySeconds, outageKeepSeconds = 30, 60

// requireScheduledBases requires that key gets a base in each period of --every, or soon after it.
func (source *backupCluster) requireScheduledBases(key []byte) {
	for range 2 {
		start := uint64(hlc.FromTime(source.world.GetWallTime()))
		source.runFor((outageEverySeconds + 10) * time.Second)
		require.True(source.t, source.hasBaseAfter(key, start))
	}
}

func TestUnavailableShardOfReceiptsDelaysNoBase(t *testing.T) {
	source := startScheduledSource(t, time.Minute, outageEverySeconds, outageKeepSeconds)
	gateway := source.machines[0]
	source.splitAtSystemKeys(gateway, identity.DirectoryEndKey)
	source.dropShardMessages(gateway.node.SystemRoutes.Find([]byte(identity.DirectoryEndKey)).Shard.GetShardID())
	source.runFor(20 * time.Second) // The first reads time out.
	source.requireScheduledBases(makeKey(0))
	source.putKeys(0, source.keyCount-1)
	source.runFor(maxBackupLag)

	target := source.startTarget()
	require.Contains(t, target.tryRestore(new(pb.RestoreClusterRequest)).GetMessage(), "may lack purges")
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, true)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}

// startSourceWithSeparateShard has a row in each shard. Only the second shard has voters on the last two machines.
func startSourceWithSeparateShard(t *testing.T) *backupCluster {
	t.Parallel()
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		configureThreeVotersOnSevenMachines(parameters)
		parameters.historyDuration, parameters.erasureDeadline = time.Minute, 67*time.Second
	})
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	source.assignVoters(firstShard, 0, 1, 2)
	source.assignVoters(firstShard+1, 4, 5, 6)
	source.putKeys(1, source.keyCount-1)
	return source
}

// stopSecondShard returns the span of that shard, which has no quorum for duration from the call.
func (source *backupCluster) stopSecondShard(duration time.Duration) keyspan.Span {
	source.runFor(time.Second) // The last batch is resolved.
	span := source.findShard(firstShard + 1).descriptor.GetKeySpan()
	source.machines[5].kill(duration)
	source.machines[6].kill(duration)
	source.runFor(5 * time.Second)
	return span
}

// requireRestoreWithoutShard restores source, whose second shard is unavailable and has no base, and then the restored cluster.
func (source *backupCluster) requireRestoreWithoutShard(missing keyspan.Span) {
	t := source.t
	source.putKeys(0)
	source.runFor(maxBackupLag)
	expected, failure := source.scanRows(keyspan.Span{End: missing.Start}, 0)
	require.Nil(t, failure)
	require.Len(t, expected, 2)

	target := source.startNextCluster()
	refusal := target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{AllowStale: true}, TakeOver: true})
	require.Contains(t, refusal.GetMessage(), "--allow-missing")
	restore := requireCall(target.scenario, func(gateway *node.Node, done func(*pb.Restore, *pb.Error)) {
		selected := &pb.RestoreSource{Url: repositoryURL, AllowStale: true, AllowMissing: true}
		gateway.Backups.RestoreCluster(&pb.RestoreClusterRequest{Source: selected, TakeOver: true}, done)
	})
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	target.runFor(time.Second)
	require.False(t, target.hasKeyInRestoreRecord(missing.Start))
	recorded := target.waitForRestore().StaleSpans
	require.Len(t, recorded, 1)
	require.Zero(t, recorded[0].Timestamp)
	require.Len(t, restore.StaleSpans, 1)
	require.True(t, missing.Equal(restore.StaleSpans[0].Span.GetKeySpan()))
	require.Zero(t, restore.StaleSpans[0].Timestamp)
	require.Equal(t, expected, target.scanAllRows())

	target.putKeys(target.keyCount - 1)
	target.waitForAllWrites()
	next := target.startNextCluster()
	require.Empty(t, next.completeRestore(new(pb.RestoreSource), true).StaleSpans)
	require.Equal(t, target.scanAllRows(), next.scanAllRows())
}

func TestRestoreLeavesOutASpanWhoseBaseHasExpired(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.waitForAllWrites()
	missing := source.stopSecondShard(time.Hour)
	source.runFor(2 * outageKeepSeconds * time.Second)
	source.requireRestoreWithoutShard(missing)
}

func TestScheduleStartsWhileAShardIsUnavailable(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	missing := source.stopSecondShard(time.Hour)
	require.Nil(t, source.trySchedule(0, 0))
	source.runFor(2 * time.Minute)
	source.requireRestoreWithoutShard(missing)
}

func TestShardThatReturnsJoinsTheSchedule(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	source.stopSecondShard(2 * time.Minute)
	require.Nil(t, source.trySchedule(0, 0))
	source.runFor(2*time.Minute + 10*time.Second)
	source.putKeys(0, source.keyCount-2)
	source.waitForAllWrites()
	target := source.startTarget()
	target.completeRestore(new(pb.RestoreSource), false)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}

func TestLongerKeepSavesTheBaseOfAnUnavailableShard(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.waitForAllWrites()
	expected := source.scanAllRows()
	source.stopSecondShard(time.Hour)
	require.Nil(t, source.trySchedule(0, 10*outageKeepSeconds))
	source.runFor(2 * outageKeepSeconds * time.Second)
	target := source.startTarget()
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	require.Equal(t, expected, target.scanAllRows())
}

func TestUnresolvedWritesDelayNoBaseOfLaterKeys(t *testing.T) {
	source := startScheduledSource(t, time.Minute, outageEverySeconds, outageKeepSeconds)
	source.leavePreparedKeys(250)
	source.requireScheduledBases(makeKey(2))
}

func TestLiveUndoNeedsOnlyTheShardsOfItsSpan(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	source.backupTuning.LedgerInterval = 2 * time.Second // The default. A call to a stopped node outlasts five shorter rounds.
	source.powerOffAll()
	source.requireProgress(source.findProblem)
	require.Nil(t, source.trySchedule(0, 0))
	source.putKeys(0)
	source.runFor(30 * time.Second)
	span := makeKeySpan(0, 3)
	expected, _ := source.scanRows(span.GetKeySpan(), 0)
	require.Len(t, expected, 2)
	source.stopSecondShard(time.Hour)
	purge := source.commitWrite(source.makePurge("", 1))
	tryUndo := func(reference string) *pb.Error {
		_, refusal := tryCall(source.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
			selected := &pb.RestoreSource{Url: repositoryURL, Span: span, UndonePurges: []string{reference}}
			gateway.Backups.RestoreSpan("", nil, &pb.RestoreSpanRequest{Source: selected}, done)
		})
		return refusal
	}
	require.Nil(t, tryUndo(purge.Id))
	actual, _ := source.scanRows(span.GetKeySpan(), 0)
	require.Equal(t, expected, actual)
	require.Contains(t, tryUndo("unknown").GetMessage(), "has not answered")
}
