package merge

import (
	"bytes"
	"cmp"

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
// now go by a merge, after split unless its Key is nil. That split leaves the merge no row, at most maxCopyBytes of history, and
// nothing else that could make the target refuse it. The removal waits for the end of the deletion's history.
func (service *Service) PlanBoundaryRemoval(id identity.ShardID, maxCopyBytes int, done func(split Split, isDue bool)) {
	leader := service.Store.FindReplica(id)
	if leader == nil || leader.GetState().Boundary.GetPurgeTimestamp() == 0 {
		done(Split{}, false)
		return
	}
	state := leader.GetState()
	start := state.Descriptor.Start
	switch isInHistory := state.GCThreshold < hlc.Timestamp(state.Boundary.PurgeTimestamp); {
	case isInHistory && state.Boundary.IsManual && !leader.GetMachine().GetTree().HasVersions(), // A pre-split waits for its data.
		id.IsSystem() && string(start) == identity.DirectoryEndKey:
		service.keepBoundary(leader, state.NewKeepBoundaryStep(), done)
	case !id.IsSystem() && state.IsStartKeyStoredByRule(service.Store.Erasure.GetPolicy()):
		done(Split{}, false)
	case state.Boundary.PurgeTimestamp == shard.RuleBoundMark:
		step := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_MARK_BOUNDARY, Id: uint64(max(state.GCThreshold, state.RequestedGCThreshold)) + 1}
		leader.ProposeMergeStep(step, func(*pb.Error) { done(Split{}, false) })
	case isInHistory:
		done(Split{}, false)
	default:
		service.findFirstRow(leader, state, start, func(firstKey []byte, err error) {
			switch isOldSystemShard := id.IsSystem() && !state.MarksAllDeletions(); {
			case err != nil:
				done(Split{}, false)
			case bytes.HasPrefix(firstKey, start), isOldSystemShard && firstKey != nil:
				service.keepBoundary(leader, state.NewKeepBoundaryStep(), done)
			case isOldSystemShard:
				done(Split{}, true)
			case len(state.Descriptor.End) > 0 && bytes.Equal(service.boundarySplitKeys[id], state.Descriptor.End):
				// The rows are newer than the split. With descending keys, another split would find newer ones again.
				service.planSplitsForRemoval(leader, state, nil, 0, done)
			default:
				service.examineHistory(leader, state, firstKey, maxCopyBytes, done)
			}
		})
	}
}

func (service *Service) keepBoundary(leader *replica.Replica, step *shardpb.MergeStep, done func(Split, bool)) {
	delete(service.boundarySplitKeys, leader.GetShardID())
	delete(service.cancelledSources, leader.GetShardID())
	leader.ProposeMergeStep(step, func(failure *pb.Error) {
		if failure == nil && leader.IsLeader() {
			service.keptThrough[leader.GetShardID()] = step.Id
		}
		done(Split{}, false)
	})
}

// examineHistory continues PlanBoundaryRemoval for a shard whose first row, if any, is firstKey. If the merge may not copy the
// deleted rows before that, the bound moves only to the first of them, and stays marked for their deletions.
func (service *Service) examineHistory(leader *replica.Replica, state *shard.State, firstKey []byte, maxCopyBytes int, done func(Split, bool)) {
	if !state.MarksAllDeletions() {
		service.planSplitsForRemoval(leader, state, firstKey, 0, done)
		return
	}
	if service.isHeldPastErasure(state) || service.cancelledSources[leader.GetShardID()] {
		maxCopyBytes = 0
	}
	var deletedKey []byte
	service.inspectView(leader, func(view *lsm.View) (err error) {
		span := keyspan.Span{Start: state.Descriptor.Start, End: firstKey}.Intersect(state.Descriptor.GetKeySpan())
		deletedKey, err = view.FindHistoryStart(span, max(state.GetReadThreshold(), view.GetGCThreshold()), state.HighestTimestamp, maxCopyBytes)
		return err
	}, func(err error) {
		isPrefix := bytes.HasPrefix(deletedKey, state.Descriptor.Start)
		switch {
		case err != nil:
			done(Split{}, false)
		case isPrefix && hlc.Timestamp(state.Boundary.MarkTimestamp) > state.GCThreshold:
			service.keepBoundary(leader, &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_KEEP_BOUNDARY, Id: uint64(state.GCThreshold)}, done)
		case deletedKey != nil && !isPrefix:
			service.planSplitsForRemoval(leader, state, deletedKey, state.GCThreshold+1, done)
		default:
			service.planSplitsForRemoval(leader, state, firstKey, 0, done)
		}
	})
}

