package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestFeedContinuesOrEndsOnANodeThatReachesNoVoter(t *testing.T) {
	t.Parallel()
	continuesOrEnds := func(cutIndexes ...int) bool {
		scenario := startScenario(t, 1, func(parameters *parameters) {
			configureFeeds(time.Minute)(parameters)
			configureThreeVotersOnSevenMachines(parameters)
		})
		scenario.assignVoters(identity.DirectoryShardID, 1, 2, 6)
		scenario.assignVoters(firstShard+1, 0, 1, 2)
		scenario.assignVoters(firstShard, 3, 4, 5)
		gateway := scenario.machines[0]
		recorded := scenario.recordFeed(gateway, "", &pb.WatchRequest{Span: makeKeySpan(1, 2)})
		require.Nil(t, recorded.failure)
		for _, index := range cutIndexes {
			scenario.cutLink(gateway, scenario.machines[index])
		}
		scenario.runFor(5 * time.Second)
		scenario.servePut(scenario.machines[3], 1)
		return scenario.waitUntil(func() bool {
			return len(recorded.changes) == 1 || recorded.failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		}, 30*time.Second)
	}
	require.True(t, continuesOrEnds(3, 4))
	assert.True(t, continuesOrEnds(3, 4, 5), "the feed has neither the put nor an error")
}
