package service

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

func TestWatermarksRiseUnderNestedHoldsOfTheLargestPolicy(t *testing.T) {
	const boundBytes, maxPolicyBytes = 1000, 256 << 10
	makeBound := func(prefix string, index int) []byte {
		return fmt.Appendf(nil, "%s/%04d%s", prefix, index, bytes.Repeat([]byte("x"), boundBytes-6))
	}
	builder := watermark.NewBuilder(hlc.MaxTimestamp)
	addHolds := func(prefix string, count int, timestamp hlc.Timestamp) {
		builder.AddSpan(keyspan.FromPrefix([]byte(prefix)), timestamp+2)
		for index := range count {
			builder.AddSpan(keyspan.Span{Start: makeBound(prefix, 2*index), End: makeBound(prefix, 2*index+1)}, timestamp+1)
		}
	}
	var marks watermark.Map
	for _, prefix := range []string{"a", "b", "c", "d", "e"} { // Each adds a fifth of the policy.
		addHolds(prefix, maxPolicyBytes/(2*boundBytes)/5, marks.Base)
		result := watermark.ComputeMin(builder.BuildMap(), watermark.Map{Base: marks.Base + 10})
		marks = raiseWatermarks(marks, result)
		require.Equal(t, result.Base, marks.Base)
		require.False(t, marks.IsBelow(result))
	}
}

func TestEndedRegressionsAreBoundedAndKeepTheLowestWatermark(t *testing.T) {
	var ended []*directorypb.EndedRegression
	for index := range uint64(2 * maxEndedRegressionCount) {
		ended = addEndedRegression(ended, &directorypb.EndedRegression{ErasedThrough: 10 + index, EndTimestamp: 100 + index})
	}
	require.Len(t, ended, maxEndedRegressionCount)
	require.Equal(t, []uint64{10, 100 + maxEndedRegressionCount}, []uint64{ended[0].ErasedThrough, ended[0].EndTimestamp})
	require.Len(t, addEndedRegression(ended, &directorypb.EndedRegression{ErasedThrough: 10, EndTimestamp: 1000}), 1)
}
