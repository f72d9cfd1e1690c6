package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
)

func TestVersionedBucketIsRefusedOrStaysInTheReceipts(t *testing.T) {
	source := startSource(t)
	source.store.VersioningError = objectstore.ErrVersioned
	for range 2 { // The second call finds the marker of the first.
		_, refusal := tryCall(source.scenario, requestBackup)
		require.Contains(t, refusal.GetMessage(), "versioning")
	}
	source.store.VersioningError = nil
	source.putRow()
	source.createBackup()
	receipt := source.waitForPurge(source.purgeRow())

	source.store.VersioningError = objectstore.ErrVersioned
	source.skipKeep()
	require.Zero(t, source.countFiles("bases/"))
	require.NotEmpty(t, source.describeErasure(receipt).Backups)
	require.Contains(t, source.readBackupStatus().Error, "versioning")
}
