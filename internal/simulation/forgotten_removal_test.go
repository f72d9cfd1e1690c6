package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// moveAllReplicas moves the shard from the founders to the next five machines, the last founder first.
func (scenario *scenario) moveAllReplicas(id identity.ShardID) {
	gateway := scenario.machines[founderCount].node
	for index, from := range slices.Backward(scenario.machines[:founderCount]) {
		request := &pb.MoveReplicaRequest{ShardId: uint64(id), FromNodeId: uint32(from.id), ToNodeId: uint32(scenario.machines[founderCount+index].id)}
		deadline := scenario.getTime() + time.Minute
		for gateway.Directory.GetRoute(id).Shard.FindReplica(from.id) != nil {
			require.Less(scenario.t, scenario.getTime(), deadline, "shard %d does not leave node %d", id, from.id)
			gateway.Loop.Post(func() { gateway.Directory.MoveReplica(request, func(*pb.Error) {}) })
			scenario.runFor(time.Second)
		}
	}
	scenario.runFor(3 * time.Second)
}

// Two voters miss the move of every replica. A third loses its manifest, and with it the record of its removal, and is repaired.
// When the other two return to old disks, the third decides whether the former voters are complete.
func checkRepairedNodeRefusesRemovedReplica(scenario *scenario, id identity.ShardID, restartsAfterRepair bool) {
	repaired, restored, lagging := scenario.machines[0], scenario.machines[1:3], scenario.machines[3:founderCount]
	for _, machine := range slices.Concat(restored, lagging) {
		machine.backup = machine.copyDisk()
	}
	for _, machine := range lagging {
		machine.kill(forever)
	}
	scenario.moveAllReplicas(identity.DirectoryShardID)
	scenario.moveAllReplicas(firstShard)
	repaired.loseManifest()
	scenario.runFor(10 * time.Second)

	for _, from := range scenario.machines {
		for _, to := range scenario.machines {
			isCut := func(former, present *machine) bool {
				return former.index < founderCount && present.index >= founderCount && (former != repaired || restartsAfterRepair)
			}
			scenario.world.SetBlocked(from.id, to.id, isCut(from, to) || isCut(to, from))
		}
	}
	if restartsAfterRepair {
		repaired.kill(time.Millisecond)
	}
	for _, machine := range slices.Concat(restored, lagging) {
		machine.powerOff(time.Millisecond)
		machine.disk, machine.isRolledBack = machine.backup, true
	}
	scenario.runFor(100 * time.Millisecond)
	hasReplica := func() bool { return repaired.node.Store.GetRoute(id) != nil }
	scenario.runUntil(hasReplica, 10*time.Second)
	require.False(scenario.t, hasReplica(), "node %d has its removed replica of shard %d again", repaired.id, id)
}

func TestRepairedNodeRefusesItsRemovedReplica(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.machineCount = 2 * founderCount }, func(scenario *scenario) {
		checkRepairedNodeRefusesRemovedReplica(scenario, firstShard, false)
	})
}

func TestRepairedNodeRefusesItsRemovedDirectoryReplica(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.machineCount = 2 * founderCount }, func(scenario *scenario) {
		checkRepairedNodeRefusesRemovedReplica(scenario, identity.DirectoryShardID, true)
	})
}
