package client

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

func newTenantCall(tenant string, payloadBytes int) *call {
	added := &call{payload: make([]byte, payloadBytes)}
	added.retry.Span.Start = tuple.MustPack(tenant, "channel")
	return added
}

func takeAllUnsent(pending *pendingCalls) (calls []*call) {
	for count := -1; len(calls) > count; calls, _ = pending.takeUnsent(calls) {
		count = len(calls)
	}
	return calls
}

func answerCalls(pending *pendingCalls, count int) {
	for range count {
		pending.removeSent(pending.sent.firstIndex)
	}
}

func TestCallPassesTheBacklogOfAnotherTenant(t *testing.T) {
	markRetry := func(added *call) { added.retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}) }
	for name, prepareCall := range map[string]func(*call){
		"first attempts": func(*call) {},
		"retries":        markRetry,
		"retried purges": func(added *call) { added.cutoff = 1; markRetry(added) },
	} {
		var pending pendingCalls
		for range 3 * initialWindowSize {
			heavy := newTenantCall("heavy", 0)
			prepareCall(heavy)
			pending.addCall(heavy)
		}
		takeAllUnsent(&pending)
		light := newTenantCall("light", 0)
		pending.addCall(light)
		answerCalls(&pending, firstAttemptPeriod)
		require.Contains(t, takeAllUnsent(&pending), light, name)
	}
}

func TestCreditLimitsTheUnansweredCallsAndEndsGradually(t *testing.T) {
	var pending pendingCalls
	for range 3 * initialWindowSize {
		pending.addCall(newTenantCall("tenant", 0))
	}
	pending.window.recordCredit(100, 0, 0)
	var counts []int
	for range 8 {
		count := len(takeAllUnsent(&pending))
		answerCalls(&pending, count)
		pending.window.recordCredit(0, count, 0)
		counts = append(counts, count)
	}
	require.Equal(t, []int{100, 200, 400, 800, 1600, 3200, initialWindowSize, 1892}, counts)
	require.Zero(t, pending.window.credit)
}

func TestLargeCallsWaitForTheirWindowUnlessItHasStalled(t *testing.T) {
	var pending pendingCalls
	for range 10 {
		pending.addCall(newTenantCall("tenant", largeWindowBytes/2))
	}
	small := newTenantCall("tenant", 0)
	pending.addCall(small)
	sent := takeAllUnsent(&pending)
	require.Len(t, sent, 3)
	pending.removeSent(uint64(slices.Index(sent, small)))
	require.Empty(t, takeAllUnsent(&pending))
	answerCalls(&pending, 1)
	require.Len(t, takeAllUnsent(&pending), 1)
	pending.largeWindow.removeExpired(time.Hour)
	require.Empty(t, takeAllUnsent(&pending))
	pending.largeWindow.removeExpired(time.Hour + 2*largeCallLifetime)
	require.Len(t, takeAllUnsent(&pending), 2)
}

func TestOverloadShedsTheLongestFlowAndThenTheOverdueCalls(t *testing.T) {
	client := &Client{overload: overloadDetector{stepCount: growthStepCount}}
	client.overload.backlogEndTime.Store(int64(time.Hour))
	connection := &connection{client: client}
	connection.pending.window.credit = 10
	addCalls := func(count int, attemptTime time.Duration, getTenant func(index int) string) {
		for index := range count {
			added := newTenantCall(getTenant(index), 0)
			added.attemptTime = attemptTime
			connection.pending.backlog.addCall(added)
		}
	}
	getHeavy := func(int) string { return "heavy" }
	addCalls(50, 0, strconv.Itoa)
	addCalls(1000, 0, getHeavy)
	addCalls(100, maxUnsentTime*3/2, getHeavy)
	excess := connection.takeExcessCalls(maxUnsentTime)
	require.Len(t, excess, 1000)
	for _, shed := range excess {
		require.Equal(t, tuple.MustPack("heavy", "channel"), shed.retry.Span.Start)
	}
	require.Len(t, connection.takeExcessCalls(maxUnsentTime*3/2), 50)
}
