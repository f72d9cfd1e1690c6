package directory

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/scheduler"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

// boundEraser keeps the cluster's watermark below a purge until the shard bounds inside it have left every node. The replicas
// of the shard that starts at such a bound limit their nodes' part of each round, and then those of the merged shard do, until:
//
//   - their own checkpoints lack the key, and
//   - every node has reported that its log, its replica of the directory, its manifest and its cache file are newer than the merge,
//     and than the last cluster record whose watermarks have a step at the bound.
//
// The limits are not in Report.Watermarks, so they are never taken for a regression. See journal/purged-bounds.md.
type boundEraser struct {
	*Directory
	// limits is at most the watermarks of the files at the last updateLimits, so a purge that has marked a bound since is above it.
	limits watermark.Map
	// lastRecord is the cluster record at the last updateLimits.
	lastRecord clusterWatermarks
	// isOutdated is set if a replica may have merged since.
	isOutdated bool
	// requestedTimestamp and erasedThrough are the fields of Report.
	requestedTimestamp, erasedThrough uint64
	progress                          map[boundKey]*boundProgress
	// A cleanup removes superseded data from the manifest, the tables, the record of lost data and the cache file.
	startedCleanupCount, finishedCleanupCount int
	isCleaning                                bool
}

// boundKey identifies a RemovedBound of a shard, or one of ClusterRecord.BoundErasureTargets if shardID is zero.
type boundKey struct {
	shardID   identity.ShardID
	timestamp uint64
}

type boundProgress struct {
	// span is that of the replica during the pass.
	span keyspan.Span
	// recordSequence is that of the first record of the shard without the bound that this process has seen, or zero.
	recordSequence uint64
	// stepRemovalSequence is that of the first cluster record without a step in span that followed one with it, or zero.
	stepRemovalSequence uint64
	// gcThreshold is that of the first checkpoint after the merge that this process has seen, or zero.
	gcThreshold         hlc.Timestamp
	hasRequestedRewrite bool
	// cleanupNumber is that of the first cleanup to start after the key has left the live data, or zero.
	cleanupNumber int
}

// boundPass is one run of updateLimits.
type boundPass struct {
	*boundEraser
	builder          *watermark.Builder
	previousProgress map[boundKey]*boundProgress
	targets          scheduler.EarlyTargets
	needsCleanup     bool
	record           clusterWatermarks
}

// clusterWatermarks is a cluster record with its decoded maps. They can have thousands of spans, and a node hundreds of bounds.
type clusterWatermarks struct {
	cluster        *directorypb.ClusterRecord
	marks, reached watermark.Map
}

func (eraser *boundEraser) decodeClusterWatermarks() clusterWatermarks {
	cluster := eraser.catalog.GetCluster()
	if cluster == eraser.lastRecord.cluster {
		return eraser.lastRecord
	}
	return clusterWatermarks{cluster, cluster.GetWatermarkMap(), cluster.GetReachedMap()}
}

// refreshLimits follows each feed, and returns the watermarks of the purged bounds.
func (eraser *boundEraser) refreshLimits() watermark.Map {
	eraser.options.Store.Erasure.SetClusterWatermarks(eraser.catalog.GetCluster().GetWatermarkMap())
	if eraser.isOutdated || len(eraser.progress)+len(eraser.catalog.GetCluster().GetBoundErasureTargets()) > 0 {
		eraser.updateLimits()
	}
	return eraser.limits
}

func (eraser *boundEraser) isErased(progress *boundProgress) bool {
	return progress.cleanupNumber != 0 && progress.cleanupNumber <= eraser.finishedCleanupCount
}

// updateLimits examines the replicas, and starts the work that raises the limits.
func (eraser *boundEraser) updateLimits() {
	store := eraser.options.Store
	pass := &boundPass{
		boundEraser: eraser, builder: watermark.NewBuilder(store.Erasure.GetTarget(eraser.options.Clock.GetPhysicalTime())),
		previousProgress: eraser.progress, targets: scheduler.EarlyTargets{Shards: map[identity.ShardID]hlc.Timestamp{}},
		record: eraser.decodeClusterWatermarks(),
	}
	previousRequest, previousErasedThrough := eraser.requestedTimestamp, eraser.erasedThrough
	eraser.progress, eraser.requestedTimestamp, eraser.isOutdated = map[boundKey]*boundProgress{}, 0, false
	for _, local := range store.AppendReplicas(nil) {
		pass.limitMarkedBound(local)
		for _, bound := range local.GetState().RemovedBounds {
			pass.eraseFromReplica(local, bound)
		}
	}
	for _, target := range eraser.catalog.GetCluster().GetBoundErasureTargets() {
		pass.eraseFromNode(hlc.Timestamp(target))
	}
	pass.limitOldPlan()
	eraser.lastRecord = pass.record
	eraser.limits = watermark.ComputeMin(pass.builder.BuildMap(), store.Watermarks.GetWatermarks())
	store.Erasure.SetEarlyTargets(pass.targets)
	if eraser.requestedTimestamp > previousRequest || eraser.erasedThrough > previousErasedThrough {
		eraser.reporter.requestReport()
	}
	if pass.needsCleanup && !eraser.isCleaning {
		eraser.startCleanup()
	}
}

