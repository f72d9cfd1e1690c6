package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// applyGCPolicy ignores a policy that is not newer than the shard's, so neither a delayed command nor
// a leader with an old copy can remove a hold or shorten the history.
func (machine *Machine) applyGCPolicy(policy *shardpb.GCPolicy, timestamp hlc.Timestamp, result *Result) {
	state := &machine.state
	if policy.GetVersion() > state.GCPolicy.GetVersion() {
		clipped := policy.ClipTo(state.Descriptor.GetKeySpan())
		for index, record := range clipped.Holds {
			if record.HistoryStart != 0 {
				clipped.Holds[index] = state.stampHold(record, timestamp)
			}
		}
		state.GCPolicy = clipped
	}
	result.Timestamp = state.GetReadThreshold()
}

// stampHold returns a copy of record with the HistoryStart that it got when the shard first logged the hold.
func (state *State) stampHold(record *shardpb.HoldRecord, timestamp hlc.Timestamp) *shardpb.HoldRecord {
	if record.HistoryStart == shardpb.HistoryStartOfUndo && version.UndoJobs.IsEnabled(state.ClusterVersion) {
		timestamp = max(state.RequestedGCThreshold, 1)
	}
	hold, logged := record.Hold, state.GCPolicy.GetHolds()
	stamped := &shardpb.HoldRecord{
		Hold: hold, Version: record.Version, RemainingNanoseconds: record.RemainingNanoseconds, HistoryStart: uint64(timestamp),
	}
	index, isFound := slices.BinarySearchFunc(logged, hold.Name, func(other *shardpb.HoldRecord, name string) int {
		return strings.Compare(other.Hold.Name, name)
	})
	if isFound && logged[index].Hold.Principal == hold.Principal && logged[index].Hold.Span.GetKeySpan().Equal(hold.Span.GetKeySpan()) {
		stamped.HistoryStart = cmp.Or(logged[index].HistoryStart, stamped.HistoryStart)
	}
	return stamped
}

// HasExpiringHold reports whether owner has an expiring hold of all of span that began at or before readTimestamp.
func (state *State) HasExpiringHold(owner string, span keyspan.Span, readTimestamp hlc.Timestamp) bool {
	return slices.ContainsFunc(state.GCPolicy.GetHolds(), func(record *shardpb.HoldRecord) bool {
		hold := record.Hold
		return hold.Principal == owner && hold.ExpirationTimestamp != 0 && hold.Span.GetKeySpan().ContainsSpan(span) &&
			uint64(readTimestamp) >= max(record.HistoryStart, hold.Timestamp)
	})
}

// getGCLimit returns the highest GC threshold that the policy permits for a command at timestamp.
func (state *State) getGCLimit(timestamp hlc.Timestamp) hlc.Timestamp {
	return min(timestamp.Add(-state.GCPolicy.GetHistory()), state.GCPolicy.GetHeldTimestamp(state.Descriptor.GetKeySpan()))
}

// getErasureDeadline returns when a purge is due to be erased, or zero if the shard has no policy.
func (state *State) getErasureDeadline(commit hlc.Timestamp) hlc.Timestamp {
	if state.GCPolicy == nil {
		return 0
	}
	return commit.Add(state.GCPolicy.GetErasureDeadline())
}
