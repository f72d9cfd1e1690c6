package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/transport"
)

// putRowsUnderKey writes rowCount rows, whose keys extend that of keyIndex. The checker does not see them.
func (scenario *scenario) putRowsUnderKey(keyIndex, rowCount, valueBytes int) {
	write := new(pb.WriteRequest)
	for index := range rowCount {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(keyIndex), "/%06d", index), Value: make([]byte, valueBytes)})
	}
	require.Nil(scenario.t, scenario.serveWrite(scenario.machines[0], write).Error)
}

func TestSizeLimitOfAPolicyIgnoresTheRowsOfAnInnerPolicy(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	scenario.limitPurgeSize(scenario.machines[0], 10<<10)
	scenario.putRowsUnderKey(4, 100, 1<<10)
	scenario.putKey(1, 1)
	scenario.setRetention(4, 5, 0)
	scenario.runFor(5 * time.Second)
	failure := scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(1, 9).GetKeySpan(), keep: time.Second})
	assert.NoError(knownbug.ExpectFailure(t, "policy-limit-counts-exempt-rows"), scenario.requireNoOtherFailure(failure, "above the limit"))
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
	assert.NoError(knownbug.ExpectFailure(t, "count-blocks-limited-tenant"), scenario.requireNoOtherFailure(failure, "rate limit"))
}

func TestReadsThatWaitForAnUnresolvedKeyDelayNoOtherKey(t *testing.T) {
	t.Parallel()
	tryUnrelatedGet := func(valueBytes int) bool {
		scenario := startScenario(t, 1, addSecondShard)
		gateway := scenario.machines[2]
		scenario.transferLeader(firstShard, scenario.machines[0])
		scenario.transferLeader(firstShard+1, scenario.machines[1])
		require.Nil(t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(9), Value: make([]byte, valueBytes)}}}).Error)
		require.True(t, scenario.hasRow(gateway, 9))

		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			return request.Command.GetOrder() != nil || request.GetDecision != nil
		})
		write := scenario.makePuts(1, 7)
		write.HomePosition = 1
		scenario.startCall(scenario.machines[0], &pb.Request{Write: write})
		scenario.runFor(time.Second)
		var blocked *startedCall
		for range 64 {
			blocked = scenario.startCall(gateway, newLatestGet(7))
		}
		require.False(t, scenario.endsWithin(blocked, 100*time.Millisecond))
		unrelated := scenario.startCall(gateway, newLatestGet(9))
		isAnswered := scenario.endsWithin(unrelated, 500*time.Millisecond) && unrelated.response.Error == nil
		scenario.world.SetFilter(nil)
		require.NotNil(t, scenario.requireAnswer(blocked, 10*time.Second).Get.Row)
		return isAnswered
	}
	require.True(t, tryUnrelatedGet(1<<10))
	require.True(t, tryUnrelatedGet(1<<20))
}

func TestGatewayDoesNotForwardABatchAboveTheOperationLimit(t *testing.T) {
	t.Parallel()
	const operationLimit = 1000
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.CrossShardOperationCount = 2, operationLimit
	})
	scenario.transferLeader(firstShard, scenario.machines[0])
	scenario.transferLeader(firstShard+1, scenario.machines[1])
	write := scenario.makePuts(9)
	for index := range 10 * operationLimit {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(makeKey(1), "/%06d", index)})
	}
	largestMessageBytes := 0
	scenario.world.SetFilter(func(_, _ identity.NodeID, _ transport.Channel, payload []byte) bool {
		largestMessageBytes = max(largestMessageBytes, len(payload))
		return true
	})
	require.ErrorContains(t, scenario.serveOnGateway(scenario.machines[2], &pb.Request{Write: write}).Error, "write smaller batches")
	assert.Less(knownbug.ExpectFailure(t, "resent-batch-memory"), largestMessageBytes, write.SizeVT()/2)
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
	assert.True(knownbug.ExpectFailure(t, "policies-share-tombstone-reserve"), removesNeighborsRow(50), "a row under a policy of 1 s remains after 60 s")
}
