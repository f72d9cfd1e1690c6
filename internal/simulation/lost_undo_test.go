package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
)

// lostUndoScenario has the directory and the data shard on disjoint nodes.
type lostUndoScenario struct {
	*scenario
	gateway *machine
	// runAndRecover runs operations, and then a recovery that gives up their entries of the directory.
	runAndRecover func(operations func())
	// origin is the timestamp of the row of key 1.
	origin uint64
}

func startLostUndoScenario(t *testing.T) *lostUndoScenario {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	return &lostUndoScenario{scenario: scenario, gateway: gateway, runAndRecover: giveUp, origin: scenario.servePut(gateway, 1)}
}

func (scenario *lostUndoScenario) purgeKey(keyIndex int) *pb.Purge {
	write := scenario.makePurge("", keyIndex)
	result := scenario.servePurge(scenario.gateway, write)
	return &pb.Purge{Id: result.PurgeId, Spans: write.RangeDeletes, CommitTimestamp: result.CommitTimestamp}
}

func (scenario *lostUndoScenario) markUndone(receipt *pb.Purge) (undoneIDs []string) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.gateway.process.Post(func() {
			scenario.gateway.node.Purges.Receipts.MarkUndone(receipt, "", nil, func(purgeIDs []string, failure *pb.Error) {
				undoneIDs = purgeIDs
				done(failure)
			})
		})
	}))
	return undoneIDs
}

func (scenario *lostUndoScenario) restoreRow(undoneIDs ...string) *pb.Error {
	chunk := &pb.LoadRequest{
		Rows: []*pb.Row{{Key: makeKey(1), Timestamp: scenario.origin}}, AsOf: scenario.origin, AllowLostDeletes: true, UndonePurgeIds: undoneIDs,
	}
	return scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.gateway.process.Post(func() {
			scenario.gateway.node.Coordinator.LoadRows(chunk, "", func(_ *pb.LoadResponse, failure *pb.Error) { done(failure) })
		})
	})
}

func (scenario *lostUndoScenario) requireState(expected pb.PurgeState, receipt *pb.Purge) {
	scenario.t.Helper()
	require.Equal(scenario.t, expected, scenario.getPurgeState(scenario.gateway, receipt.Id))
}

// finishWithoutMark finishes the recovery, which has kept the restored row and lost the mark of undone.
func (scenario *lostUndoScenario) finishWithoutMark(undone *pb.Purge) {
	scenario.finishRecoveryThrough(scenario.gateway)
	scenario.runFor(time.Minute)
	require.True(scenario.t, scenario.hasRow(scenario.gateway, 1))
	require.Nil(scenario.t, scenario.getDirectoryRow(scenario.gateway, "purge-undone/"+undone.Id))
}

func TestUndonePurgeIsNotErasedAfterARecoveryOfTheDirectory(t *testing.T) {
	for name, splitsShard := range map[string]bool{"without a split": false, "with a split after the load": true} {
		t.Run(name, func(t *testing.T) {
			scenario := startLostUndoScenario(t)
			earlier := scenario.purgeKey(1)
			scenario.origin = scenario.servePut(scenario.gateway, 1)
			undone := scenario.purgeKey(1)
			scenario.requireState(pb.PurgeState_PURGE_STATE_COMMITTED, undone)
			scenario.runAndRecover(func() {
				require.Nil(t, scenario.restoreRow(scenario.markUndone(undone)...))
				scenario.requireState(pb.PurgeState_PURGE_STATE_UNDONE, undone)
				if splitsShard {
					scenario.splitAt(1)
				}
			})
			scenario.runFor(time.Minute)
			scenario.requireState(pb.PurgeState_PURGE_STATE_UNDONE, undone)

			scenario.finishWithoutMark(undone)
			scenario.requireState(pb.PurgeState_PURGE_STATE_UNDONE, undone)
			scenario.requireState(pb.PurgeState_PURGE_STATE_ERASED, earlier)
			require.Nil(t, scenario.restoreRow(undone.Id))
			require.ErrorContains(t, scenario.restoreRow(earlier.Id), "no receipt with that ID is marked undone")
			require.Equal(t, []string{earlier.Id, undone.Id}, scenario.markUndone(earlier))
			require.Equal(t, []string{undone.Id}, scenario.markUndone(undone))
			require.NoError(t, scenario.failure)
		})
	}
}

func TestUndonePurgeIsNotErasedAfterItsShardHasEvictedItsID(t *testing.T) {
	scenario := startLostUndoScenario(t)
	var receipts []*pb.Purge
	for range shard.MaxUndonePurgeCount + 1 {
		receipts = append(receipts, scenario.purgeKey(1))
	}
	later := scenario.purgeKey(2)
	scenario.requireState(pb.PurgeState_PURGE_STATE_COMMITTED, later)
	scenario.runAndRecover(func() {
		var undoneIDs []string
		for _, receipt := range receipts {
			undoneIDs = append(undoneIDs, scenario.markUndone(receipt)...)
		}
		require.Nil(t, scenario.restoreRow(undoneIDs...))
	})
	evicted := receipts[0]
	require.False(t, scenario.gateway.recovery.History.IsPurgeUndone(evicted.Id))
	require.Len(t, scenario.gateway.recovery.History.GetLastPlan().UndonePurgeIds, shard.MaxUndonePurgeCount)
	scenario.finishWithoutMark(evicted)
	scenario.requireState(pb.PurgeState_PURGE_STATE_UNDONE, evicted)
	scenario.requireState(pb.PurgeState_PURGE_STATE_ERASED, later)
	require.ErrorContains(t, scenario.restoreRow(evicted.Id), "no receipt with that ID is marked undone")
	require.NoError(t, scenario.failure)
}
