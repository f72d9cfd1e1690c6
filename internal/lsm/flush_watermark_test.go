package lsm

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
	"github.com/wilvane/tidemark/internal/watermark"
)

func TestFlushLowersOnlyTheWatermarksOfItsShard(t *testing.T) {
	var held *fixture
	var samples []watermark.Map
	held = newFixtureWithOptions(t, Options{PaceFlush: func(int) {
		builder := watermark.NewBuilder(hlc.MaxTimestamp)
		held.engine.files.addWatermarks(builder)
		samples = append(samples, builder.BuildMap())
	}})
	other := held.splitAt("m", 10)
	other.publishCheckpoint(100)
	require.NoError(t, held.engine.Reclaim(100))
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	for index := range byte(8) {
		_, _ = random.Read(value) // It never fails.
		held.Put([]byte{'a', index}, value, 200, tombstone.RequestID{})
	}
	require.NoError(t, held.BeginCheckpoint(nil, 10, 200).Publish())
	require.NotEmpty(t, samples)
	for _, marks := range samples {
		require.EqualValues(t, 10, marks.GetLowestIn(makeSpan("a", "b")))
		require.GreaterOrEqual(t, marks.GetLowestIn(makeSpan("m", "")), hlc.Timestamp(100))
	}
}
