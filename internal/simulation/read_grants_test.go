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

func TestOnlyTheFirstLatestReadIsConfirmedPerShard(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.runFor(time.Second)
		require.Nil(scenario.t, scenario.tryScan())
		scenario.dropShardMessages(firstShard)
		require.Nil(scenario.t, scenario.tryScan())
		scenario.world.SetFilter(nil)
	})
}

func TestLatestReadIsNotConfirmedByARevokedGrant(t *testing.T) {
	for name, hasRestart := range map[string]bool{"later term": false, "restart": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.putKey(1, 1)
				scenario.runFor(time.Second)
				voters := scenario.listVoters()
				// A round of many reads gets grants from all followers.
				voters[0].process.Post(func() {
					for range 100 {
						voters[0].node.Store.Serve(&pb.Request{Get: &pb.GetRequest{Key: makeKey(1)}}, func(*pb.Response) {})
					}
				})
				scenario.runFor(100 * time.Millisecond)
				for _, follower := range voters[1:] {
					if hasRestart {
						follower.kill(time.Millisecond)
						scenario.runFor(time.Second)
					}
				}
				readFromBoth := scenario.deposeLeader(voters[0])
				scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
					message, _ := replica.DecodeMessage(payload)
					return to != voters[0].id || channel != transport.ChannelReplica || message.Kind == replica.KindNodeConfirmReply
				})
				scenario.world.Heal()
				readFromBoth()
				scenario.runFor(100 * time.Millisecond)
				scenario.world.SetFilter(nil)
			})
		})
	}
}

// The replica that a snapshot opens in place of a closed one does not know its grant, and may vote.
func TestLatestReadIsNotConfirmedByTheGrantOfAClosedReplica(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		require.Nil(scenario.t, scenario.tryScan())
		voters := scenario.listVoters()
		for _, follower := range voters[1:] {
			follower.process.Post(func() { follower.findReplica(firstShard).Close(func() {}) })
			defer follower.kill(time.Millisecond)
		}
		scenario.runFor(10 * time.Millisecond)
		isAnswered := false
		scenario.client.sendAttempt(voters[0], &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(1)}},
			func(response *pb.Response) { isAnswered = response.Error == nil })
		scenario.runFor(100 * time.Millisecond)
		require.False(scenario.t, isAnswered)
	})
}
