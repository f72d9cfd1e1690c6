package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
)

// These tests check which time and which undone purges a restore, or a later load, selects.

// tryLiveRestore restores the keys 0 to 9, and accepts lost point deletes.
func (cluster *backupCluster) tryLiveRestore(timestamp uint64, undoneIDs ...string) *pb.Error {
	selected := &pb.RestoreSource{Url: repositoryURL, Span: makeKeySpan(0, 10), Timestamp: timestamp, UndonePurges: undoneIDs}
	for request := (&pb.RestoreSpanRequest{Source: selected, AllowLostDeletes: true}); ; {
		page, refusal := tryCall(cluster.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
			gateway.Backups.RestoreSpan("", nil, request, done)
		})
		if refusal != nil || len(page.ResumeKey) == 0 {
			return refusal
		}
		request.Source, request.ResumeKey = page.Restore.Source, page.ResumeKey
	}
}

func TestLiveUndoLoadsNoRolledBackRowWithoutATime(t *testing.T) {
	t.Parallel()
	first := startLongHistorySource(t)
	first.putKeys(0, 1, 2, 3)
	expected := first.scanAllRows()
	earlier := first.commitWrite(first.makePurge("", 3))
	first.putKeys(1, 2, 4)
	later := first.commitWrite(first.makePurge("", 2))
	first.waitForAllWrites()

	second := first.startNextCluster()
	second.completeRestore(&pb.RestoreSource{Timestamp: earlier.CommitTimestamp}, true)
	require.ErrorContains(t, second.tryLiveRestore(0, later.Id), fmt.Sprintf("--at %d precedes them", earlier.CommitTimestamp))
	require.Equal(t, expected[:2], second.scanAllRows())
	require.Nil(t, second.tryLiveRestore(earlier.CommitTimestamp, later.Id))
	require.Equal(t, expected[:3], second.scanAllRows())
	require.Nil(t, second.tryLiveRestore(0, earlier.Id), "the time before this purge is not rolled back")
	require.Equal(t, expected[:2], second.scanAllRows()[:2])
	require.Equal(t, expected[3], second.scanAllRows()[3])
}

func TestLiveUndoLoadsNoGivenUpRowWithoutATime(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.putKeys(1, 2, 3)
	earlier := source.commitWrite(source.makePurge("", 3))
	source.waitForAllWrites()
	expected := source.scanAllRows()
	var lost *pb.Purge
	source.giveUp(func() {
		source.putKeys(1, 4)
		lost = source.commitWrite(source.makePurge("", 2))
		source.waitForCoverage(lost.CommitTimestamp)
		source.waitForLedger()
	}, source.machines[:2], source.machines[2:])
	require.True(t, source.waitUntil(func() bool { return source.hasReceipt(lost) }, time.Minute))
	source.createBackup()
	require.ErrorContains(t, source.tryLiveRestore(0, lost.Id), "precedes them")
	require.Equal(t, expected, source.scanAllRows())
	require.Nil(t, source.tryLiveRestore(0, earlier.Id))
	require.Len(t, source.scanAllRows(), len(expected)+1)
}

func TestLiveUndoWaitsForTheChangeFilesBeforeALaterBase(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.failFiles("changes/")
	source.putKeys(1, 2)
	expected := source.scanAllRows()
	purge := source.commitWrite(source.makePurge("", 1))
	source.createBackup()
	source.store.InjectError = nil
	require.Nil(t, source.tryLiveRestore(0, purge.Id))
	require.Equal(t, expected, source.scanAllRows())
}

func TestLoadIntoAHeldRestoredShardAppliesAPurgeThatTheRestoreHasUndone(t *testing.T) {
	t.Parallel()
	first := startLongHistorySource(t)
	first.holdRow()
	first.createBackup()
	restored := first.putRow()
	later := first.putKeys(1, 2)
	purge := first.purgeRow()
	first.waitForAllWrites()

	second := first.startNextCluster()
	second.completeRestore(&pb.RestoreSource{Timestamp: restored, UndonePurges: []string{purge.Id}}, true)
	require.Nil(t, second.tryLiveRestore(later))
	require.Len(t, second.scanAllRows(), 2)
	require.Equal(t, restored, second.readRow(0), "the load has returned a row of a purge that it does not name")
	require.Nil(t, second.tryLiveRestore(later, purge.Id))
	require.Equal(t, later, second.readRow(0))
}

func TestRestoreListsThePartialBatchesOfItsStaleSpans(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.commitWrite(source.makeReplacement("whole", 8))
	source.waitForAllWrites()
	source.failFiles("changes/")
	partial := source.commitWrite(source.makeReplacement("partial", 8))
	source.waitForLedger()

	target := source.startNextCluster()
	request := &pb.RestoreClusterRequest{
		Source: &pb.RestoreSource{Url: repositoryURL, Timestamp: partial.CommitTimestamp + 1, AllowStale: true}, IsDryRun: true,
	}
	planned := requireCall(target.scenario, func(gateway *node.Node, done func(*pb.Restore, *pb.Error)) {
		gateway.Backups.RestoreCluster(request, done)
	})
	require.NotEmpty(t, planned.StaleSpans)
	require.Equal(t, []string{partial.Id}, planned.PartialBatchIds)
	require.Equal(t, []string{partial.Id}, target.completeRestore(request.Source, false).PartialBatchIds)
}

func TestVerifyFailsWhileAnUndonePurgeRefusesTheDefaultRestore(t *testing.T) {
	t.Parallel()
	source := startLongHistoryCluster(t, 1, map[string][]byte{}, time.Time{})
	put := source.makePut(1)
	origin := source.commitWrite(put).CommitTimestamp
	source.createBackup()
	purge := source.purgeRow()
	source.waitForLedger()
	source.requireIntactRepository()
	require.Nil(t, source.tryUndo(purge, put, origin))
	require.ErrorContains(t, source.startNextCluster().tryRestore(new(pb.RestoreClusterRequest)), purge.Id)
	_, refusal := source.tryVerify(0)
	require.ErrorContains(t, refusal, purge.Id)
	source.createBackup()
	source.requireIntactRepository()
}
