package merge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/snapshot"
)

const (
	// maxActiveCount bounds the merges that one node drives at a time.
	maxActiveCount = 4
	// A merge is given up once maxStalledPassCount passes have followed the smallest one, because the source's writes keep up
	// with the copy. One slow log round already makes the next pass larger.
	maxStalledPassCount = 3
	// No voter of the target lags by more than maxVoterLag chunks. At the freeze, each has logged all of them.
	maxVoterLag = 16
	// maxReserveCopyBytes is what the merge of a purged bound may copy to a disk below its reserve, apart from its last chunk.
	// After a cancellation, the source splits off its history too.
	maxReserveCopyBytes = defaultChunkBytes / 2
	// From maxReserveTombstoneBytes on, no tombstones are copied to such a disk. They precede the rows, so the first chunk
	// of a source that has more reaches this limit, and the attempt copies nothing.
	maxReserveTombstoneBytes = defaultChunkBytes
	// consolidationBytesPerSecond limits the first pass of a consolidation, which has no deadline and lasts for hours.
	consolidationBytesPerSecond = 8 << 20
	// drainDuration is how long a shard refuses cross-shard writes after each poll for the unresolved ones.
	drainDuration = 2 * maxPollInterval
	// A step that waits for a condition polls it at a growing interval. The merge is cancelled after stepTimeout, or
	// after prepareTimeout for the rewrite of shared tables.
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	stepTimeout     = 2 * time.Second
	prepareTimeout  = 2 * time.Minute
)

// target drives one merge during one leadership of its target.
type target struct {
	*Service
	leader *replica.Replica
	// sourceID is set from the acceptance of an offer until the decision.
	sourceID uint64
	// removesBound is set if erasure waits for the merge.
	removesBound bool
	// maxBytesPerSecond limits the first pass.
	maxBytesPerSecond int64
	// copiedRowBytes sums the records of the chunks that have a readable version.
	copiedRowBytes int
	// copiedTombstoneBytes sums the estimates of the chunks' tombstones.
	copiedTombstoneBytes int
	// cursor is the position after the last applied chunk.
	cursor                    *mergepb.Cursor
	passCount, passChunkCount int
	// smallestPass is the number of the finished pass with the fewest chunks. The first does not count: it copies the old rows.
	smallestPass, smallestPassChunkCount int
	// chunkIndexes has the log indexes of the last maxVoterLag steps.
	chunkIndexes []uint64
	// freezeTime is zero until the shards begin to drain.
	freezeTime time.Duration
	gapPurges  gapPurges
	// waitTime sums the poll intervals since the last progress.
	waitTime time.Duration
}

func (service *Service) addTarget(leader *replica.Replica) *target {
	added := &target{Service: service, leader: leader}
	service.targets[leader.GetShardID()] = added
	return added
}

func (target *target) isStopped() bool { return target.targets[target.leader.GetShardID()] != target }

func (target *target) stopMerge() { delete(target.targets, target.leader.GetShardID()) }

// scheduleStep runs step after delay, unless the leadership has ended. So do the callbacks of callSource, callVoters and proposeStep.
func (target *target) scheduleStep(delay time.Duration, step func()) {
	target.Loop.Schedule(delay, func() {
		if !target.isStopped() {
			step()
		}
	})
}

// repeatStep schedules step again, or gives up the merge for cause once it has waited for timeout.
func (target *target) repeatStep(step func(), timeout time.Duration, cause *pb.Error) {
	if target.waitTime >= timeout {
		target.abandonMerge(cause)
		return
	}
	delay := min(minPollInterval+target.waitTime/8, maxPollInterval)
	target.waitTime += delay
	target.scheduleStep(delay, step)
}

func (target *target) callSource(key []byte, request *mergepb.LeaderRequest, done func(*mergepb.Response)) {
	request.Key, request.IsSystem = key, target.leader.GetShardID().IsSystem()
	target.callLeader(request, func(response *mergepb.Response) {
		if !target.isStopped() {
			done(response)
		}
	})
}

// callVoters sends request once to each replica of descriptor that is not on a destroyed node. done gets one of the failures, if any.
func (target *target) callVoters(descriptor *pb.ShardDescriptor, request *mergepb.VoterRequest, done func(*pb.Error)) {
	var failure *pb.Error
	remainingCount := 1
	handleResponse := func(response *mergepb.Response) {
		failure, remainingCount = cmp.Or(failure, response.Error), remainingCount-1
		if remainingCount == 0 && !target.isStopped() {
			done(failure)
		}
	}
	for _, member := range descriptor.Replicas {
		if !target.IsDestroyed(member.GetNode()) {
			remainingCount++
			callNode(target.Service, voterMethod, member.GetNode(), request, handleResponse)
		}
	}
	handleResponse(&mergepb.Response{})
}

