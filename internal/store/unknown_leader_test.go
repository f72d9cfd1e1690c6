package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestVoterReplacesAFailedLeaderThatItsDescriptorLacks(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 6, 64<<20)
	leader, followers, added := cluster.waitForLeader(), cluster.listFollowers(), cluster.nodes[5]
	outdated, replaced := followers[0], followers[1]
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, _ := replica.DecodeMessage(payload)
		return to != outdated.id || channel == transport.ChannelLiveness || channel == transport.ChannelReplica && len(message.Raft.Entries) == 0
	})
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, added.id, info.Descriptor.FindReplica(replaced.id).GetReplicaID(), done)
	})
	cluster.world.RunFor(time.Second)
	cluster.runOperation(leader, func(done func(*pb.Error)) { done(leader.store.TransferLeader(testShardID, added.id)) })
	cluster.world.RunFor(time.Second)
	info, _ = outdated.findReplica(testShardID)
	require.Equal(t, added.id, info.Leader)
	require.Nil(t, info.Descriptor.FindReplica(added.id))

	added.kill()
	leader.kill()
	cluster.world.RunFor(100 * time.Millisecond)
	cluster.world.SetFilter(nil)
	cluster.put("key", "value")
}
