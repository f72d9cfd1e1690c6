package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func (shard *fixture) estimateCoveredBytes(cutoff hlc.Timestamp, limitBytes uint64, spans ...keyspan.Span) uint64 {
	view := shard.AcquireView()
	defer view.Release()
	for estimate := view.NewSizeEstimate(SizeQuery{spans, cutoff, limitBytes}); ; {
		isDone, err := estimate.ReadPage()
		require.NoError(shard.t, err)
		if isDone {
			return estimate.GetByteCount()
		}
	}
}

func (shard *fixture) countCoveredBytes(cutoff hlc.Timestamp, spans ...keyspan.Span) (byteCount uint64) {
	view := shard.AcquireView()
	defer view.Release()
	for _, span := range spans {
		require.NoError(shard.t, view.Scan(span, hlc.MaxTimestamp, false, func(key, value []byte, timestamp hlc.Timestamp) bool {
			if timestamp <= cutoff {
				byteCount += uint64(len(key) + len(value))
			}
			return true
		}))
	}
	return byteCount
}

// putChannels writes message N of every channel at timestamp N.
func (shard *fixture) putChannels(channelCount, messageCount int) {
	for message := 1; message <= messageCount; message++ {
		for channel := range channelCount {
			shard.Put(fmt.Appendf(nil, "c/%04d/%06d", channel, message), make([]byte, 200), hlc.Timestamp(message), tombstone.RequestID{})
		}
	}
}

func TestSizeOfASmallPurgeIsExact(t *testing.T) {
	shard, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func() string { return fmt.Sprintf("%03d", random.IntN(300)) }
	for timestamp := hlc.Timestamp(2); timestamp < 2000; timestamp += 2 {
		switch choice := random.IntN(200); {
		case timestamp == 1500:
			shard.splitAt("200", 0)
		case choice == 0:
			shard.publishCheckpoint(0)
		case choice == 1:
			shard.deleteRange("050", "090", timestamp)
		case !shard.peekView().span.IsUnbounded():
		case choice < 30:
			shard.Delete([]byte(drawKey()), timestamp, tombstone.RequestID{})
		default:
			shard.Put([]byte(drawKey()), make([]byte, random.IntN(200)), timestamp, tombstone.RequestID{})
		}
		spans := keyspan.Merge([]keyspan.Span{makeSpan("", drawKey()), makeSpan(drawKey(), "300")})
		cutoff := hlc.Timestamp(random.Uint64N(uint64(timestamp)) + 1)
		require.Equal(t, shard.countCoveredBytes(cutoff, spans...), shard.estimateCoveredBytes(cutoff, 1<<30, spans...), timestamp)
	}
}

func TestSizeOfALargePurgeIsEstimatedFromFewBlocks(t *testing.T) {
	const rowCount = 1 << 17
	for _, channelCount := range []int{1, 64, 256, 1024} {
		shard, messageCount := newFixture(t), rowCount/channelCount
		shard.putChannels(channelCount, messageCount)
		readCount := 0
		shard.fs.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				readCount++
			}
			return nil
		})
		for range 2 { // The rows are in the write buffer, and then in a table of about 3,700 blocks.
			for _, percentage := range []int{0, 10, 50, 100} {
				cutoff := hlc.Timestamp(messageCount * percentage / 100)
				expected := shard.countCoveredBytes(cutoff, keyspan.Span{})
				readCount = 0
				actual := shard.estimateCoveredBytes(cutoff, 2*expected+1, keyspan.Span{})
				t.Logf("%d channels, %d%% covered: %d bytes, estimated as %d with %d reads",
					channelCount, percentage, expected, actual, readCount)
				require.InDelta(t, expected, actual, float64(expected)/4)
				// The table is 50/percentage times the limit, and a lookup may read a block again. Without a covered row, nothing is read.
				require.LessOrEqual(t, readCount, min(percentage, 1)*(2*samplesPerLimit*50/max(percentage, 1)+100))
			}
			shard.publishCheckpoint(0)
		}
		narrowSpan := makeSpan("c/0000/000010", "c/0000/000100")
		require.Equal(t, shard.countCoveredBytes(50, narrowSpan), shard.estimateCoveredBytes(50, 1<<30, narrowSpan))

		readCount = 0
		shard.deleteRange("", "", hlc.Timestamp(messageCount))
		estimate := shard.peekView().NewSizeEstimate(SizeQuery{[]keyspan.Span{{}}, 100, 1})
		require.Zero(t, readCount)
		isDone, err := estimate.ReadPage()
		require.NoError(t, err)
		require.False(t, isDone)
		require.Less(t, readCount, 150, "a page of an estimate that needs every block")
	}
}

