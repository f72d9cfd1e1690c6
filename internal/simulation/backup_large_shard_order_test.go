package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastKeysOfALargeShardGetABaseWhileTheDirectoryLeaderChanges(t *testing.T) {
	t.Parallel()
	const rowCount = 500 // A run has up to 256 pages of one row each.
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = time.Minute, 67*time.Second
	})
	source.backupTuning.PageBytes, source.backupTuning.BytesPerSecond, source.backupTuning.WorkTimeout = 1, 80, time.Minute // A run takes 3.2 s.
	source.restartWithRestrictedStore()
	for number := range rowCount {
		request := source.makePuts(1)
		request.Mutations[0].Key = formatNumberedKey(number, "row")
		require.Nil(t, source.tryWrite(request))
	}
	require.Nil(t, source.trySchedule(4, 600))
	source.rotateDirectoryLeader(10, 5*time.Second)
	lastKey := formatNumberedKey(rowCount-1, "row")
	require.True(t, source.hasBaseAfter(formatNumberedKey(0, "row"), 0))
	require.True(t, source.hasBaseAfter(lastKey, 0))
}
