package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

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
