package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// drawText returns repetitions at all distances, between random runs of all lengths.
func drawText(random *rand.Rand, length int) (text []byte) {
	for len(text) < length {
		for range random.IntN(1 << random.IntN(10)) {
			text = append(text, byte(random.Uint32()))
		}
		for range 8 {
			start := random.IntN(len(text) + 1)
			text = append(text, text[start:min(start+random.IntN(1<<random.IntN(9)), len(text))]...)
		}
	}
	return text[:length]
}

func TestBlockHoldsExactlyTheRowsOfEachVersionOfAPage(t *testing.T) {
	random, blockCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		data := drawText(random, 2+random.IntN(maxSmallPageBytes))
		compressedStart := random.IntN(len(data) / 2)
		compressed := compressRows(data[compressedStart:], compressedStart)
		for range 20 {
			start := random.IntN(compressedStart + 1)
			end := start + random.IntN(len(data)-start+1)
			if block := compressed.appendBlock(nil, data, start, end); len(block) > 0 {
				// The decoder refuses a block with elements beyond its stated length.
				actual, err := snappy.DecodeStrict(nil, block)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[start:end], actual))
				blockCount++
			}
		}
	}
	require.Greater(t, blockCount, 3000)
}

func TestOnlyCompressiblePagesThatChangeSlowlyAreCompressed(t *testing.T) {
	const pageRowCount, readCount = 50, 200
	for _, scenario := range []struct {
		name                                    string
		rowsPerRead                             int
		isRandom, isUnaccepted, expectsAnyBlock bool
	}{
		{name: "slow", rowsPerRead: 2, expectsAnyBlock: true},
		{name: "fast", rowsPerRead: 20},
		{name: "incompressible", rowsPerRead: 2, isRandom: true},
		{name: "not accepted", rowsPerRead: 2, isUnaccepted: true},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			test, source := newCacheTest(t, 1, 16<<20), rand.NewChaCha8([32]byte{})
			span := pb.NewSpan(keyspan.FromPrefix([]byte("0/")))
			request := &pb.ScanRequest{Span: span, Limit: pageRowCount, Reverse: true, AcceptsCompression: !scenario.isUnaccepted}
			rowBytes, sentBytes := 0, 0
			for readIndex := range readCount {
				for range scenario.rowsPerRead {
					test.sequences[0]++
					value := bytes.Repeat(fmt.Append(nil, "message ", test.sequences[0]), 20)
					if scenario.isRandom {
						_, _ = source.Read(value)
					}
					test.log.addPut(makeChannelKey(0, test.sequences[0]), value)
				}
				if readIndex%40 == 39 {
					test.log.addRangeDelete(makeChannelKey(0, 0), makeChannelKey(0, test.sequences[0]-45), test.log.highest)
				}
				test.applyLog(firstShardID, test.log.finishEntry(), true)
				expected, actual, err := test.scanBothWays(request, test.log.highest)
				require.NoError(t, err)
				page, block := actual.Scan, actual.Scan.CompressedRows
				if rowBytes += len(page.EncodedRows); len(block) == 0 {
					sentBytes += len(page.EncodedRows)
				} else {
					page.EncodedRows, err = snappy.DecodeStrict(nil, block)
					require.NoError(t, err)
					page.CompressedRows, sentBytes = block[:0], sentBytes+len(block)
				}
				encoded, _ := actual.MarshalVT()
				require.True(t, bytes.Equal(expected, encoded), "read %d differs", readIndex)
				page.CompressedRows = block
				RecycleResponse(actual)
			}
			if scenario.expectsAnyBlock {
				require.Less(t, sentBytes, rowBytes*6/10)
			} else {
				require.Equal(t, rowBytes, sentBytes)
			}
		})
	}
}
