package watermark

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const keyCount = 6

// makeSpan returns the keys with the indexes [start, end). The outermost bounds are empty.
func makeSpan(start, end int) (span keyspan.Span) {
	if start > 0 {
		span.Start = []byte{byte(start)}
	}
	if end < keyCount {
		span.End = []byte{byte(end)}
	}
	return span
}

// drawMap returns a Map and the watermark of each key.
func drawMap(t *rapid.T) (Map, []hlc.Timestamp) {
	base := hlc.Timestamp(rapid.IntRange(0, 9).Draw(t, "base"))
	builder, expected := NewBuilder(hlc.MaxTimestamp), slices.Repeat([]hlc.Timestamp{base}, keyCount)
	builder.AddAllKeys(base)
	for range rapid.IntRange(0, 5).Draw(t, "span count") {
		start, timestamp := rapid.IntRange(0, keyCount-1).Draw(t, "start"), hlc.Timestamp(rapid.IntRange(0, 9).Draw(t, "timestamp"))
		end := rapid.IntRange(start+1, keyCount).Draw(t, "end")
		builder.AddSpan(makeSpan(start, end), timestamp)
		for index := start; index < end; index++ {
			expected[index] = min(expected[index], timestamp)
		}
	}
	return builder.BuildMap(), expected
}

func TestMapMatchesAnArrayOfKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, leftValues := drawMap(t)
		right, rightValues := drawMap(t)
		isBelow, lowestBelow := false, hlc.MaxTimestamp
		for index := range keyCount {
			key := makeSpan(index, index+1)
			require.Equal(t, slices.Min(leftValues[index:]), left.GetLowestIn(makeSpan(index, keyCount)))
			for end := index + 1; end <= keyCount; end++ {
				require.Equal(t, slices.Max(leftValues[index:end]), left.GetHighestIn(makeSpan(index, end)))
			}
			require.Equal(t, min(leftValues[index], rightValues[index]), ComputeMin(left, right).GetLowestIn(key))
			require.Equal(t, max(leftValues[index], rightValues[index]), ComputeMax(left, right).GetLowestIn(key))
			require.LessOrEqual(t, left.Coarsen().GetLowestIn(key), leftValues[index])
			require.Equal(t, leftValues[index] == left.Base, left.Coarsen().GetLowestIn(key) == left.Base)
			if leftValues[index] < rightValues[index] {
				isBelow, lowestBelow = true, min(lowestBelow, leftValues[index])
			}
		}
		require.Equal(t, isBelow, left.IsBelow(right))
		require.Equal(t, lowestBelow, left.GetLowestBelow(right))
		lower := ComputeMin(left, Map{Base: hlc.MaxTimestamp, Lagging: right.Lagging}).LowerSpan(makeSpan(1, 3), 2)
		require.Equal(t, left, lower.RaiseSpans(left.ListAbove(lower)))
		for _, span := range left.ListAbove(lower) {
			lower = lower.RaiseSpan(span.Span, span.Timestamp)
		}
		require.Equal(t, left, lower)
	})
}

func TestBuilderKeepsOnlyTheSpansBelowItsBound(t *testing.T) {
	builder := NewBuilder(5)
	builder.AddSpan(makeSpan(1, 2), 4)
	builder.AddSpan(makeSpan(2, 3), 4)
	builder.AddSpan(makeSpan(4, 5), 5)
	require.Equal(t, Map{Base: 5, Lagging: []Span{{makeSpan(1, 3), 4}}}, builder.BuildMap())
}

func TestIndexMatchesABuilderOfAllFiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index[int]
		files := map[int]Span{}
		for _, key := range rapid.SliceOfN(rapid.IntRange(0, 20), 0, 60).Draw(t, "keys") {
			start, timestamp := rapid.IntRange(-2, keyCount-1).Draw(t, "start"), hlc.Timestamp(rapid.IntRange(0, 30).Draw(t, "timestamp"))
			if start < 0 {
				delete(files, key)
				index.RemoveFile(key)
			} else {
				files[key] = Span{makeSpan(start, rapid.IntRange(start+1, keyCount).Draw(t, "end")), timestamp}
				index.SetFile(key, files[key].Span, timestamp)
			}
		}
		bound := hlc.Timestamp(rapid.IntRange(0, 31).Draw(t, "bound"))
		expected, actual, laggingKeys := NewBuilder(bound), NewBuilder(bound), []int{}
		for key, file := range files {
			expected.AddSpan(file.Span, file.Timestamp)
			if file.Timestamp < bound {
				laggingKeys = append(laggingKeys, key)
			}
		}
		require.ElementsMatch(t, laggingKeys, index.AddToBuilder(actual))
		require.Equal(t, expected.BuildMap(), actual.BuildMap())
	})
}
