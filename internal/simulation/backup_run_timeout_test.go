package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hasBaseOfSlowShard schedules backups of one shard with rowCount rows, each of which takes 0.5 s, under a WorkTimeout of 10 s.
// It reports whether the last row has a base after 120 s.
func hasBaseOfSlowShard(t *testing.T, rowCount int) bool {
	source := startConfiguredBackupCluster(t, func(*parameters) {})
	source.backupTuning.PageBytes, source.backupTuning.BytesPerSecond, source.backupTuning.WorkTimeout = 1, 2, 10*time.Second
	source.restartWithRestrictedStore()
	for number := range rowCount {
		request := source.makePuts(1)
		request.Mutations[0].Key = formatNumberedKey(number, "row")
		require.Nil(t, source.tryWrite(request))
	}
	require.Nil(t, source.trySchedule(300, 600))
	source.runFor(120 * time.Second)
	return source.hasBaseAfter(formatNumberedKey(rowCount-1, "row"), 0)
}

func TestBaseFinishesWhenARunOutlastsTheWorkTimeout(t *testing.T) {
	t.Parallel()
	require.True(t, hasBaseOfSlowShard(t, 15))
	require.True(t, hasBaseOfSlowShard(t, 25))
}
