package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// While the directory is ahead of the clocks, the IDs of two services differ by less than the first one's epochs.
func TestEpochsOfANewServiceMayBeLower(t *testing.T) {
	tracker, marks := newErasureTracker(), watermark.Map{Base: 7}
	tracker.observe(marks)
	tracker.learnEpoch(10, 19, marks)
	tracker.learnEpoch(13, 13, marks)
	tracker.learnEpoch(10, 20, marks)
	for _, expected := range []watermark.Map{{}, marks} {
		epoch := tracker.report.Epoch
		require.Less(t, epoch, uint64(15))
		actual, isComplete := closeEpoch(epoch, []*directorypb.ErasureReport{tracker.report})
		require.True(t, isComplete)
		require.Equal(t, expected, actual)
		tracker.learnEpoch(13, epoch+1, marks)
	}
}
