// Package skippedsplit records the spans that snapshots took from replicas which had not applied their splits.
package skippedsplit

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
	isSystem  bool
	replicaID identity.ReplicaID
	span      keyspan.Span
	parent    rejoin.SkippedSplit
}

// Registry holds the skipped splits of a node. It belongs to the node's event loop.
type Registry struct {
	nodeID identity.NodeID
	log    *raftlog.Log
	// splits are disjoint, and overlap no running replica.
	splits []skippedSplit
}

// NewRegistry returns an empty Registry that saves its changes in log.
func NewRegistry(nodeID identity.NodeID, log *raftlog.Log) *Registry {
	return &Registry{nodeID: nodeID, log: log}
}

// getPayloadKey names the log group, of no shard, whose payload holds the skipped splits.
func (registry *Registry) getPayloadKey() raftlog.GroupKey {
	return raftlog.GroupKey{ReplicaID: identity.MakeReplicaID(0, registry.nodeID)}
}

// LoadSplits reads the splits from the log, without the keys of shards, which are those of the manifest.
func (registry *Registry) LoadSplits(shards []lsm.TreeSpec) error {
	if len(shards) == 0 {
		return nil // The node may have been removed and reported as erased, which only the directory can tell.
	}
	payload, isVerified := registry.log.OpenPayload(registry.getPayloadKey())
	var stored storepb.SkippedSplits
	if err := stored.UnmarshalVT([]byte(payload)); err != nil {
		return fmt.Errorf("decode the skipped splits in the log: %w", err)
	}
	for _, split := range stored.Splits {
		id := identity.ReplicaID(split.ReplicaId)
		record := rejoin.Record{IsIntact: split.IsIntact && isVerified, RejoinTimestamp: hlc.Timestamp(split.RejoinTimestamp)}
		span := keyspan.Span{Start: split.Span.GetStart(), End: split.Span.GetEnd()}
		registry.splits = append(registry.splits, skippedSplit{split.IsSystem, id, span, rejoin.RestoreSkippedSplit(id, record)})
	}
	// A crash can precede the parent's manifest record, or follow the child's.
	for _, local := range shards {
		registry.RemoveKeys(local)
	}
	return nil
}

// saveSplits is durable with the next sync of the log.
func (registry *Registry) saveSplits() {
	var stored storepb.SkippedSplits
	for _, skipped := range registry.splits {
		record := skipped.parent.GetRecord()
		stored.Splits = append(stored.Splits, &storepb.SkippedSplit{
			ReplicaId: uint64(skipped.replicaID), Span: &storepb.KeySpan{Start: skipped.span.Start, End: skipped.span.End},
			IsSystem: skipped.isSystem, IsIntact: record.IsIntact, RejoinTimestamp: uint64(record.RejoinTimestamp),
		})
	}
	payload, _ := stored.MarshalVT() // No field can fail.
	registry.log.SetPayload(registry.getPayloadKey(), string(payload))
}

// RecordSkippedSplit runs before a snapshot of span replaces previous, which is stopped or nil. It calls done when a crash after
// the installation cannot forget the keys that previous loses.
func (registry *Registry) RecordSkippedSplit(previous *replica.Replica, span keyspan.Span, done func()) {
	if previous == nil || span.ContainsSpan(previous.GetMachine().GetState().Descriptor.GetKeySpan()) {
		done()
		return
	}
	lost := keyspan.Span{Start: span.End, End: previous.GetMachine().GetState().Descriptor.End}
	registry.splits = append(registry.splits, skippedSplit{previous.GetShardID().IsSystem(), previous.GetID(), lost, previous.SkipSplit()})
	registry.saveSplits()
	registry.log.Sync(done)
}

// RemoveKeys removes the keys of local from the skipped splits, so that each key is used once. Otherwise an older, wider child
// would split off this one again, after it has voted and moved away.
func (registry *Registry) RemoveKeys(local lsm.TreeSpec) {
	isUsed := func(skipped skippedSplit) bool {
		return skipped.isSystem == local.ShardID.IsSystem() && skipped.span.Overlaps(local.Span)
	}
	if !slices.ContainsFunc(registry.splits, isUsed) {
		return
	}
	var remaining []skippedSplit
	for _, skipped := range registry.splits {
		if !isUsed(skipped) {
			remaining = append(remaining, skipped)
			continue
		}
		for _, outside := range local.Span.ListKeysOutside() {
			if skipped.span.Overlaps(outside) {
				part := skipped
				part.span = skipped.span.Intersect(outside)
				remaining = append(remaining, part)
			}
		}
	}
	registry.splits = remaining
	registry.saveSplits()
}

// findSkippedSplit returns the skipped split that has the keys of child, or nil.
func (registry *Registry) findSkippedSplit(child lsm.TreeSpec) *skippedSplit {
	for index, skipped := range registry.splits {
		if skipped.isSystem == child.ShardID.IsSystem() && skipped.replicaID == child.ReplicaID && skipped.span.ContainsSpan(child.Span) {
			return &registry.splits[index]
		}
	}
	return nil
}

// FindIntactParent returns the parent that was intact when a snapshot took the keys of child from it, or nil.
func (registry *Registry) FindIntactParent(child lsm.TreeSpec) *rejoin.SkippedSplit {
	if skipped := registry.findSkippedSplit(child); skipped != nil && skipped.parent.GetRecord().IsIntact {
		return &skipped.parent
	}
	return nil
}

// IsSkippedChild reports whether the node would have had the replica child, had it applied its parent's log. An unproven parent
// creates its children too. But after a recorded loss, that parent may be a repair whose child has come and gone.
func (registry *Registry) IsSkippedChild(child lsm.TreeSpec, hasLoss bool) bool {
	skipped := registry.findSkippedSplit(child)
	key := raftlog.GroupKey{ShardID: child.ShardID, ReplicaID: child.ReplicaID}
	return skipped != nil && (skipped.parent.GetRecord().IsIntact || !hasLoss) && !registry.log.WasRemoved(key)
}

// ReserveSkippedChild calls done when a crash after the installation of child leaves it as intact as its parent was.
func (registry *Registry) ReserveSkippedChild(child lsm.TreeSpec, done func()) {
	key := raftlog.GroupKey{ShardID: child.ShardID, ReplicaID: child.ReplicaID}
	if parent := registry.FindIntactParent(child); parent != nil && registry.log.ReserveGroup(key, parent.GetRecord().RejoinTimestamp) {
		registry.log.Sync(done)
	} else {
		done()
	}
}
