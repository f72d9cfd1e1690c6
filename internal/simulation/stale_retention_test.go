package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/transport"
)

func isDirectoryReport(channel transport.Channel, payload []byte) bool {
	const kindRequest, serviceMethodID, headerBytes = 1, 32, 10
	request := new(directorypb.ServiceRequest)
	return channel == transport.ChannelRPC && payload[0] == kindRequest && payload[1] == serviceMethodID &&
		request.UnmarshalVT(payload[headerBytes:]) == nil && request.Report != nil
}

func TestHoldThroughAnOutdatedNodeKeepsTheRaisedHistory(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		t, outdated, current := scenario.t, scenario.machines[4], scenario.machines[0]
		scenario.runFor(2 * time.Second)
		scenario.isolateMachines(outdated)
		scenario.historyDuration += time.Second // Of the nodes that restart.
		for _, restarted := range scenario.machines[:4] {
			restarted.kill(time.Millisecond)
			scenario.runFor(3 * time.Second)
		}
		require.Equal(t, scenario.historyDuration, current.node.Purges.Holds.GetRetention().History)
		require.NotEqual(t, scenario.historyDuration, outdated.node.Purges.Holds.GetRetention().History)

		scenario.isolateMachines()
		scenario.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			return from != outdated.id || !isDirectoryReport(channel, payload)
		})
		scenario.world.Schedule(3*time.Second, func() { scenario.world.SetFilter(nil) })
		outdated.process.Post(func() {
			request := &pb.CreateHoldRequest{Name: "export", Span: pb.NewSpan(keyspan.Span{}), DurationSeconds: 1}
			outdated.node.Purges.Holds.CreateHold(request, hold.Owner{}, func(*pb.Hold, *pb.Error) {})
		})
		hasHold := false
		require.False(t, scenario.runUntil(func() bool {
			hasHold = hasHold || len(current.node.Purges.Holds.ListHolds()) > 0
			return current.node.Purges.Holds.GetRetention().History != scenario.historyDuration
		}, 5*time.Second))
		require.True(t, hasHold)
	})
}
