package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// agingShard appends rows to channels, deletes some recent ones, and erases once per period.
type agingShard struct {
	*fixture
	random *rand.ChaCha8
	// clock counts the flushes, in steps of 10.
	clock hlc.Timestamp
}

const agingChannelCount, agingFlushesPerPeriod = 4, 30

func newAgingShard(t *testing.T) *agingShard {
	return &agingShard{fixture: newFixtureWithOptions(t, Options{MaxTableBytes: 256 << 10, MinRevisedBytes: 1}), random: rand.NewChaCha8([32]byte{})}
}

// runPeriod expires the rows that are older than retainedPeriodCount periods.
func (shard *agingShard) runPeriod(retainedPeriodCount int) {
	value := make([]byte, 500)
	for flushIndex := range agingFlushesPerPeriod {
		shard.clock += 10
		for row := range 10 * agingChannelCount {
			_, _ = shard.random.Read(value)
			shard.Put(fmt.Appendf(nil, "%d/%06d/%02d", row%agingChannelCount, shard.clock, row), value, shard.clock, tombstone.RequestID{})
		}
		shard.Delete(fmt.Appendf(nil, "0/%06d/00", shard.clock-10), shard.clock, tombstone.RequestID{})
		if retention := hlc.Timestamp(10 * agingFlushesPerPeriod * retainedPeriodCount); shard.clock > retention {
			shard.AddTombstones([]tombstone.Tombstone{makeTombstone("", "z", shard.clock-retention, shard.clock+1)})
		}
		shard.publishCheckpoint(shard.clock + 1)
		options := PlanOptions{ToleratesGarbage: true}
		if flushIndex == agingFlushesPerPeriod-1 {
			options.EraseThrough = shard.clock + 1
		}
		shard.runCompactions(options)
	}
	require.Equal(shard.t, shard.clock+1, shard.GetErasedThrough())
}

func TestRowsThatExpireAreMergedAtMostTwice(t *testing.T) {
	const retainedPeriodCount = 5
	shard := newAgingShard(t)
	for range 3 * retainedPeriodCount {
		shard.runPeriod(retainedPeriodCount)
	}
	stats := shard.engine.GetStats()
	require.Less(t, stats.CompactedBytes, 2*stats.FlushedBytes)
	require.Less(t, stats.TableBytes, stats.FlushedBytes/3*11/10, "the expired windows must be gone")
}

func TestRunsStayFewWithoutExpiry(t *testing.T) {
	shard := newAgingShard(t)
	for range 60 {
		shard.runPeriod(1000)
		require.LessOrEqual(t, shard.GetStats().RunCount, 20)
	}
}

func TestCloseChangesOfAWindowLeaveFewHoles(t *testing.T) {
	model := newErasureModel(t, 1, 1, 10_000)
	model.publishCheckpoint(model.clock)
	model.finishErasure()
	for index := range 50 {
		model.deleteRows(80*index, 1)
	}
	model.publishCheckpoint(model.clock)
	var pacedBytes int
	model.engine.options.PaceCompaction = func(byteCount int) { pacedBytes = max(pacedBytes, byteCount) }
	view := model.AcquireView()
	require.NoError(t, model.runErasure())
	view.Release()
	stats := model.engine.GetStats()
	require.EqualValues(t, 1, stats.RevisionCount)
	require.Less(t, stats.CompactedBytes, stats.TableBytes/2)
	model.finishErasure()
	require.EqualValues(t, 2*pacedHoleBytes, model.engine.unpacedTrimBytes.Load(), "expected the holes of the changes and of the old index")
	model.engine.paceTrims()
	require.Equal(t, 2*pacedHoleBytes, pacedBytes)
}

func TestShadowSearchAfterAStartSkipsWindows(t *testing.T) {
	shard := newAgingShard(t)
	for range 4 {
		shard.runPeriod(1000)
	}
	shard.restartEngine()
	require.Greater(t, shard.GetStats().RunCount, 1)
	shard.fs.SetInjector(func(_ memfs.Operation, path string) error {
		t.Errorf("the search has used %s", path)
		return nil
	})
	shard.searchShadows()
}
