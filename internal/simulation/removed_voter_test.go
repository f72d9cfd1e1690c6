package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// A replica that missed the decommission takes the node for a voter that lacks its replica. Neither reaches the directory.
func TestDecommissionedNodeRefusesAVoterSnapshotOnAnOldDisk(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		spare, put := scenario.machines[founderCount], scenario.makePut(1)
		oldDisk := spare.disk.Clone()
		require.Nil(scenario.t, scenario.tryWrite(put))
		scenario.startMove()
		scenario.runFor(3 * time.Second)
		require.True(scenario.t, scenario.findShard(firstShard).descriptor.FindReplica(spare.id).IsVoter())
		lagging := scenario.listVoters()[1]
		if lagging == spare {
			lagging = scenario.listVoters()[2]
		}
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, err := replica.DecodeMessage(payload)
			return channel != transport.ChannelReplica || err != nil || message.Shard != firstShard || to != lagging.id
		})
		scenario.decommissionSpare()

		for _, from := range scenario.machines {
			for _, to := range scenario.machines {
				scenario.world.SetBlocked(from.id, to.id, (from == spare || from == lagging) != (to == spare || to == lagging))
			}
		}
		spare.kill(time.Millisecond)
		spare.disk, scenario.damaged[spare.id] = oldDisk, true
		scenario.world.SetFilter(nil)
		scenario.runFor(5 * time.Second)
		require.Zero(scenario.t, spare.node.Store.GetStats().InstalledSnapshots)
		require.Zero(scenario.t, spare.countValue(put.Mutations[0].Value))
	})
}