func (target *target) proposeStep(step *shardpb.MergeStep, onSuccess func(), onFailure func(*pb.Error)) {
	target.leader.ProposeMergeStep(step, func(failure *pb.Error) {
		target.scheduleStep(0, func() {
			if failure != nil {
				onFailure(failure)
				return
			}
			target.waitTime = 0
			target.stats.CopiedBytes += uint64(len(step.Tombstones) + len(step.Records) + len(step.SourceMetadata))
			onSuccess()
		})
	})
}

// handleOffer calls done with nil once both shards have passed their checks.
func (service *Service) handleOffer(leader *replica.Replica, offer *mergepb.Offer, done func(*pb.Error)) {
	state := leader.GetState()
	if !bytes.Equal(state.Descriptor.End, offer.Start) || len(offer.Start) == 0 {
		done(newConflict("shard %d does not precede shard %d", state.Descriptor.Id, offer.ShardId))
		return
	}
	if running := service.targets[leader.GetShardID()]; running != nil && running.sourceID == offer.ShardId {
		done(nil)
		return
	}
	removesBound := offer.Reason == mergepb.Reason_REASON_PURGED_BOUNDARY
	checkTarget := func() *pb.Error {
		if len(service.targets) >= maxActiveCount || leader.IsGCPaused() {
			return newConflict("shard %d or its leader is busy with another merge", state.Descriptor.Id)
		}
		return cmp.Or(service.checkShard(leader, removesBound), service.CheckOffer(leader.GetShardID(), offer))
	}
	if failure := checkTarget(); failure != nil {
		done(failure)
		return
	}
	// The entry keeps the shard from becoming a source meanwhile.
	added := service.addTarget(leader)
	request := &mergepb.LeaderRequest{
		IsSystem: leader.GetShardID().IsSystem(), Key: offer.Start,
		CheckSource: state.GetOwnGCPolicy(), RetentionPolicyIds: state.Retention.ListIDsAcross(offer.Start), TargetGaps: service.describeGaps(state),
	}
	service.callLeader(request, func(response *mergepb.Response) {
		failure, source := response.Error, response.Route.GetShard()
		if failure == nil && (added.isStopped() || source.GetId() != offer.ShardId) {
			failure = newConflict("shard %d or the next one has changed", state.Descriptor.Id)
		}
		// The source of a purged bound has split its rows off, and only this merge lets the purge be erased.
		// copyChunk refuses any row that has arrived since.
		if failure == nil && !removesBound {
			failure = compareVoterCounts(state.Descriptor, source)
		}
		done(failure)
		switch {
		case failure == nil:
			added.sourceID, added.removesBound, added.maxBytesPerSecond = source.Id, removesBound, snapshot.BaseBytesPerSecond
			if offer.Reason == mergepb.Reason_REASON_CONSOLIDATION {
				added.maxBytesPerSecond = consolidationBytesPerSecond
			}
			added.findGapPurges(source, response.LogGaps, func() { added.prepareVoters(source) })
		case !added.isStopped():
			added.stopMerge()
		}
	})
}

func compareVoterCounts(target, source *pb.ShardDescriptor) *pb.Error {
	if target.CountVoters() < source.CountVoters() {
		return newRefusal("shard %d has %d voters, and the previous one has only %d", source.Id, source.CountVoters(), target.CountVoters())
	}
	return nil
}

func (target *target) prepareVoters(source *pb.ShardDescriptor) {
	descriptor := target.leader.GetState().Descriptor
	target.callVoters(descriptor, &mergepb.VoterRequest{PrepareTargetId: descriptor.Id}, func(failure *pb.Error) {
		switch {
		case failure == nil:
			target.Store.FlushReplicas(target.leader, func() { target.scheduleStep(0, func() { target.beginMerge(source) }) })
		case failure.Code == pb.ErrorCode_ERROR_CODE_CONFLICT:
			target.repeatStep(func() { target.prepareVoters(source) }, prepareTimeout, failure)
		default:
			target.abandonMerge(failure)
		}
	})
}

