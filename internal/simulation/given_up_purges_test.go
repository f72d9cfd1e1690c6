package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// runGivenUpPurgeScenario moves the shard of the key lostIndex to five other nodes than the directory's. The function
// that script gets runs operations, and then recovers that shard without them. keptIndex is a key of the other shard.
func runGivenUpPurgeScenario(t *testing.T, script func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(operations func())),
	configure ...func(*parameters),
) {
	t.Parallel()
	for _, indexes := range [][2]int{{1, 8}, {8, 1}} {
		t.Run(fmt.Sprint("key ", indexes[0]), func(t *testing.T) {
			scenario := startScenario(t, 1, func(parameters *parameters) {
				parameters.machineCount, parameters.shardCount, parameters.givesUpEntries = 2*founderCount, 2, true
				for _, apply := range configure {
					apply(parameters)
				}
			})
			gateway, others := scenario.machines[0], scenario.machines[founderCount:]
			getShard := func() *pb.ShardDescriptor { return gateway.node.Routes.Find(makeKey(indexes[0])).Shard }
			for index, target := range others {
				scenario.moveReplica(getShard().Id, scenario.machines[index].id, target.id)
				require.True(t, scenario.waitUntil(func() bool { return getShard().FindReplica(scenario.machines[index].id) == nil }, time.Minute))
				scenario.runFor(time.Second)
			}
			script(scenario, gateway, indexes[0], indexes[1], func(operations func()) {
				scenario.runFor(time.Second)
				scenario.giveUp(func() { operations(); scenario.runFor(time.Second) }, others[:2], others[2:])
			})
			require.NoError(t, scenario.failure)
		})
	}
}

func (scenario *scenario) servePurge(gateway *machine, write *pb.WriteRequest) *pb.WriteResponse {
	response := scenario.serveWrite(gateway, write)
	require.Nil(scenario.t, response.Error)
	return response.Write
}

func (scenario *scenario) getPurgeState(gateway *machine, purgeID string) pb.PurgeState {
	scenario.runFor(time.Second)
	catalog := scenario.newCatalogOn(gateway)
	receipt, err := catalog.FindByID(scenario.t.Context(), purgeID)
	require.NoError(scenario.t, err)
	progress, failure := scenario.getErasureProgress(gateway)
	require.Nil(scenario.t, failure)
	require.NoError(scenario.t, catalog.DescribeErasure(scenario.t.Context(), progress, receipt))
	return receipt.State
}

func TestRerunRepeatsAPurgeWhoseResolutionWasGivenUp(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		t, others := scenario.t, scenario.machines[founderCount:]
		if lostIndex < keptIndex {
			t.Skip("the lost shard is the home shard, whose decision is given up too")
		}
		scenario.servePut(gateway, lostIndex)
		lostID := gateway.node.Routes.Find(makeKey(lostIndex)).Shard.GetShardID()
		var first *pb.Response
		write := scenario.makePurge("job", 1, 8)
		gateway.process.Post(func() {
			scenario.serveWithSteps(gateway.node, write, func(response *pb.Response) { first = response })
		})
		isPrepared := func(voter *machine) bool { return len(voter.findReplica(lostID).GetState().Prepared) > 0 }
		require.True(t, scenario.runUntil(func() bool { return slices.ContainsFunc(others, isPrepared) }, time.Second))
		resume := scenario.dropChannel(transport.ChannelRPC, scenario.machines[:founderCount], others)
		scenario.runFor(50 * time.Millisecond)
		scenario.servePut(others[0], lostIndex+1) // The kept log ends above the purge's commit.
		scenario.runFor(50 * time.Millisecond)
		giveUp(func() {
			resume()
			scenario.requireCondition(func() bool { return first != nil })
			require.Nil(t, first.Error)
		})
		scenario.runFor(20 * time.Second)
		require.True(t, scenario.hasRow(gateway, lostIndex))
		rerun := scenario.servePurge(gateway, scenario.makePurge("job", 1, 8))
		require.False(t, scenario.hasRow(gateway, lostIndex))
		require.False(t, rerun.AlreadyRun)
		require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, scenario.getPurgeState(gateway, first.Write.PurgeId))
	})
}

func TestRerunRepeatsAPurgeThatARecoveryGaveUp(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		t := scenario.t
		keyIndexes := map[string][]int{"one shard": {lostIndex}, "two shards": {min(lostIndex, keptIndex) + 1, max(lostIndex, keptIndex) + 1}}
		names, results := []string{"one shard", "two shards"}, map[string]*pb.WriteResponse{}
		earlier := scenario.servePurge(gateway, scenario.makePurge("earlier", lostIndex, keptIndex))
		scenario.servePut(gateway, lostIndex)
		scenario.servePut(gateway, lostIndex+1)
		var elsewhere *pb.WriteResponse
		giveUp(func() {
			for _, name := range names {
				results[name] = scenario.servePurge(gateway, scenario.makePurge(name, keyIndexes[name]...))
			}
			elsewhere = scenario.servePurge(gateway, scenario.makePurge("elsewhere", keptIndex))
		})
		scenario.servePut(gateway, keptIndex+1)
		for offset, name := range names {
			first := results[name]
			require.True(t, scenario.hasRow(gateway, lostIndex+offset))
			preview, failure := scenario.previewPurge(gateway, makeRerun(scenario, name, keyIndexes[name]...))
			require.Nil(t, failure)
			require.Empty(t, preview.EarlierPurgeId)
			rerun := scenario.servePurge(gateway, scenario.makePurge(name, keyIndexes[name]...))
			require.False(t, scenario.hasRow(gateway, lostIndex+offset))
			require.False(t, rerun.AlreadyRun)
			require.Equal(t, first.Cutoff, rerun.Cutoff)
			require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, scenario.getPurgeState(gateway, first.PurgeId))
			require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.getPurgeState(gateway, rerun.PurgeId))
			require.Equal(t, rerun.PurgeId, scenario.servePurge(gateway, scenario.makePurge(name, keyIndexes[name]...)).PurgeId)
		}
		require.True(t, scenario.hasRow(gateway, keptIndex+1))
		for _, kept := range []*pb.WriteResponse{earlier, elsewhere} {
			require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.getPurgeState(gateway, kept.PurgeId))
		}
		require.True(t, scenario.servePurge(gateway, scenario.makePurge("earlier", lostIndex, keptIndex)).AlreadyRun)
	})
}

