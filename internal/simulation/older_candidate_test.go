package simulation

import (
	"strconv"
	"testing"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A candidate with an older log wins its PreVote through a voter whose disk then delays the vote.
func TestVoterWithTheLongestLogDoesNotWaitForAnOlderCandidate(t *testing.T) {
	for index := range founderCount - 1 { // The order of succession is pseudo-random.
		t.Run(strconv.Itoa(index), func(t *testing.T) { requirePromptElection(t, 1+index, 1+(index+1)%(founderCount-1)) })
	}
}

func requirePromptElection(t *testing.T, longestIndex, slowIndex int) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		leader, longest, slow := voters[0], voters[longestIndex], voters[slowIndex]
		scenario.isolateMachines(leader, longest)
		scenario.client.runWrite(scenario.makePut(1), cutoffFromClient, func(*pb.Error) {})
		scenario.runFor(50 * time.Millisecond)
		slow.setSyncDuration(2 * time.Second)
		leader.kill(forever)
		scenario.world.Heal()
		startTime := scenario.getTime()
		scenario.client.backoffFactor = 1
		scenario.putKey(2, 1)
		requireAtMost(scenario.t, "first write", scenario.getTime()-startTime, 300*time.Millisecond)
		slow.setSyncDuration(0)
	})
}