func (target *target) beginMerge(source *pb.ShardDescriptor) {
	target.proposeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_BEGIN, Source: source}, func() {
		state := target.leader.GetState()
		target.cursor = &mergepb.Cursor{GcThreshold: uint64(state.GetReadThreshold()), DeleteThreshold: uint64(state.DeleteThreshold)}
		target.chunkIndexes = []uint64{state.AppliedIndex}
		target.copyChunk()
	}, target.abandonMerge)
}

// copyChunk logs the source's next chunk. Once a pass has needed only one, it first drains the target and freezes the source.
func (target *target) copyChunk() {
	state, cursor := target.leader.GetState(), target.cursor
	isCaughtUp := cursor.Through == 0 && target.passChunkCount == 1
	if cursor.Through == 0 && (target.passCount <= 2 || target.passChunkCount < target.smallestPassChunkCount) {
		target.smallestPass, target.smallestPassChunkCount = target.passCount, target.passChunkCount
	}
	if cursor.Through == 0 && !isCaughtUp && target.passCount-target.smallestPass >= maxStalledPassCount {
		target.abandonMerge(newConflict("pass %d has copied %d chunks and pass %d only %d, so the source's writes keep up with the copy",
			target.passCount, target.passChunkCount, target.smallestPass, target.smallestPassChunkCount))
		return
	}
	read := &mergepb.Read{Merge: state.Merge, Cursor: cursor, Freezes: isCaughtUp || cursor.IsLastPass}
	requiredIndex := target.chunkIndexes[0]
	if read.Freezes {
		requiredIndex = slices.Max(target.chunkIndexes)
	}
	lacksSpace := lacksDiskSpace(target.leader, target.removesBound && target.copiedRowBytes <= maxReserveCopyBytes)
	if target.freezeTime == 0 && (!target.leader.IsReplicatedToAll(requiredIndex, target.IsDestroyed) || lacksSpace) {
		target.repeatStep(target.copyChunk, stepTimeout, newConflict("a replica of the target is down, lags or has a full disk"))
		return
	}
	if read.Freezes {
		if target.freezeTime == 0 {
			target.freezeTime, target.waitTime = target.Loop.GetMonotonicTime(), 0
		}
		if !target.drainTarget(target.copyChunk) {
			return
		}
		// Until the decision, a write that needs the frozen source would keep the target from finishing.
		target.leader.DrainCommands(callTimeout)
	}
	target.callSource(state.Descriptor.End, &mergepb.LeaderRequest{Read: read, TargetGaps: target.describeGaps(state)}, func(response *mergepb.Response) {
		voterRefusal := compareVoterCounts(state.Descriptor, state.Merge.GetSource())
		step := response.Step
		chunk := lsm.CopyChunk{Tombstones: step.GetTombstones(), Records: step.GetRecords()}
		target.copiedTombstoneBytes += chunk.EstimateTombstoneBytes()
		hasRows := chunk.HasReadableVersion(hlc.Timestamp(response.Cursor.GetGcThreshold()))
		if hasRows {
			target.copiedRowBytes += len(step.Records)
		}
		switch {
		case response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_CONFLICT:
			target.repeatStep(target.copyChunk, stepTimeout, response.Error)
		case response.Error != nil:
			target.abandonMerge(response.Error)
		case voterRefusal != nil && hasRows:
			target.abandonMerge(voterRefusal)
		case len(step.Tombstones) > 0 && target.copiedTombstoneBytes >= maxReserveTombstoneBytes && target.leader.HasFullDisk():
			target.abandonMerge(pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL,
				"the source has at least %d bytes of range tombstones, and a replica of the target has a full disk", target.copiedTombstoneBytes))
		case step.Kind == shardpb.MergeStep_KIND_FINISH:
			target.finishMerge(step)
		case len(step.Tombstones)+len(step.Records) == 0:
			target.advanceCursor(response.Cursor, 0)
		default:
			target.proposeStep(step, func() { target.advanceCursor(response.Cursor, step.SizeVT()) }, target.abandonMerge)
		}
	})
}

// advanceCursor continues after a chunk of byteCount bytes. In their first passes, the node's merges share the rate of snapshots.
// The later ones copy only new writes, and would never catch up with a source that gets them at a higher rate.
func (target *target) advanceCursor(next *mergepb.Cursor, byteCount int) {
	if target.cursor.Through == 0 {
		target.passCount, target.passChunkCount = target.passCount+1, 0
	}
	target.passChunkCount++
	target.cursor, target.waitTime = next, 0
	var delay time.Duration
	if byteCount > 0 && !next.IsLastPass {
		target.chunkIndexes = append(target.chunkIndexes[len(target.chunkIndexes)/maxVoterLag:], target.leader.GetState().AppliedIndex)
	}
	if target.passCount == 1 {
		bytesPerSecond := min(target.Store.GetBudgets().SnapshotBytesPerSecond, target.maxBytesPerSecond)
		delay = time.Duration(byteCount*len(target.targets)) * time.Second / time.Duration(bytesPerSecond)
	}
	target.scheduleStep(delay, target.copyChunk)
}

