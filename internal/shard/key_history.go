package shard

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// HistoryQuery asks what a load must know about some keys.
type HistoryQuery struct {
	// Keys are strictly ascending, and not empty.
	Keys                [][]byte
	AsOf, ReadTimestamp hlc.Timestamp
	// Fence is at most ReadTimestamp, or zero for none.
	Fence hlc.Timestamp
	// UndonePurges are ignored, with their point deletes. Their spans are sorted and disjoint.
	UndonePurges []*shardpb.Receipt
}

// KeyHistory is what a replica knows about one key at a query's ReadTimestamp. A zero timestamp means none.
type KeyHistory struct {
	IsSealed bool
	// These are set if a removal of a seal, or a purge, of the key may have committed above the query's Fence.
	IsUnsealedAfterFence, IsPurgedAfterFence bool
	// RowOrigin is that of the key's row.
	RowOrigin hlc.Timestamp
	// The point deletes at or below DeleteHorizon may be forgotten. DeleteTimestamp is that of the newest one above it.
	DeleteHorizon, DeleteTimestamp hlc.Timestamp
	// LaterCutoff is the highest cutoff of the key's purges that committed after AsOf, and EarlierCutoff that of the others.
	LaterCutoff, EarlierCutoff hlc.Timestamp
}

// ReadKeyHistories returns the history of each key of query. The cutoffs omit the purges that committed at or below
// threshold, whose tombstones may be gone. A refusal is returned as a *pb.Error.
func (machine *Machine) ReadKeyHistories(query HistoryQuery) (_ []KeyHistory, threshold hlc.Timestamp, _ error) {
	hull := GetKeyHull(query.Keys)
	view, failure := machine.acquireView(hull, query.ReadTimestamp)
	if failure != nil {
		return nil, 0, failure
	}
	defer view.Release()
	// This state is not older than the view, so its thresholds cover every compaction that the view reflects.
	state := machine.GetState()
	switch {
	case !state.Descriptor.GetKeySpan().ContainsSpan(hull):
		return nil, 0, state.makeWrongShardError(hull)
	case state.HasSealingPart(hull):
		return nil, 0, state.NewSealingConflict()
	}
	threshold = min(state.GetReadThreshold(), query.ReadTimestamp)
	histories := make([]KeyHistory, len(query.Keys))
	stored, err := view.LookUpKeys(query.Keys, state.DeleteThreshold, query.ReadTimestamp)
	hasSealRemoval := query.Fence != 0 && state.hasSealRemovalAfter([]keyspan.Span{hull}, query.Fence)
	mayLackPurges := query.Fence != 0 && threshold > query.Fence && threshold >= min(state.FirstRangeDelete, state.FirstPointDelete)
	for index := 0; index < len(stored) && err == nil; index++ {
		key, history := query.Keys[index], &histories[index]
		history.IsSealed, history.RowOrigin = state.Seals.ContainsKey(key), stored[index].RowOrigin
		history.IsUnsealedAfterFence = hasSealRemoval && state.hasSealRemovalAfter([]keyspan.Span{keyspan.FromKey(key)}, query.Fence)
		history.IsPurgedAfterFence = mayLackPurges
		// Compaction drops even a job's point delete once a purge hides it, or hides the put that shadows it.
		history.DeleteHorizon = max(state.DeleteThreshold, min(threshold, query.getUndoneCutoff(key)))
		history.DeleteTimestamp, err = query.findPointDelete(view, key, history.DeleteHorizon, stored[index].DeleteTimestamp)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("look up %d keys at timestamp %d: %w", len(query.Keys), query.ReadTimestamp, err)
	}
	for _, listed := range view.ListTombstones(hull, threshold, query.ReadTimestamp) {
		query.addTombstone(histories, listed)
	}
	return histories, threshold, nil
}

// getUndoneCutoff returns the highest cutoff that an undone purge has for key, or zero.
func (query *HistoryQuery) getUndoneCutoff(key []byte) (cutoff hlc.Timestamp) {
	for _, receipt := range query.UndonePurges {
		spans := receipt.Spans
		index := sort.Search(len(spans), func(index int) bool { return spans[index].GetKeySpan().EndsAfter(key) })
		switch {
		case containsKey(receipt.Keys, key):
			cutoff = max(cutoff, hlc.Timestamp(receipt.CommitTimestamp-1))
		case index < len(spans) && spans[index].GetKeySpan().ContainsKey(key):
			cutoff = max(cutoff, hlc.Timestamp(receipt.Cutoff))
		}
	}
	return cutoff
}

// findPointDelete returns the timestamp of the newest point delete of key above horizon that no undone purge has made, or zero.
// newest is that of the key's newest point delete.
func (query *HistoryQuery) findPointDelete(view *lsm.View, key []byte, horizon, newest hlc.Timestamp) (hlc.Timestamp, error) {
	hasDelete := func(receipt *shardpb.Receipt) bool {
		return receipt.CommitTimestamp == uint64(newest) && containsKey(receipt.Keys, key)
	}
	for newest > horizon {
		if !slices.ContainsFunc(query.UndonePurges, hasDelete) {
			return newest, nil
		}
		older, err := view.LookUpKeys([][]byte{key}, horizon, newest-1)
		if err != nil {
			return 0, err
		}
		newest = older[0].DeleteTimestamp
	}
	return 0, nil
}

// addTombstone raises the cutoffs of the keys that added spans, unless its purge is undone.
func (query *HistoryQuery) addTombstone(histories []KeyHistory, added tombstone.Tombstone) {
	if slices.ContainsFunc(query.UndonePurges, func(receipt *shardpb.Receipt) bool {
		return receipt.CommitTimestamp == uint64(added.Commit) && shardpb.ConvertRequestID(receipt.Id) == added.ID
	}) {
		return
	}
	index, _ := slices.BinarySearchFunc(query.Keys, added.Span.Start, bytes.Compare)
	for ; index < len(query.Keys) && added.Span.EndsAfter(query.Keys[index]); index++ {
		cutoff := &histories[index].EarlierCutoff
		if added.Commit > query.AsOf {
			cutoff = &histories[index].LaterCutoff
		}
		*cutoff = max(*cutoff, added.Cutoff)
		if query.Fence != 0 && added.Commit > query.Fence {
			histories[index].IsPurgedAfterFence = true
		}
	}
}

func containsKey(sortedKeys [][]byte, key []byte) bool {
	_, isFound := slices.BinarySearchFunc(sortedKeys, key, bytes.Compare)
	return isFound
}
