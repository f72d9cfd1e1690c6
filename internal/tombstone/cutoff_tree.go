package tombstone

import (
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	fanoutBits = 6
	fanout     = 1 << fanoutBits
	// snapshotInterval is the most updates that a historical lookup replays in one node.
	snapshotInterval = 64
)

// cutoffTree is a segment tree with history over a level's leaves. The slots of a node in tier 0
// are leaves, and those of a higher node are the nodes below it. A tombstone updates the slots
// that it covers wholly, in at most two nodes per tier, so memory does not depend on overlap.
//
//	tier 1   |       |███████|███████|       |
//	tier 0   | | |█|█| | | | | | | | |█| | | |     one tombstone, with a fanout of 4
//
// The cutoff of a leaf is the maximum over its slot in each tier.
type cutoffTree struct {
	tiers     [][]node
	maxCutoff hlc.Timestamp
	// ceilings holds the highest cutoff over any leaf of each tier-0 node.
	ceilings []hlc.Timestamp
}

type slotCutoffs [fanout]hlc.Timestamp

type node struct {
	lastCommit, maxCutoff hlc.Timestamp
	// updates are in commit order.
	updates []update
	// snapshots[i] is the state after updates[:(i+1)*snapshotInterval].
	snapshots []slotCutoffs
	// runs[depth][i] is the state after only the ith run of getRunLength(depth) updates.
	runs [][]slotCutoffs
	// latest is the state after all updates.
	latest slotCutoffs
}

// update raises the slots [startSlot, endSlot) to cutoff for reads at or above commit.
type update struct {
	commit, cutoff     hlc.Timestamp
	startSlot, endSlot uint8
}

// buildCutoffTree indexes records, which are in commit order.
func buildCutoffTree(records []record, leafCount int) cutoffTree {
	var tree cutoffTree
	for nodeCount := leafCount; len(tree.tiers) == 0 || nodeCount > 1; {
		nodeCount = (nodeCount + fanout - 1) / fanout
		tree.tiers = append(tree.tiers, make([]node, nodeCount))
	}
	// The first pass counts each node's updates, so that one allocation holds them all.
	updateCounts, totalCount := make([][]int32, len(tree.tiers)), 0
	for tier, nodes := range tree.tiers {
		updateCounts[tier] = make([]int32, len(nodes))
	}
	for position := range records {
		visitSlotRanges(&records[position], func(tier, start, _ int) {
			updateCounts[tier][start/fanout]++
			totalCount++
		})
	}
	updates := make([]update, totalCount)
	for tier, nodes := range tree.tiers {
		for position, count := range updateCounts[tier] {
			nodes[position].updates, updates = updates[:0:count], updates[count:]
			nodes[position].snapshots = make([]slotCutoffs, 0, (count-1)/snapshotInterval)
		}
	}
	for position := range records {
		record := &records[position]
		tree.maxCutoff = max(tree.maxCutoff, record.cutoff)
		visitSlotRanges(record, func(tier, start, end int) {
			node := &tree.tiers[tier][start/fanout]
			node.updates = append(node.updates, update{record.commit, record.cutoff, uint8(start % fanout), uint8(start%fanout + end - start)})
		})
	}
	for _, nodes := range tree.tiers {
		for position := range nodes {
			nodes[position].replayUpdates()
			nodes[position].buildRuns()
		}
	}
	tree.ceilings = make([]hlc.Timestamp, len(tree.tiers[0]))
	for position := range tree.ceilings {
		tree.ceilings[position] = max(tree.tiers[0][position].maxCutoff, tree.findInheritedCutoff(position*fanout, hlc.MaxTimestamp))
	}
	return tree
}

// visitSlotRanges divides the leaves of record into ranges of slots, numbered across their tier,
// that each lie in one node.
func visitSlotRanges(record *record, visit func(tier, start, end int)) {
	start, end := int(record.startLeaf), int(record.endLeaf)
	for tier := 0; start < end; tier++ {
		if start>>fanoutBits == (end-1)>>fanoutBits {
			visit(tier, start, end)
			return
		}
		firstWhole, endWhole := (start+fanout-1)>>fanoutBits, end>>fanoutBits
		if start < firstWhole*fanout {
			visit(tier, start, firstWhole*fanout)
		}
		if endWhole*fanout < end {
			visit(tier, endWhole*fanout, end)
		}
		start, end = firstWhole, endWhole
	}
}

func (cutoffs *slotCutoffs) applyUpdate(applied update) {
	slots := cutoffs[applied.startSlot:applied.endSlot]
	for slot, cutoff := range slots {
		slots[slot] = max(cutoff, applied.cutoff)
	}
}

// replayUpdates derives the node's other fields from its updates.
func (node *node) replayUpdates() {
	for position, update := range node.updates {
		if position > 0 && position%snapshotInterval == 0 {
			node.snapshots = append(node.snapshots, node.latest)
		}
		node.latest.applyUpdate(update)
		node.lastCommit, node.maxCutoff = update.commit, max(node.maxCutoff, update.cutoff)
	}
}

// raiseCutoff returns the higher of cutoff and the slot's cutoff at readTimestamp.
func (node *node) raiseCutoff(cutoff hlc.Timestamp, slot uint8, readTimestamp hlc.Timestamp) hlc.Timestamp {
	if latest := node.latest[slot%fanout]; latest <= cutoff || node.lastCommit <= readTimestamp {
		return max(cutoff, latest)
	}
	snapshotCount := sort.Search(len(node.snapshots), func(position int) bool {
		return node.updates[(position+1)*snapshotInterval-1].commit > readTimestamp
	})
	if snapshotCount > 0 {
		cutoff = max(cutoff, node.snapshots[snapshotCount-1][slot%fanout])
	}
	for _, update := range node.updates[snapshotCount*snapshotInterval:] {
		if update.commit > readTimestamp {
			break
		}
		candidate := update.cutoff
		if slot-update.startSlot >= update.endSlot-update.startSlot { // Also true, by overflow, below startSlot.
			candidate = 0
		}
		cutoff = max(cutoff, candidate)
	}
	return cutoff
}

// findInheritedCutoff returns the cutoff that the tiers above tier 0 give to the node of leaf.
func (tree *cutoffTree) findInheritedCutoff(leaf int, readTimestamp hlc.Timestamp) (cutoff hlc.Timestamp) {
	for tier := len(tree.tiers) - 1; tier > 0; tier-- {
		slot := leaf >> (tier * fanoutBits)
		cutoff = tree.tiers[tier][slot/fanout].raiseCutoff(cutoff, uint8(slot%fanout), readTimestamp)
	}
	return cutoff
}
