package store

import (
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// skippedSplit is a span that a snapshot took from an intact replica. Its children have cast no vote and acknowledged
// nothing on this disk, so they start as if the replica had applied those splits.
// It is held in memory only, and ends with the process as the parent's incarnation does.
type skippedSplit struct {
	replicaID identity.ReplicaID
	span      keyspan.Span
	parent    rejoin.SkippedSplit
}

// recordSkippedSplits runs when a snapshot of span replaces the stopped replica previous.
func (store *Store) recordSkippedSplits(previous *replica.Replica, span keyspan.Span) {
	parent := previous.SkipSplit()
	if previousSpan := previous.GetMachine().GetState().Descriptor.GetKeySpan(); !span.ContainsSpan(previousSpan) && parent.GetRecord().IsIntact {
		skipped := skippedSplit{previous.GetID(), keyspan.Span{Start: span.End, End: previousSpan.End}, parent}
		store.skippedSplits = append(store.skippedSplits, skipped)
	}
}

// findSkippedSplit returns the index of the element of skippedSplits that has the keys of child, or -1.
func (store *Store) findSkippedSplit(child lsm.TreeSpec) int {
	return slices.IndexFunc(store.skippedSplits, func(skipped skippedSplit) bool {
		return child.ShardID != identity.DirectoryShardID && skipped.replicaID == child.ReplicaID && skipped.span.ContainsSpan(child.Span)
	})
}

func makeGroupKey(spec lsm.TreeSpec) raftlog.GroupKey {
	return raftlog.GroupKey{ShardID: spec.ShardID, ReplicaID: spec.ReplicaID}
}

// isSkippedChild reports whether the node would have had the replica child, had it applied its parent's log.
func (store *Store) isSkippedChild(child lsm.TreeSpec) bool {
	return store.findSkippedSplit(child) >= 0 && !store.log.WasRemoved(makeGroupKey(child))
}

// reserveSkippedChild calls done when a crash after the installation of child leaves it as intact as its parent was.
func (store *Store) reserveSkippedChild(child lsm.TreeSpec, done func()) {
	index := store.findSkippedSplit(child)
	if index >= 0 && store.log.ReserveGroup(makeGroupKey(child), store.skippedSplits[index].parent.GetRecord().RejoinTimestamp) {
		store.log.Sync(done)
	} else {
		done()
	}
}

// openFirstRejoin returns the incarnation of a replica that a snapshot has created where the node had none. A corrupt replica
// stays on the node and a removed one is never created again, so this process has not run it before.
func (store *Store) openFirstRejoin(local *localShard) rejoin.Machine {
	index := store.findSkippedSplit(lsm.TreeSpec{ShardID: local.id, ReplicaID: local.replicaID, Span: local.span})
	if index < 0 {
		return local.replica.OpenRejoin(true)
	}
	// Each key is used once. An older, wider child would split off this one again, after it has voted and moved away.
	skipped := store.skippedSplits[index]
	store.skippedSplits = slices.Delete(store.skippedSplits, index, index+1)
	for _, outside := range local.span.ListKeysOutside() {
		if skipped.span.Overlaps(outside) {
			store.skippedSplits = append(store.skippedSplits, skippedSplit{skipped.replicaID, skipped.span.Intersect(outside), skipped.parent})
		}
	}
	return local.replica.OpenSkippedChildRejoin(skipped.parent, store.isChildCoveredByLoss(local))
}
