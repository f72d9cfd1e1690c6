package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

func TestLoadRaisesItsFenceOnlyForStaleRows(t *testing.T) {
	const asOf = uint64(hlc.MinValidTimestamp)
	type sentAttempt struct {
		fence uint64
		keys  string
	}
	var mutex sync.Mutex
	var attempts []sentAttempt
	loaded, sealed, stale := pb.LoadResult_LOAD_RESULT_LOADED, pb.LoadResult_LOAD_RESULT_SEALED, pb.LoadResult_LOAD_RESULT_STALE_FENCE
	responses := []*pb.LoadResponse{
		nil,
		{Results: []pb.LoadResult{stale, sealed, stale}, Timestamp: asOf + 5},
		{Results: []pb.LoadResult{loaded, stale}, Timestamp: asOf + 7},
		{Results: []pb.LoadResult{loaded}, Timestamp: asOf + 9},
	}
	client := startInterceptedNode(t, func(_ string, stream grpc.ServerStream) error {
		var request pb.LoadRequest
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		attempt, response := sentAttempt{fence: request.FenceTimestamp}, responses[len(attempts)]
		for _, row := range request.Rows {
			attempt.keys += string(row.Key)
		}
		if attempts = append(attempts, attempt); response == nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "lost")
		}
		return stream.SendMsg(response)
	}).dial(t)
	result, err := client.Load(t.Context(), []Row{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c")}}, LoadOptions{AsOf: Timestamp(asOf)})
	require.NoError(t, err)
	require.Equal(t, LoadResult{Results: []pb.LoadResult{loaded, sealed, loaded}, Timestamp: Timestamp(asOf + 9)}, result)
	require.Equal(t, []sentAttempt{{asOf, "abc"}, {asOf, "abc"}, {asOf + 5, "ac"}, {asOf + 7, "c"}}, attempts)
}
