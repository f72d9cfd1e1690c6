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

// A paused leader holds an append for a lazy follower. In one cycle it then receives that follower's
// rejection, which releases the append, and the commit index of a later term. checkAppend judges the append.
func TestHeldAppendKeepsTheCommitIndexOfItsTerm(t *testing.T) {
	t.Parallel()
	script := func(scenario *scenario) {
		scenario.world.AddInterceptor(scenario.checkAppend)
		leader := scenario.listVoters()[0]
		lazy := scenario.findMachine((leader.id+1)%founderCount + 1)
		scenario.putKey(1, 3)
		var responses [][]byte
		appendCount := 0
		scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			if shard, _ := replica.ClassifyMessage(payload); channel != transport.ChannelReplica || shard != firstShard {
				return to != leader.id || !leader.process.IsPaused()
			}
			_, appendTerm, _ := replica.InspectAppend(payload)
			switch {
			case to == lazy.id && appendTerm != 0:
				appendCount++
				return appendCount > 1
			case to == leader.id && leader.process.IsPaused():
				return appendTerm != 0 || responses != nil
			case to == leader.id && from == lazy.id && appendCount > 1:
				responses = append(responses, payload)
				return false
			}
			return true
		})
		for range 1000 {
			if scenario.putKey(1, 1); responses != nil {
				break
			}
		}
		require.NotEmpty(scenario.t, responses)
		scenario.putKey(1, 1)
		leader.process.Pause()
		lazy.process.Post(func() { lazy.transport.Send(leader.id, transport.ChannelReplica, responses[0]) })
		scenario.runFor(time.Millisecond)
		responses = nil

		var successor *machine
		require.True(scenario.t, scenario.waitUntil(func() bool {
			for _, machine := range scenario.machines {
				info := scenario.findShard(firstShard).infos[machine.id]
				if machine != leader && info.IsLeader && info.AppliedIndex == info.LastIndex {
					successor = machine
				}
			}
			return successor != nil
		}, 5*time.Second))
		next := successor.id%founderCount + 1
		if next == leader.id {
			next = next%founderCount + 1
		}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			successor.process.Post(func() { done(successor.node.Store.TransferLeader(firstShard, next)) })
		}))
		scenario.runFor(50 * time.Millisecond)
		leader.process.Resume()
		scenario.runFor(100 * time.Millisecond)
	}
	for seed := range uint64(60) { // Only some seeds deliver those messages in one cycle.
		runScript(t, seed, nil, script)
	}
}
