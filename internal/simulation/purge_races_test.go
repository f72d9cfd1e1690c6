package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/shard"
)

func TestDuplicatesOfASecondRequestGetOneResult(t *testing.T) {
	for name, keyIndexes := range map[string][]int{"one shard": {9}, "two shards": {1, 9}} {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				second := scenario.makePurge("job", keyIndexes...)
				second.Purge.RunId, second.Cutoff = 1, scenario.servePut(gateway, 9)
				first := proto.CloneOf(second)
				first.Purge.ClaimsOnly, second.Purge.KeepsClaim = true, true
				require.Nil(scenario.t, scenario.serveOnGateway(gateway, &pb.Request{Write: first}).Error)
				purgeIDs := map[string]bool{}
				sendDuplicates := func() {
					var calls []*startedCall
					for _, target := range scenario.machines {
						calls = append(calls, scenario.startCall(target, &pb.Request{Write: second}))
					}
					for _, call := range calls {
						result := scenario.requireAnswer(call, 10*time.Second).Write
						require.False(scenario.t, result.AlreadyRun)
						purgeIDs[result.PurgeId] = true
					}
				}
				sendDuplicates()
				scenario.servePut(gateway, 9)
				scenario.runFor(2 * time.Second)
				require.Nil(scenario.t, scenario.tryMerge())
				sendDuplicates()
				scenario.runFor(shard.RequestLifetime + time.Minute)
				sendDuplicates()
				require.Len(scenario.t, purgeIDs, 1)
				require.True(scenario.t, scenario.hasRow(gateway, 9))
			})
		})
	}
}

// A leader checks a direct purge against the limits that it has applied, without confirming its term.
func TestDirectPurgeObeysALimitThatWasJustLowered(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1), Value: make([]byte, 4096)}}}
		cutoff, deposed := scenario.serveWrite(gateway, put).Write.CommitTimestamp, scenario.listVoters()[0]
		scenario.isolateMachines(deposed)
		scenario.runFor(3 * time.Second)
		_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
			service.ChangeSettings(&pb.ChangePurgeSettingsRequest{MaxBytes: 1024}, "", done)
		})
		require.Nil(scenario.t, failure)
		var calls []*startedCall
		for _, target := range scenario.machines {
			id := &pb.RequestId{ClientId: uint64(target.id), Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}
			write := &pb.WriteRequest{Id: id, RangeDeletes: []*pb.Span{makeKeySpan(1, 2)}, Cutoff: cutoff}
			calls = append(calls, scenario.startCall(target, &pb.Request{Direct: true, Write: write}))
		}
		scenario.world.Heal()
		for _, call := range calls {
			require.True(scenario.t, scenario.endsWithin(call, time.Minute))
			require.NotNil(scenario.t, call.response.Error)
		}
		require.True(scenario.t, scenario.hasRow(gateway, 1))
	})
}
