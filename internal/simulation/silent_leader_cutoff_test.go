package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// Loads compare a cutoff with origins that no shard has logged, and take one as their as-of time.
func TestCutoffOfAShardWithASilentLeaderIsCurrent(t *testing.T) {
	for name, test := range map[string]struct{ idleTime, timeout, maxAge time.Duration }{
		"idle shard":   {5 * time.Second, pb.DefaultCutoffTimeout, pb.DefaultCutoffTimeout},
		"long timeout": {100 * time.Millisecond, 30 * time.Second, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.putKey(1, 1)
				scenario.runFor(test.idleTime)
				voters := scenario.listVoters()
				voters[0].process.Pause()
				startTime := hlc.FromTime(scenario.world.GetWallTime())
				request := newCutoffRequest()
				request.GetTimestamp.CutoffTimeoutNanoseconds = uint64(test.timeout)
				response := scenario.serveOnGateway(voters[1], request)
				voters[0].process.Resume()
				require.Nil(scenario.t, response.Error)
				require.GreaterOrEqual(scenario.t, hlc.Timestamp(response.GetTimestamp.Timestamp), startTime.Add(-test.maxAge))
			})
		})
	}
}

// The nodes have round trips of 20 ms.
func TestSilentLeaderOfAnIdleShardIsReplacedWithinTheCutoffTimeout(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.world.AddInterceptor(func(_, _ identity.NodeID, _ transport.Channel, _ []byte) (time.Duration, bool) {
			return 10 * time.Millisecond, false
		})
		for round := range 8 {
			scenario.putKey(1, 1)
			scenario.runFor(3 * time.Second)
			voters := scenario.listVoters()
			voters[0].process.Pause()
			response := scenario.serveOnGateway(voters[1+round%4], newCutoffRequest())
			voters[0].process.Resume()
			require.Nil(scenario.t, response.Error)
		}
	})
}
