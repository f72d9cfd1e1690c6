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
	const forwardingLimit = 4096
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1, 2)
		write.Cutoff = scenario.servePut(gateway, 1)
		require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
		isBlocked := true
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			return isBlocked && !request.IsDirectory && request.Request.GetGet() != nil
		})
		gateway.process.Post(func() {
			for index := range forwardingLimit {
				gateway.node.Coordinator.Serve(&pb.Request{Get: &pb.GetRequest{Key: makeKey(index % scenario.keyCount)}}, func(*pb.Response) {})
			}
		})
		write.Id.Sequence++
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