func TestSizeCountsTheFewRemainingRowsOfALargeSpan(t *testing.T) {
	const tenantCount, remainingRowCount = 4, 2
	// Large rows need every block of the span, and small ones also a lookup of every entry.
	for valueBytes, rowCount := range map[int]int{16 << 10: 2000, 10: 70_000} {
		shard, value := newFixture(t), make([]byte, valueBytes)
		for index := range tenantCount * rowCount {
			shard.Put(fmt.Appendf(nil, "%d/%05d", index/rowCount, index%rowCount), value, 1, tombstone.RequestID{})
		}
		shard.publishCheckpoint(0)
		for tenant := range tenantCount {
			for row := range rowCount - remainingRowCount {
				shard.Delete(fmt.Appendf(nil, "%d/%05d", tenant, row), 2, tombstone.RequestID{})
			}
			span, expected := makeSpan(fmt.Sprint(tenant), fmt.Sprint(tenant+1)), uint64(remainingRowCount*(len("0/00000")+valueBytes))
			require.Equal(t, expected, shard.countCoveredBytes(2, span))
			require.Equal(t, expected, shard.estimateCoveredBytes(2, expected-1, span))
		}
	}
}

func TestSizeCountsLargeRowsAmongManySmallOnesInAWriteBuffer(t *testing.T) {
	const largeRowCount, largeValueBytes = 4, 1 << 20
	shard := newFixture(t)
	for index := range largeRowCount {
		for row := range 30_000 {
			shard.Put(fmt.Appendf(nil, "chat/%d/%d", index, row), nil, 1, tombstone.RequestID{})
		}
		shard.Put(fmt.Appendf(nil, "files/%d", index), make([]byte, largeValueBytes), 2, tombstone.RequestID{})
	}
	files := makeSpan("files/", "files0")
	require.Equal(t, shard.countCoveredBytes(2, files), shard.estimateCoveredBytes(2, 1<<30, files))
	require.InEpsilon(t, shard.countCoveredBytes(2, keyspan.Span{}), shard.estimateCoveredBytes(2, 1<<30, keyspan.Span{}), 0.02)
}

func TestSizeAndUsageCountLargeCompressibleRowsInATable(t *testing.T) {
	const rowCount, rowsPerLargeRow = 100_000, 19_001
	shard, random, smallValue := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 20)
	for row := range rowCount {
		value := smallValue
		if _, _ = random.Read(value); row%rowsPerLargeRow == rowsPerLargeRow-1 {
			value = make([]byte, 4_000_000)
		}
		shard.Put(fmt.Appendf(nil, "a/%07d", row), value, 1, tombstone.RequestID{})
	}
	shard.publishCheckpoint(0)
	for range 2 { // The compaction copies whole blocks.
		require.Greater(t, shard.estimateCoveredBytes(1, 20_000_000, keyspan.Span{}), uint64(20_000_000))
		shard.checkUsage("compressible", "", "")
		shard.compactTables()
	}
}

func TestSizeAndUsageCountRowsWithManyVersions(t *testing.T) {
	const tenantCount, rowCount = 10, 4
	for valueBytes, versionCount := range map[int]int{256 << 10: 30, 3000: 2000} {
		shard, value, timestamp := newFixture(t), make([]byte, valueBytes), hlc.Timestamp(0)
		for index := range tenantCount * rowCount * versionCount {
			timestamp++
			shard.Put(fmt.Appendf(nil, "%d/%d", index%tenantCount, index/tenantCount%rowCount), value, timestamp, tombstone.RequestID{})
		}
		shard.publishCheckpoint(0)
		for tenant := range tenantCount {
			start, end := fmt.Sprint(tenant, "/"), fmt.Sprint(tenant, "0")
			expected := shard.countCoveredBytes(timestamp, makeSpan(start, end))
			require.EqualValues(t, rowCount*(3+valueBytes), expected)
			require.Equal(t, expected, shard.estimateCoveredBytes(timestamp, 1<<40, makeSpan(start, end)), "tenant %d", tenant)
			shard.checkUsage("overwritten", start, end)
		}
	}
}
