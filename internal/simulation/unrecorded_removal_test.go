package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// stepUntil runs the scenario in steps that are shorter than a message's latency.
func (scenario *scenario) stepUntil(condition func() bool, description string) {
	for deadline := scenario.getTime() + time.Minute; !condition(); scenario.runFor(100 * time.Microsecond) {
		require.Less(scenario.t, scenario.getTime(), deadline, "timeout: %s", description)
	}
}

func addDirectoryAndSpareMachines(parameters *parameters) {
	parameters.machineCount = 2*founderCount + 1
}

// forgetUnrecordedRemoval completes a move while the shard cannot reach the directory. The former voter, target, then loses
// its manifest, and reaches only the directory and a voter that missed the move. reconnect joins the shard and the directory.
func (scenario *scenario) forgetUnrecordedRemoval() (target *machine, removedID identity.ReplicaID, reconnect func()) {
	machines := scenario.machines
	directoryVoters, spare := machines[founderCount:2*founderCount], machines[2*founderCount]
	scenario.moveAllReplicas(identity.DirectoryShardID)
	setBlocked := func(first, second []*machine, isBlocked bool) {
		for _, from := range first {
			for _, to := range second {
				scenario.world.SetBlocked(from.id, to.id, isBlocked && from != to)
				scenario.world.SetBlocked(to.id, from.id, isBlocked && from != to)
			}
		}
	}
	target = machines[1]
	stale, members := machines[:1], append(slices.Clone(machines[2:founderCount]), spare)
	removedID = target.node.Store.GetRoute(firstShard).Shard.FindReplica(target.id).GetReplicaID()
	setBlocked(stale, machines, true)
	scenario.runFor(3 * time.Second)

	gateway := directoryVoters[0].node
	request := &pb.MoveReplicaRequest{ShardId: uint64(firstShard), FromNodeId: uint32(target.id), ToNodeId: uint32(spare.id)}
	gateway.Loop.Post(func() { gateway.Directory.MoveReplica(request, func(*pb.Error) {}) })
	scenario.stepUntil(func() bool { return spare.node.Store.GetRoute(firstShard) != nil }, "the learner receives its snapshot")
	setBlocked(append(members, target), directoryVoters, true)
	scenario.stepUntil(func() bool { return target.node.Store.GetRoute(firstShard) == nil }, "the move removes the replica")
	scenario.runFor(time.Second)

	target.loseManifest()
	setBlocked([]*machine{target}, members, true)
	setBlocked([]*machine{target}, slices.Concat(stale, directoryVoters), false)
	scenario.stepUntil(func() bool { return target.node != nil }, "the node restarts")
	return target, removedID, func() { setBlocked(members, directoryVoters, false) }
}

func TestReplicaWithUnrecordedRemovalStaysUnverifiedUntilItIsErased(t *testing.T) {
	runScenario(t, addDirectoryAndSpareMachines, func(scenario *scenario) {
		target, removedID, reconnect := scenario.forgetUnrecordedRemoval()
		hasReplica := func() bool {
			target.checkRemovedReplica(firstShard, removedID)
			return target.node.Store.GetRoute(firstShard) != nil
		}
		scenario.stepUntil(hasReplica, "the stale voter's snapshot creates the replica")
		for range 250 {
			require.True(scenario.t, hasReplica())
			scenario.runFor(20 * time.Millisecond)
		}
		reconnect()
		scenario.stepUntil(func() bool { return !hasReplica() }, "the directory's record erases the replica")
	})
}

// The store cannot act on a descriptor while it installs the shard's snapshot, so it must consult the catalog afterwards.
func TestRemovalRecordedDuringAnInstallationErasesTheReplica(t *testing.T) {
	runScenario(t, addDirectoryAndSpareMachines, func(scenario *scenario) {
		target, _, reconnect := scenario.forgetUnrecordedRemoval()
		store, current := target.node.Store, scenario.machines[2*founderCount].node.Store.GetRoute(firstShard).Shard
		isInstalled := false
		store.SetDescriptorLookup(func(id identity.ShardID) *pb.ShardDescriptor {
			if isInstalled = isInstalled || store.GetRoute(firstShard) != nil; isInstalled && id == firstShard {
				return current
			}
			return nil
		})
		scenario.stepUntil(func() bool {
			require.Nil(scenario.t, store.GetRoute(firstShard), "node %d runs its removed replica", target.id)
			return store.GetStats().RemovedReplicas > 0
		}, "the installed replica is erased")
		reconnect()
	})
}
