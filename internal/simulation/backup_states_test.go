package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/version"
)

const heldBackupKeep = 20 * time.Second

// purgeBesideHeldBase returns a purge of held keys and one of other keys, once the files from before both have expired.
func purgeBesideHeldBase(t *testing.T, clusterVersion uint32) (source *backupCluster, held, unheld *pb.Purge) {
	source = startBackupClusterAtVersion(t, clusterVersion, configureHeldNeighbor)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
		requestSchedule(gateway, 4, uint64(heldBackupKeep.Seconds()), done)
	})
	source.holdFirstShard()
	held, unheld = source.purgeKeys(1, 2), source.purgeKeys(7, 8)
	source.runFor(heldBackupKeep / 2)
	require.EqualValues(t, hlc.Timestamp(unheld.CommitTimestamp).Add(heldBackupKeep), source.describeErasure(unheld).Backups[0].ExpirationTimestamp)
	source.runFor(heldBackupKeep)
	require.Empty(t, source.describeErasure(unheld).Backups)
	require.Zero(t, source.describeErasure(held).Backups[0].ExpirationTimestamp)
	return source, held, unheld
}

func (cluster *backupCluster) hasClearedSpans() bool {
	return len(cluster.machines[0].node.Backups.GetBackupState().Cleared.Lagging) > 0
}

func TestReceiptLeavesTheBackupsBesideAHeldBase(t *testing.T) {
	for _, clusterVersion := range []uint32{version.BaselineClusterVersion, uint32(version.StoredReceiptStates)} {
		t.Run(strconv.Itoa(int(clusterVersion)), func(t *testing.T) {
			t.Parallel()
			source, held, unheld := purgeBesideHeldBase(t, clusterVersion)
			require.Equal(t, clusterVersion == version.BaselineClusterVersion, source.hasClearedSpans())
			source.setReceiptRetention(source.machines[0], 5)
			require.True(t, source.waitUntil(func() bool { return source.findReceiptAt(unheld.CommitTimestamp) == nil }, heldBackupKeep))
			require.NotNil(t, source.findReceiptAt(held.CommitTimestamp))

			base := source.createBackup()
			require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
			source.runFor(heldBackupKeep / 2)
			require.GreaterOrEqual(t, source.describeErasure(held).Backups[0].ExpirationTimestamp, uint64(hlc.Timestamp(base).Add(heldBackupKeep)))
			source.runFor(heldBackupKeep)
			require.Empty(t, source.describeErasure(held).Backups)
			require.NoError(t, source.failure)
		})
	}
}

func TestFinalizationDropsTheSpansOfTheAttachment(t *testing.T) {
	t.Parallel()
	source, held, unheld := purgeBesideHeldBase(t, version.BaselineClusterVersion)
	expectedTime := source.getErasureTime(source.findReceiptAt(unheld.CommitTimestamp))
	source.upgradeAllMachines()
	source.checkUpgrade()
	for stepCount := 0; stepCount == 0 || source.hasClearedSpans(); stepCount++ {
		require.Less(t, stepCount, 100, "the attachment keeps its spans")
		require.True(t, source.isErasedAfter(unheld, 100*time.Millisecond))
		require.Empty(t, source.describeErasure(unheld).Backups)
		require.NotEmpty(t, source.describeErasure(held).Backups)
	}
	require.Equal(t, expectedTime, source.getErasureTime(source.findReceiptAt(unheld.CommitTimestamp)))
	require.NoError(t, source.failure)
}