// planSplitsForRemoval ends PlanBoundaryRemoval. The merge must not have firstKey, unless that is nil. If that is not
// the key of a row, it was deleted at or after deletionTimestamp.
func (service *Service) planSplitsForRemoval(leader *replica.Replica, state *shard.State, firstKey []byte, deletionTimestamp hlc.Timestamp,
	done func(Split, bool),
) {
	id, span := leader.GetShardID(), state.Descriptor.GetKeySpan()
	var splitKey, previousSplitKey []byte
	addKey := func(key []byte) {
		if len(key) > 0 && span.ContainsKey(key) && (splitKey == nil || bytes.Compare(key, splitKey) < 0) {
			splitKey = getPrefixAbove(key, span.Start)
		}
	}
	if addKey(firstKey); checkMetadataSize(leader) != nil {
		addKey(state.FindFirstRuleBound())
	}
	// Only shards with the same holds and load jobs merge, and the directory does not, so no such bound may lie inside either.
	routes, fixedBounds := service.getRoutes(id.IsSystem()), [][]byte{[]byte(identity.DirectoryEndKey)}
	if !id.IsSystem() {
		fixedBounds = service.Store.Erasure.GetPolicy().ListBounds()
	}
	previous := routes.FindEdge(keyspan.Span{End: span.Start}, true).Span
	for _, bound := range fixedBounds {
		if addKey(bound); bytes.Compare(previous.Start, bound) < 0 && bytes.Compare(bound, span.Start) < 0 &&
			bytes.Compare(previousSplitKey, bound) < 0 {
			previousSplitKey = bound
		}
	}
	switch {
	case splitKey != nil:
		service.boundarySplitKeys[id] = splitKey
		done(Split{splitKey, cmp.Or(deletionTimestamp, getMarkTimestamp(state))}, true)
	case previousSplitKey != nil:
		service.SplitAtKey(routes, previousSplitKey, func(*pb.Error) { done(Split{}, false) })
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
	span := keyspan.Span{Start: start}.Intersect(state.Descriptor.GetKeySpan())
	service.inspectView(leader, func(view *lsm.View) (err error) {
		for unread := &span; unread != nil && !unread.IsEmpty() && firstKey == nil && err == nil; {
			unread, err = view.ScanPage(*unread, max(state.HighestTimestamp, view.GetGCThreshold()), false, func(key, _ []byte, _ hlc.Timestamp) bool {
				firstKey = bytes.Clone(key)
				return false
			})
		}
		return err
	}, func(err error) { done(firstKey, err) })
}

// inspectView runs readView on a worker, and done on the loop.
func (service *Service) inspectView(leader *replica.Replica, readView func(*lsm.View) error, done func(error)) {
	tree := leader.GetMachine().GetTree()
	env.RunTask(service.Executor, service.Loop, env.TaskInspect, func() error {
		view := tree.AcquireView()
		if view == nil {
			return lsm.ErrClosed
		}
		defer view.Release()
		return readView(view)
	}, done)
}

// ReportBoundaryMark sends the mark of a follower to its leader. Releases 0.8.0 and 0.9.0 have marked some splits differently,
// and the follower delays erasure until the leader has examined the key.
func (service *Service) ReportBoundaryMark(state *shard.State) {
	if state.MarksAllDeletions() {
		request := &mergepb.LeaderRequest{Key: state.Descriptor.Start, MarkTimestamp: state.Boundary.GetPurgeTimestamp()}
		service.callLeader(request, func(*mergepb.Response) {})
	}
}

// adoptBoundaryMark ignores a mark that the follower drops with a logged KEEP_BOUNDARY. Its reports would otherwise undo each of those.
func (service *Service) adoptBoundaryMark(leader *replica.Replica, request *mergepb.LeaderRequest, done func(*pb.Error)) {
	state := leader.GetState()
	if !state.MarksAllDeletions() || state.Boundary.GetPurgeTimestamp() != 0 || !bytes.Equal(state.Descriptor.Start, request.Key) ||
		request.MarkTimestamp <= service.keptThrough[leader.GetShardID()] {
		done(nil)
		return
	}
	leader.ProposeMergeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_MARK_BOUNDARY, Id: request.MarkTimestamp}, done)
}
