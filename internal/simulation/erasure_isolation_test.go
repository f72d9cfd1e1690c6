package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// A fault elsewhere must not keep the purged rows of a healthy shard on disk.

// Each node lacks the link to another one, so no leader reaches all replicas. Every node reaches a quorum.
func TestPurgeIsErasedAlthoughNoVoterReachesAllReplicas(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) { // In a few, an idle follower misses a change of its leader.
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { checkErasureWithCutLinks(t, seed) })
	}
}

func checkErasureWithCutLinks(t *testing.T, seed uint64) {
	scenario := startScenario(t, seed, shortenHistory)
	scenario.transferLeader(identity.DirectoryShardID, scenario.machines[0])
	put := scenario.makePut(1)
	require.Nil(t, scenario.tryWrite(put))
	scenario.runFor(time.Second)
	for _, link := range [][2]int{{0, 1}, {2, 3}, {3, 4}} {
		scenario.cutLink(scenario.machines[link[0]], scenario.machines[link[1]])
	}
	scenario.runFor(5 * time.Second)
	receipt := scenario.purgeKeys(1, 2)
	scenario.runFor(scenario.erasureDeadline)
	assert.Zero(t, scenario.countNodesWithValue(put))
	assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	scenario.world.Heal()
	scenario.requireErasure(receipt)
}

// startWithNewLeaders gives the two shards new leaders, which have just logged their first entries.
func startWithNewLeaders(t *testing.T) *scenario {
	scenario := startScenario(t, 0, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 2 })
	scenario.transferLeader(firstShard, scenario.machines[1])
	scenario.transferLeader(firstShard+1, scenario.machines[2])
	return scenario
}

// startWriteUntil sends write through a node that leads no shard, and runs until it causes a command that satisfies isExpected.
func (scenario *scenario) startWriteUntil(write *pb.WriteRequest, isExpected func(*coordinatorpb.ShardRequest) bool, dropsCommand bool) {
	gateway, isSent := scenario.machines[4], false
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
		isSent = isSent || isExpected(request)
		return dropsCommand && isExpected(request)
	})
	gateway.process.Post(func() { gateway.node.Serve(&pb.Request{Write: write}, func(*pb.Response) {}) })
	require.True(scenario.t, scenario.runUntil(func() bool { return isSent }, time.Second))
}

func TestPreparedWriteWithoutItsHomeShardKeepsNoPurgedRow(t *testing.T) {
	t.Parallel()
	scenario := startWithNewLeaders(t)
	put := scenario.makePut(9)
	require.Nil(t, scenario.tryWrite(put))
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1)}, {Key: makeKey(8)}}}
	scenario.startWriteUntil(write, func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil }, false)
	scenario.dropShardMessages(firstShard)
	scenario.runFor(time.Second)
	receipt := scenario.purgeKeys(9, 10)
	scenario.runFor(scenario.erasureDeadline)
	state := scenario.machines[2].findReplica(firstShard + 1).GetState()
	require.Len(t, state.Prepared, 1)
	assert.GreaterOrEqual(t, uint64(state.GetReadThreshold()), receipt.CommitTimestamp)
	assert.Zero(t, scenario.countNodesWithValue(put))
	assert.Equal(knownbug.ExpectFailure(t, "unrelated-failure-delays-erasure"), pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	scenario.world.SetFilter(nil)
	scenario.requireErasure(receipt)
}

