package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestRecoverWithoutPermitsIsRefused(t *testing.T) {
	_, err := new(adminService).Recover(t.Context(), &pb.RecoverRequest{})
	require.ErrorContains(t, err, "permits is empty")
}

func TestPermitListsTheReplicasAsTheStatusShowsThem(t *testing.T) {
	descriptor := newDescriptor(2, "", "", "VVVL")
	require.Nil(t, summarizeCluster(newNodes(descriptor, "LF--"), nil, true).Shards[0].RecoveryPermit)

	nodes := newNodes(descriptor, "UD--")
	nodes[0].Replicas[0].Incarnation, nodes[1].Replicas[0].Incarnation = 11, 12
	expected := &pb.RecoveryPermit{ShardId: 2, Replicas: []*pb.RecoveryReplica{
		{ReplicaId: descriptor.Replicas[0].Id, Incarnation: 11},
		{ReplicaId: descriptor.Replicas[1].Id, Incarnation: 12, HasLostData: true},
		{ReplicaId: descriptor.Replicas[2].Id},
		{ReplicaId: descriptor.Replicas[3].Id}, // The learner may have become a voter.
	}}
	require.EqualExportedValues(t, expected, summarizeCluster(nodes, nil, true).Shards[0].RecoveryPermit)
}
