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

// A repeated split has the shard's end key. A follower logs it, and is moved away before it learns of the commit.
func TestDepartedReplicaWithASplitAtItsEndKeyIsErased(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		addSixthMachine(parameters)
		parameters.shardCount = 2
		parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2<<10, 1<<10
	}, func(scenario *scenario) {
		voters := scenario.listVoters()
		leader, late := voters[0], voters[2]
		scenario.runFor(time.Second)
		getLastIndex := func() uint64 { return scenario.findShard(firstShard).infos[late.id].LastIndex }
		previousIndex, hasLoggedSplit := getLastIndex(), false
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, err := replica.DecodeMessage(payload)
			if channel != transport.ChannelReplica || err != nil || message.Shard != firstShard || to != late.id {
				return true
			}
			hasLoggedSplit = hasLoggedSplit || getLastIndex() > previousIndex
			return !hasLoggedSplit
		})
		endKey := scenario.findShard(firstShard).descriptor.End
		require.NotNil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			leader.process.Post(func() { leader.node.Store.Split(firstShard, [][]byte{endKey}, []identity.ShardID{100}, done) })
		}))
		scenario.runFor(100 * time.Millisecond)
		late.kill(forever)
		scenario.world.SetFilter(nil)
		scenario.runFor(5 * time.Second)
		scenario.replaceVoter(1, late, scenario.machines[founderCount])
		scenario.putKey(1, 60) // Truncates the log, so that no peer can confirm the entry.
		scenario.runFor(time.Second)
		late.scheduleStart(0)
		scenario.runFor(15 * time.Second)
		require.Nil(scenario.t, late.node.Store.GetRoute(firstShard), "node %d keeps its removed replica", late.id)
	})
}
