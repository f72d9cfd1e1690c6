package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
)

// startFailingBase requests a base whose attempts fail so slowly that one is in progress at every plan.
func startFailingBase(t *testing.T) (_ *backupCluster, requested uint64) {
	source := startSource(t)
	source.putKeys(0, 1, 2)
	setBackupLatency(15*time.Millisecond, source.machines...)
	source.failFiles("-base/")
	requested = requireCall(source.scenario, requestBackup).RequestedTimestamp
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return strings.Contains(status.Error, "injected error") })
	return source, requested
}

func TestBaseFinishesIfAHoldDividesItsSpanBetweenAttempts(t *testing.T) {
	source, requested := startFailingBase(t)
	span := makeKeySpan(1, 2)
	require.Nil(t, source.tryHold(&pb.CreateHoldRequest{Name: "legal", Span: span}))
	source.runFor(5 * source.historyDuration)
	source.store.InjectError = nil
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp >= requested })

	heldFrom := source.listLegalHolds()[0].Timestamp
	for _, run := range source.readRepository(source.store.Files).State.Catalog.Runs {
		if span.GetKeySpan().ContainsSpan(run.Span.GetKeySpan()) {
			require.Contains(t, []uint64{heldFrom, run.EndTimestamp}, run.StartTimestamp)
		} else {
			require.Equal(t, run.EndTimestamp, run.StartTimestamp, "%v has history of keys without a hold", run)
		}
	}
	source.startTarget().restoreBackup(0, false)
}

func TestBaseOfASplitShardIsIndependentOfItsUnavailableParent(t *testing.T) {
	source, _ := startFailingBase(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.splitAt(1)
	source.dropShardMessages(firstShard)
	source.runFor(time.Second)
	start := uint64(hlc.FromTime(source.world.GetWallTime()))
	source.store.InjectError = nil
	source.runFor((outageEverySeconds + 10) * time.Second)
	require.True(t, source.hasBaseAfter(makeKey(1), start))
}

// The successor's timestamps start ahead of its clocks, and it inherits an unfinished request. Its first segment removes a lost seal.
func TestSuccessorWritesNoBaseBelowItsStart(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.createBackup()
	source.failFiles("-base/")
	requireCall(source.scenario, requestBackup)
	source.giveUp(func() {
		source.world.AdvanceWallTime(time.Minute)
		source.runFor(5 * time.Second)
		source.requireSealChange(makeKeySpan(1, 2), false)
		source.waitForLedger()
		source.world.AdvanceWallTime(-time.Minute)
	}, source.machines[:2], source.machines[2:])
	source.store.InjectError = nil
	plan := source.successor.plan
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp >= plan.StartTimestamp })
	for _, run := range source.readRepository(source.store.Files).State.Catalog.Runs {
		if repository.Stream(run.Stream).GetWriterID() == plan.SuccessorId {
			require.GreaterOrEqual(t, run.EndTimestamp, plan.StartTimestamp)
		}
	}
}
