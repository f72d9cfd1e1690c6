// Package placement decides where replicas and leaders go. It has no clock, network or storage:
// each function maps a description of the cluster to decisions.
package placement

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// Node describes one node.
type Node struct {
	ID identity.NodeID
	// Zone is a path of package zone.
	Zone string
	// MachineBootID is equal on the nodes of one machine, or zero. It guides new placement, and never causes a move.
	MachineBootID uint64
	// IsLive is true if the node is reachable now.
	IsLive bool
	// IsLeaving is true if its replicas must move: it is being removed, or the repair delay is over.
	IsLeaving bool
	// IsFull is true if it can receive no replica.
	IsFull bool
	// IsOutOfSpace is true if its replicas cannot store new rows. They move until it has space again.
	IsOutOfSpace bool
	// IsDegraded is true if it is much slower than its peers. Balancing gives it no replica of a healthy node.
	IsDegraded bool
	// Capacity is its rate of work in any unit, and CapacityBytes the space for its replicas. Zero is unknown.
	Capacity      float64
	CapacityBytes uint64
	// SpareBytes is the free space above its reserve, or zero if unknown.
	SpareBytes uint64
	// IsLastingOutlier permits moves that reduce the node's deviation. History decides it.
	IsLastingOutlier bool
}

// CanReceive reports whether a replica may be added to the node.
func (node Node) CanReceive() bool {
	return node.IsLive && !node.IsLeaving && !node.IsFull && !node.IsOutOfSpace
}

// mustShed reports whether the node's replicas need a repair.
func (node Node) mustShed() bool { return node.IsLeaving || node.IsOutOfSpace }

// Shard describes one shard.
type Shard struct {
	Descriptor *pb.ShardDescriptor
	// Leader is zero if unknown.
	Leader      identity.NodeID
	Bytes       uint64
	RequestRate float64
	// IsUnmeasured is true if Bytes and RequestRate are unknown. Its nodes take no part in balancing.
	IsUnmeasured bool
	// Target is the destination of the move in progress, or nil.
	Target Copyset
	// IsPinned is true if an operator placed the shard, or a restore is filling it. Only a repair moves it.
	IsPinned bool
	// HasLegacyBound is true if a consolidation may remove the start key, and IsMergeDelayed if it must wait to do so.
	HasLegacyBound, IsMergeDelayed bool
	// IsMergeTarget is true while the shard stores the copy of a merge.
	IsMergeTarget bool
}

// Copyset is a sorted set of nodes that hold the same shards. It is immutable.
type Copyset []identity.NodeID

// copysetKey is a comparable Copyset.
type copysetKey [pb.DefaultReplicationFactor]identity.NodeID

func (copyset Copyset) getKey() (key copysetKey) {
	copy(key[:], copyset)
	return key
}

// Contains reports whether node is a member.
func (copyset Copyset) Contains(node identity.NodeID) bool { return slices.Contains(copyset, node) }

// ContainsAll reports whether every node of other is a member.
func (copyset Copyset) ContainsAll(other Copyset) bool { return other.countMissing(copyset) == 0 }

// Replace returns a copy that lacks removed and has added. Either may be zero.
func (copyset Copyset) Replace(removed, added identity.NodeID) Copyset {
	result := make(Copyset, 0, len(copyset)+1)
	for _, member := range copyset {
		if member != removed {
			result = append(result, member)
		}
	}
	if added != 0 {
		result = append(result, added)
		slices.Sort(result)
	}
	return result
}

// countMissing returns the number of members that other lacks.
func (copyset Copyset) countMissing(other Copyset) int {
	count := 0
	for _, member := range copyset {
		if !other.Contains(member) {
			count++
		}
	}
	return count
}

// GetVoters returns the nodes of the descriptor's voters; in a joint configuration, of the new half.
func GetVoters(descriptor *pb.ShardDescriptor) Copyset {
	voters := make(Copyset, 0, pb.DefaultReplicationFactor)
	for _, replica := range descriptor.Replicas {
		if replica.IsVoter() && replica.Role != pb.ReplicaRole_REPLICA_ROLE_OUTGOING {
			voters = append(voters, replica.GetNode())
		}
	}
	slices.Sort(voters)
	return voters
}

// IsChanging reports whether the descriptor has a learner or a joint configuration.
func IsChanging(descriptor *pb.ShardDescriptor) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool {
		return replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER
	})
}

