package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// startSourceAfterOutage returns a source whose second shard serves again, and had no base at timestamp.
func startSourceAfterOutage(t *testing.T) (source *backupCluster, timestamp uint64) {
	source = startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.waitForAllWrites()
	source.stopSecondShard(2*outageKeepSeconds*time.Second + 10*time.Second)
	source.runFor(2 * outageKeepSeconds * time.Second)
	timestamp = uint64(hlc.FromTime(source.world.GetWallTime()))
	source.runFor(20 * time.Second)
	return source, timestamp
}

func TestMissingSpanMakesNoLaterPurgeUndoable(t *testing.T) {
	source, timestamp := startSourceAfterOutage(t)
	source.commitWrite(source.makePurge("mistake", source.keyCount-1))
	source.markPurgeUndone(source.commitWrite(source.makePurge("", source.keyCount-2)))
	source.commitWrite(source.makePurge("both", 1, source.keyCount-1))
	source.runFor(10 * time.Second)

	target := source.startNextCluster()
	selected := &pb.RestoreSource{Timestamp: timestamp, AllowStale: true}
	require.Contains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}).GetMessage(), "--allow-missing")
	selected.AllowMissing, selected.UndonePurges = true, []string{"mistake"}
	require.Contains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}).GetMessage(), "covers no key of the span to restore")
	// The purge that is already undone needs no apply_undone, and one that also covers a span with a base can be undone.
	selected.UndonePurges = []string{"both"}
	restore := target.completeRestore(selected, false)
	require.Equal(t, timestamp, restore.Source.Timestamp)
	require.Equal(t, pb.PurgeState_PURGE_STATE_UNDONE, target.getPurgeState(target.machines[0], restore.Source.UndonePurges[0]))
	require.NotZero(t, target.readRow(0))
}

func TestUndoOfAPolicyMarksNoPurgeOfAMissingSpan(t *testing.T) {
	source, timestamp := startSourceAfterOutage(t)
	policyID := source.setRetention(1, source.keyCount, time.Second)
	source.runFor(15 * time.Second)
	source.waitForLedger()
	receipts := source.readRepository(source.store.Files).receipts

	target := source.startNextCluster()
	target.completeRestore(&pb.RestoreSource{Timestamp: timestamp, AllowStale: true, AllowMissing: true, UndonePurges: []string{policyID}}, false)
	require.NotZero(t, target.readRow(0))
	require.Len(t, receipts, 2, "one purge for each shard")
	for _, receipt := range receipts {
		isUndone := target.getPurgeState(target.machines[0], receipt.GetPurgeID()) == pb.PurgeState_PURGE_STATE_UNDONE
		require.Equal(t, receipt.ToPurge().OverlapsSpan(makeKeySpan(1, 2).GetKeySpan()), isUndone, receipt)
	}
}
