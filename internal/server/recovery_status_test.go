package server

import (
	"strings"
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

func TestStatusHasNoPermitForAShardThatARecoveryWouldDiscard(t *testing.T) {
	parent, child := newDescriptor(2, "", "m", "VVVVV"), newDescriptor(3, "m", "", "VVVVV")
	parent.Generation, child.Generation = 2, 2
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "UUU--")
	for index, node := range newNodes(child, "UUU--") {
		nodes[index].Replicas = append(nodes[index].Replicas, node.Replicas...)
	}
	shards := summarizeCluster(nodes, []*pb.Route{{Shard: parent}}, true).Shards
	require.NotNil(t, shards[0].RecoveryPermit)
	require.False(t, shards[1].NeedsRecovery)
	require.Nil(t, shards[1].RecoveryPermit)
}

func TestStatusWarnsOfConflictingRecoveries(t *testing.T) {
	first, second := newDescriptor(2, "", "", "VVVVV"), newDescriptor(2, "", "", "VVVVV")
	first.Generation, first.Lineage = 7<<24, []*pb.ShardRecovery{{Epoch: 7}}
	second.Generation, second.Lineage = 9<<24, []*pb.ShardRecovery{{Epoch: 7}, {Epoch: 9}}
	nodes := newNodes(second, "LFFFU")
	nodes[4].Replicas[0].Route.Shard = first
	listConflicts := func() string { return strings.Join(summarizeCluster(nodes, nil, true).Warnings, "\n") }
	require.NotContains(t, listConflicts(), "two recoveries")
	second.Lineage = second.Lineage[1:]
	require.Contains(t, listConflicts(), "node 5: shard 2 of epoch 7 and shard 2 of epoch 9 continue two recoveries")
}
