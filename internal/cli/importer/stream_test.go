package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/virtualtime"
)

// generateRows yields rowCount rows of 1,000 bytes with keyCount distinct keys, and then finalError if it is not nil.
// The timestamp of a row is its index.
func generateRows(rowCount, keyCount int, finalError error) iter.Seq2[client.Row, error] {
	value := make([]byte, 992)
	return func(yield func(client.Row, error) bool) {
		for index := range rowCount {
			if !yield(client.Row{Key: fmt.Appendf(nil, "%08d", index%keyCount), Value: value, Timestamp: client.Timestamp(index)}, nil) {
				return
			}
		}
		if finalError != nil {
			yield(client.Row{}, finalError)
		}
	}
}

// newTestLoader returns a loader whose rows are all loaded, unless serveBatch fails.
func newTestLoader(bytesPerSecond int64, serveBatch func([]client.Row) error) *loader {
	return newLoader(func(_ context.Context, rows []client.Row, _ client.LoadOptions) (client.LoadResult, error) {
		return client.LoadResult{Results: slices.Repeat([]pb.LoadResult{pb.LoadResult_LOAD_RESULT_LOADED}, len(rows))}, serveBatch(rows)
	}, 1, bytesPerSecond, func(Progress) {})
}

func TestBatchesOverlapUnlessTheyShareAKey(t *testing.T) {
	const rowCount = FirstBatchRowCount + 1
	for keyCount, expectedOrder := range map[int][]client.Timestamp{rowCount: {FirstBatchRowCount, 0}, rowCount - 1: {0, FirstBatchRowCount}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var mutex sync.Mutex
			var order []client.Timestamp
			shared := newTestLoader(0, func(rows []client.Row) error {
				time.Sleep(time.Duration(len(rows)))
				mutex.Lock()
				defer mutex.Unlock()
				order = append(order, rows[0].Timestamp)
				return nil
			})
			require.NoError(t, shared.loadStream(t.Context(), generateRows(rowCount, keyCount, nil), client.LoadOptions{}, true))
			require.Equal(t, expectedOrder, order)
		})
	}
}

func TestBlockedClusterBoundsTheRowsThatAreRead(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		errOutage, readCount := errors.New("outage"), 0
		shared := newTestLoader(0, func(rows []client.Row) error {
			if rows[0].Timestamp != FirstBatchRowCount {
				return nil
			}
			time.Sleep(time.Hour)
			return errOutage
		})
		err := shared.loadStream(t.Context(), func(yield func(client.Row, error) bool) {
			generateRows(1e6, 1e6, nil)(func(row client.Row, err error) bool {
				readCount++
				return yield(row, err)
			})
		}, client.LoadOptions{}, true)
		require.ErrorIs(t, err, errOutage)
		require.Less(t, (readCount-FirstBatchRowCount)*1000, (maxActiveBatchCount+1)*shared.maxBatchBytes)
		require.EqualValues(t, FirstBatchRowCount, shared.progress.DoneCount, "the batch after the failed one is not done")
	})
}

func TestRowsBeforeABadLineAreLoadedAtTheGivenRate(t *testing.T) {
	for _, bytesPerSecond := range []int64{100, 100_000} {
		virtualtime.RunTest(t, func(t *testing.T) {
			errBadLine, startTime := errors.New("bad line"), time.Now()
			shared := newTestLoader(bytesPerSecond, func([]client.Row) error { return nil })
			require.ErrorIs(t, shared.loadStream(t.Context(), generateRows(5000, 5000, errBadLine), client.LoadOptions{}, true), errBadLine)
			require.EqualValues(t, 5000, shared.progress.Loaded)
			require.InDelta(t, 5_000_000/bytesPerSecond, time.Since(startTime).Seconds(), 0.2)
		})
	}
}
