package rejoin

import "github.com/wilvane/tidemark/internal/identity"

// SkippedSplit is a replica's machine as it was before a snapshot took keys from it.
//
// A child's snapshot must contribute nothing to the child's machine. Its generation can have passed witnessGeneration,
// and its Rejoin can belong to a copy of the disk that served only the child.
type SkippedSplit struct {
	parent Machine
	// generation is the lowest at which the keys can have been split off.
	generation uint64
}

// SkipSplit freezes the machine. view is from before the snapshot.
func (machine *Machine) SkipSplit(view *View) SkippedSplit {
	return SkippedSplit{machine.Detach(view.AppliedRejoinTimestamp), view.Generation + 1}
}

// RestoreSkippedSplit returns the split whose record an earlier process has stored. Its children are at most Intact.
// The host clears record.IsIntact as it does a replica's, and stores the use of a key no later than the child's first vote.
func RestoreSkippedSplit(id identity.ReplicaID, record Record) SkippedSplit {
	return SkippedSplit{parent: Machine{id: id, record: record}}
}

// GetRecord returns the record with which a child starts, unless a loss covers it.
func (skipped *SkippedSplit) GetRecord() Record { return skipped.parent.record }

// OpenChild returns the machine that applying the split would have created. The host uses each key once.
func (skipped *SkippedSplit) OpenChild(incarnation Incarnation, isCoveredByLoss bool) Machine {
	return skipped.parent.OpenChild(&View{Generation: skipped.generation}, incarnation, isCoveredByLoss)
}
