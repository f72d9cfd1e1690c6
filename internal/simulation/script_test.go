package simulation

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/transport"
)

// firstShard holds every key of a scenario that does not split.
const firstShard identity.ShardID = 2

// forever is a restart delay that outlasts every scenario.
const forever = time.Hour

// scenario is a cluster that a test drives step by step, with no random faults or load.
type scenario struct {
	*cluster
	t      *testing.T
	client *client
}

// allowRecovery also ends the operator with the test, because a parked coroutine keeps its cluster for good.
func (scenario *scenario) allowRecovery() {
	scenario.cluster.allowRecovery()
	scenario.t.Cleanup(func() {
		scenario.successor.stopOperator()
		scenario = nil // A finished test keeps this closure.
	})
}

// runScenario runs script on several seeds. configure may be nil.
func runScenario(t *testing.T, configure func(*parameters), script func(*scenario)) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { runScript(t, seed, configure, script) })
	}
}

func getScenarioParameters() parameters {
	return parameters{
		machineCount: founderCount, shardCount: 1, keyCount: 10, budgets: store.DivideMemory(64 << 20),
		historyDuration: longHistory, erasureDeadline: 6 * longHistory, repairDelay: time.Hour, clockResolution: 1,
	}
}

// startScenario returns a healthy cluster.
func startScenario(t *testing.T, seed uint64, configure func(*parameters)) *scenario {
	cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	if configure != nil {
		configure(&cluster.parameters)
	}
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	cluster.runFor(time.Second)
	return &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
}

// runScript runs script on a healthy cluster, followed by the usual recovery and checks.
func runScript(t *testing.T, seed uint64, configure func(*parameters), script func(*scenario)) {
	started := startScenario(t, seed, configure)
	script(started)
	cluster := started.cluster
	cluster.world.Heal()
	cluster.world.SetFilter(nil)
	cluster.endFaults()
	cluster.checkRecovery()
	require.NoError(t, cluster.finish().Err)
}

// waitForCall runs one call to its end, and returns its error.
func (scenario *scenario) waitForCall(start func(done func(*pb.Error))) (failure *pb.Error) {
	isDone := false
	start(func(result *pb.Error) { isDone, failure = true, result })
	scenario.runUntil(func() bool { return isDone }, time.Minute)
	require.NoError(scenario.t, scenario.failure)
	require.True(scenario.t, isDone)
	scenario.runFor(time.Nanosecond) // The next call starts strictly later.
	return failure
}

func (scenario *scenario) makePut(keyIndex int) *pb.WriteRequest {
	return &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(keyIndex), Value: scenario.drawValue()}}}
}

func (scenario *scenario) tryWrite(write *pb.WriteRequest) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runWrite(write, cutoffFromClient, done) })
}

func (scenario *scenario) putKey(keyIndex, count int) {
	for range count {
		require.Nil(scenario.t, scenario.tryWrite(scenario.makePut(keyIndex)))
	}
}

func (scenario *scenario) tryScan() *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runRead(newFullScan(0), done) })
}

func (scenario *scenario) findShard(id identity.ShardID) *shardReplicas {
	shards := scenario.listShards()
	return shards[slices.IndexFunc(shards, func(shard *shardReplicas) bool { return shard.descriptor.GetShardID() == id })]
}

// listVoters returns the machines of firstShard, its leader first.
func (scenario *scenario) listVoters() (voters []*machine) {
	shard := scenario.findShard(firstShard)
	for _, member := range shard.descriptor.Replicas {
		if voter := scenario.findMachine(member.GetNode()); shard.infos[voter.id].IsLeader {
			voters = slices.Insert(voters, 0, voter)
		} else {
			voters = append(voters, voter)
		}
	}
	return voters
}

func (scenario *scenario) isolateMachines(isolated ...*machine) {
	for _, from := range scenario.machines {
		for _, to := range scenario.machines {
			scenario.world.SetBlocked(from.id, to.id, slices.Contains(isolated, from) != slices.Contains(isolated, to))
		}
	}
}

func (scenario *scenario) dropShardMessages(id identity.ShardID) {
	scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel != transport.ChannelReplica {
			return true
		}
		message, err := replica.DecodeMessage(payload)
		return err != nil || message.Shard != id
	})
}

func (scenario *scenario) powerOffAll() {
	for _, machine := range scenario.machines {
		machine.powerOff(time.Millisecond)
	}
}

// startMove replaces a follower of firstShard with the sixth node, and returns that follower.
func (scenario *scenario) startMove() *machine {
	voters := scenario.listVoters()
	leader, shard := voters[0].node, scenario.findShard(firstShard).descriptor
	leader.Loop.Post(func() {
		leader.Store.AddReplica(firstShard, shard.Generation, scenario.machines[founderCount].id, shard.FindReplica(voters[1].id).GetReplicaID(),
			func(failure *pb.Error) { require.Nil(scenario.t, failure) })
	})
	return voters[1]
}

func addSixthMachine(parameters *parameters) { parameters.machineCount++ }
