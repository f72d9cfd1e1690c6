package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// Two voters receive the parent and its children as snapshots, after two of the three that applied the split have failed.
func TestVotersThatSkippedASplitElectLeadersOfItsChildren(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2<<10, 1<<10
	}, func(scenario *scenario) {
		keys, childIDs := [][]byte{makeKey(5), makeKey(7)}, []identity.ShardID{100, 101}
		voters := scenario.listVoters()
		scenario.isolateMachines(voters[3:]...)
		scenario.runFor(time.Second)
		scenario.putKey(1, 60) // Truncates the log.
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			voters[0].process.Post(func() { voters[0].node.Store.Split(firstShard, keys, childIDs, done) })
		}))
		scenario.putKey(9, 1)
		scenario.runFor(time.Second)

		voters[0].kill(forever)
		voters[1].kill(forever)
		scenario.world.Heal()
		scenario.runFor(3 * time.Second)
		for _, skipping := range voters[3:] {
			require.Zero(scenario.t, skipping.node.Store.GetStats().Replicas.Splits)
		}
		scenario.putKey(6, 1)
		scenario.putKey(9, 1)
	})
}
