package merge

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/table"
)

// PlanBoundaryRemoval examines a shard that the node leads, and whose Boundary is marked. If isDue, the shard's start key should
// now go by a merge, after split unless its Key is nil. That split leaves the merge no row, and nothing else that
// could make the target refuse it. The removal waits for the end of the deletion's history, so that no deleted row is copied.
func (service *Service) PlanBoundaryRemoval(id identity.ShardID, done func(split Split, isDue bool)) {
	leader := service.Store.FindReplica(id)
	if leader == nil || leader.GetState().Boundary.GetPurgeTimestamp() == 0 {
		done(Split{}, false)
		return
	}
	state := leader.GetState()
	keepBoundary := func() {
		delete(service.boundarySplitKeys, id)
		leader.ProposeMergeStep(state.NewKeepBoundaryStep(), func(*pb.Error) { done(Split{}, false) })
	}
	switch isInHistory := state.GCThreshold < hlc.Timestamp(state.Boundary.PurgeTimestamp); {
	case isInHistory && state.Boundary.IsManual && !leader.GetMachine().GetTree().HasVersions(): // A pre-split waits for its data.
		keepBoundary()
	case isInHistory, !id.IsSystem() && state.IsStartKeyStoredByRule(service.Store.Erasure.GetPolicy()):
		done(Split{}, false)
	default:
		service.findFirstRow(leader, state, state.Descriptor.Start, func(firstKey []byte, err error) {
			switch {
			case err != nil:
				done(Split{}, false)
			case bytes.HasPrefix(firstKey, state.Descriptor.Start), id.IsSystem() && firstKey != nil:
				keepBoundary()
			case id.IsSystem():
				done(Split{}, true)
			default:
				service.planSplitsForRemoval(leader, state, firstKey, done)
			}
		})
	}
}

// planSplitsForRemoval continues PlanBoundaryRemoval for a data shard whose first row, if any, is firstKey.
func (service *Service) planSplitsForRemoval(leader *replica.Replica, state *shard.State, firstKey []byte, done func(Split, bool)) {
	id, span := leader.GetShardID(), state.Descriptor.GetKeySpan()
	if bytes.Equal(service.boundarySplitKeys[id], span.End) && !span.IsUnbounded() {
		firstKey = nil // The rows are newer than the split. With descending keys, another split would find newer ones again.
	}
	var splitKey, previousSplitKey []byte
	addKey := func(key []byte) {
		if len(key) > 0 && span.ContainsKey(key) && (splitKey == nil || bytes.Compare(key, splitKey) < 0) {
			splitKey = getPrefixAbove(key, span.Start)
		}
	}
	if addKey(firstKey); checkMetadataSize(leader) != nil {
		addKey(state.FindFirstRuleBound())
	}
	// Only shards with the same holds and load jobs merge, so no bound of one may lie inside either.
	previous := service.Routes.FindEdge(keyspan.Span{End: span.Start}, true).Span
	for _, bound := range service.Store.Erasure.GetPolicy().ListBounds() {
		if addKey(bound); bytes.Compare(previous.Start, bound) < 0 && bytes.Compare(bound, span.Start) < 0 &&
			bytes.Compare(previousSplitKey, bound) < 0 {
			previousSplitKey = bound
		}
	}
	switch {
	case splitKey != nil:
		service.boundarySplitKeys[id] = splitKey
		done(Split{splitKey, getMarkTimestamp(state)}, true)
	case previousSplitKey != nil:
		service.SplitAtKey(previousSplitKey, func(*pb.Error) { done(Split{}, false) })
	default:
		done(Split{}, true)
	}
}

// Split describes a split that the cluster chooses.
type Split struct {
	Key []byte
	// MarkTimestamp is the Boundary.PurgeTimestamp of the new shard.
	MarkTimestamp hlc.Timestamp
}

// AlignSplitKey calls done with a split that divides the shard's rows as key does, at a prefix of a row, because a key from a
// sample of versions or requests may be that of a deleted row. If no row follows key, the split keeps it and isAligned is false.
func (service *Service) AlignSplitKey(id identity.ShardID, key []byte, done func(split Split, isAligned bool)) {
	leader := service.Store.FindReplica(id)
	if leader == nil || !leader.GetState().MarksAllDeletions() {
		done(Split{Key: key}, true)
		return
	}
	state := leader.GetState()
	service.findFirstRow(leader, state, key, func(firstKey []byte, _ error) {
		switch {
		case firstKey != nil:
			done(Split{getPrefixAbove(firstKey, key), getMarkTimestamp(state)}, true)
		case state.HasDeletions():
			done(Split{key, getMarkTimestamp(state)}, false)
		default:
			done(Split{Key: key}, false)
		}
	})
}

// getMarkTimestamp returns the Boundary.PurgeTimestamp for a split at a prefix of a row that state has: the lowest timestamp
// at which that row can be deleted.
func getMarkTimestamp(state *shard.State) hlc.Timestamp {
	if !state.MarksAllDeletions() {
		return 0
	}
	return min(state.HighestTimestamp, state.GetUnresolvedWatermark()) + 1
}

// getPrefixAbove returns the shortest prefix of key that is at least lowest. key is at least lowest.
func getPrefixAbove(key, lowest []byte) []byte {
	return bytes.Clone(key[:min(table.GetCommonPrefixLength(lowest, key)+1, len(lowest))])
}

// findFirstRow calls done with the shard's lowest key from start on that has a row in state or later, or nil.
func (service *Service) findFirstRow(leader *replica.Replica, state *shard.State, start []byte, done func(firstKey []byte, err error)) {
	var firstKey []byte
	tree, span := leader.GetMachine().GetTree(), keyspan.Span{Start: start}.Intersect(state.Descriptor.GetKeySpan())
	env.RunTask(service.Executor, service.Loop, env.TaskInspect, func() (err error) {
		view := tree.AcquireView()
		if view == nil {
			return lsm.ErrClosed
		}
		defer view.Release()
		for unread := &span; unread != nil && !unread.IsEmpty() && firstKey == nil && err == nil; {
			unread, err = view.ScanPage(*unread, max(state.HighestTimestamp, view.GetGCThreshold()), false, func(key, _ []byte, _ hlc.Timestamp) bool {
				firstKey = bytes.Clone(key)
				return false
			})
		}
		return err
	}, func(err error) { done(firstKey, err) })
}

// ReportBoundaryMark sends the mark of a follower to its leader. Releases 0.8.0 and 0.9.0 have marked some splits differently,
// and the follower delays erasure until the leader has examined the key.
func (service *Service) ReportBoundaryMark(state *shard.State) {
	if state.MarksAllDeletions() {
		request := &mergepb.LeaderRequest{Key: state.Descriptor.Start, MarkTimestamp: state.Boundary.GetPurgeTimestamp()}
		service.callLeader(request, func(*mergepb.Response) {})
	}
}

func adoptBoundaryMark(leader *replica.Replica, request *mergepb.LeaderRequest, done func(*pb.Error)) {
	state := leader.GetState()
	if !state.MarksAllDeletions() || state.Boundary.GetPurgeTimestamp() != 0 || !bytes.Equal(state.Descriptor.Start, request.Key) {
		done(nil)
		return
	}
	leader.ProposeMergeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_MARK_BOUNDARY, Id: request.MarkTimestamp}, done)
}
