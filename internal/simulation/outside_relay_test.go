package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
)

func configureThreeVotersOnSevenMachines(parameters *parameters) {
	parameters.machineCount, parameters.replicationFactor, parameters.shardCount = 7, 3, 2
}

// assignVoters moves shard id to the machines with the given indexes, and makes the first of them its leader.
func (scenario *scenario) assignVoters(id identity.ShardID, machineIndexes ...int) {
	for _, index := range machineIndexes {
		target, descriptor := scenario.machines[index], scenario.findShard(id).descriptor
		if descriptor.FindReplica(target.id) != nil {
			continue
		}
		replacedID := descriptor.Replicas[slices.IndexFunc(descriptor.Replicas, func(member *pb.ReplicaDescriptor) bool {
			return !slices.Contains(machineIndexes, slices.Index(scenario.machines, scenario.findMachine(member.GetNode())))
		})].GetNode()
		request := &pb.MoveReplicaRequest{ShardId: uint64(id), FromNodeId: uint32(replacedID), ToNodeId: uint32(target.id)}
		scenario.requireSuccess("a move", func(done func(*pb.Error)) {
			scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.MoveReplica(request, done) })
		})
		require.True(scenario.t, scenario.waitUntil(func() bool {
			return scenario.findShard(id).descriptor.FindReplica(replacedID) == nil && scenario.findProblem() == nil
		}, time.Minute), "move of shard %d from node %d to %d: %v", id, replacedID, target.id, scenario.failure)
		scenario.runFor(5 * time.Second)
	}
	scenario.transferLeader(id, scenario.machines[machineIndexes[0]])
}

// startWithCutOffHomeLeader returns a cluster in which the first shard's leader, machine 0, reaches no other voter of the second shard.
func startWithCutOffHomeLeader(t *testing.T, secondShardIndexes ...int) *scenario {
	scenario := startScenario(t, 1, configureThreeVotersOnSevenMachines)
	scenario.assignVoters(identity.DirectoryShardID, 1, 2, 6)
	scenario.assignVoters(firstShard, 0, 1, 2)
	scenario.assignVoters(firstShard+1, secondShardIndexes...)
	require.Nil(t, scenario.serveWrite(scenario.machines[0], scenario.makePuts(1, 9)).Error)
	for _, index := range secondShardIndexes {
		if index != 0 {
			scenario.cutLink(scenario.machines[0], scenario.machines[index])
		}
	}
	scenario.runFor(5 * time.Second)
	return scenario
}

// commitsOnFirstMachine reports whether one of three calls succeeds within 10 s. The last failure must contain expectedText.
func (scenario *scenario) commitsOnFirstMachine(makeWrite func() *pb.WriteRequest, expectedText string) bool {
	var failure *pb.Error
	for range 3 {
		write := makeWrite()
		write.HomePosition = 1
		call := scenario.startCall(scenario.machines[0], &pb.Request{Write: write})
		isAnswered := scenario.endsWithin(call, 10*time.Second)
		if failure = call.response.GetError(); isAnswered && failure == nil {
			return true
		}
	}
	_ = scenario.requireNoOtherFailure(failure, expectedText)
	return false
}

func TestVoterThatIsCutOffFromTheOtherVotersUsesARelay(t *testing.T) {
	t.Parallel()
	commitsPuts := func(scenario *scenario) bool {
		return scenario.commitsOnFirstMachine(func() *pb.WriteRequest { return scenario.makePuts(1, 9) }, "aborted")
	}
	require.True(t, commitsPuts(startWithCutOffHomeLeader(t, 3, 4, 5)))
	assert.True(t, commitsPuts(startWithCutOffHomeLeader(t, 3, 4, 0)))
}

func TestSizeCheckOfAPurgeUsesARelay(t *testing.T) {
	t.Parallel()
	scenario := startWithCutOffHomeLeader(t, 3, 4, 5)
	cutoff := scenario.servePut(scenario.machines[1], 1)
	commitsPurge := func(allowsLarge bool) bool {
		return scenario.commitsOnFirstMachine(func() *pb.WriteRequest {
			write := scenario.makePurge("", 1, 9)
			write.Cutoff, write.Purge.AllowLarge = cutoff, allowsLarge
			return write
		}, "measure the purge")
	}
	require.True(t, commitsPurge(true))
	assert.True(t, commitsPurge(false))
}
