package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The home shard's timestamps are far ahead of the others', and the last participant learns of the commit late.
func TestDeleteRemovesBatchThatWasAlreadyRead(t *testing.T) {
	const homeKey, middleKey, lastKey, lastShard = 0, 5, 9, firstShard + 2
	cases := map[string]struct {
		keyIndexes []int
		readKey    int
	}{
		"home shard of two":   {[]int{homeKey, lastKey}, homeKey},
		"home shard of three": {[]int{homeKey, middleKey, lastKey}, homeKey},
		"other participant":   {[]int{homeKey, middleKey, lastKey}, middleKey},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(parameters *parameters) { parameters.shardCount = 3 }, func(scenario *scenario) {
				for index := range 3 {
					scenario.transferLeader(firstShard+identity.ShardID(index), scenario.machines[index])
				}
				scenario.advanceShard(makeKey(homeKey), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
				scenario.runFor(time.Second)
				scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
					return request.ShardId == uint64(lastShard) && (request.Command.GetOrder() != nil || request.Command.GetResolve() != nil)
				})
				scenario.world.Schedule(2*time.Second, func() { scenario.world.SetFilter(nil) })
				scenario.client = scenario.newClient(true, 20*time.Second)
				batch, home := new(pb.WriteRequest), scenario.machines[0].node.Coordinator
				for _, index := range testCase.keyIndexes {
					batch.Mutations = append(batch.Mutations, scenario.makePut(index).Mutations...)
				}
				scenario.client.runWrite(batch, cutoffFromClient, func(*pb.Error) {})
				require.True(scenario.t, scenario.runUntil(func() bool { return home.GetStats().CommitCount > 0 }, time.Second))
				readRows := func(keyIndex int) []checker.Row {
					require.Nil(scenario.t, scenario.tryGet(keyIndex, 0))
					return scenario.history.reads[len(scenario.history.reads)-1].Rows
				}
				require.NotEmpty(scenario.t, readRows(testCase.readKey))
				require.Nil(scenario.t, scenario.tryWrite(drawElement(scenario.random,
					&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(lastKey)))}},
					&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(lastKey), Delete: true}}})))
				require.Empty(scenario.t, readRows(lastKey), "the delete began after a read had returned the batch")
			})
		})
	}
}
