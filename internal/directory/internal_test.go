package directory

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

func TestChangeLogListsLatestValuesInOrder(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		var log changeLog[int, uint64]
		latest := make([]uint64, 8)
		for index, key := range rapid.SliceOf(rapid.IntRange(0, 7)).Draw(check, "keys") {
			sequence := uint64(index + 1)
			require.Equal(check, latest[key] == 0, log.put(key, sequence, sequence))
			latest[key] = sequence
			first := rapid.Uint64Range(1, sequence).Draw(check, "first")
			expected := slices.DeleteFunc(slices.Sorted(slices.Values(latest)), func(value uint64) bool { return value < first })
			require.Equal(check, expected, slices.Collect(log.listFrom(first)))
			require.LessOrEqual(check, len(log.changes), 2*len(latest))
		}
	})
}

// One old version moves between nodes that restart, and learn epochs late and out of order. The
// cluster's watermark must never pass it.
func TestEpochsNeverMissMovingData(t *testing.T) {
	const nodeCount, low, high = 3, hlc.Timestamp(10), hlc.Timestamp(20)
	resultCount := 0
	rapid.Check(t, func(check *rapid.T) {
		trackers := []erasureTracker{newErasureTracker(), newErasureTracker(), newErasureTracker()}
		reports := make([]*directorypb.ErasureReport, nodeCount)
		// responses holds the epoch in flight to each node, or zero.
		responses := make([]uint64, nodeCount)
		epoch, holder := uint64(100), 0
		getWatermark := func(node int) watermark.Map {
			if node == holder {
				return watermark.Map{Base: low}
			}
			return watermark.Map{Base: high}
		}
		for range 400 {
			node := rapid.IntRange(0, nodeCount-1).Draw(check, "node")
			switch action := rapid.IntRange(0, 20).Draw(check, "action"); {
			case action == 20:
				trackers[node], responses[node] = newErasureTracker(), 0
			case action >= 14:
				holder = node
			case responses[node] != 0:
				trackers[node].learnEpoch(1, responses[node], getWatermark(node))
				responses[node] = 0
			default:
				reports[node], responses[node] = trackers[node].report, epoch
			}
			trackers[node].observe(getWatermark(node))
			if result, isComplete := closeEpoch(epoch, reports); isComplete {
				require.LessOrEqual(check, result.Base, low)
				if epoch++; result.Base == low {
					resultCount++
				}
			}
		}
	})
	require.Positive(t, resultCount)
}