func makeRerun(scenario *scenario, name string, keyIndexes ...int) *pb.WriteRequest {
	write := scenario.makePurge(name, keyIndexes...)
	write.Purge.RequiresClaim = true
	return write
}

func TestRerunOfAGivenUpPurgeWithASealOrAPutIsRefused(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		makeWrites := func() []*pb.WriteRequest {
			batch, sealing := scenario.makePurge("batch", lostIndex), scenario.makePurge("seal", lostIndex+1)
			batch.Mutations, sealing.Purge.Seal = []*pb.Mutation{{Key: makeKey(keptIndex)}}, true
			return []*pb.WriteRequest{batch, sealing}
		}
		giveUp(func() {
			for _, write := range makeWrites() {
				scenario.servePurge(gateway, write)
			}
		})
		for _, write := range makeWrites() {
			require.ErrorContains(scenario.t, scenario.serveWrite(gateway, write).Error, "a recovery may have given up")
		}
	})
}

func TestExpiryOfAGivenUpReceiptKeepsTheNameOfItsRerun(t *testing.T) {
	runShortHistoryScenario(t, func(scenario *scenario, gateway *machine) {
		t, holdTimestamp := scenario.t, scenario.servePut(gateway, 1)
		var givenUpKey string
		scenario.expireReceiptsUnderHold(gateway, holdTimestamp, func() {
			// Only this receipt is outside the hold, so only it expires.
			givenUp := &shardpb.Receipt{
				Id: &pb.RequestId{ClientId: 1, Sequence: 1}, Name: "job", Spans: scenario.makePurge("", 8).RangeDeletes,
				Cutoff: holdTimestamp, CommitTimestamp: scenario.servePut(gateway, 8),
			}
			encoded, err := givenUp.MarshalVT()
			require.NoError(t, err)
			givenUpKey = "purge/receipt/" + givenUp.GetPurgeID() + "/0000"
			_, err = scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(givenUpKey), Value: encoded}}}})
			require.NoError(t, err)
			scenario.servePurge(gateway, scenario.makePurge("job", 1))
		})
		require.Nil(t, scenario.getDirectoryRow(gateway, givenUpKey))
		require.False(t, slices.ContainsFunc([]receipt.NameRowKind{receipt.NameRow, receipt.ClaimRow}, func(kind receipt.NameRowKind) bool {
			return scenario.getDirectoryRow(gateway, string(kind.MakeKey("job"))) == nil
		}))
	})
}

func TestRerunRepeatsAGivenUpPurgeWhoseReceiptIsLost(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		t, keyIndexes := scenario.t, []int{min(lostIndex, keptIndex), max(lostIndex, keptIndex)}
		scenario.servePut(gateway, lostIndex)
		var first *pb.WriteResponse
		giveUp(func() { first = scenario.servePurge(gateway, scenario.makePurge("job", keyIndexes...)) })
		lostKeys := []string{string(receipt.MakePartKey(first.PurgeId + "/0000")), string(receipt.NameRow.MakeKey("job"))}
		for _, key := range lostKeys { // As a recovery of a system shard can.
			require.NotNil(t, scenario.getDirectoryRow(gateway, key))
			_, err := scenario.serveSystemRequest(gateway, &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key), Delete: true}}}})
			require.NoError(t, err)
		}
		scenario.servePut(gateway, keptIndex)
		require.True(t, scenario.hasRow(gateway, lostIndex))
		preview, failure := scenario.previewPurge(gateway, makeRerun(scenario, "job", keyIndexes...))
		require.Nil(t, failure)
		require.Empty(t, preview.EarlierPurgeId)
		rerun := scenario.servePurge(gateway, scenario.makePurge("job", keyIndexes...))
		require.False(t, rerun.AlreadyRun)
		require.Equal(t, first.Cutoff, rerun.Cutoff)
		// This can precede the publication of the new receipt.
		require.Equal(t, rerun.PurgeId, scenario.servePurge(gateway, scenario.makePurge("job", keyIndexes...)).PurgeId)
		require.False(t, scenario.hasRow(gateway, lostIndex))
		require.True(t, scenario.hasRow(gateway, keptIndex))
		require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.getPurgeState(gateway, rerun.PurgeId))
	})
}
