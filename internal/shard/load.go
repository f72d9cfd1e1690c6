package shard

import (
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// applyLoad stores the rows for which the leader's filter still holds, and sets result.IsLoaded. It reads only what
// has committed above the filter timestamp. Every replica has all of that while its read threshold is not higher.
func (machine *Machine) applyLoad(load *shardpb.Load, timestamp hlc.Timestamp, result *Result) error {
	state, filterTimestamp := &machine.state, hlc.Timestamp(load.FilterTimestamp)
	result.IsLoaded = make([]bool, len(load.Rows))
	if filterTimestamp < state.GetReadThreshold() {
		return nil
	}
	state.UndonePurgeIDs = state.UndonePurgeIDs.AddIDs(load.UndonePurgeIds)
	machine.insertTombstones()
	view := machine.tree.AcquireView()
	if view == nil {
		return fmt.Errorf("check a load at timestamp %d: %w", timestamp, lsm.ErrClosed)
	}
	isChanged, err := view.FindChangedKeys(pb.ListKeys(load.Rows), filterTimestamp)
	view.Release()
	if err != nil {
		return fmt.Errorf("check a load at timestamp %d: %w", timestamp, err)
	}
	for index, row := range load.Rows {
		if row.Timestamp == 0 || row.Timestamp > load.FilterTimestamp {
			return fmt.Errorf("row %d of a load has origin %d, expected 1 to %d", index, row.Timestamp, load.FilterTimestamp)
		}
		if !isChanged[index] && state.acceptsLoadedKey(row.Key) && !state.wasUnsealedAfter(row.Key, filterTimestamp) {
			machine.tree.PutLoaded(row.Key, row.Value, hlc.Timestamp(row.Timestamp), timestamp)
			result.IsLoaded[index] = true
		}
	}
	return nil
}

// acceptsLoadedKey reports whether key lies in the shard, is not sealed, and has no unresolved write or change of seals.
func (state *State) acceptsLoadedKey(key []byte) bool {
	if !state.Descriptor.GetKeySpan().ContainsKey(key) || state.Seals.ContainsKey(key) {
		return false
	}
	if len(state.Prepared) == 0 {
		return true
	}
	span := keyspan.FromKey(key)
	return !state.HasSealingPart(span) &&
		!slices.ContainsFunc(state.Prepared, func(prepared *PreparedWrite) bool { return prepared.Overlaps(span) })
}

// wasUnsealedAfter reports whether key may have had a seal above filterTimestamp, for which another attempt has left out its row.
func (state *State) wasUnsealedAfter(key []byte, filterTimestamp hlc.Timestamp) bool {
	return version.LoadFences.IsEnabled(state.ClusterVersion) && state.hasSealRemovalAfter([]keyspan.Span{keyspan.FromKey(key)}, filterTimestamp)
}

// advanceDeleteThreshold follows the GC threshold as far as the shard's load jobs permit.
func (state *State) advanceDeleteThreshold() {
	limit := min(state.GCThreshold, state.GCPolicy.GetLowestAsOf(state.Descriptor.GetKeySpan()))
	state.DeleteThreshold = max(state.DeleteThreshold, limit)
}
