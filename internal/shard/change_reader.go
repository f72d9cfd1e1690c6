package shard

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxRecentChangeCount bounds the work of a ChangeReader that must not block.
const maxRecentChangeCount = 1 << 14

// GetResolvedTimestamp returns a timestamp through which the state has every change of span. It is HighestTimestamp unless
// a prepared write can still commit below that.
func (state *State) GetResolvedTimestamp(span keyspan.Span) hlc.Timestamp {
	resolved := state.HighestTimestamp
	if state.FindBlockingWrite(span, resolved) == nil {
		return resolved
	}
	for _, prepared := range state.Prepared {
		if timestamp := hlc.Timestamp(prepared.Timestamp); timestamp <= resolved && prepared.Overlaps(span) {
			resolved = timestamp - 1
		}
	}
	return resolved
}

// ListUnresolvedSpans returns sorted, disjoint spans with every key that a prepared write may still change at or below timestamp.
func (state *State) ListUnresolvedSpans(timestamp hlc.Timestamp) (spans []keyspan.Span) {
	if state.GetResolvedTimestamp(keyspan.Span{}) >= min(timestamp, state.HighestTimestamp) {
		return nil
	}
	for _, prepared := range state.Prepared {
		if hlc.Timestamp(prepared.Timestamp) > timestamp {
			continue
		}
		for _, mutation := range prepared.Part.Mutations {
			spans = append(spans, shardpb.GetMutationSpan(prepared.Part, mutation))
		}
		for _, deleted := range prepared.Part.RangeDeletes {
			spans = append(spans, deleted.GetKeySpan())
		}
	}
	return keyspan.Merge(spans)
}

// ChangeReader reads the changes of one State of a replica. Its reads share the work of finding the recent ones.
// It is not safe for concurrent use.
type ChangeReader struct {
	State   *State
	machine *Machine
	view    *lsm.View
	// recent is nil, or has the changes above recentAfter. No such list exists for blockingAfter or a lower timestamp.
	recent                     *lsm.RecentChanges
	recentAfter, blockingAfter hlc.Timestamp
}

// OpenChangeReader returns a reader of the current state, which the caller must close. It may run on any goroutine.
func (machine *Machine) OpenChangeReader() *ChangeReader {
	return &ChangeReader{State: machine.GetState(), machine: machine}
}

// OpenSeekingChangeReader is OpenChangeReader for a few reads that may block. Each seeks its span, instead of sorting the
// recent changes of the whole shard, so its cost follows the changes that it returns.
func (machine *Machine) OpenSeekingChangeReader() *ChangeReader {
	return &ChangeReader{State: machine.GetState(), machine: machine, blockingAfter: hlc.MaxTimestamp}
}

// OpenAppliedChangeReader is OpenChangeReader for windows that may contain unresolved keys. The changes of those keys may be incomplete.
func (machine *Machine) OpenAppliedChangeReader() *ChangeReader {
	withoutParts := *machine.GetState()
	withoutParts.Prepared = nil
	return &ChangeReader{State: &withoutParts, machine: machine}
}

// Close releases the reader's tables.
func (reader *ChangeReader) Close() {
	if reader.view != nil {
		reader.view.Release()
	}
	reader.view, reader.recent = nil, nil
}

// ReadChanges is lsm.View.ReadChanges for a window whose Through is at most the span's resolved timestamp. A refusal is returned
// as a *pb.Error. Unless mayBlock is set, it returns lsm.ErrWouldBlock if the changes are not among a few recent ones in memory.
func (reader *ChangeReader) ReadChanges(window lsm.ChangeWindow, maxBytes int, mayBlock bool, visitor lsm.ChangeVisitor,
) (lsm.ChangeWindow, error) {
	if reader.recent != nil && window.After >= reader.recentAfter && reader.view.GetSpan().ContainsSpan(window.Span) &&
		reader.State.Descriptor.GetKeySpan().ContainsSpan(window.Span) {
		return reader.recent.ReadChanges(window, maxBytes, visitor)
	}
	// A hold keeps the GC threshold below the restored rows, which a reader of the empty cluster may have passed.
	if restored := reader.State.Restore.GetTimestamp(); uint64(window.After) < restored {
		failure := pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "timestamp %d precedes the restore at %d", window.After, restored)
		failure.Timestamp = restored
		return window, failure
	}
	view, failure := reader.machine.acquireViewForState(reader.State, window.Span, window.After)
	if failure != nil {
		return window, failure
	}
	if window.After > reader.blockingAfter {
		if recent := view.ListRecentChanges(window.After, maxRecentChangeCount); recent != nil {
			reader.Close()
			reader.view, reader.recent, reader.recentAfter = view, recent, window.After
			return recent.ReadChanges(window, maxBytes, visitor)
		}
		reader.blockingAfter = window.After
	}
	defer view.Release()
	if !mayBlock {
		return window, lsm.ErrWouldBlock
	}
	read, err := view.ReadChanges(window, maxBytes, visitor)
	if err != nil {
		return read, fmt.Errorf("read the changes above timestamp %d: %w", window.After, err)
	}
	return read, nil
}
