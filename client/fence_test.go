package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// fenceScript fails a change with an unknown outcome, then with a stale fence, and then lets it succeed.
type fenceScript struct {
	mutex      sync.Mutex
	lastToken  uint64
	sentTokens []uint64
}

func (script *fenceScript) issueToken() uint64 {
	script.mutex.Lock()
	defer script.mutex.Unlock()
	script.lastToken++
	return script.lastToken
}

func (script *fenceScript) answerChange(request proto.Message) *pb.Error {
	script.mutex.Lock()
	defer script.mutex.Unlock()
	field, _ := pb.FindFenceField(request)
	script.sentTokens = append(script.sentTokens, (*field).GetToken())
	switch len(script.sentTokens) {
	case 1:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "lost")
	case 2:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "stale")
	}
	return nil
}

func TestChangeKeepsItsFenceUntilThatIsStale(t *testing.T) {
	span := NewPrefixSpan([]byte("t/"))
	for _, change := range []struct {
		request proto.Message
		invoke  func(context.Context, *Client) error
	}{
		{&pb.SealRequest{}, func(ctx context.Context, client *Client) error { _, err := client.CreateSeal(ctx, span); return err }},
		{&pb.SealRequest{}, func(ctx context.Context, client *Client) error { return client.RemoveSeal(ctx, "name", span) }},
		{&pb.CreateHoldRequest{}, func(ctx context.Context, client *Client) error {
			_, err := client.CreateHold(ctx, "a", span)
			return err
		}},
		{&pb.ReleaseHoldRequest{}, func(ctx context.Context, client *Client) error { _, err := client.ReleaseHold(ctx, "a"); return err }},
	} {
		var script fenceScript
		client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
			if method == pb.Purges_GetFence_FullMethodName {
				return stream.SendMsg(&pb.Fence{Token: script.issueToken()})
			}
			request := proto.Clone(change.request)
			if err := stream.RecvMsg(request); err != nil {
				return err
			}
			if failure := script.answerChange(request); failure != nil {
				return failure
			}
			return stream.SendMsg(&pb.Hold{})
		}).dial(t)
		require.NoError(t, change.invoke(t.Context(), client))
		require.Equal(t, []uint64{1, 1, 2}, script.sentTokens, "%T", change.request)
	}
}

func TestSealedPurgeKeepsItsFenceUntilThatIsStale(t *testing.T) {
	var script fenceScript
	client := startScriptedCluster(t, func(node uint32, request *pb.Request) *pb.Response {
		if request.Write == nil {
			return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: script.issueToken()}}
		}
		if failure := script.answerChange(request.Write); failure != nil {
			return &pb.Response{Error: failure}
		}
		return acknowledgeWrite(node, request)
	}).dial(t, Options{})
	var batch Batch
	batch.DeleteRange(NewPrefixSpan([]byte("t/")))
	batch.SealSpans()
	_, err := client.Write(t.Context(), &batch)
	require.NoError(t, err)
	tokens := script.sentTokens
	require.GreaterOrEqual(t, len(tokens), 3)
	require.True(t, tokens[0] != 0 && tokens[0] == tokens[1] && tokens[len(tokens)-1] > tokens[0], "%v", tokens)
}

func TestExpiredChangeOfSealsTakesTheRequiredIDTimestampOnlyIfNoAttemptWasApplied(t *testing.T) {
	required := uint64(NewTimestamp(time.Now().Add(24 * time.Hour)))
	for _, losesFirstAnswer := range []bool{false, true} {
		var attemptCount atomic.Int32
		err := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
			if method == pb.Purges_GetFence_FullMethodName {
				return stream.SendMsg(&pb.Fence{Token: 1})
			}
			var request pb.SealRequest
			switch err := stream.RecvMsg(&request); {
			case err != nil:
				return err
			case attemptCount.Add(1) == 1 && losesFirstAnswer:
				return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "lost")
			case request.Id.Timestamp != required:
				return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, Timestamp: required}
			}
			return stream.SendMsg(&pb.SealResponse{})
		}).dial(t).RemoveSeal(t.Context(), "name", NewPrefixSpan([]byte("t/")))
		if losesFirstAnswer {
			require.ErrorIs(t, err, ErrOutcomeUnknown)
		} else {
			require.NoError(t, err)
		}
	}
}
