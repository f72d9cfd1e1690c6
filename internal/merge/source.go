package merge

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	defaultChunkBytes = 512 << 10
	// maxMetadataBytes bounds the seals and results of a source, which FINISH carries.
	maxMetadataBytes = 8 << 20
	// gcPauseDuration is how long a source keeps its thresholds after a request of its target.
	gcPauseDuration = 2 * time.Second
)

// checkSource fails unless the shard of leader could merge into the target that request describes.
func (service *Service) checkSource(leader *replica.Replica, request *mergepb.LeaderRequest) *mergepb.Response {
	failure := cmp.Or(service.checkShard(leader, leader.GetState().Boundary.GetPurgeTimestamp() != 0), comparePolicies(leader.GetState(), request.CheckSource),
		compareRetention(leader.GetState(), request.RetentionPolicyIds), service.checkGCSuspension(leader), checkMetadataSize(leader),
		service.checkGaps(leader.GetState(), request.TargetGaps))
	if failure == nil {
		leader.PauseGC(gcPauseDuration)
	}
	return &mergepb.Response{Error: failure, LogGaps: leader.GetState().LogGaps.ListBounds(keyspan.Span{}, 0, hlc.MaxTimestamp)}
}

func comparePolicies(source *shard.State, targetPolicy *shardpb.GCPolicy) *pb.Error {
	if source.GetOwnGCPolicy().HasSameEffect(targetPolicy) {
		return nil
	}
	return newRefusal("shard %d and the previous one have different holds, load jobs or histories", source.Descriptor.Id)
}

// compareRetention fails while a change of retention has reached only one of the two shards, which a recovery can make permanent.
func compareRetention(source *shard.State, targetIDs []string) *pb.Error {
	sourceIDs := source.Retention.ListIDsAcross(source.Descriptor.Start)
	if slices.Equal(sourceIDs, targetIDs) {
		return nil
	}
	return newRefusal("shard %d and the previous one have different retention policies at their bound, %v and %v; if this persists, set them again",
		source.Descriptor.Id, sourceIDs, targetIDs)
}

// checkGCSuspension fails while the shards keep the versions of lost holds, because a merged shard gets the higher of two GC thresholds.
func (service *Service) checkGCSuspension(leader *replica.Replica) *pb.Error {
	if id := leader.GetShardID(); service.Store.Erasure.IsGCSuspended(id) {
		return newRefusal("shard %d does not merge until 'tidemark recover finish', because it may have versions of a lost hold", id)
	}
	return nil
}

func checkMetadataSize(leader *replica.Replica) *pb.Error {
	if byteCount := leader.GetMachine().EstimateMetadataBytes(); byteCount > maxMetadataBytes {
		return newRefusal("shard %d has %d bytes of seals and results of recent writes, and a merge carries at most %d",
			leader.GetShardID(), byteCount, maxMetadataBytes)
	}
	return nil
}

// isSourceOf reports whether the shard is as merge found it, or frozen by it.
func isSourceOf(state *shard.State, merge *shardpb.Merge) bool {
	return state.Descriptor.Id == merge.GetSource().GetId() &&
		(state.Descriptor.Generation == merge.Source.Generation || state.IsFrozen() && state.Merge.Id == merge.Id)
}

