package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func (shard *fixture) checkUsage(description, start, end string) {
	view, span := shard.AcquireView(), makeSpan(start, end)
	defer view.Release()
	var expectedRowCount, expectedByteCount float64
	require.NoError(shard.t, view.Scan(span, hlc.MaxTimestamp, false, func(key, value []byte, _ hlc.Timestamp) bool {
		expectedRowCount, expectedByteCount = expectedRowCount+1, expectedByteCount+float64(len(key)+len(value))
		return true
	}))
	rowCount, byteCount, err := view.EstimateUsage(span)
	require.NoError(shard.t, err)
	shard.t.Logf("%s, %s: %.0f rows; ratios %.3f %.3f", description, span, expectedRowCount,
		float64(rowCount)/expectedRowCount, float64(byteCount)/expectedByteCount)
	assert.InDelta(shard.t, expectedRowCount, rowCount, expectedRowCount/10)
	assert.InDelta(shard.t, expectedByteCount, byteCount, expectedByteCount/10)
}

func TestUsageIsWithinTenPercent(t *testing.T) {
	const rowCount = 1 << 17
	for _, channelCount := range []int{1, 64, 1024} {
		shard, random, timestamp := newFixture(t), rand.New(rand.NewPCG(1, 2)), hlc.Timestamp(0)
		makeKey := func(index int) string { return fmt.Sprintf("c/%04d/%06d", index%channelCount, index/channelCount) }
		putRow := func(index int) {
			timestamp++
			shard.Put([]byte(makeKey(index)), make([]byte, int(200*random.ExpFloat64())), timestamp, tombstone.RequestID{})
		}
		checkSpans := func(stage string) {
			for range 2 { // The newest versions are in a write buffer, and then in a table.
				for _, bounds := range [][2]string{{"", ""}, {"c/0000/", "c/0001/"}, {"c/0000/000010", "c/0000/000020"}} {
					shard.checkUsage(fmt.Sprint(channelCount, " channels, ", stage), bounds[0], bounds[1])
				}
				shard.publishCheckpoint(0)
			}
		}
		for index := range rowCount {
			putRow(index)
		}
		checkSpans("inserted")
		for range rowCount / 4 {
			putRow(random.IntN(rowCount))
			timestamp++
			shard.Delete([]byte(makeKey(random.IntN(rowCount))), timestamp, tombstone.RequestID{})
		}
		checkSpans("edited")
		for _, percentage := range []int{50, 90, 99} {
			for channel := range channelCount {
				timestamp += 2
				shard.deleteRange(makeKey(channel), makeKey(rowCount/channelCount*percentage/100*channelCount+channel), timestamp)
			}
			checkSpans(fmt.Sprint(percentage, "% purged"))
		}
	}
}

func TestUsageIsExactFor256LargeRows(t *testing.T) {
	const spanCount, rowCount = 6, 256
	shard, random, expectedBytes := newFixture(t), rand.New(rand.NewPCG(1, 2)), make([]uint64, spanCount)
	for index := range spanCount * rowCount {
		key, value := fmt.Appendf(nil, "%d/%0100d", index/rowCount, index), make([]byte, 9000+random.IntN(9000))
		shard.Put(key, value, hlc.Timestamp(index+1), tombstone.RequestID{})
		expectedBytes[index/rowCount] += uint64(len(key) + len(value))
	}
	shard.publishCheckpoint(0)
	view := shard.AcquireView()
	defer view.Release()
	for index, expected := range expectedBytes {
		actualRows, actualBytes, err := view.EstimateUsage(makeSpan(fmt.Sprint(index), fmt.Sprint(index+1)))
		require.NoError(t, err)
		assert.Equal(t, [2]uint64{rowCount, expected}, [2]uint64{actualRows, actualBytes}, "span %d", index)
	}
}
