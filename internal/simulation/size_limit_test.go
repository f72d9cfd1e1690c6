package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/store"
)

// The gateway is cut off while a row is written, and measures the purge before it has caught up.
func TestSizeLimitCountsRowsThatTheGatewayHasMissed(t *testing.T) {
	for _, missed := range []string{"election", "split"} {
		t.Run(missed, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				t, voters := scenario.t, scenario.listVoters()
				gateway, writer := voters[0], voters[1]
				if missed == "split" {
					gateway, writer = writer, gateway
				}
				scenario.limitPurgeSize(gateway, 1)
				scenario.isolateMachines(gateway)
				if missed == "split" {
					scenario.splitFirstShard(writer, func(failure *pb.Error) { require.Nil(t, failure) })
				}
				scenario.runFor(3 * time.Second)
				scenario.putKey(8, 1)
				write := scenario.makePurge("", 8)
				write.Cutoff = scenario.history.highestTimestamp
				scenario.world.Schedule(time.Millisecond, func() { scenario.isolateMachines() })
				failure := scenario.serveWrite(gateway, write).Error
				if failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE { // As a client does.
					scenario.runFor(3 * time.Second)
					failure = scenario.serveWrite(gateway, write).Error
				}
				require.NotNil(t, failure)
				require.ErrorContains(t, failure, "above the limit")
				require.True(t, scenario.hasRow(writer, 8))
				scenario.limitPurgeSize(writer, purge.DefaultMaxBytes)
			})
		})
	}
}

// The commit on the shard of the first precondition would not show that the gateway still led the purged shard.
func TestPurgeWithAnotherHomeShardIsNotMeasuredByAnUnconfirmedLeader(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway, write := scenario.machines[2], scenario.makePurge("", 8)
	write.Cutoff = scenario.servePut(gateway, 8)
	write.Preconditions = []*pb.Precondition{{Key: makeKey(1)}, {Key: makeKey(2)}}
	scenario.isolateMachines(gateway)
	require.NotNil(t, scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			gateway.node.Purges.ServePurge(&pb.Request{Direct: true, Write: write}, func(response *pb.Response) { done(response.Error) },
				func(*pb.Request, store.Responder) { done(nil) })
		})
	}), "the purge passed the size limit")
}
