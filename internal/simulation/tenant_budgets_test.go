package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/retention"
)

func TestSizeLimitOfAPolicyIgnoresTheRowsOfAnInnerPolicy(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	scenario.limitPurgeSize(scenario.machines[0], 10<<10)
	scenario.putRowsUnderKey(4, 100, 1<<10)
	scenario.putKey(1, 1)
	scenario.setRetention(4, 5, 0)
	scenario.runFor(5 * time.Second)
	failure := scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(1, 9).GetKeySpan(), keep: time.Second})
	assert.NoError(t, scenario.requireNoOtherFailure(failure, "above the limit"))
}

func TestSizeLimitOfAPolicyCountsTheRowsAroundAndOfARemovedInnerPolicy(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	gateway, outer := scenario.machines[0], makeKeySpan(1, 9)
	scenario.limitPurgeSize(gateway, 10<<10)
	scenario.putRowsUnderKey(4, 100, 1<<10)
	scenario.setRetention(2, 3, 0)
	scenario.runFor(5 * time.Second)
	require.ErrorContains(t, scenario.tryRetentionChange(&retentionChange{span: outer.GetKeySpan(), keep: time.Second}), "above the limit")

	// The exemption of the rows ends after the limits were checked without them.
	scenario.setRetention(4, 5, 0)
	change := &pb.SealChange{Span: outer, Retention: &pb.RetentionChange{Span: outer, KeepNanoseconds: uint64(time.Second), IsShortening: true}}
	require.Nil(t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		gateway.node.Purges.Seals.IssueSealFence([]*pb.Span{outer}, func(fence *pb.Fence, failure *pb.Error) {
			change.Fence = fence.GetToken()
			done(failure)
		})
	}))
	require.Nil(t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(4, 5).GetKeySpan(), isRemoval: true}))
	failure := scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		gateway.node.Purges.Seals.CommitChange("", nil, change, false, nil, discardResult[*pb.SealResponse](done))
	})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, failure.GetCode())
}

func TestPutOutlastsTheDebtOfOnePageOfACount(t *testing.T) {
	t.Parallel()
	const rowsPerSecond, callTimeoutSeconds = 100, 30
	scenario := startScenario(t, 1, nil)
	gateway, span := scenario.machines[0], makeKeySpan(1, 3)
	scenario.putRowsUnderKey(1, 3*rowsPerSecond*callTimeoutSeconds, 0)
	scenario.setRateLimit(span, rowsPerSecond)
	require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: span, CountOnly: true}}).Error)
	scenario.runFor(callTimeoutSeconds * time.Second)
	failure := scenario.serveWrite(gateway, scenario.makePut(2)).Error
	assert.NoError(t, scenario.requireNoOtherFailure(failure, "rate limit"))
}

func TestOneUsersPoliciesDelayNoOtherUsersRetention(t *testing.T) {
	t.Parallel()
	removesNeighborsRow := func(policyCount int) bool {
		scenario := startScenario(t, 1, func(parameters *parameters) {
			parameters.budgets.TombstoneBytes, parameters.historyDuration, parameters.erasureDeadline = 64, time.Hour, 6*time.Hour
		})
		gateway := scenario.machines[0]
		for _, name := range []string{"acme", "beta"} {
			require.Nil(t, scenario.runOnGate(gateway, (&user{name: name}).grantRole))
		}
		require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
		require.Nil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("acme", 1)))
		putRowUnderPolicy := func(user string, key []byte) {
			recorded := &retentionChange{span: keyspan.FromPrefix(key), keep: time.Second, startTime: scenario.getTime()}
			scenario.history.retention.changes = append(scenario.history.retention.changes, recorded)
			span := pb.NewSpan(recorded.span)
			require.Nil(t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
				gateway.node.Purges.Seals.IssueSealFence([]*pb.Span{span}, func(fence *pb.Fence, _ *pb.Error) {
					change := retention.Change{User: user, Keep: recorded.keep, Request: &pb.ChangeRetentionRequest{Span: span, Fence: fence}}
					gateway.node.Purges.Retention.ChangePolicy(change, func(response *pb.ChangeRetentionResponse, failure *pb.Error) {
						recorded.policyID, recorded.endTime = response.GetPolicy().GetId(), scenario.getTime()
						done(failure)
					})
				})
			}))
			require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: scenario.drawValue()}}}).Error)
		}
		for index := range policyCount {
			putRowUnderPolicy("acme", fmt.Appendf(makeKey(2), "/%03d/", index))
		}
		scenario.runFor(30 * time.Second)
		key := fmt.Appendf(makeKey(8), "/%03d/", 0)
		putRowUnderPolicy("beta", key)
		scenario.runFor(time.Minute)
		rows, failure := scenario.scanRows(keyspan.FromPrefix(key), 0)
		require.Nil(t, failure)
		return len(rows) == 0
	}
	require.True(t, removesNeighborsRow(1))
	assert.True(t, removesNeighborsRow(50), "a row under a policy of 1 s remains after 60 s")
}
