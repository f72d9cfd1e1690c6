package client

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestLoadSortsDividesAndRetriesItsRows(t *testing.T) {
	var callCount atomic.Int64
	// The node answers each row with its value.
	node := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
		var request pb.LoadRequest
		if method != pb.Loads_LoadRows_FullMethodName || stream.RecvMsg(&request) != nil || callCount.Add(1) == 1 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no leader")
		}
		if failure := request.Validate(); failure != nil {
			return failure
		}
		var response pb.LoadResponse
		for _, row := range request.Rows {
			response.Results = append(response.Results, pb.LoadResult(row.Value[0]))
		}
		return stream.SendMsg(&response)
	})
	client, asOf := node.dial(t), Timestamp(testTimestamp)
	var rows []Row
	var expected []pb.LoadResult
	addRow := func(key string, origin Timestamp, answer, result pb.LoadResult) {
		rows, expected = append(rows, Row{Key: []byte(key), Value: []byte{byte(answer)}, Timestamp: origin}), append(expected, result)
	}
	for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(pb.MaxLoadRowCount + 1) {
		addRow(fmt.Sprint(number), 0, pb.LoadResult(1+number%5), pb.LoadResult(1+number%5))
	}
	const loaded, superseded = pb.LoadResult_LOAD_RESULT_LOADED, pb.LoadResult_LOAD_RESULT_SUPERSEDED
	addRow("repeated", asOf-1, loaded, superseded)
	addRow("repeated", asOf, loaded, loaded)
	addRow("repeated", asOf+1, loaded, superseded)
	result, err := client.Load(t.Context(), rows, LoadOptions{AsOf: asOf})
	require.NoError(t, err)
	require.Equal(t, LoadResult{Results: expected, LoweredCount: 1}, result)

	result, err = client.Load(t.Context(), rows[len(rows)-3:], LoadOptions{AsOf: asOf, FillsAbsentKeys: true})
	require.NoError(t, err)
	require.Equal(t, []pb.LoadResult{loaded, superseded, superseded}, result.Results)

	callCount.Store(1)
	_, err = client.Load(t.Context(), append(rows, Row{Key: []byte("seconds"), Timestamp: 1_700_000_000}), LoadOptions{AsOf: asOf})
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.EqualValues(t, 1, callCount.Load())
}
