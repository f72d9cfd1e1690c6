package placement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// modelCluster carries out plans: in each round, every move makes one step and every split happens.
type modelCluster struct {
	t        testing.TB
	nodes    []Node
	shards   []Shard
	layout   Layout
	preSplit *PreSplit
	// stepCount counts the replicas that were added.
	stepCount         int
	replicationFactor int
}

// newModelCluster returns nodes in zoneCount zones, with the directory shard and one data shard on the first five.
func newModelCluster(t testing.TB, nodeCount, zoneCount int) *modelCluster {
	cluster := &modelCluster{t: t, replicationFactor: min(nodeCount, pb.DefaultReplicationFactor)}
	cluster.addNodes(nodeCount, zoneCount)
	for range 2 {
		descriptor := &pb.ShardDescriptor{Id: uint64(len(cluster.shards) + 1), Generation: 1, NextReplicaSequence: 10}
		for _, node := range cluster.nodes[:cluster.replicationFactor] {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, node.ID))})
		}
		cluster.shards = append(cluster.shards, Shard{Descriptor: descriptor, Leader: 1})
	}
	return cluster
}

func (cluster *modelCluster) addNodes(nodeCount, zoneCount int) {
	for range nodeCount {
		index := len(cluster.nodes)
		cluster.nodes = append(cluster.nodes, Node{ID: identity.NodeID(index + 1), Zone: fmt.Sprint("zone-", index%zoneCount), IsLive: true, IsLastingOutlier: true})
	}
}

func (cluster *modelCluster) getTopology() *Topology {
	return NewTopology(slices.Clone(cluster.nodes), cluster.replicationFactor)
}

// runRound returns the plan, and whether anything changed.
func (cluster *modelCluster) runRound() (Plan, bool) {
	topology := cluster.getTopology()
	plan := MakePlan(Input{Topology: topology, Shards: cluster.shards, Layout: cluster.layout, PreSplit: cluster.preSplit, CanBalance: true})
	cluster.layout = plan.Layout
	for _, move := range plan.Moves {
		cluster.shards[move.Descriptor.Id-1].Target = move.Target
	}
	for _, split := range plan.Splits {
		cluster.splitShard(int(split.Descriptor.Id-1), split.Keys)
	}
	hasChanged := len(plan.Moves)+len(plan.Splits) > 0
	for index := range cluster.shards {
		if shard := &cluster.shards[index]; shard.Target != nil {
			cluster.stepShard(topology, shard)
			hasChanged = true
		}
	}
	return plan, hasChanged
}

func (cluster *modelCluster) stepShard(topology *Topology, shard *Shard) {
	step, hasStep := topology.GetNextStep(shard.Descriptor, shard.Leader, shard.Target)
	if !hasStep {
		shard.Target = nil
		return
	}
	require.True(cluster.t, topology.GetNode(step.Add).CanReceive(), "node %d", step.Add)
	descriptor := proto.CloneOf(shard.Descriptor)
	descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return replica.GetReplicaID() == step.Replaces })
	descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(descriptor.NextReplicaSequence, step.Add))})
	descriptor.NextReplicaSequence++
	descriptor.Generation++
	if !topology.ExceedsZoneLimit(GetVoters(shard.Descriptor)) && !topology.ExceedsZoneLimit(shard.Target) && topology.isLive(GetVoters(shard.Descriptor)) {
		require.False(cluster.t, topology.ExceedsZoneLimit(GetVoters(descriptor)), "an intermediate configuration exceeds the zone limit")
	}
	if shard.Descriptor = descriptor; descriptor.FindReplica(shard.Leader) == nil {
		shard.Leader = step.Add
	}
	cluster.stepCount++
}

