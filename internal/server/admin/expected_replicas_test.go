package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// addDirectory gives nodes the replicas of the directory, with the roles of newDescriptor and the states of newNodes.
func addDirectory(nodes []*pb.NodeStatus, roles, states string) []*pb.NodeStatus {
	for index, holder := range newNodes(newDescriptor(1, "", "", roles), states) {
		nodes[index].Replicas = append(nodes[index].Replicas, holder.Replicas...)
	}
	return nodes
}

func TestToleratedFailuresIncludeTheDirectory(t *testing.T) {
	for states, expected := range map[string]uint32{"LFFFF": 2, "LFFF-": 1, "LFF--": 0, "FF---": 0} {
		nodes := addDirectory(newNodes(newDescriptor(2, "", "", "VVVVV"), "LFFFF"), "VVVVV", states)
		require.Equal(t, expected, summarizeCluster(nodes, nil, nil, false).ToleratedFailureCount, states)
	}
}

func TestVotersThatHaveLostTheirReplicaAreNamed(t *testing.T) {
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "---FF")
	for _, node := range nodes[:3] {
		node.LostShardIds = []uint64{2}
	}
	shard := summarizeCluster(nodes, nil, nil, false).Shards[0]
	require.Equal(t, []uint32{1, 2, 3}, shard.DataLossNodeIds)
	require.Regexp(t, "needs 'tidemark recover'.*data lost on nodes 1, 2, 3", shard.Explanation)
}
