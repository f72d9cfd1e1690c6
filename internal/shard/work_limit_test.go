package shard

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/table"
)

const skippedDeleteCount = 100_000

// applyDeletesBetweenTwoRows returns the keys of the rows. The deletes are those of a merge, which no background task indexes.
func (test *cacheTest) applyDeletesBetweenTwoRows() [][]byte {
	keys := [][]byte{makeChannelKey(0, 0), makeChannelKey(2, 0)}
	for _, key := range keys {
		test.log.addPut(key, []byte("value"))
	}
	test.applyLog(firstShardID, test.log.finishEntry(), true)
	var copied lsm.CopyChunk
	for sequence := range skippedDeleteCount {
		entry := table.Entry{Key: makeChannelKey(1, sequence), Timestamp: test.log.highest, IsDelete: true}
		copied.Records = entry.AppendRecord(copied.Records)
	}
	require.NoError(test.t, test.machines[firstShardID].tree.AddCopy(copied))
	return keys
}

func TestPageBehindManyDeletesEndsAtTheWorkLimit(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		test := newCacheTest(t, 0, 16<<20)
		expected, emptyPageCount := test.applyDeletesBetweenTwoRows(), 0
		if isReverse {
			slices.Reverse(expected)
		}
		// The cache admits a request on its second arrival, and must not keep a short page as a whole one.
		test.cache.lockPage(0, &pb.ScanRequest{Span: &pb.Span{}, Reverse: isReverse}, test.log.highest)
		for range 2 {
			var actual [][]byte
			for request := (&pb.ScanRequest{Span: &pb.Span{}, Reverse: isReverse}); request.Span != nil; {
				response, err := test.machines[firstShardID].scanPage(request, test.log.highest, test.cache, lsm.ReadBlocking)
				require.NoError(t, err)
				var page pb.ScanResponse
				require.NoError(t, page.UnmarshalVT(response.Scan.EncodedRows))
				for _, row := range page.Rows {
					actual = append(actual, row.Key)
				}
				if request.Span = response.Scan.RemainingSpan; len(page.Rows) == 0 && request.Span != nil {
					emptyPageCount++
				}
			}
			require.Equal(t, expected, actual)
		}
		require.Positive(t, emptyPageCount)
	}
}

func TestDigestContinuesAfterTheWorkLimit(t *testing.T) {
	test := newCacheTest(t, 0, 16<<20)
	test.applyDeletesBetweenTwoRows()
	page, resumeKey, err := test.machines[firstShardID].ComputeDigestPage(keyspan.Span{}, test.log.highest, math.MaxUint64)
	require.NoError(t, err)
	require.EqualValues(t, 1, page.RowCount)
	require.NotNil(t, resumeKey)
	digest, err := test.machines[firstShardID].ComputeDigest(keyspan.Span{}, test.log.highest)
	require.NoError(t, err)
	require.EqualValues(t, 2, digest.RowCount)
}
