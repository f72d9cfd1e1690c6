package shard

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

type (
	// PendingWrite is a cross-shard write on its home shard.
	PendingWrite = shardpb.PendingWrite
	// PreparedWrite is the unresolved part of a cross-shard write.
	PreparedWrite = shardpb.PreparedWrite
)

// State is a shard's replicated state after one whole entry, without its rows, tombstones and
// deduplication results. It is immutable, with everything that it references.
type State struct {
	Descriptor                *pb.ShardDescriptor
	AppliedIndex, AppliedTerm uint64
	// HighestTimestamp is the last applied timestamp. Only a write in Prepared can still commit at or below it.
	HighestTimestamp hlc.Timestamp
	// GCThreshold is at most GetReadThreshold, and below every timestamp in Prepared and Pending.
	GCThreshold hlc.Timestamp
	// readThreshold is the highest threshold that those writes have kept GCThreshold from reaching.
	readThreshold hlc.Timestamp
	// DeleteThreshold is at most GCThreshold. The point deletes above it are kept for load jobs.
	DeleteThreshold hlc.Timestamp
	// No point delete, and no range delete, of the shard's keys has committed below these timestamps.
	FirstPointDelete, FirstRangeDelete hlc.Timestamp
	// UndonePurgeIDs name the purges whose rows a load may have restored. Split-off shards inherit them.
	UndonePurgeIDs UndonePurgeIDs
	// NamedRuns may be nil. Split-off shards inherit it.
	NamedRuns *shardpb.NamedRuns
	// ClockOffsets date the writes whose leader's clock the directory may not know. Split-off shards inherit them.
	ClockOffsets []*shardpb.ClockOffset
	// HighestCutoff is the highest cutoff of the writes that a system shard or its ancestors have applied.
	HighestCutoff hlc.Timestamp
	// Split-off shards inherit Exposure.
	Exposure *Exposure
	// RequestedGCThreshold is that of the last AdvanceGC, which a hold may have kept GCThreshold from reaching.
	RequestedGCThreshold hlc.Timestamp
	// RequestPolicy is nil until a change of the roles or of the purge limits has logged one.
	RequestPolicy *shardpb.RequestPolicy
	// GCPolicy limits GCThreshold. It is nil until a leader has logged one.
	GCPolicy       *shardpb.GCPolicy
	ClusterVersion uint32
	// Prepared and Pending are sorted by request ID.
	Prepared []*PreparedWrite
	Pending  []*PendingWrite
	// preparedIDs and pendingIDs parallel those lists, so that a search follows no pointers.
	preparedIDs, pendingIDs []tombstone.RequestID
	// preparedBounds parallels a prefix of Prepared.
	preparedBounds []preparedBounds
	// sealingParts are the elements of Prepared that seal or unseal.
	sealingParts []*PreparedWrite
	// Receipts are the purges that the directory may not store yet, in the order of GetLogTimestamp.
	Receipts []*shardpb.Receipt
	// Rejoins tell a replica's current disk from its earlier copies. Split-off shards inherit them.
	Rejoins Rejoins
	// LogGaps is empty in a system shard. Split-off shards inherit it.
	LogGaps LogGaps
	// UnloggedGaps are those that this process has applied before their gate. They are not stored, so replicas may differ.
	UnloggedGaps LogGaps
	// PendingSplits has at most one element, except in data that was written before FinishSplit existed.
	PendingSplits []*PendingSplit
	// Merge is nil unless the shard takes part in one.
	Merge *shardpb.Merge
	// Restore is nil unless a restore has reached the shard or an ancestor.
	Restore *shardpb.RestoreState
	// Boundary may be nil.
	Boundary *shardpb.Boundary
	// RemovedBounds is a result of shardpb.JoinRemovedBounds. Children inherit it.
	RemovedBounds []*shardpb.RemovedBound
	SpanRules
	// SealRemovals cover the recent removals of seals and retention policies, in the order of their starts.
	// SealRemovalTimestamp is that of the last removal that they do not cover.
	SealRemovals         []*shardpb.SealRemoval
	SealRemovalTimestamp hlc.Timestamp
}

// GetReadThreshold returns the lowest readable timestamp. The versions that are hidden at it may have been erased.
func (state *State) GetReadThreshold() hlc.Timestamp {
	return max(state.GCThreshold, state.readThreshold)
}

