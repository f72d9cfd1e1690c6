package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestSendWindowHalvesOncePerOverloadAndRecovers(t *testing.T) {
	var window sendWindow
	for tag := range uint64(100) {
		window.recordResponse(tag, 100, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED})
	}
	require.Equal(t, initialWindowSize/2, window.getSize())
	for tag := uint64(100); tag < 200; tag++ {
		window.recordResponse(tag, tag+1, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OVERLOADED})
	}
	require.Equal(t, minWindowSize, window.getSize())
	for range maxWindowSize * responsesPerIncrease {
		window.recordResponse(200, 201, nil)
	}
	require.Equal(t, maxWindowSize, window.getSize())
}

func TestSendWindowFollowsTheHighestAnsweredTag(t *testing.T) {
	var pending pendingCalls
	for range 5 * initialWindowSize {
		pending.addCall(&call{})
	}
	countSendable := func() (count int) {
		for taken, _ := pending.takeUnsent(nil); len(taken) > 0; taken, _ = pending.takeUnsent(nil) {
			count += len(taken)
		}
		return count
	}
	require.Equal(t, initialWindowSize, countSendable())
	pending.removeSent(9)
	require.Equal(t, 10, countSendable(), "the nine stalled calls do not hold the window")

	// Calls that ended before they were sent take no part of it.
	pending.backlog.RemoveValues(func(*call) bool { return pending.backlog.GetCount() > 2*initialWindowSize })
	pending.removeSent(10)
	require.Equal(t, 1, countSendable())
}

func TestRetryIsSentBeforeTheBacklog(t *testing.T) {
	var pending pendingCalls
	pending.addCall(&call{})
	retried := &call{}
	retried.retry.RecordFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "full"))
	pending.addCall(retried)
	taken, _ := pending.takeUnsent(nil)
	require.Len(t, taken, 2)
	require.Same(t, retried, taken[0])
}

func TestOlderRetriesPassAQueuedBacklog(t *testing.T) {
	var pending pendingCalls
	addRetry := func(startTime time.Duration) *call {
		added := &call{startTime: startTime}
		added.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN})
		pending.addCall(added)
		return added
	}
	for range 2 * retryWindowSize {
		addRetry(time.Second)
	}
	pending.addCall(&call{})
	taken, _ := pending.takeUnsent(nil)
	require.Len(t, taken, retryWindowSize)
	oldest := addRetry(time.Millisecond)
	pending.sortRetries()
	pending.removeSent(0)
	taken, _ = pending.takeUnsent(nil)
	require.Equal(t, []*call{oldest}, taken)
}
