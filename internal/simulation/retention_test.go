package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func (scenario *scenario) setRetention(start, end int, keep time.Duration) string {
	change := &retentionChange{span: makeKeySpan(start, end).GetKeySpan(), keep: keep}
	require.Nil(scenario.t, scenario.tryRetentionChange(change))
	return change.policyID
}

func (scenario *scenario) tryRetentionChange(change *retentionChange) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { scenario.changeRetention(change, time.Second, done) })
}

func (scenario *scenario) requireVisibleKeys(indexes ...int) {
	scenario.t.Helper()
	require.Nil(scenario.t, scenario.tryScan())
	var expected, actual []string
	for _, index := range indexes {
		expected = append(expected, string(makeKey(index)))
	}
	for _, row := range scenario.history.reads[len(scenario.history.reads)-1].Rows {
		actual = append(actual, row.Key)
	}
	require.Equal(scenario.t, expected, actual)
}

func (scenario *scenario) countOverdueShards() (count int) {
	for _, running := range scenario.listRunning() {
		count += running.node.Purges.Enforcer.GetStats().OverdueShardCount
	}
	return count
}

func TestInnermostPolicyGovernsAcrossSplitsMergesAndRestarts(t *testing.T) {
	t.Parallel()
	runScript(t, 1, nil, func(scenario *scenario) {
		scenario.setRetention(3, 6, 0)
		scenario.setRetention(1, 9, 20*time.Second)
		scenario.splitAt(5)
		scenario.setRetention(4, 6, 40*time.Second)
		scenario.splitAt(7)
		crossing := &retentionChange{span: makeKeySpan(8, 10).GetKeySpan(), keep: time.Second}
		require.ErrorContains(t, scenario.tryRetentionChange(crossing), "partly overlaps")
		require.Nil(t, scenario.tryMerge())
		for _, stopped := range scenario.machines {
			stopped.kill(time.Millisecond)
		}
		scenario.runFor(3 * time.Second)
		for index := range 10 {
			scenario.putKey(index, 1)
		}
		held := scenario.holdLatestWrite(time.Minute)
		scenario.runFor(19 * time.Second)
		scenario.requireVisibleKeys(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		scenario.putKey(2, 1)
		scenario.runFor(10 * time.Second)
		scenario.requireVisibleKeys(0, 2, 3, 4, 5, 9)
		scenario.runFor(20 * time.Second)
		scenario.requireVisibleKeys(0, 3, 9)
		require.Len(t, scenario.history.retention.purges, 5, "only due regions get a purge")
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runRead(newFullScan(uint64(held)), done) }))
		require.Nil(t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(3, 6).GetKeySpan(), isRemoval: true}))
		scenario.runFor(10 * time.Second)
		scenario.requireVisibleKeys(0, 9)
		require.Zero(t, scenario.countOverdueShards())
	})
}

func TestWrongClocksRemoveNoYoungRow(t *testing.T) {
	t.Parallel()
	for _, wrongCount := range []int{2, founderCount} {
		scenario := startScenario(t, 1, nil)
		scenario.setRetention(1, 9, time.Minute)
		scenario.putKey(1, 1)
		for _, voter := range scenario.listVoters()[:wrongCount] {
			voter.setClockOffset(24 * time.Hour)
			voter.kill(time.Millisecond)
		}
		scenario.runFor(30 * time.Second)
		scenario.requireVisibleKeys(1)
		require.Empty(t, scenario.history.retention.purges)
	}
}

func TestDelayedPurgeOfASupersededPolicyFails(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	scenario.putKey(3, 1)
	requireRefusal := func(policyID string, start, end int) {
		write := &pb.WriteRequest{
			RangeDeletes: []*pb.Span{makeKeySpan(start, end)}, Cutoff: scenario.history.highestTimestamp, Purge: &pb.PurgeOptions{PolicyId: policyID},
		}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.runOnAnyNode(func(gateway *node.Node) {
				gateway.Coordinator.Serve(&pb.Request{Write: write}, func(response *pb.Response) { done(response.Error) })
			})
		}).GetCode())
	}
	replaced, outer := scenario.setRetention(1, 9, time.Hour), scenario.setRetention(1, 9, 2*time.Hour)
	requireRefusal(replaced, 1, 9)
	inner := scenario.setRetention(2, 5, 3*time.Hour)
	requireRefusal(outer, 1, 9)
	scenario.splitAt(4)
	requireRefusal(inner, 2, 5)
	require.Nil(t, scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(2, 5).GetKeySpan(), isRemoval: true}))
	requireRefusal(inner, 2, 4)
	scenario.requireVisibleKeys(3)
}

func TestReceiptOfAPolicyReplacesItsErasedOnes(t *testing.T) {
	t.Parallel()
	configure := func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = time.Second, 12*time.Second
	}
	runScript(t, 1, configure, func(scenario *scenario) {
		scenario.setRetention(1, 3, time.Second)
		scenario.setRetention(3, 5, time.Second)
		for _, index := range []int{3, 1, 2, 1} {
			scenario.putKey(index, 1)
			scenario.runFor(10 * time.Second)
		}
		scenario.runFor(15 * time.Second)
		var isStored []bool
		for _, purged := range scenario.history.retention.purges {
			stored, failure := callPurges(scenario, scenario.machines[0], func(service *purge.Service, done func(*shardpb.Receipt, *pb.Error)) {
				service.Receipts.FindReceipt(purged.GetPurgeID(), done)
			})
			require.Nil(t, failure)
			isStored = append(isStored, stored.GetPolicyId() == purged.PolicyId)
		}
		require.Equal(t, []bool{true, false, false, true}, isStored)
	})
}

func TestRefusedPurgesMakeAShardOverdue(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.budgets.TombstoneBytes, parameters.budgets.MaxTombstoneBytes = 1, 1
		parameters.historyDuration, parameters.erasureDeadline = time.Hour, 2*time.Hour
	})
	scenario.purgeKeys(5, 6)
	scenario.putKey(1, 1)
	scenario.setRetention(1, 3, 10*time.Second)
	scenario.runFor(10 * time.Second)
	require.Zero(t, scenario.countOverdueShards())
	scenario.runFor(12 * time.Second)
	scenario.requireVisibleKeys(1)
	require.Equal(t, 1, scenario.countOverdueShards())
}
