package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The three remaining voters are no quorum of the joint configuration, and no later append has stored the commit of its end.
func TestFinishedMoveSurvivesPowerLossWithoutTheReplacedVoter(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		scenario.putKey(1, 1)
		incoming, replaced := scenario.machines[founderCount], scenario.startMove()
		require.True(scenario.t, scenario.waitUntil(func() bool {
			return scenario.findShard(firstShard).descriptor.FindReplica(replaced.id) == nil && scenario.findProblem() == nil
		}, 5*time.Second))
		scenario.runFor(50 * time.Millisecond)

		stopped := []*machine{replaced}
		for _, voter := range scenario.listVoters() {
			if voter != incoming && len(stopped) <= scenario.getMaxDamagedCount() {
				stopped = append(stopped, voter)
			} else {
				voter.powerOff(time.Millisecond)
			}
		}
		for _, machine := range stopped {
			machine.powerOff(forever)
		}
		scenario.runFor(time.Second)
		scenario.allowRecovery()
		scenario.runFor(2 * time.Second)
		scenario.putKey(2, 1)
	})
}
