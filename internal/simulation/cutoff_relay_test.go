package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestNodeThatReachesOneOtherVoterFixesACutoff(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		gateway := voters[4]
		for _, voter := range voters[:3] {
			scenario.world.SetBlocked(gateway.id, voter.id, true)
		}
		scenario.runFor(time.Second)
		request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{{Start: makeKey(1), End: makeKey(2)}}}}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Serve(request, func(response *pb.Response) { done(response.Error) }) })
		}))
	})
}
