package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestWideFeedEndsOnlyIfAnotherNodeReachesItsSilentShard(t *testing.T) {
	t.Parallel()
	for _, isDown := range []bool{false, true} {
		scenario := startScenario(t, 1, func(parameters *parameters) {
			configureFeeds(time.Minute)(parameters)
			configureThreeVotersOnSevenMachines(parameters)
		})
		scenario.assignVoters(identity.DirectoryShardID, 1, 2, 6)
		scenario.assignVoters(firstShard+1, 0, 1, 2)
		scenario.assignVoters(firstShard, 3, 4, 5)
		gateway := scenario.machines[0]
		recorded := scenario.recordFeed(gateway, "", &pb.WatchRequest{Span: pb.NewSpan(keyspan.Span{})})
		for _, voter := range scenario.machines[3:6] {
			if isDown {
				voter.kill(forever)
			} else {
				scenario.cutLink(gateway, voter)
			}
		}
		scenario.runFor(30 * time.Second)
		require.Equal(t, isDown, recorded.failure == nil, "isDown is %t, and the failure is %v", isDown, recorded.failure)
	}
}
