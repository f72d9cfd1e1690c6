package lsm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

func TestStartKeepsTheShadowedSamplesAndSearchesOnlyNewerTables(t *testing.T) {
	const rowCount = 2000
	shard := newFixture(t)
	putRows := func(timestamp hlc.Timestamp, start, end int) {
		for row := start; row < end; row++ {
			shard.putKeys(timestamp, fmt.Sprintf("%05d", row))
		}
		shard.publishCheckpoint(0)
	}
	getShadowedShare := func() float64 {
		view := shard.peekView()
		oldest := view.tables[0]
		atThreshold := version{gcThreshold: 10}
		return float64(atThreshold.estimateShadowedBytes(oldest)) / float64(oldest.file.StoredBytes)
	}
	putRows(1, 0, rowCount)
	putRows(2, 0, rowCount/2)
	shard.searchShadows()
	shard.publishCheckpoint(0)
	shard.restartEngine()
	require.InDelta(t, 0.5, getShadowedShare(), 0.1)
	require.Nil(t, shard.PlanShadowSearch())

	putRows(3, rowCount/2, rowCount)
	shard.restartEngine()
	require.InDelta(t, 0.5, getShadowedShare(), 0.1)
	shard.searchShadows()
	require.InDelta(t, 1, getShadowedShare(), 0.01)
}

func TestShadowsThatDoNotFitTheSamplesAreSearchedAgain(t *testing.T) {
	samples := []table.SpaceSample{{ShadowedFrom: hlc.MaxTimestamp}}
	for _, encoded := range []*manifestpb.SampleShadows{nil, {SampleIndexes: []uint32{0}}, {SampleIndexes: []uint32{0, 1}, Timestamps: []uint64{5, 5}}} {
		shadows := decodeShadows(samples, encoded)
		require.False(t, shadows.isSearched.Load())
		require.EqualValues(t, hlc.MaxTimestamp, shadows.timestamps[0].Load())
	}
}
