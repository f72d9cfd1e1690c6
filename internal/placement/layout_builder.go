package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// linksPerCell gives each node 14 peers: few enough that three random failures rarely share a shard, and enough to spread a repair.
const linksPerCell = 4

// layoutBuilder edits a copy of a layout.
type layoutBuilder struct {
	*Topology
	Layout
	// random has a fixed seed. A random graph of links has a small diameter, so load spreads in few moves.
	random *rand.Rand
}

// updateLayout adapts previous to the topology with few changes. The result has every node that is not leaving.
// It is a fixed point: updating it again changes nothing.
func updateLayout(topology *Topology, previous Layout) Layout {
	builder := layoutBuilder{
		Topology: topology, Layout: Layout{Cells: slices.Clone(previous.Cells), Links: slices.Clone(previous.Links)},
		random: rand.New(rand.NewPCG(uint64(len(previous.Links)), 0)),
	}
	newNodes := builder.assignNodes()
	for builder.separateZones() || builder.separateBoots(newNodes) {
	}
	builder.linkCells()
	builder.updateGuests()
	return builder.Layout
}

func (builder *layoutBuilder) isMember(id identity.NodeID) bool {
	node := builder.GetNode(id)
	return node.ID != 0 && !node.IsLeaving
}

// assignNodes removes the leaving nodes, and adds each new one to the fullest incomplete cell, if possible without its zone.
func (builder *layoutBuilder) assignNodes() (newNodes Copyset) {
	for index, cell := range builder.Cells {
		builder.Cells[index] = slices.DeleteFunc(slices.Clone(cell), func(id identity.NodeID) bool { return !builder.isMember(id) })
	}
	cellSize, assigned := builder.replicationFactor/2+1, builder.IndexCells()
	for _, node := range builder.nodes {
		if node.IsLeaving || assigned[node.ID] != nil {
			continue
		}
		bestIndex, bestScore := len(builder.Cells), -1
		for index, cell := range builder.Cells {
			if score := 2*len(cell) - min(builder.countSharedDomains(cell, node.ID), len(cell)); len(cell) < cellSize && score > bestScore {
				bestIndex, bestScore = index, score
			}
		}
		if bestIndex == len(builder.Cells) {
			builder.Cells = append(builder.Cells, nil)
		}
		builder.Cells[bestIndex] = builder.Cells[bestIndex].Replace(0, node.ID)
		newNodes = append(newNodes, node.ID)
	}
	return newNodes
}

// separateZones exchanges nodes between cells so that the pairs in a cell share fewer domains, and reports whether it did.
func (builder *layoutBuilder) separateZones() (hasChanged bool) {
	for index := range builder.Cells {
		for _, member := range slices.Backward(builder.Cells[index]) {
			if builder.countSharedDomains(builder.Cells[index], member) > 0 && builder.exchangeNode(index, member, builder.countSharedDomains) {
				hasChanged = true
				break
			}
		}
	}
	return hasChanged
}

// separateBoots is separateZones for the new nodes that share a machine's boot with a cell mate. The domains come first.
func (builder *layoutBuilder) separateBoots(newNodes Copyset) (hasChanged bool) {
	getCost := func(others Copyset, node identity.NodeID) int {
		return 2*builder.replicationFactor*builder.countSharedDomains(others, node) + builder.countSharedBoots(others, node)
	}
	for index := range builder.Cells {
		for _, member := range slices.Backward(builder.Cells[index]) {
			if builder.countSharedBoots(builder.Cells[index], member) > 0 && newNodes.Contains(member) && builder.exchangeNode(index, member, getCost) {
				hasChanged = true
				break
			}
		}
	}
	return hasChanged
}

// exchangeNode makes the first exchange of node, of the cell with index, that lowers the sum of getCost, and reports whether there
// is one. It searches from the newest nodes, which have the least data.
func (builder *layoutBuilder) exchangeNode(index int, node identity.NodeID, getCost func(Copyset, identity.NodeID) int) bool {
	rest := builder.Cells[index].Replace(node, 0)
	cost := getCost(rest, node)
	for otherIndex, other := range slices.Backward(builder.Cells) {
		for _, id := range slices.Backward(other) {
			if otherIndex == index || getCost(rest, id) >= cost { // The other cell finds an exchange that helps only itself.
				continue
			}
			if otherRest := other.Replace(id, 0); getCost(rest, id)+getCost(otherRest, node) < cost+getCost(otherRest, id) {
				builder.Cells[index], builder.Cells[otherIndex] = rest.Replace(0, id), otherRest.Replace(0, node)
				return true
			}
		}
	}
	return false
}

func (builder *layoutBuilder) listNeighbors() [][]int {
	neighbors := make([][]int, len(builder.Cells))
	for _, link := range builder.Links {
		neighbors[link.First], neighbors[link.Second] = append(neighbors[link.First], link.Second), append(neighbors[link.Second], link.First)
	}
	return neighbors
}