func (service *Service) readSource(leader *replica.Replica, request *mergepb.LeaderRequest, respond func(*mergepb.Response)) {
	state, id, read := leader.GetState(), leader.GetShardID(), request.Read
	fail := func(failure *pb.Error) { respond(&mergepb.Response{Error: failure}) }
	if !isSourceOf(state, read.Merge) || read.Cursor == nil || !leader.IsReadyLeader() {
		fail(newRefusal("shard %d has changed since the merge began", read.Merge.GetSource().GetId()))
		return
	}
	// A deletion may have marked the bound since checkSource.
	if failure := service.checkGaps(state, request.TargetGaps); failure != nil && !state.IsFrozen() {
		fail(failure)
		return
	}
	leader.PauseGC(gcPauseDuration)
	switch {
	case leader.GetMachine().GetTree().ExceedsSpan(state.GetStoredSpan()):
		leader.RequestCheckpoint()
		fail(newConflict("shard %d still stores the copy of a cancelled merge", id))
	case read.Freezes && !state.IsFrozen() && !leader.DrainCommands(drainDuration), read.Freezes && len(state.Receipts) > 0:
		fail(cmp.Or(service.checkDrainProgress(state, true), newConflict("shard %d has an unresolved write or an unpublished receipt", id)))
	case read.Freezes && !state.IsFrozen():
		// The timestamp tells a freeze from one before a recovery.
		freeze := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FREEZE, Id: read.Merge.Id, AfterTimestamp: read.Merge.Id}
		leader.ProposeMergeStep(freeze, func(failure *pb.Error) {
			if failure != nil {
				fail(failure)
			} else {
				service.readSource(leader, request, respond)
			}
		})
	case state.HighestTimestamp < hlc.Timestamp(read.Cursor.GcThreshold):
		leader.WaitUntilReadable(nil, hlc.Timestamp(read.Cursor.GcThreshold), func(*pb.Error) {
			fail(newConflict("shard %d had not reached the GC threshold %d of the previous one", id, read.Cursor.GcThreshold))
		})
	case read.Cursor.Through == 0 && !state.IsFrozen(): // The target's nodes keep the copy for a while even if the merge is cancelled.
		leader.Propose(state.NewRecordExposure(true), func(result shard.Result) {
			switch {
			case result.Error != nil:
				fail(result.Error)
			case leader.GetState().Descriptor != state.Descriptor:
				fail(newRefusal("the descriptor of shard %d has changed", id))
			default:
				service.readChunk(leader, read, respond)
			}
		})
	default:
		service.readChunk(leader, read, respond)
	}
}

// beginPass starts the cursor's next pass, unless one is in progress, and checks that the shard still has all of its versions.
func beginPass(state *shard.State, cursor *mergepb.Cursor, isFrozen bool) *pb.Error {
	if cursor.Through == 0 {
		if cursor.Since == 0 {
			cursor.GcThreshold = max(cursor.GcThreshold, uint64(state.GetReadThreshold()))
			cursor.DeleteThreshold = max(cursor.DeleteThreshold, uint64(state.DeleteThreshold))
		}
		cursor.Through = uint64(min(state.HighestTimestamp, state.GetUnresolvedWatermark()))
		if !isFrozen {
			cursor.Through = min(cursor.Through, state.Exposure.GetUnlistedTimestamp())
		}
		if cursor.Through < max(cursor.GcThreshold, cursor.Since) {
			return newConflict("shard %d has an old unresolved write", state.Descriptor.Id)
		}
		cursor.SourceIndex, cursor.IsLastPass = max(cursor.SourceIndex, state.AppliedIndex), isFrozen
	}
	// A leader of release 0.9.0 or earlier sets such a position, which selects other versions on each replica.
	if len(cursor.Key) > 0 && cursor.KeyTimestamp < cursor.GcThreshold {
		return newRefusal("the leader of shard %d has changed during the copy", state.Descriptor.Id)
	}
	if state.AppliedIndex < cursor.SourceIndex {
		return newConflict("shard %d has applied index %d, expected %d", state.Descriptor.Id, state.AppliedIndex, cursor.SourceIndex)
	}
	return nil
}

func (service *Service) readChunk(leader *replica.Replica, read *mergepb.Read, respond func(*mergepb.Response)) {
	state, machine, cursor := leader.GetState(), leader.GetMachine(), proto.CloneOf(read.Cursor)
	if failure := cmp.Or(beginPass(state, cursor, read.Freezes), checkMetadataSize(leader)); failure != nil {
		respond(&mergepb.Response{Error: failure})
		return
	}
	step := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_COPY, Id: read.Merge.Id, Watermark: uint64(state.GCThreshold)}
	frozenTimestamp, maxBytes := leader.GetFrozenTimestamp(), cmp.Or(service.Store.GetBudgets().MergeChunkBytes, defaultChunkBytes)
	isHeld := service.isHeldPastErasure(state)
	var refusal *pb.Error
	env.RunTask(service.Executor, service.Loop, env.TaskRead, func() error {
		err := readVersions(machine.GetTree(), cursor, maxBytes, step)
		if err == nil && cursor.IsLastPass && cursor.Through == 0 {
			step.Kind, step.Source, step.AfterTimestamp = shardpb.MergeStep_KIND_FINISH, state.Descriptor, uint64(frozenTimestamp)
			step.SourceMetadata = machine.ExportFrozenMetadata(state)
		}
		if err == nil && isHeld {
			refusal = removeWatermark(state, step)
		}
		return err
	}, func(err error) {
		if err != nil && !errors.Is(err, lsm.ErrClosed) {
			service.Store.Scrubber.ReportStorageError(machine, err)
		}
		// The tree may have been ahead of state, but its thresholds follow the published ones.
		switch latest := machine.GetState(); {
		case err != nil:
			respond(&mergepb.Response{Error: newRefusal("node %d cannot read shard %d: %v", service.NodeID, state.Descriptor.Id, err)})
		case latest.Descriptor != state.Descriptor || leader.HasUnappliedChange() ||
			uint64(latest.GetReadThreshold()) > cursor.GcThreshold || uint64(latest.DeleteThreshold) > cursor.DeleteThreshold:
			respond(&mergepb.Response{Error: newRefusal("the descriptor or the GC threshold of shard %d has changed", state.Descriptor.Id)})
		case refusal != nil:
			respond(&mergepb.Response{Error: refusal})
		default:
			respond(&mergepb.Response{Step: step, Cursor: cursor})
		}
	})
}

