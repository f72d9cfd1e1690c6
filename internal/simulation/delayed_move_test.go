package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func (scenario *scenario) decommissionSpare() *machine {
	operator, spare := scenario.machines[0], scenario.machines[founderCount]
	request := &pb.SetNodeStateRequest{NodeId: uint32(spare.id), State: pb.NodeState_NODE_STATE_DECOMMISSIONING}
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		operator.process.Post(func() { operator.node.Directory.SetNodeState(request, done) })
	}))
	require.True(scenario.t, scenario.waitUntil(func() bool { return operator.node.Directory.GetNode(spare.id).IsErased }, time.Minute))
	return spare
}

// requireRefusedMove executes a delayed move order on a leader that does not know of the decommission.
func (scenario *scenario) requireRefusedMove(spare *machine) {
	put := scenario.makePut(1)
	require.Nil(scenario.t, scenario.tryWrite(put))
	generation := scenario.findShard(firstShard).descriptor.Generation
	scenario.startMove()
	scenario.runFor(5 * time.Second)
	require.Zero(scenario.t, spare.node.Store.GetStats().InstalledSnapshots)
	require.Zero(scenario.t, spare.countValue(put.Mutations[0].Value))
	descriptor := scenario.findShard(firstShard).descriptor
	require.Equal(scenario.t, generation+2, descriptor.Generation, "the learner was not added and removed")
	require.Nil(scenario.t, descriptor.FindReplica(spare.id))
}

func TestDecommissionedNodeRefusesADelayedMove(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) { scenario.requireRefusedMove(scenario.decommissionSpare()) })
}

func TestDecommissionedNodeRefusesAMoveOnAnOldDisk(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		oldDisk := scenario.machines[founderCount].disk.Clone()
		spare := scenario.decommissionSpare()
		spare.kill(time.Millisecond)
		spare.disk, scenario.damaged[spare.id] = oldDisk, true
		scenario.requireRefusedMove(spare)
	})
}
