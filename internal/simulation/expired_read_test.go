package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestLatestReadStartsAgainIfItsTimestampLeavesTheHistory(t *testing.T) {
	reads := listLatestReads()
	reads["get on a replica"] = &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), ReplicaNodeId: 1}}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, 1, func(parameters *parameters) {
				parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, time.Second, 10*time.Second
			})
			scenario.separateLeaders()
			var hasTimestamp bool
			removeDrop := scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
				request := decodeShardRequest(channel, payload)
				isRead := request.GetRequest() != nil && request.Request.Write == nil && !request.IsSystem
				hasTimestamp = hasTimestamp || isRead
				return 0, isRead
			})
			call := scenario.startCall(scenario.machines[4], read)
			require.True(t, scenario.runUntil(func() bool { return hasTimestamp }, time.Second))
			timestamp := scenario.servePut(scenario.machines[0], 0)
			require.True(t, scenario.runUntil(func() bool {
				return uint64(scenario.machines[0].findReplica(firstShard).GetState().GCThreshold) > timestamp
			}, 8*time.Second))
			removeDrop()
			response := scenario.requireAnswer(call, 10*time.Second)
			require.Greater(t, max(response.Scan.GetReadTimestamp(), response.Get.GetReadTimestamp()), timestamp)
		})
	}
}
