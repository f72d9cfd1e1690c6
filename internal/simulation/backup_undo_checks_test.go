package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// expireSecondShard leaves that shard without a base, and the restored time after all earlier writes.
func (source *backupCluster) expireSecondShard() {
	source.waitForAllWrites()
	source.stopSecondShard(time.Hour)
	source.runFor(2 * outageKeepSeconds * time.Second)
}

func TestMissingSpanMakesNoEarlierPurgeUndoable(t *testing.T) {
	source := startSourceWithSeparateShard(t)
	require.Nil(t, source.trySchedule(outageEverySeconds, outageKeepSeconds))
	source.commitWrite(source.makePurge("mistake", 1, source.keyCount-1))
	source.markPurgeUndone(source.commitWrite(source.makePurge("", source.keyCount-2)))
	source.expireSecondShard()

	target := source.startNextCluster()
	selected := &pb.RestoreSource{AllowStale: true, AllowMissing: true, UndonePurges: []string{"mistake"}}
	require.Contains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}).GetMessage(), "--at must precede a purge")
	// The purge that is already undone needs no apply_undone.
	target.completeRestore(&pb.RestoreSource{AllowStale: true, AllowMissing: true}, false)
}

func TestSlowRepositoryPassesTheCheckOfAnUndo(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	setBackupLatency(2*source.backupTuning.LedgerInterval, source.machines...)
	for range 10 {
		source.runFor(source.backupTuning.LedgerInterval * 7 / 3)
		require.Nil(t, source.waitForCall(source.machines[0].node.Backups.CheckLedger))
	}
}
