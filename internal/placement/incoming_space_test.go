package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentRepairsFitTheirReceiverTogether(t *testing.T) {
	const shardBytes = 7 << 30
	cluster := newLoadedCluster(t, 6, 60)
	for index := range cluster.shards {
		cluster.shards[index].Bytes = shardBytes
	}
	for index := range cluster.nodes {
		cluster.nodes[index].SpareBytes = 2*shardBytes + 1
	}
	cluster.nodes[0].IsLive, cluster.nodes[0].IsLeaving = false, true
	var incomingCounts [7]int
	plan := MakePlan(Input{Topology: cluster.getTopology(), Shards: cluster.shards})
	for _, move := range plan.Moves {
		for _, member := range move.Target {
			if !GetVoters(move.Descriptor).Contains(member) {
				incomingCounts[member]++
			}
		}
	}
	require.Equal(t, 2, slices.Max(incomingCounts[:]))
}
