package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
)

// startPacedSource returns a cluster with shardRowCount rows in each of shardCount shards. Each row is a page, of which a node
// reads one per pageInterval.
func startPacedSource(t *testing.T, shardCount, shardRowCount int, pageInterval, workTimeout, history time.Duration,
) (_ *backupCluster, keys [][]byte) {
	const pageBytes = 1000
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.shardCount, parameters.keyCount = shardCount, shardCount
		parameters.historyDuration, parameters.erasureDeadline = history, history+7*time.Second
	})
	tuning := &source.backupTuning
	tuning.PageBytes, tuning.BytesPerSecond, tuning.WorkTimeout = pageBytes, int64(pageBytes*time.Second/pageInterval), workTimeout
	source.restartWithRestrictedStore()
	for shardIndex := range shardCount {
		for number := range shardRowCount {
			key := append(makeKey(shardIndex), '/', byte(number>>8), byte(number))
			require.Nil(t, source.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: make([]byte, pageBytes)}}}))
			keys = append(keys, key)
		}
	}
	return source, keys
}

func (source *backupCluster) listBaseRuns() (runs []*backuppb.Run) {
	for _, run := range source.readRepository(source.store.Files).State.Catalog.Runs {
		if repository.Stream(run.Stream).IsBase() {
			runs = append(runs, run)
		}
	}
	return runs
}

// countKeysWithoutBase returns the number of keys that have no base above timestamp.
func (source *backupCluster) countKeysWithoutBase(keys [][]byte, timestamp uint64) (count int) {
	runs := source.listBaseRuns()
	for _, key := range keys {
		var newest uint64
		for _, run := range runs {
			if run.Span.GetKeySpan().ContainsKey(key) {
				newest = max(newest, run.EndTimestamp)
			}
		}
		if newest <= timestamp {
			count++
		}
	}
	return count
}

// Every key gets a base within four times the duration in which one node reads all rows, although each is due again after a few seconds.
func TestEveryKeyGetsABaseInBoundedTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shardCount, shardRowCount int
		// termDuration is zero for a stable leader.
		pageInterval, workTimeout, termDuration time.Duration
	}{
		"a run outlasts the timeout":               {1, 40, 250 * time.Millisecond, 4 * time.Second, 0},
		"concurrent runs outlast the timeout":      {16, 6, 250 * time.Millisecond, 4 * time.Second, 0},
		"a page outlasts the timeout":              {1, 4, 5 * time.Second, 2 * time.Second, 0},
		"concurrent pages outlast the timeout":     {14, 1, 2 * time.Second, 2 * time.Second, 0},
		"a run outlasts the term":                  {1, 100, 100 * time.Millisecond, time.Minute, 3 * time.Second},
		"concurrent runs outlast the term":         {16, 10, 100 * time.Millisecond, time.Minute, 2 * time.Second},
		"a page outlasts the term":                 {1, 4, 5 * time.Second, time.Minute, 2 * time.Second},
		"concurrent pages outlast the term":        {6, 1, 4 * time.Second, time.Minute, 3 * time.Second},
		"a page outlasts the timeout and the term": {2, 2, 5 * time.Second, 2 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, keys := startPacedSource(t, test.shardCount, test.shardRowCount, test.pageInterval, test.workTimeout, time.Minute)
			require.Nil(t, source.trySchedule(4, 3600))
			bound := 4 * time.Duration(len(keys)) * test.pageInterval
			for period := range 2 { // In the second period, the keys have earlier bases.
				start, endTime := uint64(hlc.FromTime(source.world.GetWallTime())), source.getTime()+bound
				for source.countKeysWithoutBase(keys, start) > 0 {
					require.Less(t, source.getTime(), endTime, "in period %d, %d of %d keys have no base after %v",
						period, source.countKeysWithoutBase(keys, start), len(keys), bound)
					if test.termDuration == 0 {
						source.runFor(time.Second)
					} else {
						source.rotateDirectoryLeader(1, test.termDuration)
					}
				}
			}
			source.requireExactFiles()
		})
	}
}

func TestStableLeaderGetsLongRunsWithinTheRate(t *testing.T) {
	t.Parallel()
	const rowCount, pageInterval = 200, 100 * time.Millisecond
	source, keys := startPacedSource(t, 1, rowCount, pageInterval, time.Minute, time.Minute)
	startTime := source.getTime()
	require.Nil(t, source.trySchedule(600, 3600))
	for source.countKeysWithoutBase(keys, 0) > 0 {
		require.Less(t, source.getTime()-startTime, 2*rowCount*pageInterval)
		source.runFor(time.Second)
	}
	runCount := len(source.listBaseRuns())
	require.LessOrEqual(t, runCount, 12) // Their durations double from one page.
	require.GreaterOrEqual(t, source.getTime()-startTime, time.Duration(rowCount-runCount)*pageInterval)
}

// The base takes several times as long as the history and as one renewal of its hold, which lasts a minute.
func TestUnscheduledBaseFinishesWhileTheDirectoryLeaderChanges(t *testing.T) {
	t.Parallel()
	const rowCount, pageInterval = 100, 4 * time.Second
	source, keys := startPacedSource(t, 1, rowCount, pageInterval, time.Minute, 2*time.Second)
	requested, endTime := requireCall(source.scenario, requestBackup).RequestedTimestamp, source.getTime()+4*rowCount*pageInterval
	for source.readBackupStatus().BaseTimestamp < requested {
		require.Less(t, source.getTime(), endTime, "the base has not finished")
		source.rotateDirectoryLeader(1, 10*time.Second)
	}
	require.Zero(t, source.countKeysWithoutBase(keys, 0))
	source.requireExactFiles()
}
