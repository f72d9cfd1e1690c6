package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// copysetsPerNode gives each node about 16 peers: few enough that messages batch and that three
// random failures rarely share a shard, and enough to spread a failed node's leaderships.
const copysetsPerNode = 4

// copysetBuilder edits a list of distinct copysets.
type copysetBuilder struct {
	*Topology
	copysets []Copyset
	isListed map[copysetKey]bool
	// memberships holds each node's copysets. Their number is the node's degree.
	memberships map[identity.NodeID][]Copyset
}

func newCopysetBuilder(topology *Topology) *copysetBuilder {
	return &copysetBuilder{Topology: topology, isListed: map[copysetKey]bool{}, memberships: map[identity.NodeID][]Copyset{}}
}

// updateCopysets adapts previous to the topology with few changes. The result has no leaving
// node, keeps the zone limit, and gives the nodes equal degrees as far as the zones allow.
// It is a fixed point: updating it again changes nothing.
func updateCopysets(topology *Topology, previous []Copyset) []Copyset {
	builder := newCopysetBuilder(topology)
	// A cluster that was upgraded while it grew may have stored larger ones.
	previous = slices.DeleteFunc(slices.Clone(previous), func(copyset Copyset) bool { return len(copyset) > topology.replicationFactor })
	for _, copyset := range previous {
		builder.add(copyset)
	}
	for _, copyset := range previous {
		if valid := builder.removeInvalidMembers(copyset); len(valid) < topology.getCopysetSize() {
			builder.remove(copyset)
			builder.add(builder.fill(valid))
		}
	}
	for len(builder.copysets) > topology.getMaxCopysetCount() {
		builder.remove(slices.MaxFunc(builder.copysets, func(left, right Copyset) int {
			return cmp.Compare(builder.sumDegrees(left), builder.sumDegrees(right))
		}))
	}
	for len(builder.copysets) < topology.getMinCopysetCount() {
		if !builder.add(builder.fill(nil)) {
			break
		}
	}
	for builder.equalizeDegrees() {
	}
	return builder.copysets
}

// getMinCopysetCount gives a small cluster one copyset per node. With fewer, one of six nodes would be in all.
func (topology *Topology) getMinCopysetCount() int {
	const smallClusterSize = 10
	positionCount := topology.memberCount * copysetsPerNode
	return max(min(topology.memberCount, smallClusterSize), (positionCount+topology.replicationFactor-1)/topology.replicationFactor)
}

// getMaxCopysetCount leaves slack, because dissolving a copyset moves all of its replicas.
// The loss of one zone of three dissolves none.
func (topology *Topology) getMaxCopysetCount() int { return topology.getMinCopysetCount() * 8 / 5 }

// add lists copyset, unless it is empty or already listed.
func (builder *copysetBuilder) add(copyset Copyset) bool {
	if len(copyset) == 0 || builder.isListed[copyset.getKey()] {
		return false
	}
	builder.isListed[copyset.getKey()] = true
	builder.copysets = append(builder.copysets, copyset)
	for _, member := range copyset {
		builder.memberships[member] = append(builder.memberships[member], copyset)
	}
	return true
}

func (builder *copysetBuilder) remove(copyset Copyset) {
	isEqual := func(other Copyset) bool { return slices.Equal(other, copyset) }
	delete(builder.isListed, copyset.getKey())
	builder.copysets = slices.DeleteFunc(builder.copysets, isEqual)
	for _, member := range copyset {
		builder.memberships[member] = slices.DeleteFunc(builder.memberships[member], isEqual)
	}
}

func (builder *copysetBuilder) getDegree(node identity.NodeID) int {
	return len(builder.memberships[node])
}

func (builder *copysetBuilder) sumDegrees(copyset Copyset) int {
	sum := 0
	for _, member := range copyset {
		sum += builder.getDegree(member)
	}
	return sum
}

// countSharedCopysets returns, for each node, how often it is in a copyset with one of members.
func (builder *copysetBuilder) countSharedCopysets(members Copyset) map[identity.NodeID]int {
	counts := map[identity.NodeID]int{}
	for _, member := range members {
		for _, copyset := range builder.memberships[member] {
			for _, peer := range copyset {
				counts[peer]++
			}
		}
	}
	return counts
}

