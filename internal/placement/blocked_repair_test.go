package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepairUsesAFreeNodeThatNoUsableCopysetHas(t *testing.T) {
	for name, setFault := range map[string]func(*Node){
		"full":    func(node *Node) { node.IsFull = true },
		"stopped": func(node *Node) { node.IsLive = false },
	} {
		const nodeCount = 8
		for firstIndex := 1; firstIndex < nodeCount; firstIndex++ {
			for secondIndex := firstIndex + 1; secondIndex < nodeCount; secondIndex++ {
				cluster := newLoadedCluster(t, nodeCount, 40)
				leaving := &cluster.nodes[0]
				leaving.IsLeaving = true
				cluster.runRound() // The copysets replace the node, with nodes that fail afterwards.
				setFault(&cluster.nodes[firstIndex])
				setFault(&cluster.nodes[secondIndex])
				cluster.settle()
				topology := cluster.getTopology()
				for _, shard := range cluster.shards {
					voters := GetVoters(shard.Descriptor)
					for _, node := range cluster.nodes {
						isFree := node.CanReceive() && !voters.Contains(node.ID) && !topology.ExceedsZoneLimit(voters.Replace(leaving.ID, node.ID))
						require.False(t, isFree && voters.Contains(leaving.ID), "nodes %d and %d of %d are %s: voters %v stay beside node %d",
							firstIndex+1, secondIndex+1, nodeCount, name, voters, node.ID)
					}
				}
			}
		}
	}
}
