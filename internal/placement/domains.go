package placement

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/zone"
)

// domain is a zone at one level of nesting, or a labelled machine. See journal/failure-domains.md.
type domain struct {
	// limit is the most voters of one shard in the domain.
	limit int
	// memberCount is the number of its nodes that are not leaving.
	memberCount int
}

// indexDomains sets the limits from the outermost level to the machines. A level's limit is a minority of the enclosing one's,
// and a machine's is 1, unless the domains are too few or too small for that.
func (topology *Topology) indexDomains() {
	var zoneLevels [][]*domain
	var machines []*domain
	var members Copyset
	byPath := map[string]*domain{}
	for _, node := range topology.nodes {
		addDomain := func(path string, level *[]*domain) {
			if byPath[path] == nil {
				byPath[path] = &domain{limit: topology.replicationFactor}
				*level = append(*level, byPath[path])
			}
			if !node.IsLeaving {
				byPath[path].memberCount++
			}
			topology.domains[node.ID] = append(topology.domains[node.ID], byPath[path])
		}
		for depth, path := range zone.ListZones(node.Zone) {
			if depth == len(zoneLevels) {
				zoneLevels = append(zoneLevels, nil)
			}
			addDomain(path, &zoneLevels[depth])
		}
		if machine := zone.GetMachine(node.Zone); machine != "" {
			addDomain(machine, &machines)
		}
		if !node.IsLeaving {
			members = append(members, node.ID)
		}
	}
	limit := topology.replicationFactor
	for _, level := range zoneLevels {
		limit = topology.setLowestLimit(level, max(limit/2, 1), members)
	}
	topology.setLowestLimit(machines, 1, members)
}

// setLowestLimit gives level the lowest limit from minLimit on with which members contain a copyset, and returns it.
func (topology *Topology) setLowestLimit(level []*domain, minLimit int, members Copyset) int {
	for limit := minLimit; ; limit++ {
		for _, domain := range level {
			domain.limit = limit
		}
		if topology.containsCopyset(members) {
			return limit
		}
	}
}

// hasRoom reports whether each domain of node is below its limit in others, which lacks node.
func (topology *Topology) hasRoom(others Copyset, node identity.NodeID) bool {
	for _, domain := range topology.domains[node] {
		count := 0
		for _, other := range others {
			if slices.Contains(topology.domains[other], domain) {
				count++
			}
		}
		if count >= domain.limit {
			return false
		}
	}
	return true
}

// selectWithinLimits returns a largest subset of nodes that keeps the limits, up to the size of a copyset.
// Any two domains are nested or disjoint, so a greedy choice finds one.
func (topology *Topology) selectWithinLimits(nodes Copyset) (selected Copyset) {
	for _, node := range nodes {
		if len(selected) < topology.getCopysetSize() && topology.hasRoom(selected, node) {
			selected = append(selected, node)
		}
	}
	return selected
}

// containsCopyset reports whether some copyset within nodes keeps the limits.
func (topology *Topology) containsCopyset(nodes Copyset) bool {
	return len(topology.selectWithinLimits(nodes)) == topology.getCopysetSize()
}

// ExceedsZoneLimit reports whether one zone or labelled machine holds more members of copyset than it has to.
func (topology *Topology) ExceedsZoneLimit(copyset Copyset) bool {
	for index, member := range copyset {
		if !topology.hasRoom(copyset[:index], member) {
			return true
		}
	}
	return false
}

// countSharedDomains sums the domains that node shares with each of others, except those that have all members.
func (topology *Topology) countSharedDomains(others Copyset, node identity.NodeID) (count int) {
	for _, domain := range topology.domains[node] {
		for _, other := range others {
			if other != node && domain.memberCount < topology.memberCount && slices.Contains(topology.domains[other], domain) {
				count++
			}
		}
	}
	return count
}

// countSharedBoots returns the number of others with the MachineBootID of node.
func (topology *Topology) countSharedBoots(others Copyset, node identity.NodeID) (count int) {
	if bootID := topology.bootIDs[node]; bootID != 0 {
		for _, other := range others {
			if other != node && topology.bootIDs[other] == bootID {
				count++
			}
		}
	}
	return count
}

// countBootPairs returns the number of pairs in copyset that share a MachineBootID.
func (topology *Topology) countBootPairs(copyset Copyset) (count int) {
	for index, member := range copyset {
		count += topology.countSharedBoots(copyset[:index], member)
	}
	return count
}
