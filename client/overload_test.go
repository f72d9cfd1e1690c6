package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

func TestOnlyAGrowingBacklogIsAnOverload(t *testing.T) {
	for name, getPendingCount := range map[string]func(milliseconds int64) int64{
		"growing":          func(milliseconds int64) int64 { return 5000 + 3*milliseconds },
		"constant":         func(int64) int64 { return 50_000 },
		"draining":         func(milliseconds int64) int64 { return 100_000 - milliseconds },
		"repeated batches": func(milliseconds int64) int64 { return 5000 + 50*(milliseconds%490) },
	} {
		var detector overloadDetector
		now := time.Second
		for now < time.Minute && !detector.recordBacklog(now, getPendingCount(now.Milliseconds()), 0) {
			now += time.Millisecond
		}
		require.Equal(t, name == "growing", now < 5*time.Second, name)
		require.Equal(t, name == "growing", detector.isOverloaded(now), name)
		require.False(t, detector.recordBacklog(now+backlogLifetime, 1<<20, 0), name)
	}
}

func TestBacklogOfAnOutageIsNoOverload(t *testing.T) {
	var detector overloadDetector
	now, pendingCount := time.Second, int64(5000)
	for ; now < 10*time.Second; now, pendingCount = now+time.Millisecond, pendingCount+3 {
		require.False(t, detector.recordBacklog(now, pendingCount, pendingCount*9/10))
	}
	for ; pendingCount > 5000; now, pendingCount = now+time.Millisecond, pendingCount-3 {
		require.False(t, detector.recordBacklog(now, pendingCount, 0))
	}
	for startTime := now; !detector.recordBacklog(now, pendingCount, 0); now, pendingCount = now+time.Millisecond, pendingCount+30 {
		require.Less(t, now-startTime, 5*time.Second)
	}
}

func TestCallThatMayHaveHadAnEffectIsNotShed(t *testing.T) {
	client := &Client{overload: overloadDetector{stepCount: growthStepCount}}
	client.overload.backlogEndTime.Store(int64(time.Hour))
	refused, unknown := &call{client: client}, &call{client: client}
	unknown.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN})
	for _, tested := range []*call{refused, unknown, {client: client, hasClaim: true}, {client: client, mayHoldName: true}} {
		tested.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED, HasBacklog: true})
		require.Equal(t, tested == refused, tested.mustShed(0))
	}
}

func TestResponseThatPassesTheNodesQueueMovesTheWindowByOne(t *testing.T) {
	var pending pendingCalls
	for range 100 {
		pending.sent.addCall(&call{})
	}
	pending.sent.calls[99].retry.Operation = routing.OperationGetTimestamp
	pending.removeAnswered(&pb.Response{Tag: 99})
	pending.removeAnswered(&pb.Response{Tag: 98, Error: &pb.Error{HasBacklog: true}})
	require.EqualValues(t, 2, pending.window.startTag)
}

func TestRateLimitAffectsNoOtherCall(t *testing.T) {
	limited, failure := &call{client: &Client{}}, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED, IsRateLimited: true}
	limited.retry.RecordFailure(failure)
	var window sendWindow
	for now := time.Second; !limited.mustShed(now); now += time.Millisecond {
		require.Less(t, now, 5*time.Second)
		require.False(t, limited.client.overload.hasBacklog(now))
		limited.client.pendingCalls.Add(1)
		window.recordResponse(0, 1, failure)
	}
	require.GreaterOrEqual(t, window.getSize(), initialWindowSize)
}

// Hundreds of flows have equally many calls, and those of one more arrive as retries, as after a change of the leader.
func TestOverloadBoundsTheWaitOfEveryUnsentCall(t *testing.T) {
	client := &Client{overload: overloadDetector{stepCount: growthStepCount}}
	client.overload.backlogEndTime.Store(int64(time.Hour))
	connection := &connection{client: client}
	pending := &connection.pending
	pending.window.credit = 50
	unknown := &call{client: client}
	unknown.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN})
	pending.addCall(unknown)
	for now := time.Second; now < 5*time.Second; now += 10 * time.Millisecond {
		for index := range 400 {
			added := &call{client: client, attemptTime: now}
			added.retry.Span.Start = fmt.Appendf(nil, "%d/", index*index/int(1+now/time.Millisecond%97))
			if index%4 == 0 {
				added.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER})
			}
			pending.addCall(added)
		}
		require.NotContains(t, connection.takeExcessCalls(now), unknown)
		sentCalls, _ := pending.takeUnsent(nil)
		for _, sent := range sentCalls {
			require.True(t, sent == unknown || now-sent.attemptTime <= 2*maxUnsentTime, "a call has waited for %v", now-sent.attemptTime)
			pending.removeSent(pending.sent.firstIndex)
		}
	}
	require.Less(t, pending.getUnsentCount(), 400*60)
}

func TestWindowHoldsCallsForABoundedSizeOfResponses(t *testing.T) {
	var window sendWindow
	for _, test := range []struct{ responseBytes, expectedSize int }{{16 << 10, 512}, {1 << 20, minWindowSize}, {100, initialWindowSize}} {
		for range 100 {
			window.recordResponseBytes(20, 20*test.responseBytes)
		}
		require.InDelta(t, test.expectedSize, window.getEndTag(), 1)
	}
}
