package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
)

func makeClaimOnly(write *pb.WriteRequest) *pb.WriteRequest {
	claim := proto.CloneOf(write)
	claim.Purge.ClaimsOnly = true
	return claim
}

func TestClaimOnlyStoresTheCutoffAndRemovesNothing(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, claim := scenario.t, makeClaimOnly(scenario.makePurge("job", 1, 2))
		claim.Cutoff = scenario.servePut(gateway, 1)
		response := scenario.serveWrite(gateway, claim)
		require.Nil(t, response.Error)
		require.Zero(t, response.Write.CommitTimestamp)
		require.True(t, scenario.hasRow(gateway, 1))

		scenario.servePut(gateway, 2)
		rerun := scenario.serveWrite(gateway, scenario.makePurge("job", 1, 2)).Write
		require.Equal(t, claim.Cutoff, rerun.GetCutoff())
		require.False(t, scenario.hasRow(gateway, 1))
		require.True(t, scenario.hasRow(gateway, 2))
		require.Equal(t, rerun.PurgeId, scenario.serveWrite(gateway, makeClaimOnly(scenario.makePurge("job", 1, 2))).Write.GetPurgeId())
	})
}

func TestRefusalAfterAClaimOnlyFreesTheName(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		write := scenario.makePurge("job", 1, scenario.keyCount-1)
		write.Cutoff = scenario.servePut(gateway, 1)
		claim := makeClaimOnly(write)
		require.Nil(scenario.t, scenario.serveWrite(gateway, claim).Error)
		scenario.limitPurgesToOneShard(gateway)
		write.Id.Sequence++
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.serveWrite(gateway, write).Error.GetCode())
		claim.Purge.AllowLarge, write.Purge.AllowLarge = true, true
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveWrite(gateway, claim).Error.GetCode(), "a delayed duplicate")
		scenario.requireFreeName(gateway, write, 1)
	})
}

func TestOverloadAfterAClaimKeepsTheCutoff(t *testing.T) {
	const forwardingLimit = 16384
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1, 2)
		write.Cutoff = scenario.servePut(gateway, 1)
		require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
		isBlocked := true
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			return isBlocked && !request.IsSystem && request.Request.GetGet() != nil
		})
		gateway.process.Post(func() {
			for index := range forwardingLimit {
				gateway.node.Coordinator.Serve(&pb.Request{Get: &pb.GetRequest{Key: makeKey(index % scenario.keyCount)}}, func(*pb.Response) {})
			}
		})
		write.Id.Sequence, write.Purge.KeepsClaim = 2, true
		failure := scenario.serveWrite(gateway, write).Error
		require.ErrorContains(t, failure, "is forwarding")
		isBlocked = false
		scenario.runFor(30 * time.Second)

		scenario.servePut(gateway, 2)
		require.Equal(t, write.Cutoff, scenario.serveWrite(gateway, scenario.makePurge("job", 1, 2)).Write.GetCutoff())
		require.True(t, scenario.hasRow(gateway, 2))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, failure.Code, "a refused call has changed nothing")
	})
}

// runRefusedWriteScenario gives script a named purge with keeps_claim, which has claimed its name and was then refused.
// isInherited makes it the rerun of an interrupted run. The refusal comes from the gateway, the leader, or the state machine.
func runRefusedWriteScenario(t *testing.T, isInherited bool, script func(scenario *scenario, gateway *machine, write *pb.WriteRequest)) {
	t.Parallel()
	for _, message := range []string{"shards", "above the limit of 16", "precondition"} {
		t.Run(message, func(t *testing.T) {
			scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.budgets.TombstoneBytes = 2, 64 })
			gateway := scenario.machines[0]
			write := scenario.makeLargePurge("", 8)
			write.Purge.Name, write.Cutoff = "job", scenario.servePut(gateway, 0)
			if message == "precondition" {
				write.Precondition = &pb.Precondition{Key: makeKey(0), IfAbsent: true}
			}
			if isInherited {
				require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
				write.Id = scenario.makePurge("").Id
			}
			require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
			switch message {
			case "shards":
				scenario.limitPurgesToOneShard(gateway)
			case "above the limit of 16":
				require.Nil(t, scenario.serveAndMeasure(gateway, scenario.makeLargePurge("", 8)))
			}
			write.Id.Sequence, write.Purge.KeepsClaim = 2, true
			require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, message)
			require.NotNil(t, scenario.serveWrite(gateway, write).Error, "a retry")
			script(scenario, gateway, write)
		})
	}
}

// isNameClaimed reports whether a rerun of write by another client has the cutoff of write. It claims a free name.
func (scenario *scenario) isNameClaimed(gateway *machine, write *pb.WriteRequest) bool {
	rerun := makeClaimOnly(write)
	rerun.Id, rerun.Cutoff, rerun.Purge.AllowLarge = scenario.makePurge("").Id, scenario.servePut(gateway, 1), true
	response := scenario.serveWrite(gateway, rerun)
	require.Nil(scenario.t, response.Error)
	return response.Write.Cutoff == write.Cutoff
}

func makeRelease(write *pb.WriteRequest) *pb.WriteRequest {
	release := makeClaimOnly(write)
	release.Id.Sequence, release.Purge.ReleasesClaim = 3, true
	return release
}

func TestRefusalThatTheClientMayMissKeepsTheCutoff(t *testing.T) {
	runRefusedWriteScenario(t, false, func(scenario *scenario, gateway *machine, write *pb.WriteRequest) {
		require.True(scenario.t, scenario.isNameClaimed(gateway, write))
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, makeRelease(write)).Error, "another run has adopted it")
		require.True(scenario.t, scenario.isNameClaimed(gateway, write), "a delayed release keeps the rerun's claim")
	})
}

func TestReleaseAfterARefusalFreesTheName(t *testing.T) {
	runRefusedWriteScenario(t, false, func(scenario *scenario, gateway *machine, write *pb.WriteRequest) {
		for range 2 {
			require.Nil(scenario.t, scenario.serveWrite(gateway, makeRelease(write)).Error)
		}
		require.False(scenario.t, scenario.isNameClaimed(gateway, write))
	})
}

func TestReleaseByARerunFreesTheNameOnlyAfterARecordedRefusal(t *testing.T) {
	runRefusedWriteScenario(t, true, func(scenario *scenario, gateway *machine, write *pb.WriteRequest) {
		require.Nil(scenario.t, scenario.serveWrite(gateway, makeRelease(write)).Error)
		require.Equal(scenario.t, write.Precondition == nil, scenario.isNameClaimed(gateway, write))
	})
}
