package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

func TestGivenUpPurgeCountsUntilItsRepetitionIsErased(t *testing.T) {
	runGivenUpPurgeScenario(t, func(scenario *scenario, gateway *machine, lostIndex, keptIndex int, giveUp func(func())) {
		t := scenario.t
		scenario.servePurge(gateway, scenario.makePurge("earlier", lostIndex))
		var lost *pb.WriteResponse
		giveUp(func() {
			lost = scenario.servePurge(gateway, scenario.makePurge("lost", lostIndex-1, lostIndex+1))
			scenario.servePurge(gateway, scenario.makePurge("elsewhere", keptIndex))
		})
		var worldMutex sync.Mutex // A search by span reads concurrently.
		catalog := receipt.Catalog{ServeSystem: func(_ context.Context, request *pb.Request) (*pb.Response, error) {
			worldMutex.Lock()
			defer worldMutex.Unlock()
			return scenario.serveSystemRequest(gateway, request)
		}}
		getProgress := func() *receipt.Progress {
			progress, failure := scenario.getErasureProgress(gateway)
			require.Nil(t, failure)
			return progress
		}
		givenUp, err := catalog.ListGivenUp(t.Context(), getProgress())
		require.NoError(t, err)
		require.Len(t, givenUp, 1)
		require.Equal(t, lost.PurgeId, givenUp[0].Id)
		needsRepetition := func() bool {
			result, err := catalog.NeedsRepetition(t.Context(), givenUp[0], getProgress())
			require.NoError(t, err)
			return result
		}
		waitUntilErased := func(response *pb.WriteResponse) {
			deadline := scenario.getTime() + 10*time.Minute
			for scenario.getPurgeState(gateway, response.PurgeId) != pb.PurgeState_PURGE_STATE_ERASED {
				require.Less(t, scenario.getTime(), deadline)
			}
		}
		gateway.process.Post(func() {
			gateway.node.Directory.FinishRecovery(nil, func(failure *pb.Error) { require.Nil(t, failure) })
		})
		scenario.runFor(5 * time.Second)
		waitUntilErased(scenario.servePurge(gateway, scenario.makePurge("one of the spans", lostIndex-1)))
		require.True(t, needsRepetition())
		rerun := scenario.servePurge(gateway, scenario.makePurge("lost", lostIndex-1, lostIndex+1))
		require.True(t, needsRepetition())
		waitUntilErased(rerun)
		require.False(t, needsRepetition())
	}, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 20*time.Second, time.Minute
	})
}