// limitOldPlan keeps the node's regression until it has trimmed its plans again. They can have a bound that is no longer a target.
func (pass *boundPass) limitOldPlan() {
	regressed := pass.GetNode(pass.options.NodeID).GetRegressedWatermarks()
	if regressed != nil && pass.awaitsPlanTrimming() && pass.catalog.GetCluster().GetBoundsErasedThrough() > pass.options.Recoveries[0].StartTimestamp {
		pass.builder.AddAllKeys(regressed.ToMap().GetLowest())
	}
}

// limitMarkedBound covers the time before the merge.
func (pass *boundPass) limitMarkedBound(local *replica.Replica) {
	state := local.GetState()
	commit, span := hlc.Timestamp(state.Boundary.GetPurgeTimestamp()), state.Descriptor.GetKeySpan()
	if commit == 0 || pass.options.Tuning.DisableMerges || state.Descriptor.GetShardID().IsSystem() ||
		state.IsStartKeyStoredByRule(pass.options.Store.Erasure.GetPolicy()) {
		return
	}
	// The stored watermarks must not have the bound either, so the previous shard gets the same limit. The bound of a lost shard
	// stays for good, and is the prefix of no key of the previous shard.
	if !slices.ContainsFunc(pass.options.Store.Scheduler.LostSpans, func(lost keyspan.Span) bool { return lost.ContainsKey(span.Start) }) {
		span.Start = pass.options.Routes.FindEdge(keyspan.Span{End: span.Start}, true).Span.Start
	}
	pass.builder.AddSpan(span, commit-1)
	if !local.IsLeader() && commit <= state.GCThreshold { // A leader with the mark begins the merge now.
		pass.Merges.ReportBoundaryMark(state)
	}
}

// eraseFromReplica waits for a checkpoint without the key in its descriptor, in State.Merge, and in a clipped tombstone.
func (pass *boundPass) eraseFromReplica(local *replica.Replica, bound *shardpb.RemovedBound) {
	id, state, timestamp := local.GetShardID(), local.GetState(), hlc.Timestamp(bound.Timestamp)
	if state.GetBoundWatermark(pass.record.marks) >= timestamp {
		return
	}
	progress := pass.keepReplicaProgress(boundKey{id, bound.Timestamp}, state.Descriptor.GetKeySpan())
	isMergeOpen := timestamp == hlc.MaxTimestamp
	if !isMergeOpen && progress.cleanupNumber == 0 && pass.eraseFromCheckpoint(local, timestamp, progress) {
		progress.cleanupNumber = pass.startedCleanupCount + 1
	}
	pass.requestCleanup(progress)
	isErasedByAllNodes := !isMergeOpen && pass.requestClusterErasure(state, bound, progress)
	switch {
	case !id.IsSystem() && (!isErasedByAllNodes || !pass.isErased(progress)):
		pass.builder.AddSpan(state.Descriptor.GetKeySpan(), hlc.Timestamp(bound.PurgeTimestamp-1))
	case id.IsSystem() && !pass.isErased(progress): // No purge waits for this bound, so the limit only keeps the RemovedBound.
		pass.builder.AddAllKeys(timestamp - 1)
	}
}

// eraseFromCheckpoint starts the next step for the merge at timestamp, and reports whether none remains. The merge has copied the
// tombstones above its GC threshold, so their fragments can be joined. The others must be dropped.
func (pass *boundPass) eraseFromCheckpoint(local *replica.Replica, timestamp hlc.Timestamp, progress *boundProgress) bool {
	tree, published := local.GetMachine().GetTree(), local.GetCheckpointState()
	if published.HighestTimestamp < timestamp {
		local.RequestCheckpoint()
		return false
	}
	if isStored, _ := tree.FindTombstonesThrough(timestamp); !isStored {
		return true
	}
	progress.gcThreshold = cmp.Or(progress.gcThreshold, published.GCThreshold)
	if _, isNeeded := tree.FindTombstonesThrough(progress.gcThreshold); isNeeded {
		pass.targets.Shards[local.GetShardID()] = max(pass.targets.Shards[local.GetShardID()], progress.gcThreshold)
		progress.hasRequestedRewrite = false
		return false
	}
	if !progress.hasRequestedRewrite {
		progress.hasRequestedRewrite = true
		tree.RequestTombstoneRewrite()
	}
	if tree.NeedsTombstoneRewrite() {
		local.RequestCheckpoint()
		return false
	}
	return true
}

