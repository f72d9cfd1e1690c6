package simulation

import (
	"testing"
	"time"

	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// requireIgnoredNomination gives a follower the nomination that results from probe replies which precede the leader's victory.
// One voter fails meanwhile, so another recovery election could not finish.
func (scenario *scenario) requireIgnoredNomination(forgetsLeader bool) {
	shard, voters := scenario.findShard(firstShard), scenario.listVoters()
	var participants []rejoin.Participant
	for _, member := range shard.descriptor.Replicas {
		participants = append(participants, rejoin.Participant{ID: member.GetReplicaID(), Incarnation: shard.infos[member.GetNode()].Incarnation})
	}
	payload := rejoin.EncodeParticipants(participants)
	leaderID, follower := shard.descriptor.FindReplica(voters[0].id).GetReplicaID(), voters[1]
	term := shard.infos[follower.id].Term
	voters[2].powerOff(forever)
	follower.process.Post(func() {
		for _, local := range follower.node.Store.AppendReplicas(nil) {
			if local.GetShardID() != firstShard {
				continue
			}
			if forgetsLeader {
				local.HandleMessage(&replica.Message{Kind: replica.KindNotLeader, From: leaderID, Term: term})
			}
			local.HandleMessage(&replica.Message{Kind: replica.KindNomination, From: leaderID, Term: term, Payload: payload})
		}
	})
	scenario.runFor(100 * time.Millisecond)
	scenario.putKey(1, 1)
}

func TestFollowerOfALiveLeaderIgnoresANomination(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.runFor(3 * time.Second)
		scenario.requireIgnoredNomination(false)
	})
}

func TestVoterIgnoresANominationDirectlyAfterARecoveryElection(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.powerOffAll()
		scenario.requireProgress(scenario.findProblem)
		scenario.requireIgnoredNomination(true)
	})
}
