package erasure

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// One old version moves between nodes that restart, and learn rounds late and out of order. The
// cluster's watermark must never pass it.
func TestEpochsNeverMissMovingData(t *testing.T) {
	const nodeCount, low, high = 3, hlc.Timestamp(10), hlc.Timestamp(20)
	resultCount := 0
	rapid.Check(t, func(check *rapid.T) {
		trackers := []Tracker{NewTracker(), NewTracker(), NewTracker()}
		reports := make([]*directorypb.ErasureReport, nodeCount)
		// responses holds the round in flight to each node, or zero.
		responses := make([]uint64, nodeCount)
		round, holder := uint64(100), 0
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
				trackers[node], responses[node] = NewTracker(), 0
			case action >= 14:
				holder = node
			case responses[node] != 0:
				trackers[node].LearnRound(1, responses[node], getWatermark(node))
				responses[node] = 0
			default:
				reports[node], responses[node] = trackers[node].report, round
			}
			trackers[node].Observe(getWatermark(node))
			if result, isComplete := CloseRound(round, reports); isComplete {
				require.LessOrEqual(check, result.Base, low)
				if round++; result.Base == low {
					resultCount++
				}
			}
		}
	})
	require.Positive(t, resultCount)
}

// While the directory is ahead of the clocks, the IDs of two services differ by less than the first one's rounds.
func TestEpochsOfANewServiceMayBeLower(t *testing.T) {
	tracker, marks := NewTracker(), watermark.Map{Base: 7}
	tracker.Observe(marks)
	tracker.LearnRound(10, 19, marks)
	tracker.LearnRound(13, 13, marks)
	tracker.LearnRound(10, 20, marks)
	for _, expected := range []watermark.Map{{}, marks} {
		round := tracker.report.Epoch
		require.Less(t, round, uint64(15))
		actual, isComplete := CloseRound(round, []*directorypb.ErasureReport{tracker.report})
		require.True(t, isComplete)
		require.Equal(t, expected, actual)
		tracker.LearnRound(13, round+1, marks)
	}
}
