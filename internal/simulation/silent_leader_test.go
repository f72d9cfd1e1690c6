package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// requirePutAboveCutoff resumes leader, which receives a put of keyIndex before any message of its peers.
func (scenario *scenario) requirePutAboveCutoff(leader *machine, resume func(), keyIndex int, cutoff uint64) {
	resume()
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.client.runWrite(scenario.makePut(keyIndex), cutoffFromClient, done)
		scenario.runFor(2 * time.Millisecond)
		scenario.world.SetFilter(nil)
	}))
	require.Greater(scenario.t, scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit, cutoff)
	leader.resetClock()
}

// freezeLeader suspends leader, and drops the messages that are sent to it.
func (scenario *scenario) freezeLeader(leader *machine) (resume func()) {
	scenario.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, _ []byte) bool { return to != leader.id })
	return leader.freeze()
}

func (scenario *scenario) getTerm(observer *machine, id identity.ShardID) uint64 {
	return observer.node.Store.GetRoute(id).Term
}

// separateLeaders returns the leader of the second shard, which holds key 9 and has just committed a put.
func (scenario *scenario) separateLeaders() *machine {
	scenario.transferLeader(firstShard, scenario.machines[0])
	scenario.transferLeader(firstShard+1, scenario.machines[1])
	scenario.putKey(1, 1)
	scenario.putKey(9, 2)
	return scenario.machines[1]
}

func TestFrozenLeaderCommitsNoLaterPutBelowACutoff(t *testing.T) {
	for name, hasSecondFailure := range map[string]bool{"alone": false, "with a failed follower": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addShardAndMachine, func(scenario *scenario) {
				leader := scenario.separateLeaders()
				resume := scenario.freezeLeader(leader)
				scenario.putKey(1, 1)
				if hasSecondFailure {
					scenario.machines[2].powerOff(forever)
				}
				scenario.requirePutAboveCutoff(leader, resume, 9, scenario.requireCutoff(scenario.machines[5]))
			})
		})
	}
}

func TestCutoffOfOneShardKeepsItsFrozenLeader(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 2)
		voters := scenario.listVoters()
		term, resume := scenario.getTerm(voters[1], firstShard), scenario.freezeLeader(voters[0])
		scenario.runFor(20 * time.Millisecond)
		scenario.requirePutAboveCutoff(voters[0], resume, 1, scenario.requireCutoff(voters[1]))
		require.Equal(scenario.t, term, scenario.getTerm(voters[1], firstShard))
	})
}

func TestCutoffKeepsALeaderThatAnswersItsFollowers(t *testing.T) {
	for name, delay := range map[string]func(leader, gateway *machine){
		"short pause": func(leader, _ *machine) {
			leader.process.Pause()
			leader.cluster.world.Schedule(70*time.Millisecond, leader.process.Resume)
		},
		"slow disk":    func(leader, _ *machine) { leader.setSyncDuration(600 * time.Millisecond) },
		"blocked link": func(leader, gateway *machine) { leader.cluster.world.SetBlocked(gateway.id, leader.id, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addShardAndMachine, func(scenario *scenario) {
				leader, gateway := scenario.separateLeaders(), scenario.machines[5]
				term := scenario.getTerm(leader, firstShard+1)
				scenario.putKey(1, 1)
				delay(leader, gateway)
				scenario.requireCutoff(gateway)
				require.Equal(scenario.t, term, scenario.getTerm(scenario.machines[0], firstShard+1))
				leader.setSyncDuration(0)
			})
		})
	}
}

// Until the successor commits an entry, the frozen leader can log a put, win a later election and commit it.
func TestCutoffWaitsForTheFirstCommitOfANewLeader(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		leader, gateway := scenario.separateLeaders(), scenario.machines[5]
		term, resume := scenario.getTerm(leader, firstShard+1), leader.freeze()
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, _ := replica.DecodeMessage(payload)
			return channel != transport.ChannelReplica || message.Shard != firstShard+1 || len(message.Raft.Entries) == 0
		})
		scenario.putKey(1, 1)
		response := scenario.sendOnce(gateway, &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: listAllSpans()}})
		require.Greater(scenario.t, scenario.getTerm(scenario.machines[0], firstShard+1), term)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, response.Error.GetCode())
		resume()
		leader.resetClock()
	})
}
