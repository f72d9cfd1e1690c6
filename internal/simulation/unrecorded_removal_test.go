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
		require.NoError(scenario.t, scenario.failure) // Virtual time stops at a failure.
		require.Less(scenario.t, scenario.getTime(), deadline, "timeout: %s", description)
	}
}

func (scenario *scenario) setLinksBlocked(first, second []*machine, isBlocked bool) {
	for _, from := range first {
		for _, to := range second {
			scenario.world.SetBlocked(from.id, to.id, isBlocked && from != to)
			scenario.world.SetBlocked(to.id, from.id, isBlocked && from != to)
		}
	}
}

func addDirectoryAndSpareMachines(parameters *parameters) {
	parameters.machineCount = 2*founderCount + 1
}

// startMoveToSpare moves target's replica of the first shard to the spare machine, and returns once the learner exists.
func (scenario *scenario) startMoveToSpare(target *machine) {
	gateway, spare := scenario.machines[founderCount].node, scenario.machines[2*founderCount]
	request := &pb.MoveReplicaRequest{ShardId: uint64(firstShard), FromNodeId: uint32(target.id), ToNodeId: uint32(spare.id)}
	gateway.Loop.Post(func() { gateway.Directory.MoveReplica(request, func(*pb.Error) {}) })
	scenario.stepUntil(func() bool { return spare.node.Store.GetRoute(firstShard) != nil }, "the learner receives its snapshot")
}

