package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestStatusNamesTheShardsThatARecoveryWouldDiscard(t *testing.T) {
	parent, child := newDescriptor(2, "", "m", "VVVVV"), newDescriptor(3, "m", "", "VVVVV")
	parent.Generation, child.Generation = 2, 2
	routes := []*pb.Route{{Shard: parent}, {Shard: child}}
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "DDDU-")
	require.Equal(t, []uint64{3}, summarizeCluster(nodes, routes, true).Shards[0].DiscardedShardIds)
	nodes[3].Replicas[0].Route.Shard = parent
	require.Empty(t, summarizeCluster(nodes, routes, true).Shards[0].DiscardedShardIds)
}

func TestStatusWarnsOfGivenUpWrites(t *testing.T) {
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "LFFFF")
	nodes[4].GivenUpWrites = []string{"recovery gave up entries"}
	require.Contains(t, summarizeCluster(nodes, nil, true).Warnings, "node 5: recovery gave up entries")
}
