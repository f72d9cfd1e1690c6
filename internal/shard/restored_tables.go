package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// Instead of records, a command of a restore may name a table that every replica of one generation has staged. The state alone decides
// whether it succeeds. A replica that has lost the table is corrupt, and takes a snapshot. See journal/restored-tables.md.

// SupportsRestoredTables reports whether the shard can log such a command.
func (state *State) SupportsRestoredTables() bool {
	return version.RestoredTables.IsEnabled(state.ClusterVersion)
}

// FindUnrestoredSpan returns the shard's keys from start up to the next that have their rows. It returns nil if start has.
func (state *State) FindUnrestoredSpan(start []byte) *keyspan.Span {
	span := keyspan.Span{Start: start, End: state.Descriptor.End}
	for _, restored := range state.Restore.GetSpans() {
		if restored.GetKeySpan().ContainsKey(start) {
			return nil
		} else if bytes.Compare(restored.Start, start) > 0 {
			span = span.Intersect(keyspan.Span{End: restored.Start})
		}
	}
	return &span
}

// MayAdoptTable is false if neither the state nor a later one adopts a table with label and keys. After a restart, the state may precede the label.
func (state *State) MayAdoptTable(label lsm.StagingLabel, keys keyspan.Span) bool {
	restore := state.Restore
	if state.Descriptor.Generation > label.Generation || restore.GetId() > label.RestoreID {
		return false
	}
	return restore.GetId() < label.RestoreID || !restore.IsFinished && !restore.IsHeld &&
		!slices.ContainsFunc(restore.Spans, func(restored *pb.Span) bool { return restored.GetKeySpan().Overlaps(keys) })
}

// adoptRestoredTable applies a command that CheckRestore accepts.
func (machine *Machine) adoptRestoredTable(command *shardpb.Restore, result *Result) error {
	next, reference, span := machine.state, command.Table, command.Span.GetKeySpan()
	restored, descriptor := pb.ConvertSpans(next.Restore.Spans), next.Descriptor
	switch {
	case slices.ContainsFunc(restored, func(other keyspan.Span) bool { return other.ContainsSpan(span.Intersect(descriptor.GetKeySpan())) }):
		return nil
	case reference.ShardId != descriptor.Id || reference.Generation != descriptor.Generation || !descriptor.GetKeySpan().ContainsSpan(span) ||
		!next.MayAdoptTable(lsm.StagingLabel{Generation: reference.Generation, RestoreID: command.Id}, span):
		result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"shard %d has changed since table %#x was staged for generation %d of shard %d", descriptor.Id, reference.Id, reference.Generation, reference.ShardId)
		return nil
	}
	machine.insertTombstones()
	machine.stageSegments()
	next.Restore = &shardpb.RestoreState{Id: command.Id, Spans: pb.NewSpans(keyspan.Merge(append(restored, span)))}
	err := machine.tree.AdoptStagedTable(reference.Id, span, encodeMetadata(&next, &machine.results), next.GCThreshold, next.HighestTimestamp)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrSplitNeedsSpace, err)
	} else if err == nil {
		machine.state = next
	}
	return err
}
