package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestUndonePurgeIsNotErasedAfterARecoveryOfTheDirectory(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	origin, purge := scenario.servePut(gateway, 1), scenario.makePurge("mistake", 1)
	result := scenario.servePurge(gateway, purge)
	require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.getPurgeState(gateway, result.PurgeId))
	giveUp(func() {
		receipt := &pb.Purge{Id: result.PurgeId, Spans: purge.RangeDeletes, CommitTimestamp: result.CommitTimestamp}
		chunk := &pb.LoadRequest{
			Rows: []*pb.Row{{Key: makeKey(1), Timestamp: origin}}, AsOf: origin, AllowLostDeletes: true, UndonePurgeIds: []string{receipt.Id},
		}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Purges.MarkUndone(receipt, func(_ []string, failure *pb.Error) { done(failure) }) })
		}))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() {
				gateway.node.Coordinator.LoadRows(chunk, "", func(_ *pb.LoadResponse, failure *pb.Error) { done(failure) })
			})
		}))
		require.Equal(t, pb.PurgeState_PURGE_STATE_UNDONE, scenario.getPurgeState(gateway, result.PurgeId))
	})
	scenario.runFor(time.Minute)
	require.True(t, scenario.hasRow(gateway, 1))
	require.NotEqual(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.getPurgeState(gateway, result.PurgeId))

	// The operator finishes the recovery without repeating the undo.
	scenario.finishRecoveryThrough(gateway)
	scenario.runFor(time.Minute)
	state := scenario.getPurgeState(gateway, result.PurgeId)
	assert.NotEqual(knownbug.ExpectFailure(t, "recovered-directory-loses-names"), pb.PurgeState_PURGE_STATE_ERASED, state)
}
