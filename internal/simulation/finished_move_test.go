package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// The three remaining voters are no quorum of the joint configuration, and no later append has stored the commit of its end.
func TestFinishedMoveSurvivesPowerLossWithoutTheReplacedVoter(t *testing.T) {
	runScenario(t, addThreeMachines, func(scenario *scenario) {
		scenario.moveDirectoryQuorum()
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

func addThreeMachines(parameters *parameters) { parameters.machineCount += 3 }

// moveDirectoryQuorum lets the directory survive the loss of any founders, as a recovery requires of every shard.
func (scenario *scenario) moveDirectoryQuorum() {
	for index, target := range scenario.machines[founderCount:] {
		replacedID := scenario.machines[index].id
		scenario.moveReplica(uint64(identity.DirectoryShardID), replacedID, target.id)
		require.True(scenario.t, scenario.waitUntil(func() bool {
			return scenario.findShard(identity.DirectoryShardID).descriptor.FindReplica(replacedID) == nil && scenario.findProblem() == nil
		}, time.Minute))
		scenario.runFor(5 * time.Second)
	}
}
