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

// Three replicas log a split, and two apply it. The third is to be moved away before it learns of the
// commit, and the other two then lose their disks.
func TestMoveOfTheParentKeepsSplitOffRows(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.machineCount++
		parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2<<10, 1<<10
	}, func(scenario *scenario) {
		const childID identity.ShardID = 100
		voters, spare := scenario.listVoters(), scenario.machines[founderCount]
		leader, late, skipping := voters[0], voters[2], voters[3]
		skipping.kill(forever)
		voters[4].kill(forever)
		scenario.putKey(9, 1)
		scenario.putKey(1, 60) // Truncates the log.
		scenario.runFor(500 * time.Millisecond)
		getLastIndex := func() uint64 { return scenario.findShard(firstShard).infos[late.id].LastIndex }
		previousIndex, hasLoggedSplit := getLastIndex(), false
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, err := replica.DecodeMessage(payload)
			if channel != transport.ChannelReplica || err != nil {
				return true
			}
			if message.Shard == firstShard && to == late.id {
				hasLoggedSplit = hasLoggedSplit || getLastIndex() > previousIndex
				return !hasLoggedSplit
			}
			return message.Shard != childID
		})
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			leader.process.Post(func() { leader.node.Store.Split(firstShard, [][]byte{makeKey(5)}, []identity.ShardID{childID}, done) })
		}))
		require.Nil(scenario.t, late.node.Store.GetRoute(childID))
		late.kill(forever)
		scenario.runFor(time.Second)
		skipping.scheduleStart(0)
		scenario.runFor(3 * time.Second)
		scenario.putKey(1, 5)
		require.Nil(scenario.t, skipping.node.Store.GetRoute(childID))

		leader, descriptor := scenario.listVoters()[0], scenario.findShard(firstShard).descriptor
		leader.process.Post(func() {
			replaced := descriptor.FindReplica(late.id).GetReplicaID()
			leader.node.Store.AddReplica(firstShard, descriptor.Generation, spare.id, replaced, func(*pb.Error) {})
		})
		scenario.runFor(5 * time.Second)
		late.scheduleStart(0)
		scenario.runFor(15 * time.Second)
		scenario.dropShardMessages(childID)
		scenario.runFor(2 * time.Second)
		require.NotNil(scenario.t, late.node.Store.GetRoute(childID), "the third copy of the split-off rows was erased")
		for _, lost := range voters[:2] {
			scenario.damaged[lost.id] = true
			lost.powerOff(time.Millisecond)
			lost.replaceDisk()
		}
		scenario.runFor(10 * time.Millisecond)
	})
}