// linkCells gives each cell linksPerCell links where it can. A new cell divides existing links, which keeps the graph connected.
func (builder *layoutBuilder) linkCells() {
	builder.Links = slices.DeleteFunc(builder.Links, func(link Link) bool {
		return len(builder.Cells[link.First]) == 0 || len(builder.Cells[link.Second]) == 0
	})
	for linkCount := -1; linkCount != len(builder.Links); {
		linkCount = len(builder.Links)
		neighbors := builder.listNeighbors()
		for index, cell := range builder.Cells {
			for len(cell) > 0 && len(neighbors[index]) < linksPerCell && builder.addLink(index, neighbors) {
				neighbors = builder.listNeighbors()
			}
		}
	}
}

func (builder *layoutBuilder) addLink(index int, neighbors [][]int) bool {
	canLink := func(other int) bool {
		return other != index && len(builder.Cells[other]) > 0 && !slices.Contains(neighbors[index], other)
	}
	for other := range builder.Cells {
		if canLink(other) && len(neighbors[other]) < linksPerCell && (len(neighbors[other]) > 0 || len(builder.Links) == 0) {
			builder.Links = append(builder.Links, Link{First: other, Second: index})
			return true
		}
	}
	if len(neighbors[index])+2 > linksPerCell {
		return false
	}
	for _, position := range builder.random.Perm(len(builder.Links)) {
		if link := builder.Links[position]; canLink(link.First) && canLink(link.Second) {
			builder.Links[position] = Link{First: link.First, Second: index}
			builder.Links = append(builder.Links, Link{First: link.Second, Second: index})
			return true
		}
	}
	return false
}

// isComplete reports whether members hold a copyset and a spare node, to which a single replica can move.
func (builder *layoutBuilder) isComplete(members Copyset) bool {
	return len(members) >= min(builder.replicationFactor+1, builder.memberCount) && builder.containsCopyset(members)
}

// updateGuests removes the guests that a link does not need, and adds those that it does.
func (builder *layoutBuilder) updateGuests() {
	guestCounts := map[identity.NodeID]int{}
	for index := range builder.Links {
		link := &builder.Links[index]
		link.Guests = slices.DeleteFunc(slices.Clone(link.Guests), func(guest identity.NodeID) bool {
			return !builder.isMember(guest) || builder.Cells[link.First].Contains(guest) || builder.Cells[link.Second].Contains(guest)
		})
		for _, guest := range link.Guests {
			if builder.isComplete(builder.listMembers(*link).Replace(guest, 0)) {
				link.Guests = link.Guests.Replace(guest, 0)
			} else {
				guestCounts[guest]++
			}
		}
	}
	for index := range builder.Links {
		for link := &builder.Links[index]; !builder.isComplete(builder.listMembers(*link)); {
			guest := builder.selectGuest(builder.listMembers(*link), guestCounts)
			link.Guests = link.Guests.Replace(0, guest)
			guestCounts[guest]++
		}
	}
	for builder.spreadGuests(guestCounts) {
	}
}

// spreadGuests replaces each guest that has two links more than another node of its zone, and reports whether it replaced any.
func (builder *layoutBuilder) spreadGuests(guestCounts map[identity.NodeID]int) (hasChanged bool) {
	for index := range builder.Links {
		link := &builder.Links[index]
		for _, guest := range link.Guests {
			members := builder.listMembers(*link)
			position := slices.IndexFunc(builder.nodes, func(node Node) bool {
				return guestCounts[node.ID]+2 <= guestCounts[guest] && node.Zone == builder.GetNode(guest).Zone &&
					node.CanReceive() && !members.Contains(node.ID)
			})
			if position >= 0 {
				link.Guests, hasChanged = link.Guests.Replace(guest, builder.nodes[position].ID), true
				guestCounts[guest]--
				guestCounts[builder.nodes[position].ID]++
			}
		}
	}
	return hasChanged
}

// selectGuest prefers, in order: a zone that members need, a node that can receive replicas, one that is a
// guest of few links, and a zone with room. A move waits for an absent guest until it returns or is leaving.
func (builder *layoutBuilder) selectGuest(members Copyset, guestCounts map[identity.NodeID]int) (best identity.NodeID) {
	const neededZonePenalty, absencePenalty = 1 << 24, 1 << 16
	zonePenalty, counted := 1, members
	if !builder.containsCopyset(members) {
		zonePenalty, counted = neededZonePenalty, builder.selectWithinLimits(members)
	}
	lowestPenalty := math.MaxInt
	for _, index := range builder.random.Perm(len(builder.nodes)) {
		node := builder.nodes[index]
		if node.IsLeaving || members.Contains(node.ID) {
			continue
		}
		penalty := 2 * guestCounts[node.ID]
		if !builder.hasRoom(counted, node.ID) {
			penalty += zonePenalty
		}
		if !node.CanReceive() {
			penalty += absencePenalty
		}
		if penalty < lowestPenalty {
			best, lowestPenalty = node.ID, penalty
		}
	}
	return best
}
