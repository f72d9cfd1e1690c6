package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/placement"
)

func TestCrossShardWriteCompletesWithoutALinkFromItsHomeToAnyReplicaOfAParticipant(t *testing.T) {
	cluster := newTestCluster(t, 2*pb.DefaultReplicationFactor, directory.Tuning{DisableBalancing: true})
	cluster.preSplit(2)
	groups := [][]*testNode{cluster.nodes[:pb.DefaultReplicationFactor], cluster.nodes[pb.DefaultReplicationFactor:]}
	for index, group := range groups {
		cluster.moveShard(index+1, group)
	}
	home, gateway := groups[0][0], groups[0][1]
	cluster.moveLeadership(cluster.listDescriptors()[1].GetShardID(), home)
	tryWrite := func() (isCommitted bool) {
		request := newPut(makeKey(0), nil)
		request.Write.Mutations = append(request.Write.Mutations, &pb.Mutation{Key: makeKey(9)})
		var response *pb.Response
		gateway.process.Post(func() { gateway.Serve(request, func(result *pb.Response) { response = result }) })
		cluster.world.RunFor(20 * time.Second)
		return response != nil && response.Error == nil
	}
	require.True(t, tryWrite())
	for _, other := range groups[1] {
		cluster.cutLink(home, other)
	}
	cluster.world.RunFor(10 * time.Second)
	require.True(t, tryWrite())
	cluster.world.Heal()
	cluster.world.RunFor(10 * time.Second)
	require.True(t, tryWrite())
	countRelays := func() (count uint64) {
		for _, target := range cluster.nodes {
			count += target.Coordinator.GetStats().RelayCount
		}
		return count
	}
	expectedCount := countRelays()
	require.True(t, tryWrite())
	require.Equal(t, expectedCount, countRelays(), "calls are direct again")
}

// moveShard moves the replicas of the shard at index in listDescriptors to group.
func (cluster *testCluster) moveShard(index int, group []*testNode) {
	for _, target := range group {
		descriptor := cluster.listDescriptors()[index]
		if descriptor.FindReplica(target.id) != nil {
			continue
		}
		request := &pb.MoveReplicaRequest{ShardId: descriptor.Id, ToNodeId: uint32(target.id)}
		for _, voter := range placement.GetVoters(descriptor) {
			isOutside := voter < group[0].id || voter > group[len(group)-1].id
			if isOutside && (request.FromNodeId == 0 || cluster.nodes[voter-1].config.Zone == target.config.Zone) {
				request.FromNodeId = uint32(voter)
			}
		}
		require.Nil(cluster.t, cluster.run(target, func(via *directory.Directory, done func(*pb.Error)) { via.MoveReplica(request, done) }))
		cluster.waitUntil("the replica has moved", time.Minute, func() bool {
			moved := cluster.listDescriptors()[index]
			return moved.FindReplica(target.id) != nil && !placement.IsChanging(moved)
		})
	}
}
