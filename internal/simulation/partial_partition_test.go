package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWhoseOnlyQuorumNeedsADegradedFollowerHandsOver(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[1].setSyncDuration(time.Second)
		for _, unreachable := range voters[2:4] {
			scenario.world.SetBlocked(voters[0].id, unreachable.id, true)
		}
		scenario.client = scenario.newClient(true, 20*time.Second)
		scenario.putKey(1, 10)
		startTime := scenario.getTime()
		scenario.putKey(1, 10)
		require.Less(scenario.t, scenario.getTime()-startTime, 500*time.Millisecond)
		voters[1].setSyncDuration(0)
	})
}

func TestShardServesWithADelayedLeaderAndTwoDeadFollowers(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[1].kill(forever)
		voters[2].kill(forever)
		listDegradations()[0].start(voters[0])
		scenario.putKey(1, 120)
		require.Zero(scenario.t, voters[0].countDataLeaderships())
	})
}