// removeInvalidMembers drops the leaving nodes, and one node of a zone over the limit for each
// node that could take its position.
func (builder *copysetBuilder) removeInvalidMembers(copyset Copyset) Copyset {
	valid := copyset
	for _, member := range copyset {
		if builder.GetNode(member).IsLeaving {
			valid = valid.Replace(member, 0)
		}
	}
	for _, member := range valid {
		if builder.countInZone(valid, builder.GetNode(member).Zone) <= builder.zoneLimit {
			continue
		}
		reduced := valid.Replace(member, 0)
		if slices.ContainsFunc(builder.nodes, func(node Node) bool {
			return node.CanReceive() && !valid.Contains(node.ID) && builder.countInZone(reduced, node.Zone) < builder.zoneLimit
		}) {
			valid = reduced
		}
	}
	return valid
}

// fill adds nodes to members until the copyset is complete or no node can join. It prefers, in
// order: the zone limit, a copyset that is not listed yet, and nodes of low degree that are not
// already peers of the members.
func (builder *copysetBuilder) fill(members Copyset) Copyset {
	const zonePenalty, duplicatePenalty, sharedPenalty, degreePenalty = 1 << 20, 1 << 16, 3, 2
	for len(members) < builder.getCopysetSize() {
		sharedCounts := builder.countSharedCopysets(members)
		zoneCounts := map[string]int{}
		for _, member := range members {
			zoneCounts[builder.GetNode(member).Zone]++
		}
		var best identity.NodeID
		lowestPenalty := math.MaxInt
		for _, node := range builder.nodes {
			if !node.CanReceive() || members.Contains(node.ID) {
				continue
			}
			penalty := degreePenalty*builder.getDegree(node.ID) + sharedPenalty*sharedCounts[node.ID] +
				zonePenalty*max(0, zoneCounts[node.Zone]+1-builder.zoneLimit)
			if penalty < lowestPenalty && builder.isListed[members.Replace(0, node.ID).getKey()] {
				penalty += duplicatePenalty
			}
			if penalty < lowestPenalty {
				best, lowestPenalty = node.ID, penalty
			}
		}
		if best == 0 {
			break
		}
		if lowestPenalty >= zonePenalty {
			best = cmp.Or(builder.findAbsentNode(members, zoneCounts), best)
		}
		members = members.Replace(0, best)
	}
	return members
}

// findAbsentNode returns the node of lowest degree that would keep the zone limit if it were live, or zero.
// A move waits for it until it returns or is leaving.
func (builder *copysetBuilder) findAbsentNode(members Copyset, zoneCounts map[string]int) (best identity.NodeID) {
	for _, node := range builder.nodes {
		if !node.IsLive && !node.IsLeaving && !members.Contains(node.ID) && zoneCounts[node.Zone] < builder.zoneLimit &&
			(best == 0 || builder.getDegree(node.ID) < builder.getDegree(best)) {
			best = node.ID
		}
	}
	return best
}

// equalizeDegrees gives each node one position of a node whose degree is higher by two or more,
// and reports whether any changed.
func (builder *copysetBuilder) equalizeDegrees() bool {
	highestDegree := 0
	for _, node := range builder.nodes {
		highestDegree = max(highestDegree, builder.getDegree(node.ID))
	}
	hasChanged := false
	for _, node := range builder.nodes {
		if node.CanReceive() && builder.getDegree(node.ID)+2 <= highestDegree && builder.takePosition(node) {
			hasChanged = true
		}
	}
	return hasChanged
}

func (builder *copysetBuilder) takePosition(node Node) bool {
	sharedCounts := builder.countSharedCopysets(Copyset{node.ID})
	var original, replacement Copyset
	bestScore := math.MinInt
	for _, donor := range builder.nodes {
		degree := builder.getDegree(donor.ID)
		if degree < builder.getDegree(node.ID)+2 {
			continue
		}
		for _, copyset := range builder.memberships[donor.ID] {
			score := 2 * degree
			for _, member := range copyset {
				score -= sharedCounts[member]
			}
			if score <= bestScore || copyset.Contains(node.ID) {
				continue
			}
			candidate := copyset.Replace(donor.ID, node.ID)
			if !builder.isListed[candidate.getKey()] && builder.countInZone(candidate, node.Zone) <= builder.zoneLimit {
				original, replacement, bestScore = copyset, candidate, score
			}
		}
	}
	if original == nil {
		return false
	}
	builder.remove(original)
	return builder.add(replacement)
}
