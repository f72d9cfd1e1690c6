package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestSizeCheckRefusesAPurgeThatItCannotDecide(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway := scenario.machines[4]
	putRows := func(keyIndex, rowCount, valueBytes int) (commit uint64) {
		for row := range rowCount {
			put := &pb.Mutation{Key: fmt.Appendf(makeKey(keyIndex), "/%d", row), Value: make([]byte, valueBytes)}
			response := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{put}})
			require.Nil(t, response.Error)
			commit = response.Write.CommitTimestamp
			scenario.runFor(50 * time.Millisecond)
		}
		return commit
	}
	purgeRows := func(cutoff uint64, allowsLarge bool, pageLatency time.Duration) *pb.Error {
		for _, member := range scenario.machines {
			member.process.SetTaskLatency(env.TaskInspect, simenv.Latency{Min: pageLatency, Max: pageLatency})
		}
		write := scenario.makePurge("")
		write.RangeDeletes, write.Cutoff, write.Purge.AllowLarge = []*pb.Span{pb.NewSpan(keyspan.FromPrefix(makeKey(8)))}, cutoff, allowsLarge
		return scenario.serveWrite(gateway, write).Error
	}
	// The hold keeps 30 pages of purged rows in the tables, beside one small row.
	require.Nil(t, scenario.tryCreateHold(gateway, "case", nil))
	require.Nil(t, purgeRows(putRows(8, 120, 256<<10), true, time.Millisecond))
	cutoff := putRows(8, 1, 1)
	scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{MaxBytes: 1000})

	failure := purgeRows(cutoff, false, 200*time.Millisecond)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Regexp(t, "could not decide within 4s .*--allow-large", failure.Message)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, purgeRows(cutoff, false, 900*time.Millisecond).GetCode(), "busy workers")
	require.Nil(t, purgeRows(cutoff, false, time.Millisecond))
}

// A loaded row commits after the cutoff that removes it, so a replica can reach the cutoff without the row.
func TestSizeCheckCountsALoadThatAFormerLeaderHasMissed(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		t, gateway := scenario.t, scenario.findLeaderAmong(scenario.listVoters())
		scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{MaxBytes: 1})
		loads := &loadScenario{scenario: scenario, key: makeKey(8)}
		chunk := loads.makeChunk(oldOrigin)
		scenario.isolateMachines(gateway)
		scenario.runFor(3 * time.Second)
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			other := scenario.machines[int(gateway.id)%len(scenario.machines)]
			recordEnd := scenario.recordRowLoad(chunk)
			other.process.Post(func() {
				other.node.Coordinator.LoadRows(chunk, "", func(response *pb.LoadResponse, failure *pb.Error) {
					recordEnd(response, failure)
					done(failure)
				})
			})
		}))
		scenario.isolateMachines()
		scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, _ []byte) bool {
			return channel != transport.ChannelReplica || from != gateway.id && to != gateway.id
		})
		write := scenario.makePurge("", 8)
		write.Cutoff = oldOrigin
		require.Contains(t, scenario.serveWithRetries(gateway, write).GetMessage(), "above the limit of 1")
		scenario.world.SetFilter(nil)
		scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{MaxBytes: purge.DefaultMaxBytes})
	})
}
