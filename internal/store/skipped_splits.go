package store

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// skippedSplit is a span that a snapshot took from a replica. Its children start as if the replica had applied those splits.
// If it was intact, they have cast no vote and acknowledged nothing on this disk.
//
// The log holds the spans, so the witness covers them, and the use of a key precedes every vote of the child that used it.
type skippedSplit struct {
	replicaID identity.ReplicaID
	span      keyspan.Span
	parent    rejoin.SkippedSplit
}

// getSkippedSplitsKey names the log group, of no shard, whose payload holds the skipped splits.
func (store *Store) getSkippedSplitsKey() raftlog.GroupKey {
	return raftlog.GroupKey{ReplicaID: identity.MakeReplicaID(0, store.options.NodeID)}
}

// loadSkippedSplits runs in Open, once every shard of the manifest is reserved.
func (store *Store) loadSkippedSplits() error {
	if len(store.dataShards) == 0 {
		return nil // The node may have been removed and reported as erased, which only the directory can tell.
	}
	payload, isVerified := store.log.OpenPayload(store.getSkippedSplitsKey())
	var stored storepb.SkippedSplits
	if err := stored.UnmarshalVT([]byte(payload)); err != nil {
		return fmt.Errorf("decode the skipped splits in the log: %w", err)
	}
	for _, split := range stored.Splits {
		id := identity.ReplicaID(split.ReplicaId)
		record := rejoin.Record{IsIntact: split.IsIntact && isVerified, RejoinTimestamp: hlc.Timestamp(split.RejoinTimestamp)}
		span := keyspan.Span{Start: split.Span.GetStart(), End: split.Span.GetEnd()}
		store.skippedSplits = append(store.skippedSplits, skippedSplit{id, span, rejoin.RestoreSkippedSplit(id, record)})
	}
	// A crash can precede the parent's manifest record, or follow the child's.
	for _, local := range store.dataShards {
		store.removeSkippedKeys(local)
	}
	return nil
}

// storeSkippedSplits is durable with the next sync of the log.
func (store *Store) storeSkippedSplits() {
	var stored storepb.SkippedSplits
	for _, skipped := range store.skippedSplits {
		record := skipped.parent.GetRecord()
		stored.Splits = append(stored.Splits, &storepb.SkippedSplit{
			ReplicaId: uint64(skipped.replicaID), Span: &storepb.KeySpan{Start: skipped.span.Start, End: skipped.span.End},
			IsIntact: record.IsIntact, RejoinTimestamp: uint64(record.RejoinTimestamp),
		})
	}
	payload, _ := stored.MarshalVT() // No field can fail.
	store.log.SetPayload(store.getSkippedSplitsKey(), string(payload))
}

// recordSkippedSplit runs before a snapshot of span replaces previous, which is stopped or nil. It calls done when a crash after
// the installation cannot forget the keys that previous loses.
func (store *Store) recordSkippedSplit(previous *replica.Replica, span keyspan.Span, done func()) {
	if previous == nil || span.ContainsSpan(previous.GetMachine().GetState().Descriptor.GetKeySpan()) {
		done()
		return
	}
	lost := keyspan.Span{Start: span.End, End: previous.GetMachine().GetState().Descriptor.End}
	store.skippedSplits = append(store.skippedSplits, skippedSplit{previous.GetID(), lost, previous.SkipSplit()})
	store.storeSkippedSplits()
	store.log.Sync(done)
}

// removeSkippedKeys removes the keys of local from the skipped splits, so that each key is used once. Otherwise an older, wider child
// would split off this one again, after it has voted and moved away.
func (store *Store) removeSkippedKeys(local *localShard) {
	isUsed := func(skipped skippedSplit) bool { return skipped.span.Overlaps(local.span) }
	if local.id == identity.DirectoryShardID || !slices.ContainsFunc(store.skippedSplits, isUsed) {
		return
	}
	var remaining []skippedSplit
	for _, skipped := range store.skippedSplits {
		for _, outside := range local.span.ListKeysOutside() {
			if skipped.span.Overlaps(outside) {
				remaining = append(remaining, skippedSplit{skipped.replicaID, skipped.span.Intersect(outside), skipped.parent})
			}
		}
	}
	store.skippedSplits = remaining
	store.storeSkippedSplits()
}

// findSkippedSplit returns the skipped split that has the keys of child, or nil.
func (store *Store) findSkippedSplit(child lsm.TreeSpec) *skippedSplit {
	for index, skipped := range store.skippedSplits {
		if child.ShardID != identity.DirectoryShardID && skipped.replicaID == child.ReplicaID && skipped.span.ContainsSpan(child.Span) {
			return &store.skippedSplits[index]
		}
	}
	return nil
}

// findIntactParent returns the parent that was intact when a snapshot took the keys of child from it, or nil.
func (store *Store) findIntactParent(child lsm.TreeSpec) *rejoin.SkippedSplit {
	if skipped := store.findSkippedSplit(child); skipped != nil && skipped.parent.GetRecord().IsIntact {
		return &skipped.parent
	}
	return nil
}

func makeGroupKey(spec lsm.TreeSpec) raftlog.GroupKey {
	return raftlog.GroupKey{ShardID: spec.ShardID, ReplicaID: spec.ReplicaID}
}

// isSkippedChild reports whether the node would have had the replica child, had it applied its parent's log. An unproven parent
// creates its children too. But after a recorded loss, that parent may be a repair whose child has come and gone.
func (store *Store) isSkippedChild(child lsm.TreeSpec) bool {
	skipped := store.findSkippedSplit(child)
	return skipped != nil && (skipped.parent.GetRecord().IsIntact || !store.loss.hasLoss) && !store.log.WasRemoved(makeGroupKey(child))
}

// reserveSkippedChild calls done when a crash after the installation of child leaves it as intact as its parent was.
func (store *Store) reserveSkippedChild(child lsm.TreeSpec, done func()) {
	if parent := store.findIntactParent(child); parent != nil && store.log.ReserveGroup(makeGroupKey(child), parent.GetRecord().RejoinTimestamp) {
		store.log.Sync(done)
	} else {
		done()
	}
}

// openFirstRejoin returns the incarnation of a replica that a snapshot has created where the node had none. Its start uses up its keys.
func (store *Store) openFirstRejoin(local *localShard) rejoin.Machine {
	if parent := store.findIntactParent(lsm.TreeSpec{ShardID: local.id, ReplicaID: local.replicaID, Span: local.span}); parent != nil {
		return local.replica.OpenSkippedChildRejoin(*parent, store.isChildCoveredByLoss(local))
	}
	return local.replica.OpenRejoin(true)
}
