package shard

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A restore closes an unused shard to clients, adds rows with their origins, and opens it again.
// Each of its commands may be repeated or delayed: one of an earlier or finished restore changes nothing.

// IsRestoring reports whether a restore has closed the shard. It then serves no read or write, and collects no garbage.
func (state *State) IsRestoring() bool { return state.Restore != nil && !state.Restore.IsFinished }

// NewRestoringError returns the refusal of a request that needs an open shard.
func (state *State) NewRestoringError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d serves nothing until the restore is complete", state.Descriptor.Id)
}

// HasDeletesOrRules reports whether a write other than a resolved put has changed the shard or an ancestor.
func (state *State) HasDeletesOrRules() bool {
	return min(state.FirstPointDelete, state.FirstRangeDelete) != hlc.MaxTimestamp || state.HasUnresolvedWrites() ||
		state.SpanRules != SpanRules{}
}

// checkOpen refuses a client's command while the shard is restoring.
func (state *State) checkOpen(command *shardpb.Command) *pb.Error {
	if state.IsRestoring() && (command.GetWrite() != nil || command.GetPrepare() != nil || command.GetLoad() != nil) {
		return state.NewRestoringError()
	}
	return nil
}

// CheckRestore returns why command must not be applied to the state. PRECONDITION_FAILED is final.
func (state *State) CheckRestore(command *shardpb.Restore) *pb.Error {
	switch {
	case state.Merge != nil:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d is merging", state.Descriptor.Id)
	case command.Id == state.Restore.GetId() && (state.IsRestoring() || command.Step == shardpb.Restore_STEP_OPEN):
	case command.Id <= state.Restore.GetId() || state.IsRestoring() || command.Step == shardpb.Restore_STEP_ADD:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "restore %d is not in progress on shard %d",
			command.Id, state.Descriptor.Id)
	}
	return nil
}

func (machine *Machine) applyRestore(command *shardpb.Restore, timestamp hlc.Timestamp, result *Result) error {
	state := &machine.state
	result.Error = state.CheckRestore(command)
	switch {
	case result.Error != nil:
	case command.Step == shardpb.Restore_STEP_ADD && command.Table != nil:
		return machine.adoptRestoredTable(command, result)
	case command.Step == shardpb.Restore_STEP_ADD:
		return machine.addRestoredData(command, timestamp)
	case command.Step == shardpb.Restore_STEP_OPEN:
		machine.finishRestore(command)
	case !state.IsRestoring():
		return machine.closeIfUnused(command.Id, timestamp, result)
	}
	return nil
}

func (machine *Machine) closeIfUnused(restoreID uint64, timestamp hlc.Timestamp, result *Result) (err error) {
	state, view := &machine.state, machine.tree.AcquireView()
	if view == nil {
		return lsm.ErrClosed
	}
	defer view.Release()
	isUsed := state.HasDeletesOrRules()
	if !isUsed { // The first stored key is then visible, whatever the replica has compacted.
		var unread *keyspan.Span
		unread, err = view.ScanPage(state.Descriptor.GetKeySpan(), timestamp, false, func(_, _ []byte, _ hlc.Timestamp) bool {
			isUsed = true
			return false
		})
		isUsed = isUsed || unread != nil
	}
	if isUsed {
		result.Error = pb.NewInvalidError("a restore needs a new cluster, but shard %d has been written to", state.Descriptor.Id)
	} else {
		state.Restore = &shardpb.RestoreState{Id: restoreID}
	}
	return err
}

// finishRestore opens the shard. Its history starts at command.AfterTimestamp, which exceeds the commit timestamps of all restored rows.
func (machine *Machine) finishRestore(command *shardpb.Restore) {
	timestamp := hlc.Timestamp(command.AfterTimestamp)
	state, finished := &machine.state, &shardpb.RestoreState{Id: command.Id, IsFinished: true, Timestamp: machine.state.Restore.GetTimestamp()}
	if state.IsRestoring() && command.Timestamp != 0 {
		finished.Timestamp, state.FirstPointDelete, state.FirstRangeDelete = uint64(timestamp), 0, 0
		state.LogGaps, state.UnloggedGaps = state.LogGaps.RemoveGapsThrough(timestamp), nil // The restored purges are another cluster's.
		if !state.Restore.IsHeld {
			state.GCThreshold = timestamp
			state.advanceDeleteThreshold()
		}
		machine.forgetCachedPages() // Held history is older than they are.
		machine.results.mutex.Lock()
		machine.results.threshold = max(machine.results.threshold, hlc.Timestamp(max(command.Timestamp, command.RequestThreshold)))
		machine.results.mutex.Unlock()
	}
	state.Restore = finished
}

func (machine *Machine) addRestoredData(command *shardpb.Restore, timestamp hlc.Timestamp) error {
	state := &machine.state
	for _, seal := range command.Seals {
		state.Seals = state.Seals.AddSpans(state.clipSpans([]*pb.Span{seal.Span}), seal.Name, timestamp)
	}
	for _, policy := range command.Policies {
		added := retentionset.ConvertPolicy(policy)
		if added.Overlaps(state.Descriptor.GetKeySpan()) && state.Retention.FindNeighbors(added.Span).Crossing.Timestamp == 0 {
			state.Retention = state.Retention.PutPolicy(added)
		}
	}
	span := command.Span.GetKeySpan().Intersect(state.Descriptor.GetKeySpan())
	switch {
	case span.IsEmpty():
		return nil
	case command.IsHeld:
		return machine.addHeldHistory(command)
	case len(command.Records) == 0:
		return nil
	}
	// Each key has one version, so the spans that earlier commands have covered are complete.
	restored := pb.ConvertSpans(state.Restore.Spans)
	repeated := slices.DeleteFunc(slices.Clone(restored), func(other keyspan.Span) bool { return !other.Overlaps(span) })
	state.Restore = &shardpb.RestoreState{Id: command.Id, Spans: pb.NewSpans(keyspan.Merge(append(restored, span)))}
	machine.tree.SetExpectsReads(false)
	return rowblock.VisitRecords(command.Records, func(record *rowblock.Record) {
		if span.ContainsKey(record.Key) && !slices.ContainsFunc(repeated, func(other keyspan.Span) bool { return other.ContainsKey(record.Key) }) {
			machine.tree.PutLoaded(record.Key, record.Value, min(record.Origin, timestamp), timestamp)
		}
	})
}

// addHeldHistory adds versions and tombstones that reads from command.Timestamp on need. All of a shard's
// commands have the same one, so only the first lowers the thresholds.
func (machine *Machine) addHeldHistory(command *shardpb.Restore) error {
	state, threshold := &machine.state, hlc.Timestamp(command.Timestamp)
	state.GCThreshold, state.DeleteThreshold, state.readThreshold = threshold, threshold, 0
	state.Restore = &shardpb.RestoreState{Id: command.Id, IsHeld: true}
	tombstones, err := tombstone.Decode(command.Tombstones)
	if err == nil {
		err = machine.tree.LowerGCThreshold(threshold)
	}
	if err != nil {
		return err
	}
	for _, added := range tombstones {
		added.Span = added.Span.Intersect(state.Descriptor.GetKeySpan())
		if !added.Span.IsEmpty() {
			machine.tombstones = append(machine.tombstones, added)
		}
	}
	return machine.tree.AddHistory(command.Records)
}
