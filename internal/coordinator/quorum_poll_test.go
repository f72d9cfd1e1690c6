package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// A voter in a later term may have voted before it had the floor, so the winner of that term may lack it.
func TestLeaderFloorCountsOnlyWithAQuorumInNoLaterTerm(t *testing.T) {
	round := pollRound{route: &pb.Route{Shard: &pb.ShardDescriptor{Id: 2}}, reports: map[identity.NodeID]*storepb.VoterReport{}}
	for node := identity.NodeID(1); node <= 5; node++ {
		round.route.Shard.Replicas = append(round.route.Shard.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, node))})
	}
	addReport := func(node identity.NodeID, term, leaderFloor uint64) {
		id := identity.MakeReplicaID(1, node)
		round.reports[node] = &storepb.VoterReport{ShardId: 2, ReplicaId: uint64(id), Term: term, LeaderFloor: leaderFloor}
	}
	addReport(1, 7, 100)
	addReport(2, 7, 90)
	addReport(3, 8, 0)
	require.Zero(t, round.getLeaderFloor())
	addReport(4, 6, 0)
	require.EqualValues(t, 100, round.getLeaderFloor())
}

func TestSharedVoterRequestSatisfiesEachOfItsPolls(t *testing.T) {
	merged := &coordinatorpb.ShardRequest{Key: []byte("b"), Floor: 2}
	mergeVoterRequest(merged, &coordinatorpb.ShardRequest{Key: []byte("a"), Floor: 3, QueryLeader: true, CampaignTerm: 7})
	mergeVoterRequest(merged, &coordinatorpb.ShardRequest{Key: []byte("c"), Floor: 1})
	require.Equal(t, &coordinatorpb.ShardRequest{Key: []byte("a"), Floor: 3, QueryLeader: true, CampaignTerm: 7}, merged)
}