// FindBlockingWrite returns the newest prepared write that overlaps span and may still commit at or
// below readTimestamp, or nil. readTimestamp is at most HighestTimestamp, so a write that this shard
// has yet to decide does not qualify: its commit timestamp is that of a later entry here, unless it is verified.
func (state *State) FindBlockingWrite(span keyspan.Span, readTimestamp hlc.Timestamp) *PreparedWrite {
	return state.FindAwaitedWrite(span, readTimestamp, nil)
}

// FindAwaitedWrite is FindBlockingWrite for a latest read, which must also include a write that has committed above readTimestamp.
// The commit bound of a part counts only if isUndecided is nil or holds for it.
func (state *State) FindAwaitedWrite(span keyspan.Span, readTimestamp hlc.Timestamp, isUndecided func(*PreparedWrite) bool,
) (newest *PreparedWrite) {
	if len(state.Prepared) == 0 {
		return nil
	}
	prefixes := makePrefixRange(span)
	for index, prepared := range slices.Backward(state.Prepared) {
		if state.isPreparedOutside(index, prefixes) {
			continue
		}
		if hlc.Timestamp(prepared.Timestamp) > readTimestamp || prepared.Timestamp <= newest.GetTimestamp() || !prepared.Overlaps(span) {
			continue
		}
		if marks := state.getMarks(index); marks != nil && (prepared.IsInstalled && marks.isOrdered.Load() ||
			marks.commitBound.Load() >= uint64(readTimestamp) && (isUndecided == nil || isUndecided(prepared))) {
			continue
		}
		pending := state.FindPending(prepared.GetRequestID())
		isOwnPart := pending.GetTimestamp() == prepared.Timestamp
		if !isOwnPart || (pending.IsDecided() || prepared.Part.Plan.GetIsVerified()) && hlc.Timestamp(pending.CommitTimestamp) <= readTimestamp {
			newest = prepared
		}
	}
	return newest
}

// FindPending returns the pending write with the given ID, or nil.
func (state *State) FindPending(id tombstone.RequestID) *PendingWrite {
	return findRecord(state.Pending, state.pendingIDs, id)
}

// FindPrepared returns the prepared write with the given ID, or nil.
func (state *State) FindPrepared(id tombstone.RequestID) *PreparedWrite {
	return findRecord(state.Prepared, state.preparedIDs, id)
}

// record is a PendingWrite or PreparedWrite.
type record interface {
	GetRequestID() tombstone.RequestID
}

// indexRecords derives preparedIDs and pendingIDs, and sorts the prepared parts, which no other State shares yet.
func (state *State) indexRecords() *State {
	for _, prepared := range state.Prepared {
		prepared.SortPart()
	}
	state.preparedIDs, state.pendingIDs = listIDs(state.Prepared), listIDs(state.Pending)
	state.indexSealingParts()
	return state
}

func listIDs[Record record](records []Record) (ids []tombstone.RequestID) {
	for _, listed := range records {
		ids = append(ids, listed.GetRequestID())
	}
	return ids
}

func findRecord[Record record](records []Record, ids []tombstone.RequestID, id tombstone.RequestID) (found Record) {
	if position, isFound := slices.BinarySearchFunc(ids, id, tombstone.RequestID.Compare); isFound {
		return records[position]
	}
	return found
}

// putRecord inserts or replaces a record in place.
func putRecord[Record record](records *[]Record, ids *[]tombstone.RequestID, added Record) {
	id := added.GetRequestID()
	if position, isFound := slices.BinarySearchFunc(*ids, id, tombstone.RequestID.Compare); isFound {
		(*records)[position] = added
	} else {
		*records, *ids = slices.Insert(*records, position, added), slices.Insert(*ids, position, id)
	}
}

// removeRecord removes a record in place, if it exists.
func removeRecord[Record record](records *[]Record, ids *[]tombstone.RequestID, id tombstone.RequestID) {
	if position, isFound := slices.BinarySearchFunc(*ids, id, tombstone.RequestID.Compare); isFound {
		*records, *ids = slices.Delete(*records, position, position+1), slices.Delete(*ids, position, position+1)
	}
}