// drainTarget reports whether the target has no unresolved write. Otherwise it repeats step or gives up the merge.
func (target *target) drainTarget(step func()) (isDrained bool) {
	if target.leader.DrainCommands(drainDuration) {
		return true
	}
	if failure := target.checkDrainProgress(target.leader.GetState(), false); failure != nil {
		target.abandonMerge(failure)
	} else {
		target.repeatStep(step, stepTimeout, newConflict("the target has an unresolved write"))
	}
	return false
}

func (target *target) finishMerge(finish *shardpb.MergeStep) {
	if !target.drainTarget(func() { target.finishMerge(finish) }) {
		return
	}
	source, _, err := shard.ReadFrozenState(finish.SourceMetadata)
	if err != nil {
		target.abandonMerge(newRefusal("%v", err))
		return
	}
	state := target.leader.GetState()
	policyIDs := state.Retention.ListIDsAcross(source.Descriptor.Start)
	if failure := cmp.Or(comparePolicies(source, state.GetOwnGCPolicy()), compareRetention(source, policyIDs)); failure != nil {
		target.abandonMerge(failure)
		return
	}
	target.gapPurges.addTo(finish, state)
	target.proposeStep(finish, func() {
		frozenTime := target.Loop.GetMonotonicTime() - target.freezeTime
		target.stats.FinishedCount++
		target.stats.FrozenTime += frozenTime
		target.Logger.Info("merged shards", "shard", target.leader.GetShardID(), "source", finish.Source.Id, "frozen_time", frozenTime)
		target.settleMerge()
	}, target.abandonMerge)
}

func (target *target) abandonMerge(cause *pb.Error) {
	target.Logger.Info("gave up a merge", "shard", target.leader.GetShardID(), "error", cause)
	target.settleMerge()
}

// settleMerge cancels an undecided merge, tells the source the decision, and then forgets the merge. It retries for as long as it leads.
func (target *target) settleMerge() {
	if target.isStopped() {
		return
	}
	target.sourceID = 0
	target.leader.ResumeCommands()
	merge := target.leader.GetState().Merge
	scheduleRetry := func(*pb.Error) { target.scheduleStep(maxPollInterval/4, target.settleMerge) }
	forgetMerge := func() { target.forgetMerge(merge.Id, scheduleRetry) }
	switch merge.GetPhase() {
	case shard.MergeCopying:
		target.proposeStep(&shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_CANCEL, Id: merge.Id}, func() {
			target.stats.CancelledCount++
			target.settleMerge()
		}, scheduleRetry)
	case shard.MergeCancelled:
		target.callSource(merge.Source.Start, &mergepb.LeaderRequest{Release: merge}, func(response *mergepb.Response) {
			if response.Error != nil {
				scheduleRetry(response.Error)
			} else {
				forgetMerge()
			}
		})
	case shard.MergeFinished: // A node that misses this learns the route from the directory.
		target.callVoters(merge.Source, &mergepb.VoterRequest{Merged: target.leader.GetRoute()}, func(*pb.Error) { forgetMerge() })
	default:
		target.stopMerge()
	}
}

// forgetMerge logs FORGET. If the merge has removed a marked key, the step's timestamp exceeds the directory's record of the merge.
func (target *target) forgetMerge(mergeID uint64, onFailure func(*pb.Error)) {
	state, step := target.leader.GetState(), &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FORGET, Id: mergeID}
	if state.AwaitsDirectoryRecord() {
		sequence := target.GetMergeSequence(state.Descriptor)
		if sequence == 0 {
			target.scheduleStep(maxPollInterval/4, func() { target.forgetMerge(mergeID, onFailure) })
			return
		}
		// A sequence from a wrong clock must not move the shard ahead.
		if sequence <= uint64(target.Clock.GetPhysicalTime().Add(target.Clock.GetMaxOffset())) {
			step.AfterTimestamp = sequence
		}
	}
	target.proposeStep(step, target.settleMerge, onFailure)
}
