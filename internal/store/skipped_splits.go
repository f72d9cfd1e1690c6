package store

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// skippedSplit is a span that a snapshot took from a Current replica. Had the replica applied those splits, their
// children would be Current. They have cast no vote and acknowledged nothing since, so they start as Current too.
// It is held in memory only, and ends with the process as the parent's incarnation does.
type skippedSplit struct {
	replicaID identity.ReplicaID
	span      keyspan.Span
	parent    rejoin.Machine
}

// recordSkippedSplits runs when a snapshot of span replaces the stopped replica previous.
func (store *Store) recordSkippedSplits(previous *replica.Replica, span keyspan.Span) {
	descriptor, parent := previous.GetMachine().GetState().Descriptor, previous.GetRejoin()
	if previousSpan := descriptor.GetKeySpan(); !span.ContainsSpan(previousSpan) && parent.IsCurrentAfterSplit(descriptor.Generation+1) {
		skipped := skippedSplit{previous.GetID(), keyspan.Span{Start: span.End, End: previousSpan.End}, parent}
		store.skippedSplits = append(store.skippedSplits, skipped)
	}
}

// openFirstRejoin returns the incarnation of a replica that a snapshot has created where the node had none. A corrupt replica
// stays on the node and a removed one is never created again, so this process has not run it before.
func (store *Store) openFirstRejoin(local *localShard) rejoin.Machine {
	for index, skipped := range store.skippedSplits {
		if local.id != identity.DirectoryShardID && skipped.replicaID == local.replicaID && skipped.span.ContainsSpan(local.span) {
			// Each key is used once. An older, wider child would split off this one again, after it has voted and moved away.
			store.skippedSplits = slices.Delete(store.skippedSplits, index, index+1)
			for _, outside := range local.span.ListKeysOutside() {
				if skipped.span.Overlaps(outside) {
					remainder := skippedSplit{skipped.replicaID, skipped.span.Intersect(outside), skipped.parent}
					store.skippedSplits = append(store.skippedSplits, remainder)
				}
			}
			return local.replica.OpenChildRejoin(skipped.parent, store.isChildCoveredByLoss(local))
		}
	}
	return local.replica.OpenRejoin(true)
}
