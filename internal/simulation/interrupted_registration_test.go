package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/version"
)

// The response to the first registration is lost, so the recovery takes that node for destroyed.
func TestRegistrationThatIsRepeatedAfterARecoveryGetsANewID(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, nil)
	registerNode := func() (nodeID uint32) {
		gateway := scenario.machines[0].node
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.Loop.Post(func() {
				gateway.Directory.Register("token", "new:7400", "", version.LatestClusterVersion, func(result *directory.Registration, failure *pb.Error) {
					nodeID = result.GetNodeId()
					done(failure)
				})
			})
		}))
		return nodeID
	}
	excludedID := registerNode()
	operator := scenario.newOperator(scenario.machines, func(delay time.Duration) bool {
		scenario.runFor(delay)
		return scenario.failure == nil
	})
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	_, err = operator.FoundSuccessor(survey, clusterID+1)
	require.NoError(t, err)
	scenario.allowRecovery()
	scenario.requireProgress(scenario.findProblem)

	newID := registerNode()
	require.Greater(t, newID, excludedID)
	require.Equal(t, newID, registerNode())
}
