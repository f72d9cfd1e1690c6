package tombstone

import (
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
)

// A run is an aligned sequence of a node's updates. The shortest have snapshotInterval updates, and each
// longer one consists of runFanout shorter ones. Any range of updates is thus a logarithmic number of runs.
const (
	runFanoutBits = 3
	runFanout     = 1 << runFanoutBits
	// anySlot makes getRun return the highest cutoff of all slots.
	anySlot = fanout
)

func getRunLength(depth int) int { return snapshotInterval << (depth * runFanoutBits) }

// buildRuns derives node.runs from the updates.
func (node *node) buildRuns() {
	for depth := 0; getRunLength(depth) <= len(node.updates); depth++ {
		runs := make([]slotCutoffs, len(node.updates)/getRunLength(depth))
		for position := range runs {
			run := &runs[position]
			if depth == 0 {
				for _, update := range node.updates[position*snapshotInterval:][:snapshotInterval] {
					run.applyUpdate(update)
				}
				continue
			}
			for child := position * runFanout; child < (position+1)*runFanout; child++ {
				for slot, cutoff := range &node.runs[depth-1][child] {
					run[slot] = max(run[slot], cutoff)
				}
			}
		}
		node.runs = append(node.runs, runs)
	}
}

// getRun returns the highest cutoff of slot in the longest run that starts at the update first and has at most maxLength
// updates, all of which exist. Without such a run, it takes that update alone.
func (node *node) getRun(first, maxLength int, slot uint8) (cutoff hlc.Timestamp, length int) {
	if first%snapshotInterval == 0 {
		for depth := len(node.runs) - 1; depth >= 0; depth-- {
			if length = getRunLength(depth); length <= maxLength && first%length == 0 {
				if slot == anySlot {
					return slices.Max(node.runs[depth][first/length][:]), length
				}
				return node.runs[depth][first/length][slot], length
			}
		}
	}
	if update := &node.updates[first]; slot == anySlot || update.containsSlot(slot) {
		return update.cutoff, 1
	}
	return 0, 1
}

// countUpdatesThrough returns the number of updates that committed at or below timestamp.
func (node *node) countUpdatesThrough(timestamp hlc.Timestamp) int {
	if node.lastCommit <= timestamp {
		return len(node.updates)
	}
	return sort.Search(len(node.updates), func(position int) bool { return node.updates[position].commit > timestamp })
}