// requestClusterErasure asks every node to erase bound, once the directory has replaced the rows with it. It reports whether all have.
func (pass *boundPass) requestClusterErasure(state *shard.State, bound *shardpb.RemovedBound, progress *boundProgress) bool {
	if bound.IsRecorded { // A child or a new replica would see only a later record, and so begin the wait again.
		progress.recordSequence = bound.Timestamp
	} else if progress.recordSequence == 0 {
		progress.recordSequence = pass.getMergeSequence(state.Descriptor)
	}
	if hasRemovableStep(pass.record, state, bound) {
		return false
	}
	if hasRemovableStep(pass.lastRecord, state, bound) {
		progress.stepRemovalSequence = pass.catalog.Get(catalog.GetClusterKey()).GetSequence()
	}
	if progress.recordSequence == 0 {
		return false
	}
	timestamp := max(bound.Timestamp, progress.recordSequence, progress.stepRemovalSequence)
	pass.requestedTimestamp = max(pass.requestedTimestamp, timestamp)
	return pass.catalog.GetCluster().GetBoundsErasedThrough() >= timestamp
}

// hasRemovableStep reports whether the watermarks of record differ within the shard, so that they store the key of a merged bound.
// A leveling removes that step whatever the limits are. Without levelings, it counts only if a round can remove it under the limit of bound.
func hasRemovableStep(record clusterWatermarks, state *shard.State, bound *shardpb.RemovedBound) bool {
	span := state.Descriptor.GetKeySpan()
	return !state.Descriptor.GetShardID().IsSystem() && (record.marks.HasStepIn(span) || record.reached.HasStepIn(span)) &&
		(version.StoredReceiptStates.IsEnabled(record.cluster.GetVersion()) || record.marks.GetHighestIn(span) < hlc.Timestamp(bound.PurgeTimestamp))
}

// eraseFromNode erases the bounds that were removed through timestamp. The directory keeps its replaced rows for GetMinSystemHistory,
// so the log may keep its entries as long.
func (pass *boundPass) eraseFromNode(timestamp hlc.Timestamp) {
	store, progress := pass.options.Store, pass.keepProgress(boundKey{timestamp: uint64(timestamp)})
	if pass.isErased(progress) {
		pass.erasedThrough = max(pass.erasedThrough, uint64(timestamp))
	}
	if progress.cleanupNumber == 0 && timestamp.Add(store.Erasure.GetMinSystemHistory()) <= pass.options.Clock.GetPhysicalTime() {
		pass.targets.Log = max(pass.targets.Log, timestamp+1)
		pass.targets.DirectoryThreshold = max(pass.targets.DirectoryThreshold, timestamp)
		hasKey := store.Scheduler.GetLogWatermark() <= timestamp || store.HasReplacedShards() || pass.awaitsPlanTrimming()
		if local := store.FindReplica(identity.DirectoryShardID); local != nil && local.GetMachine().GetTree().GetErasedThrough() < timestamp {
			if hasKey = true; timestamp <= local.GetState().GCThreshold {
				pass.targets.Shards[identity.DirectoryShardID] = timestamp
			}
		}
		if !hasKey && !pass.catalog.MayKeepReplacedShard() {
			progress.cleanupNumber = pass.startedCleanupCount + 1
		}
	}
	pass.requestCleanup(progress)
}

func (pass *boundPass) keepProgress(key boundKey) *boundProgress {
	progress := pass.previousProgress[key]
	if progress == nil {
		progress = &boundProgress{}
	}
	pass.progress[key] = progress
	return progress
}

// keepReplicaProgress starts a new child with the progress of its parent, whose files it shares. Otherwise frequent splits would
// each begin the work again.
func (pass *boundPass) keepReplicaProgress(key boundKey, span keyspan.Span) *boundProgress {
	previous := pass.previousProgress[key]
	if previous == nil {
		for parentKey, parent := range pass.previousProgress { // The spans of one pass are disjoint, so at most one matches.
			if parentKey.shardID != 0 && parentKey.shardID.IsSystem() == key.shardID.IsSystem() &&
				parentKey.timestamp == key.timestamp && parent.span.ContainsSpan(span) {
				previous = parent
			}
		}
	}
	progress := *cmp.Or(previous, &boundProgress{})
	progress.span, pass.progress[key] = span, &progress
	return &progress
}

func (pass *boundPass) requestCleanup(progress *boundProgress) {
	pass.needsCleanup = pass.needsCleanup || progress.cleanupNumber > pass.finishedCleanupCount
}

func (eraser *boundEraser) startCleanup() {
	eraser.isCleaning = true
	eraser.startedCleanupCount++
	finishCleanup := func(err error) {
		eraser.isCleaning = false
		if err != nil {
			eraser.options.Logger.Warn("cannot remove a purged shard bound from the files", "error", err)
			return
		}
		eraser.finishedCleanupCount = eraser.startedCleanupCount
		eraser.updateLimits()
	}
	eraser.options.Store.Scheduler.RemoveSupersededData(func(err error) {
		if err != nil {
			finishCleanup(err)
		} else {
			eraser.options.Store.Repair.RemoveMergedBounds(eraser.getShardStart, func() { eraser.cacheFile.save(finishCleanup) })
		}
	})
}

// getShardStart returns the start key of the shard that has key, in the key space of shard id.
func (eraser *boundEraser) getShardStart(id identity.ShardID, key []byte) []byte {
	if id.IsSystem() {
		return eraser.options.SystemRoutes.FindSegment(key).Span.Start
	}
	return eraser.options.Routes.FindSegment(key).Span.Start
}
