package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// upNodes is a ClientConnections whose nodes are up and responsive. All others are down.
type upNodes []identity.NodeID

func (nodes upNodes) GetSilence(node identity.NodeID) (time.Duration, bool) {
	return 0, slices.Contains(nodes, node)
}

func (upNodes) IsBypassed(identity.NodeID) bool { return false }

func (nodes upNodes) FindResponsiveNode() identity.NodeID { return nodes[0] }

func TestCallIsForwardedWhileOnlyALearnerIsUp(t *testing.T) {
	const learner = 7
	route := &pb.Route{LeaderNodeId: 1, Shard: &pb.ShardDescriptor{
		Replicas: []*pb.ReplicaDescriptor{{Id: 1}, {Id: 2}, {Id: 3}, {Id: learner, Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER}},
	}}
	for _, nodes := range []upNodes{{6, learner}, {learner}} {
		node, isDirect := new(Call).SelectTarget(Segment{Route: route}, nodes)
		require.Equal(t, nodes[0], node)
		require.False(t, isDirect)
	}
}

func TestKeysOfOneShardSpreadOverItsForwarders(t *testing.T) {
	route, counts := newRoute(2, 1, "", "", 3, 1), map[identity.NodeID]int{}
	for index := range 256 {
		counts[route.Shard.Replicas[int(selectForwarder(route, []byte{byte(index)}))%len(route.Shard.Replicas)].GetNode()]++
	}
	require.Equal(t, map[identity.NodeID]int{1: 64, 2: 64, 4: 64, 5: 64}, counts)
}

// silentNodes is a ClientConnections whose nodes are all up, and silent if they are in the list.
type silentNodes struct{ upNodes }

func (nodes silentNodes) GetSilence(node identity.NodeID) (time.Duration, bool) {
	if slices.Contains(nodes.upNodes, node) {
		return 2 * StallTimeout, true
	}
	return 0, true
}

func TestOnlyTheFirstAttemptAvoidsASilentLeader(t *testing.T) {
	segment, call := Segment{Route: newRoute(2, 1, "", "", 3, 1)}, new(Call)
	node, isDirect := call.SelectTarget(segment, silentNodes{upNodes{3}})
	require.True(t, node != 3 && node != 0 && isDirect)
	call.HandleFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "node 3 leads"))
	node, _ = call.SelectTarget(segment, silentNodes{upNodes{3}})
	require.EqualValues(t, 3, node)
	node, _ = new(Call).SelectTarget(segment, silentNodes{upNodes{1, 2, 3, 4, 5}})
	require.EqualValues(t, 3, node, "no follower is responsive")
}