// Topology is an immutable index of the nodes.
type Topology struct {
	// replicationFactor is the size of a complete copyset. No shard has more voters.
	replicationFactor int
	nodes             []Node
	// nodesByID is a map, because a recovery of the directory skips up to a million IDs.
	nodesByID map[identity.NodeID]Node
	// memberCount is the number of nodes that are not leaving.
	memberCount int
	// domains has each node's domains, the outermost first.
	domains map[identity.NodeID][]*domain
	// bootIDs has the MachineBootID of each node that shares it.
	bootIDs map[identity.NodeID]uint64
}

// NewTopology indexes nodes, which are in ID order.
func NewTopology(nodes []Node, replicationFactor int) *Topology {
	topology := &Topology{
		replicationFactor: replicationFactor, nodes: nodes, nodesByID: make(map[identity.NodeID]Node, len(nodes)),
		domains: make(map[identity.NodeID][]*domain, len(nodes)), bootIDs: map[identity.NodeID]uint64{},
	}
	nodesByBoot := map[uint64]identity.NodeID{}
	for _, node := range nodes {
		topology.nodesByID[node.ID] = node
		if !node.IsLeaving {
			topology.memberCount++
		}
		if other := nodesByBoot[node.MachineBootID]; other != 0 && node.MachineBootID != 0 {
			topology.bootIDs[other], topology.bootIDs[node.ID] = node.MachineBootID, node.MachineBootID
		}
		nodesByBoot[node.MachineBootID] = node.ID
	}
	topology.indexDomains()
	return topology
}

// GetNode returns the node with id. An unknown node is down.
func (topology *Topology) GetNode(id identity.NodeID) Node {
	return topology.nodesByID[id]
}

func (topology *Topology) getCopysetSize() int {
	return min(topology.replicationFactor, topology.memberCount)
}

// usesCopysets reports whether a shard with voters can move to a copyset. A single voter never moves. An upgrade during
// a growth can also leave shards that are smaller than a copyset, and only their leaving voters are replaced.
func (topology *Topology) usesCopysets(voters Copyset) bool {
	return len(voters) > 1 && len(voters) == topology.replicationFactor
}

// canMove reports whether each node of target that is not in voters can receive a replica.
func (topology *Topology) canMove(voters, target Copyset) bool {
	return !slices.ContainsFunc(target, func(member identity.NodeID) bool {
		return !voters.Contains(member) && !topology.GetNode(member).CanReceive()
	})
}

// HasSpace reports whether each node of target that is not in voters has room for byteCount bytes.
func (topology *Topology) HasSpace(voters, target Copyset, byteCount uint64) bool {
	return !slices.ContainsFunc(target, func(member identity.NodeID) bool {
		spareBytes := topology.GetNode(member).SpareBytes
		return !voters.Contains(member) && spareBytes != 0 && spareBytes < byteCount
	})
}

func (topology *Topology) isLive(copyset Copyset) bool {
	return !slices.ContainsFunc(copyset, func(member identity.NodeID) bool { return !topology.GetNode(member).IsLive })
}

func (topology *Topology) hasSheddingNode(copyset Copyset) bool {
	return slices.ContainsFunc(copyset, func(member identity.NodeID) bool { return topology.GetNode(member).mustShed() })
}

func (topology *Topology) hasLiveQuorum(descriptor *pb.ShardDescriptor) bool {
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool { return topology.GetNode(id.GetNode()).IsLive })
}

// Step swaps the voter Replaces for a replica on the node Add.
type Step struct {
	Add      identity.NodeID
	Replaces identity.ReplicaID
}

// GetNextStep returns the next change that brings a shard to target, and false if there is
// none. It replaces unreachable replicas first and the leader last, and replaces
// within a zone where it can, so that intermediate configurations keep the zone limit.
func (topology *Topology) GetNextStep(descriptor *pb.ShardDescriptor, leader identity.NodeID, target Copyset) (Step, bool) {
	const unreachableScore, zoneLimitScore, followerScore = 8, 4, 2
	voters := GetVoters(descriptor)
	var best Step
	bestScore := -1
	for _, added := range target {
		if voters.Contains(added) {
			continue
		}
		for _, removed := range voters {
			if target.Contains(removed) {
				continue
			}
			score := 0
			if !topology.GetNode(removed).IsLive {
				score += unreachableScore
			}
			if !topology.ExceedsZoneLimit(voters.Replace(removed, added)) {
				score += zoneLimitScore
			}
			if removed != leader {
				score += followerScore
			}
			if score > bestScore {
				best, bestScore = Step{Add: added, Replaces: descriptor.FindReplica(removed).GetReplicaID()}, score
			}
		}
	}
	return best, best != Step{}
}