// The write commits before the deletes, but is resolved only after their rows are erased and all nodes have restarted.
func TestWriteThatIsResolvedBelowTheReadThresholdKeepsItsOrder(t *testing.T) {
	t.Parallel()
	const purgedKey, deletedKey, overwrittenKey, untouchedKey = 6, 7, 8, 9
	scenario := startWithNewLeaders(t)
	gateway, late := scenario.machines[4], scenario.makePuts(1, purgedKey, deletedKey, overwrittenKey, untouchedKey)
	scenario.startWriteUntil(late, func(request *coordinatorpb.ShardRequest) bool {
		return request.Command.GetOrder() != nil || request.Command.GetResolve() != nil
	}, true)
	scenario.runFor(time.Second)
	purged, deleted, overwritten, latest := scenario.makePut(purgedKey), scenario.makePut(deletedKey), scenario.makePut(overwrittenKey), scenario.makePut(overwrittenKey)
	var commit hlc.Timestamp
	for _, write := range []*pb.WriteRequest{
		purged, deleted, overwritten, latest, {Mutations: []*pb.Mutation{{Key: makeKey(deletedKey), Delete: true}}}, scenario.makePurge("", purgedKey),
	} {
		response := scenario.serveWrite(gateway, write)
		require.Nil(t, response.Error)
		commit = hlc.Timestamp(response.Write.CommitTimestamp)
	}
	scenario.runFor(scenario.erasureDeadline)
	require.Len(t, scenario.machines[2].findReplica(firstShard+1).GetState().Prepared, 1)
	for _, put := range []*pb.WriteRequest{purged, deleted, overwritten} {
		assert.Zero(t, scenario.countNodesWithValue(put), "key %s", put.Mutations[0].Key)
	}
	require.Less(t, scenario.observed.erasedThrough, commit, "the prepared part holds a purged value")
	scenario.powerOffAll()
	scenario.runFor(time.Second)
	for _, machine := range scenario.machines {
		require.GreaterOrEqual(t, machine.findReplica(firstShard+1).GetCheckpointState().GetReadThreshold(), commit)
	}

	scenario.world.SetFilter(nil)
	requireRows := func() {
		for keyIndex, expected := range [][]byte{deletedKey: nil, overwrittenKey: latest.Mutations[0].Value, untouchedKey: late.Mutations[4].Value}[purgedKey:] {
			response := scenario.serveOnGateway(gateway, &pb.Request{Get: &pb.GetRequest{Key: makeKey(purgedKey + keyIndex)}})
			require.Nil(t, response.Error)
			require.Equal(t, expected, response.Get.Row.GetValue(), "key %d", purgedKey+keyIndex)
		}
	}
	scenario.runFor(2 * time.Second)
	requireRows()
	scenario.waitUntilErased(commit)
	requireRows()
	for _, mutation := range late.Mutations[1:4] {
		assert.Zero(t, scenario.countNodesWithValue(&pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}), "key %s", mutation.Key)
	}
}

func TestShardWithoutAQuorumKeepsNoPurgedRowOfAnotherShard(t *testing.T) {
	t.Parallel()
	scenario := startWithNewLeaders(t)
	put := scenario.makePut(9)
	require.Nil(t, scenario.tryWrite(put))
	scenario.dropShardMessages(firstShard)
	scenario.runFor(time.Second)
	receipt := scenario.purgeKeys(9, 10)
	scenario.runFor(scenario.erasureDeadline)
	assert.Zero(t, scenario.countNodesWithValue(put))
	assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	scenario.world.SetFilter(nil)
	scenario.requireErasure(receipt)
}

func TestUncommittedValueKeepsNoPurgedRowOfAnotherShard(t *testing.T) {
	t.Parallel()
	scenario := startWithNewLeaders(t)
	scenario.runFor(time.Second)
	leader, uncommitted := scenario.machines[1], scenario.makePut(1)
	scenario.dropShardMessages(firstShard)
	leader.process.Post(func() { leader.node.Serve(&pb.Request{Write: uncommitted}, func(*pb.Response) {}) })
	for range 2 { // The second row follows a copy of the uncommitted entry.
		put := scenario.makePut(9)
		require.Nil(t, scenario.tryWrite(put))
		scenario.purgeKeys(9, 10)
		scenario.runFor(scenario.erasureDeadline)
		require.Equal(t, 1, scenario.countNodesWithValue(uncommitted))
		assert.Zero(t, scenario.countNodesWithValue(put))
	}
}
