package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestPurgeThatSharesACutoffFailsAlone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const purgeCount, deniedIndex, cancelledIndex = 300, 200, 250
		maxSpanCount := 0
		client := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			spans := request.GetTimestamp.GetSpans()
			maxSpanCount = max(maxSpanCount, len(spans))
			switch {
			case request.Write != nil:
				return acknowledgeWrite(node, request)
			case slices.ContainsFunc(spans, func(span *pb.Span) bool { return string(span.Start) == fmt.Sprint(deniedIndex) }):
				return newRefusal(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
			}
			return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
		}).dial(t, Options{})
		client.cutoffs.waitingCount.Add(maxSeparateCutoffCount)
		var purges sync.WaitGroup
		for index := range purgeCount {
			var batch Batch
			batch.DeleteRange(NewPrefixSpan(fmt.Append(nil, index)))
			ctx, cancel := context.WithCancel(t.Context())
			purges.Add(1)
			client.WriteAsync(ctx, &batch, func(_ WriteResult, err error) {
				assert.ErrorIs(t, err, map[int]error{deniedIndex: ErrPermissionDenied, cancelledIndex: context.Canceled}[index], "index %d", index)
				cancel()
				purges.Done()
			})
			if index == cancelledIndex {
				cancel()
			}
		}
		purges.Wait()
		require.Equal(t, purgeCount, maxSpanCount)
	})
}

func TestCutoffDoesNotWaitBehindPages(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if request.Get != nil {
				return &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: make([]byte, minBulkMessageBytes)}}}
			} else if request.Write != nil {
				return acknowledgeWrite(node, request)
			} else if node != 1 {
				return nil
			}
			return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
		})
		client, span := cluster.dial(t, Options{}), NewPrefixSpan([]byte("a"))
		_, err := client.Get(t.Context(), []byte("a"), ReadOptions{})
		require.NoError(t, err)
		_, err = client.GetTimestamp(t.Context(), span)
		require.NoError(t, err)
		// The callback stands for the time that the connection's receiver needs for its pages.
		var batch Batch
		batch.Put([]byte("a"), nil)
		client.WriteAsync(t.Context(), &batch, func(WriteResult, error) { time.Sleep(time.Second) })
		time.Sleep(time.Millisecond)
		_, err = client.GetTimestamp(t.Context(), span)
		require.NoError(t, err)
	})
}