// forgetUnrecordedRemoval completes a move while the shard cannot reach the directory. The former voter, target, then loses
// its manifest, and reaches only the directory and a voter that missed the move. reconnect joins the shard and the directory.
func (scenario *scenario) forgetUnrecordedRemoval() (target *machine, removedID identity.ReplicaID, reconnect func()) {
	machines := scenario.machines
	directoryVoters, spare := machines[founderCount:2*founderCount], machines[2*founderCount]
	scenario.moveAllReplicas(identity.DirectoryShardID)
	target = machines[1]
	stale, members := machines[:1], append(slices.Clone(machines[2:founderCount]), spare)
	removedID = target.node.Store.GetRoute(firstShard).Shard.FindReplica(target.id).GetReplicaID()
	scenario.setLinksBlocked(stale, machines, true)
	scenario.runFor(3 * time.Second)

	scenario.startMoveToSpare(target)
	scenario.setLinksBlocked(append(members, target), directoryVoters, true)
	scenario.stepUntil(func() bool { return target.node.Store.GetRoute(firstShard) == nil }, "the move removes the replica")
	scenario.runFor(time.Second)

	target.loseManifest()
	scenario.setLinksBlocked([]*machine{target}, members, true)
	scenario.setLinksBlocked([]*machine{target}, slices.Concat(stale, directoryVoters), false)
	scenario.stepUntil(func() bool { return target.node != nil }, "the node restarts")
	return target, removedID, func() { scenario.setLinksBlocked(members, directoryVoters, false) }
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

// isolateFormerVoters lets two voters miss a move, the removed voter lose its manifest, and a fourth voter restart on an old disk:
// two damaged disks. It returns those four in that order, which reach only each other and the directory, and the fifth former voter.
func (scenario *scenario) isolateFormerVoters() (former []*machine, fifth *machine, removedID identity.ReplicaID) {
	machines := scenario.machines
	directoryVoters, spare := machines[founderCount:2*founderCount], machines[2*founderCount]
	scenario.moveAllReplicas(identity.DirectoryShardID)
	scenario.putKey(1, 3)
	voters := scenario.listVoters()
	stale, target, restored := voters[:2], voters[2], voters[3] // stale includes the leader.
	members := []*machine{restored, voters[4], spare}
	removedID = target.node.Store.GetRoute(firstShard).Shard.FindReplica(target.id).GetReplicaID()
	oldDisk := restored.copyDisk()
	scenario.setLinksBlocked(stale, machines, true)
	scenario.runFor(5 * time.Second)
	scenario.startMoveToSpare(target)
	scenario.setLinksBlocked(append(members, target), directoryVoters, true)
	scenario.stepUntil(func() bool { return target.node.Store.GetRoute(firstShard) == nil }, "the move removes the replica")
	scenario.runFor(time.Second)

	target.loseManifest()
	restored.powerOff(time.Millisecond)
	restored.disk, restored.isRolledBack = oldDisk, true
	former = slices.Concat(stale, []*machine{target, restored})
	scenario.setLinksBlocked(former, machines, true)
	scenario.setLinksBlocked(former, slices.Concat(former, directoryVoters), false)
	scenario.stepUntil(func() bool {
		return target.node != nil && restored.node != nil && target.node.Store.GetRoute(firstShard) != nil
	}, "the replica is recreated")
	return former, voters[4], removedID
}

// With all five former voters present, the fifth's disk knows the move. The removed voter learns nothing from the directory.
func TestFifthFormerVoterCompletesNoSecondGroup(t *testing.T) {
	runScenario(t, addDirectoryAndSpareMachines, func(scenario *scenario) {
		former, fifth, removedID := scenario.isolateFormerVoters()
		target, voters := former[2], append(slices.Clone(former), fifth)
		scenario.setLinksBlocked(voters, scenario.machines, true)
		scenario.setLinksBlocked(voters, voters, false)
		for _, voter := range voters {
			voter.powerOff(time.Millisecond)
		}
		for range 1500 {
			scenario.runFor(20 * time.Millisecond)
			require.NoError(scenario.t, scenario.failure)
			for _, info := range scenario.findShard(firstShard).infos {
				require.False(scenario.t, info.IsLeader && info.Descriptor.FindReplica(target.id).GetReplicaID() == removedID, "the former voters have a leader")
			}
		}
		require.Nil(scenario.t, target.node.Store.GetRoute(firstShard), "node %d keeps its removed replica", target.id)
	})
}

func TestFormerVotersFormNoSecondGroup(t *testing.T) {
	runScenario(t, addDirectoryAndSpareMachines, func(scenario *scenario) {
		former, _, removedID := scenario.isolateFormerVoters()
		stale, target := former[:2], former[2]
		for step := range 1500 {
			if step == 750 { // No voter is Current afterwards, so only a recovery election remains.
				stale[0].powerOff(time.Millisecond)
				stale[1].powerOff(time.Millisecond)
			}
			scenario.runFor(20 * time.Millisecond)
			target.checkRemovedReplica(firstShard, removedID)
			require.NoError(scenario.t, scenario.failure)
			require.NotNil(scenario.t, target.node.Store.GetRoute(firstShard))
			for _, voter := range former {
				if voter.node == nil {
					continue
				}
				for _, running := range voter.node.Store.AppendReplicas(nil) {
					require.False(scenario.t, running.GetShardID() == firstShard && running.GetStatus().IsLeader, "node %d leads", voter.id)
				}
			}
		}
	})
}

// The directory records the removal 3 s before the node restarts, so the replica must never exist again.
func TestReplicaWithRecordedRemovalIsNeverRecreated(t *testing.T) {
	runScenario(t, addDirectoryAndSpareMachines, func(scenario *scenario) {
		machines := scenario.machines
		directoryVoters := machines[founderCount : 2*founderCount]
		scenario.moveAllReplicas(identity.DirectoryShardID)
		target, stale := machines[1], machines[:1]
		removedID := target.node.Store.GetRoute(firstShard).Shard.FindReplica(target.id).GetReplicaID()
		scenario.setLinksBlocked(stale, machines, true)
		scenario.runFor(3 * time.Second)
		scenario.startMoveToSpare(target)
		scenario.setLinksBlocked([]*machine{target}, directoryVoters, true)
		scenario.stepUntil(func() bool { return target.node.Store.GetRoute(firstShard) == nil }, "the move removes the replica")
		scenario.setLinksBlocked([]*machine{target}, machines, true)
		scenario.runFor(3 * time.Second)
		require.Nil(scenario.t, directoryVoters[0].node.Directory.GetConfirmedDescriptor(firstShard).FindReplica(target.id))
		target.loseManifest()
		scenario.setLinksBlocked([]*machine{target}, stale, false)
		for range 250 {
			if scenario.runFor(20 * time.Millisecond); target.node != nil {
				target.checkRemovedReplica(firstShard, removedID)
				require.NoError(scenario.t, scenario.failure)
				require.Nil(scenario.t, target.node.Store.GetRoute(firstShard), "node %d has its removed replica again", target.id)
			}
		}
	})
}