func (cluster *modelCluster) splitShard(index int, keys [][]byte) {
	parent := cluster.shards[index]
	require.True(cluster.t, slices.IsSortedFunc(keys, bytes.Compare))
	bounds := slices.Concat([][]byte{parent.Descriptor.Start}, keys, [][]byte{parent.Descriptor.End})
	for part := range len(keys) + 1 {
		shard := parent
		shard.Descriptor = proto.CloneOf(parent.Descriptor)
		shard.Descriptor.Start, shard.Descriptor.End = bounds[part], bounds[part+1]
		shard.Descriptor.Generation++
		require.False(cluster.t, shard.Descriptor.GetKeySpan().IsEmpty())
		if part == 0 {
			cluster.shards[index] = shard
			continue
		}
		shard.Descriptor.Id = uint64(len(cluster.shards) + 1)
		cluster.shards = append(cluster.shards, shard)
	}
}

// settle runs rounds until one changes nothing, and returns their number.
func (cluster *modelCluster) settle() int {
	const maxRoundCount = 3000
	for round := range maxRoundCount {
		if _, hasChanged := cluster.runRound(); !hasChanged {
			return round
		}
	}
	require.FailNow(cluster.t, "the planner does not converge")
	return 0
}

// runPreSplit makes shardCount data shards, and returns the number of rounds.
func (cluster *modelCluster) runPreSplit(shardCount int) int {
	cluster.settle()
	keys := make([][]byte, shardCount-1)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "%06d", index+1)
	}
	cluster.preSplit = NewPreSplit(keys)
	roundCount := cluster.settle()
	plan, _ := cluster.runRound()
	require.Zero(cluster.t, plan.RemainingKeyCount+plan.MovingShardCount)
	require.Len(cluster.t, cluster.shards, shardCount+1)
	cluster.preSplit = nil
	return roundCount
}

// assignUsage gives the data shards sizes of 0.5 to 1.5 GiB, and Zipf request rates capped at maxShare of the total.
func (cluster *modelCluster) assignUsage(seed uint64, maxShare float64) {
	const totalRate = 500_000
	random := rand.New(rand.NewPCG(seed, 0))
	for index, rank := range random.Perm(len(cluster.shards) - 1) {
		shard := &cluster.shards[index+1]
		shard.Bytes = 1<<29 + random.Uint64N(1<<30)
		shard.RequestRate = totalRate * min(maxShare, 0.1/float64(rank+1))
	}
}

// getImbalance returns the highest node's sum of measure, divided by the mean.
func (cluster *modelCluster) getImbalance(measure func(Shard) float64) float64 {
	sums := map[identity.NodeID]float64{}
	var total, highest float64
	for _, shard := range cluster.shards {
		for _, voter := range GetVoters(shard.Descriptor) {
			sums[voter] += measure(shard)
			total, highest = total+measure(shard), max(highest, sums[voter])
		}
	}
	return highest * float64(cluster.getTopology().memberCount) / total
}

func getBytes(shard Shard) float64       { return float64(shard.Bytes) }
func getRequestRate(shard Shard) float64 { return shard.RequestRate }
func getUnit(Shard) float64              { return 1 }

func (cluster *modelCluster) getMaxPeerCount() int {
	peers := map[identity.NodeID]map[identity.NodeID]bool{}
	maxCount := 0
	for _, shard := range cluster.shards {
		voters := GetVoters(shard.Descriptor)
		for _, voter := range voters {
			if peers[voter] == nil {
				peers[voter] = map[identity.NodeID]bool{}
			}
			for _, peer := range voters {
				peers[voter][peer] = true
			}
			maxCount = max(maxCount, len(peers[voter])-1)
		}
	}
	return maxCount
}

// requirePlaced checks that each shard has all its voters on members, with at most zoneLimit in a zone.
func (cluster *modelCluster) requirePlaced(zoneLimit int) {
	cluster.t.Helper()
	for _, shard := range cluster.shards {
		zoneCounts := map[string]int{}
		for _, voter := range GetVoters(shard.Descriptor) {
			node := cluster.nodes[voter-1]
			zoneCounts[node.Zone]++
			if node.IsLeaving || zoneCounts[node.Zone] > zoneLimit {
				require.FailNow(cluster.t, "misplaced replica", "shard %d on nodes %v: %+v", shard.Descriptor.Id, GetVoters(shard.Descriptor), node)
			}
		}
		require.Len(cluster.t, shard.Descriptor.Replicas, cluster.replicationFactor)
	}
}
