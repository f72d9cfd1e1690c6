package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestDecommissionedNodeServesNoRevokedUser(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		tenant, spare := scenario.newUserClient(), scenario.decommissionSpare()
		spare.process.Pause()
		require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], tenant.user.revokeRole))
		scenario.recordRevocation(tenant.user)
		request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(1)))}}}
		spare.process.Resume()
		require.Contains(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			tenant.sendAttempt(spare, request, func(response *pb.Response) { done(response.Error) })
		}).GetMessage(), "was removed from the cluster")
	})
}

func TestNodeThatHasNotLearnedOfItsDecommissionServesNoRevokedUser(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		tenant, operator, spare := scenario.newUserClient(), scenario.machines[0], scenario.machines[founderCount]
		spare.process.Pause()
		request := &pb.SetNodeStateRequest{NodeId: uint32(spare.id), State: pb.NodeState_NODE_STATE_DECOMMISSIONING}
		operator.process.Post(func() { operator.node.Directory.SetNodeState(request, func(*pb.Error) {}) })
		require.True(scenario.t, scenario.waitUntil(func() bool {
			return operator.node.Directory.GetNode(spare.id).State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		}, time.Minute))
		require.Nil(scenario.t, scenario.runOnGate(operator, tenant.user.revokeRole))
		scenario.putKey(8, 1)
		scenario.dropDirectoryCalls(spare)
		defer scenario.world.SetFilter(nil)
		spare.process.Resume()
		for _, request := range scenario.listUserRequests(tenant.user.name, 1, scenario.history.highestTimestamp) {
			require.NotNil(scenario.t, scenario.serveForUser(spare, tenant.user.name, request).Error, request)
		}
		require.False(scenario.t, spare.node.Directory.IsNodeRemoved())
	})
}
