package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestFloorPollNeedsTheLeaderAndADurableQuorumOfItsTerm(t *testing.T) {
	type answer struct {
		checksum            uint64
		isLeader, isDurable bool
	}
	leader, follower := answer{7, true, true}, answer{7, false, true}
	route := &pb.Route{LeaderNodeId: 1, Shard: &pb.ShardDescriptor{}}
	for node := range identity.NodeID(5) {
		voter := &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, node+1)), Role: pb.ReplicaRole_REPLICA_ROLE_VOTER}
		route.Shard.Replicas = append(route.Shard.Replicas, voter)
	}
	for name, testCase := range map[string]struct {
		answers  []answer
		expected bool
	}{
		"quorum":                    {[]answer{leader, follower, follower}, true},
		"quorum without the leader": {[]answer{{7, true, false}, follower, follower, follower}, true},
		"two durable floors":        {[]answer{{7, true, false}, follower, follower}, false},
		"former leader":             {[]answer{follower, follower, follower}, false},
		"follower in another term":  {[]answer{leader, follower, {9, false, true}}, false},
	} {
		var actual []bool
		poll := &floorPoll{
			template: &coordinatorpb.FloorRequest{WaitsForSync: true}, shards: []polledShard{{route: route}},
			unconfirmedCount: 1, callCount: len(testCase.answers), done: func(isConfirmed bool) { actual = append(actual, isConfirmed) },
		}
		for index := 0; index < len(testCase.answers) && poll.done != nil; index++ {
			next := testCase.answers[index]
			poll.handleResponse(polledNode{identity.NodeID(index + 1), []int{0}},
				&coordinatorpb.FloorResponse{Checksums: []uint64{next.checksum}, IsLeader: []bool{next.isLeader}, IsDurable: next.isDurable})
		}
		require.Equal(t, []bool{testCase.expected}, actual, name)
	}
}
