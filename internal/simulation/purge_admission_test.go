package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/transport"
)

// serveWithRetries repeats write while it is unavailable, as a client does.
func (scenario *scenario) serveWithRetries(gateway *machine, write *pb.WriteRequest) (failure *pb.Error) {
	for range 20 {
		if failure = scenario.serveWrite(gateway, write).Error; failure.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			break
		}
		scenario.runFor(500 * time.Millisecond)
	}
	return failure
}

// The gateway's own replica has missed the split, and can still measure the rows below the cutoff.
func TestShardLimitCountsASplitThatTheGatewayHasMissed(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		t, voters := scenario.t, scenario.listVoters()
		gateway, writer := voters[0], voters[1]
		scenario.limitPurgesToOneShard(gateway)
		scenario.putKey(8, 1)
		write := scenario.makePurge("", 1, 8)
		write.Cutoff = scenario.history.highestTimestamp
		scenario.isolateMachines(gateway)
		scenario.runFor(3 * time.Second)
		scenario.splitFirstShard(scenario.findLeaderAmong(voters[1:]), func(failure *pb.Error) { require.Nil(t, failure) })
		scenario.runFor(3 * time.Second)
		scenario.world.Schedule(time.Millisecond, func() { scenario.isolateMachines() })
		failure := scenario.serveWithRetries(gateway, write)
		require.Contains(t, failure.GetMessage(), "overlaps 2 shards, above the limit of 1")
		require.True(t, scenario.hasRow(writer, 8))
		scenario.changePurgeSettings(writer, &pb.ChangePurgeSettingsRequest{MaxShardCount: purge.DefaultMaxShardCount})
	})
}

func (scenario *scenario) findLeaderAmong(candidates []*machine) *machine {
	infos := scenario.findShard(firstShard).infos
	return candidates[slices.IndexFunc(candidates, func(candidate *machine) bool { return infos[candidate.id].IsLeader })]
}

// changePurgeSettings returns as soon as the change is acknowledged.
func (scenario *scenario) changePurgeSettings(gateway *machine, change *pb.ChangePurgeSettingsRequest) {
	_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
		service.ChangeSettings(change, "", done)
	})
	require.Nil(scenario.t, failure)
}

func TestAcknowledgedLimitsApplyAfterARestartWithoutTheDirectory(t *testing.T) {
	for _, isGatewayDown := range []bool{false, true} {
		for _, change := range []*pb.ChangePurgeSettingsRequest{{MaxShardCount: 1}, {MaxBytes: 1}} {
			t.Run(fmt.Sprintf("isGatewayDown=%t, MaxBytes=%d", isGatewayDown, change.MaxBytes), func(t *testing.T) {
				t.Parallel()
				scenario := startTwoShardScenario(t, 1)
				gateway, write := scenario.machines[4], scenario.makePurge("", 1, 8)
				write.Cutoff = scenario.servePut(gateway, 8)
				scenario.runFor(3 * time.Second)
				if isGatewayDown {
					scenario.isolateMachines(gateway)
				}
				scenario.changePurgeSettings(scenario.machines[3], change)
				scenario.powerOffAll()
				scenario.dropShardMessages(identity.DirectoryShardID)
				scenario.isolateMachines()
				scenario.runFor(5 * time.Second)
				require.Contains(t, scenario.serveWithRetries(gateway, write).GetMessage(), "above the limit of 1")
				require.True(t, scenario.hasRow(gateway, 8))
			})
		}
	}
}

func TestLimitsApplyOnALeaderThatHasMissedTheirChange(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway, write := scenario.machines[4], scenario.makePurge("", 8)
	write.Cutoff = scenario.servePut(gateway, 8)
	scenario.transferLeader(identity.DirectoryShardID+2, gateway)
	scenario.runFor(3 * time.Second)
	scenario.dropDirectoryCalls(gateway)
	scenario.changePurgeSettings(scenario.machines[3], &pb.ChangePurgeSettingsRequest{MaxBytes: 1})
	failure := scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() { gateway.node.Purges.Limits.CheckLimits(write.RangeDeletes, hlc.Timestamp(write.Cutoff), done) })
	})
	require.ErrorContains(t, failure, "above the limit of 1")
}

func TestDeposedDirectoryLeaderNamesTheHoldThatDelaysAPurge(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, other *machine) {
		t, deposed := scenario.t, scenario.machines[0]
		scenario.runFor(time.Second)
		scenario.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
			return (from == deposed.id) == (to == deposed.id)
		})
		require.Nil(t, scenario.tryCreateHold(other, "case", nil))
		scenario.world.Schedule(20*time.Millisecond, func() { scenario.world.SetFilter(nil) })
		progress, failure := scenario.getErasureProgress(deposed)
		require.Nil(t, failure)
		receipt := &pb.Purge{Spans: []*pb.Span{makeKeySpan(0, 10)}, CommitTimestamp: scenario.servePut(other, 1)}
		progress.DescribeErasure(receipt)
		assert.True(t, slices.ContainsFunc(receipt.Delays, func(delay *pb.ErasureDelay) bool { return delay.HoldName == "case" }), "%v", receipt.Delays)
		scenario.releaseNamedHold(other, "case")
	})
}
