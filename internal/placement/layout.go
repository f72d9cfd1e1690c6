package placement

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// Layout says which nodes may share a shard. It is immutable. See journal/cell-placement.md.
//
// The nodes form disjoint cells of a quorum's size, and each shard lies within two linked cells. It therefore contains
// one whole cell, whose members commit all the shards that they lead among themselves.
type Layout struct {
	// Cells may have empty elements, so that the indexes in Links stay valid.
	Cells []Copyset
	Links []Link
}

// Link joins two cells.
type Link struct {
	// First and Second are indexes in Layout.Cells.
	First, Second int
	// Guests are nodes of other cells. They complete a link that has too few nodes or zones.
	Guests Copyset
}

// Equal reports whether the layouts have the same cells and links, in the same order.
func (layout Layout) Equal(other Layout) bool {
	return slices.EqualFunc(layout.Cells, other.Cells, slices.Equal) && slices.EqualFunc(layout.Links, other.Links, func(left, right Link) bool {
		return left.First == right.First && left.Second == right.Second && slices.Equal(left.Guests, right.Guests)
	})
}

func (layout Layout) listMembers(link Link) Copyset {
	members := slices.Concat(layout.Cells[link.First], layout.Cells[link.Second], link.Guests)
	slices.Sort(members)
	return members
}

// listGroups returns the members of each link, or the only cell.
func (layout Layout) listGroups() (groups []Copyset) {
	if len(layout.Links) == 0 {
		return layout.Cells
	}
	for _, link := range layout.Links {
		groups = append(groups, layout.listMembers(link))
	}
	return groups
}

// listCopysets returns the distinct sets of voters that lie within one link and keep the zone limit.
func (layout Layout) listCopysets(topology *Topology) (copysets []Copyset) {
	isListed := map[copysetKey]bool{{}: true}
	var addSubsets func(selected, candidates Copyset)
	addSubsets = func(selected, candidates Copyset) {
		missingCount := topology.getCopysetSize() - len(selected)
		if missingCount == 0 && !isListed[selected.getKey()] && !topology.ExceedsZoneLimit(selected) {
			isListed[selected.getKey()], copysets = true, append(copysets, slices.Clone(selected))
		}
		for index := 0; missingCount > 0 && index+missingCount <= len(candidates); index++ {
			addSubsets(append(selected, candidates[index]), candidates[index+1:])
		}
	}
	for _, group := range layout.listGroups() {
		addSubsets(make(Copyset, 0, topology.getCopysetSize()), group)
	}
	return copysets
}

// CellIndex maps each node of a layout to its cell.
type CellIndex map[identity.NodeID]Copyset

// IndexCells returns the cell of each node.
func (layout Layout) IndexCells() CellIndex {
	index := CellIndex{}
	for _, cell := range layout.Cells {
		for _, member := range cell {
			index[member] = cell
		}
	}
	return index
}

// GetPreference returns 1 if voters contain the whole cell of target and not that of source, -1 for the reverse, and otherwise 0.
func (index CellIndex) GetPreference(voters Copyset, source, target identity.NodeID) int {
	return min(index[source].countMissing(voters), 1) - min(index[target].countMissing(voters), 1)
}