// removeWatermark keeps a step of the held source from lowering the watermark of the target's logs. It drops the hashes of values
// that only the hold has kept, and fails if a version or another hash remains.
func removeWatermark(source *shard.State, step *shardpb.MergeStep) *pb.Error {
	hasHash := false
	if len(step.SourceMetadata) > 0 {
		var err error
		if step.SourceMetadata, hasHash, err = shard.RemoveValueHashes(step.SourceMetadata, source.RequestedGCThreshold); err != nil {
			return newRefusal("%v", err)
		}
	}
	if hasHash || (lsm.CopyChunk{Records: step.Records}).HasReadableVersion(source.GCThreshold) {
		return newRefusal("shard %d has a version or a recent write, and a hold on history that is due for erasure", source.Descriptor.Id)
	}
	step.Watermark = 0
	return nil
}

// readVersions adds the next chunk to step, and advances cursor.
func readVersions(tree *lsm.Tree, cursor *mergepb.Cursor, maxBytes int, step *shardpb.MergeStep) error {
	view := tree.AcquireView()
	if view == nil {
		return lsm.ErrClosed
	}
	defer view.Release()
	position := lsm.CopyPosition{
		GCThreshold: hlc.Timestamp(cursor.GcThreshold), DeleteThreshold: hlc.Timestamp(cursor.DeleteThreshold),
		Since: hlc.Timestamp(cursor.Since), Through: hlc.Timestamp(cursor.Through),
		TombstoneTimestamp: hlc.Timestamp(cursor.TombstoneTimestamp), Key: cursor.Key, KeyTimestamp: hlc.Timestamp(cursor.KeyTimestamp),
	}
	chunk, isComplete, err := view.ReadCopy(&position, maxBytes)
	if isComplete {
		cursor.Since, cursor.Through, position = cursor.Through, 0, lsm.CopyPosition{}
	}
	cursor.TombstoneTimestamp, cursor.Key, cursor.KeyTimestamp = uint64(position.TombstoneTimestamp), position.Key, uint64(position.KeyTimestamp)
	step.Tombstones, step.Records = chunk.Tombstones, chunk.Records
	return err
}

// releaseSource succeeds once the cancelled merge has not frozen its source, and never will. leader holds the source's first key.
func (service *Service) releaseSource(leader *replica.Replica, merge *shardpb.Merge, done func(*pb.Error)) {
	state := leader.GetState()
	switch {
	case isSourceOf(state, merge):
		delete(service.boundarySplitKeys, leader.GetShardID())
		service.cancelledSources[leader.GetShardID()] = true
		leader.ResumeCommands()
		leader.ProposeMergeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_UNFREEZE, Id: merge.Id}, done)
	case state.Descriptor.Generation > merge.Source.GetGeneration() || hlc.Timestamp(merge.Id) <= service.RecoveryTimestamp:
		done(nil)
	default:
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the replica of shard %d on node %d is outdated", state.Descriptor.Id, service.NodeID))
	}
}

// unfreezeRecovered unfreezes a source whose target has no FINISH in the successor.
func (service *Service) unfreezeRecovered(leader *replica.Replica, mergeID uint64) {
	if state := leader.GetState(); leader.IsReadyLeader() && state.IsFrozen() && state.Merge.Id == mergeID {
		leader.ProposeMergeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_UNFREEZE, Id: mergeID}, func(*pb.Error) {
			service.Loop.Schedule(maxPollInterval, func() { service.unfreezeRecovered(leader, mergeID) })
		})
	}
}
