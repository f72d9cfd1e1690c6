package backup

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// changeIntervalCount is the number of ledger intervals between the rounds of change files. With the default,
	// a span can miss two rounds and still lose less than 30 s.
	changeIntervalCount = 4
	// A span that is more than maxLiveRoundCount rounds behind catches up in a stream of its own.
	maxLiveRoundCount = 5
)

var changeProgressMethod = rpc.NewMethod[backuppb.ChangeProgress, backuppb.ChangeProgress](151)

// changeWriter writes the changes of the shards that its node leads, for one schedule of one attachment. It needs no
// directory: each leader tells its followers how far it has got, and one that lacks this knowledge uses the coverage in its copy
// of the attachment, or reads the repository. journal/change-files.md has the design.
type changeWriter struct {
	*Service
	// target is the attachment with which the writer began.
	target   *backuppb.Attachment
	progress changeProgress
	// gapScans has the led shards that had more than maxUnresolvedSpanCount unresolved spans in the last round.
	gapScans map[identity.ShardID]*gapScan
	// uncovered has the led shards with timestamps that are ahead of the clock, and above the coverage of all keys.
	uncovered map[identity.ShardID]uncoveredTimestamp
	// Each of these is the end of a stream, or zero if the next file starts one.
	lastLiveFile, lastCatchUpFile repository.FileName
	isCatchingUp                  bool
	hasFailed                     bool
	// isOriginal is set once checkNoCopy has succeeded.
	isOriginal bool
	// Until the monotonic time coverageExpiryTime, progress is recent enough that repeating changes costs less than reading the repository.
	coverageExpiryTime time.Duration
}

// shardWindow is a part of one replica's changes that no known file has.
type shardWindow struct {
	lsm.ChangeWindow
	replica *replica.Replica
}

// updateChangeWriter follows a change of the settings.
func (service *Service) updateChangeWriter() {
	attachment, previous := service.attachment, service.changeWriter
	switch attached := attachment.GetStatus().GetRepository(); {
	case attached.GetSchedule().GetEverySeconds() == 0 || attached.WriterClusterId != uint64(service.ClusterID) || attachment.Status.IsFenced ||
		service.IsRestoring():
		service.changeWriter = nil
	case previous == nil || previous.target.Id != attachment.Id || previous.target.ChangeStartTimestamp != attachment.ChangeStartTimestamp:
		progress := changeProgress{{Timestamp: hlc.Timestamp(attachment.ChangeStartTimestamp)}}
		started := &changeWriter{Service: service, target: attachment, progress: progress}
		service.changeWriter = started
		service.Loop.Post(func() { service.startTask(started.runRounds) })
	}
	if writer := service.changeWriter; writer != nil {
		service.Loop.Post(func() { writer.addCoverage(attachment.Status.Repository) })
	}
}

// getChangeProgress returns the timestamp through which the node knows that change files have all keys of span,
// or hlc.MaxTimestamp if the cluster will write none.
func (service *Service) getChangeProgress(span keyspan.Span) hlc.Timestamp {
	progress, status := hlc.MaxTimestamp, service.attachment.GetStatus()
	if writer := service.changeWriter; writer != nil {
		for _, part := range writer.progress.listParts(span) {
			progress = min(progress, part.Timestamp)
		}
	} else if status.GetRepository().GetSchedule().GetEverySeconds() != 0 && !status.IsFenced {
		return 0 // The writer starts after a take-over or a restore.
	}
	return progress
}

// addCoverage continues the oldest period of all keys that the history still reaches. After a power loss, each node would
// otherwise read the recent files of every other one.
func (writer *changeWriter) addCoverage(described *pb.Repository) {
	oldest := max(writer.getOldestStart(), writer.Clock.GetPhysicalTime().Add(-writer.Purges.Holds.GetRetention().History))
	for _, period := range described.Periods {
		if end := hlc.Timestamp(period.EndTimestamp); period.WriterClusterId == uint64(writer.ClusterID) && end >= oldest {
			writer.progress.raiseSpan(keyspan.Span{}, end)
			if len(described.StaleSpans) == 0 && period == described.Periods[len(described.Periods)-1] {
				writer.coverageExpiryTime = writer.Loop.GetMonotonicTime() + uploadIntervalCount*writer.Tuning.LedgerInterval
			}
			return
		}
	}
}

// getOldestStart returns the lowest timestamp from which to continue. An older base precedes the schedule, or has outlived
// the files that continued it.
func (writer *changeWriter) getOldestStart() hlc.Timestamp {
	return max(hlc.Timestamp(writer.target.ChangeStartTimestamp), writer.getAgeCutoff(writer.getKeep()/4*3))
}

func (writer *changeWriter) isCurrent() bool { return writer.changeWriter == writer }

func (service *Service) getInterval() time.Duration {
	return min(changeIntervalCount*service.Tuning.LedgerInterval, max(service.Purges.Holds.GetRetention().History/2, service.getPollInterval()))
}

func (service *Service) getKeep() time.Duration {
	return time.Duration(service.attachment.GetStatus().GetRepository().GetSchedule().GetKeepSeconds()) * time.Second
}

// getLiveMargin returns how far the timestamp of a live change file precedes its round.
func (service *Service) getLiveMargin() time.Duration {
	interval := service.getInterval()
	return max(min(maxLiveRoundCount*interval, service.getKeep()/8), interval*3/2)
}

// getLiveStart returns the timestamp of the live files of a round. It lies before their pieces, so that a shard that the
// node starts to lead can join the stream.
func (writer *changeWriter) getLiveStart(now hlc.Timestamp) hlc.Timestamp {
	return max(now.Add(-writer.getLiveMargin()), writer.lastLiveFile.Timestamp, hlc.Timestamp(writer.target.ChangeStartTimestamp),
		writer.getRecoveryTimestamp())
}

// getRecoveryTimestamp returns the start of a successor, or zero. Only files that continue a predecessor's begin below it.
func (service *Service) getRecoveryTimestamp() hlc.Timestamp {
	return hlc.Timestamp(service.Directory.GetRecoveries().GetLastPlan().GetStartTimestamp())
}

// runRounds starts at the same times on all nodes, so that the spans are covered equally far. It does not wait for the next of
// those times if a round has outlasted it, the node has begun to write a shard that has missed one, or probes have succeeded since a failure.
func (writer *changeWriter) runRounds(task *task) {
	for writer.isCurrent() {
		if !writer.Clock.HasReference() { // After a restart, the first round must not wait for the next time.
			task.sleep(writer.getPollInterval())
			continue
		}
		interval, written := writer.getInterval(), writer.listWrittenShards()
		margin := interval / 8 // A round that the clocks' drift has started early stands for the next time.
		phase := time.Duration(writer.Clock.GetPhysicalTime().Add(margin)%hlc.Timestamp(interval)) - margin
		nextTime := writer.Loop.GetMonotonicTime() + interval - phase
		writer.reportError(writer.runRound(task))
		for writer.Loop.GetMonotonicTime() < nextTime && !writer.hasNewLateShard(written) {
			task.sleep(min(nextTime-writer.Loop.GetMonotonicTime(), writer.Tuning.LedgerInterval/2))
			if attempts := &writer.writeMonitor.attempts[liveChangeWrite]; writer.isPending(attempts) && attempts.needsRetry() {
				break
			}
		}
	}
}

// hasNewLateShard reports whether the node writes a shard outside previous whose change files have missed a round.
func (writer *changeWriter) hasNewLateShard(previous []*replica.Replica) bool {
	isPrevious := make(map[*replica.Replica]bool, len(previous))
	for _, local := range previous {
		isPrevious[local] = true
	}
	lateTimestamp := writer.Clock.GetPhysicalTime().Add(-writer.getInterval() - writer.Tuning.LedgerInterval)
	return slices.ContainsFunc(writer.listWrittenShards(), func(local *replica.Replica) bool {
		return !isPrevious[local] && writer.getChangeProgress(local.GetState().Descriptor.GetKeySpan()) < lateTimestamp
	})
}

// listWrittenShards returns listOwnShards, and the followed ones that have missed two rounds while a replica's node cannot write.
// The substitutes may share that fault, and each would need some seconds to notice it. The node's own failure counts even if no peer
// can write, because only another attempt shows that it has ended.
func (writer *changeWriter) listWrittenShards() []*replica.Replica {
	lateTimestamp, hasOwnFailure := writer.getFollowerCutoff(), writer.getAttemptFailure() != nil
	return slices.DeleteFunc(writer.Store.AppendReplicas(nil), func(local *replica.Replica) bool {
		state := local.GetState()
		if local.GetShardID().IsSystem() || state.IsFrozen() {
			return true
		}
		return !writer.isResponsibleFor(local) && !(local.HasLeader() && local.Inspect().IsVerified && writer.getChangeProgress(state.Descriptor.GetKeySpan()) < lateTimestamp &&
			(hasOwnFailure || slices.ContainsFunc(state.Descriptor.ListNodes(), writer.hasWriteFault)))
	})
}

// getFollowerCutoff returns the progress below which a follower may write a span.
func (writer *changeWriter) getFollowerCutoff() hlc.Timestamp {
	return writer.Clock.GetPhysicalTime().Add(-2 * writer.getInterval())
}

func (writer *changeWriter) reportError(err error) {
	if err != nil && !writer.hasFailed && writer.isCurrent() {
		writer.Logger.Warn("change files cannot be written", "error", err)
	}
	writer.hasFailed = err != nil
}

func (writer *changeWriter) runRound(task *task) error {
	now := writer.Clock.GetReferenceTime()
	writer.advanceShards(task, now)
	writer.scanGaps(task, now)
	start := writer.getLiveStart(now)
	live, lagging := writer.listWindows(start, now)
	if len(lagging) > 0 && !writer.isCatchingUp {
		writer.isCatchingUp = true
		writer.startTask(writer.runCatchUp)
	}
	return writer.writeWindows(task, &writer.lastLiveFile, start, live)
}

// listOwnShards returns the data shards that the node leads, or whose substitute it is.
func (service *Service) listOwnShards() []*replica.Replica {
	return slices.DeleteFunc(service.Store.AppendReplicas(nil), func(local *replica.Replica) bool {
		return !service.isResponsibleFor(local) || local.GetShardID().IsSystem() || local.GetState().IsFrozen()
	})
}

// advanceShards waits until each written shard has applied at least now, but only for a part of the interval.
func (writer *changeWriter) advanceShards(task *task, now hlc.Timestamp) {
	written := writer.listWrittenShards()
	timestamps := writer.chooseRoundTimestamps(written, now)
	if len(written) == 0 {
		return
	}
	_ = task.awaitCall(func(done func(*pb.Error)) {
		waitingCount, finish := len(written), sync.OnceFunc(func() { done(nil) })
		writer.Loop.Schedule(writer.getInterval()/8, finish)
		for index, local := range written {
			local.WaitUntilReadable(nil, timestamps[index], func(*pb.Error) {
				waitingCount--
				if waitingCount == 0 {
					finish()
				}
			})
		}
	})
}

// listWindows returns the unwritten changes of the written shards. The lagging ones begin below liveStart or the history.
// Only a leader or its substitute gives up the changes below the history, because another follower may have missed its progress.
func (writer *changeWriter) listWindows(liveStart, now hlc.Timestamp) (live, lagging []shardWindow) {
	followerCutoff := writer.getFollowerCutoff()
	for _, local := range writer.listWrittenShards() {
		state := local.GetState()
		spans := []keyspan.Span{state.Descriptor.GetKeySpan()}
		blocked, blockedThrough := writer.listUnresolvedSpans(state, now)
		hasManyGaps := len(blocked) > maxUnresolvedSpanCount
		if hasManyGaps {
			blocked = joinUnchangedGaps(blocked, writer.gapScans[local.GetShardID()])
		}
		if len(blocked) > 0 {
			spans = subtractSpans(spans, blocked)
		}
		for _, span := range spans {
			resolved := blockedThrough
			if !hasManyGaps { // Each call may compare all unresolved keys.
				resolved = state.GetResolvedTimestamp(span)
			}
			for _, part := range writer.progress.listParts(span) {
				next, last := shardWindow{lsm.ChangeWindow{Span: part.Span, After: part.Timestamp, Through: resolved}, local}, len(live)-1
				switch {
				case resolved <= next.After, !writer.isResponsibleFor(local) && next.After >= followerCutoff:
				case next.After < max(liveStart, getHistoryStart(state)):
					if writer.isResponsibleFor(local) || !next.precedesHistory() {
						lagging = append(lagging, next)
					}
				case last >= 0 && live[last].replica == local && bytes.Equal(live[last].Span.End, part.Start):
					live[last].Span.End, live[last].After = part.End, min(live[last].After, next.After)
				default:
					live = append(live, next)
				}
			}
		}
	}
	return live, lagging
}

func (writer *changeWriter) runCatchUp(task *task) {
	if err := writer.catchUpSpans(task); err != nil {
		writer.reportError(err)
	}
	writer.isCatchingUp = false
}

// catchUpSpans makes one pass over the lagging spans. Most of them only seem to lag, after a restart or a move.
func (writer *changeWriter) catchUpSpans(task *task) error {
	lagging, liveStart := writer.listLaggingWindows()
	if writer.Loop.GetMonotonicTime() >= writer.coverageExpiryTime || slices.ContainsFunc(lagging, shardWindow.precedesHistory) {
		if err := writer.readProgress(task); err != nil {
			return err
		}
		lagging, liveStart = writer.listLaggingWindows()
	}
	lagging = slices.DeleteFunc(lagging, writer.skipLostChanges)
	for _, window := range lagging {
		liveStart = min(liveStart, window.After)
	}
	err := writer.writeWindows(task, &writer.lastCatchUpFile, liveStart, lagging)
	if liveStart < writer.getRecoveryTimestamp() { // The take-over's record, which has keys, stays as long as this stream.
		writer.lastCatchUpFile = repository.FileName{}
	}
	return err
}

func (writer *changeWriter) listLaggingWindows() (lagging []shardWindow, liveStart hlc.Timestamp) {
	now := writer.Clock.GetReferenceTime()
	liveStart = writer.getLiveStart(now)
	_, lagging = writer.listWindows(liveStart, now)
	return lagging, liveStart
}

func (window shardWindow) precedesHistory() bool {
	return window.After < getHistoryStart(window.replica.GetState())
}

// getHistoryStart returns the lowest timestamp after which a replica can read changes.
func getHistoryStart(state *shard.State) hlc.Timestamp {
	return max(state.GetReadThreshold(), hlc.Timestamp(state.Restore.GetTimestamp()))
}

// skipLostChanges continues a window that precedes the history. After a restore, that is where the history starts. Otherwise
// the gap gives its span a new base, so only recent changes are needed.
func (writer *changeWriter) skipLostChanges(window shardWindow) (isLost bool) {
	if !window.precedesHistory() {
		return false
	}
	threshold := getHistoryStart(window.replica.GetState())
	if now, history := writer.Clock.GetReferenceTime(), writer.Purges.Holds.GetRetention().History; threshold < now.Add(-history/2) {
		threshold = max(writer.getLiveStart(now), now.Add(-history/8))
	}
	writer.progress.raiseSpan(window.Span, threshold)
	return true
}

// readProgress adds what the repository has of the node's replicas.
func (writer *changeWriter) readProgress(task *task) error {
	ledger, err := task.loadLedger(writer.target.Status.Repository.Url, writer.target.RepositoryId)
	if err != nil {
		return err
	}
	oldest, recoveryTimestamp := writer.getOldestStart(), writer.getRecoveryTimestamp()
	var windows []lsm.ChangeWindow
	for _, local := range writer.Store.AppendReplicas(nil) {
		if state := local.GetState(); !local.GetShardID().IsSystem() {
			windows = append(windows, lsm.ChangeWindow{Span: state.Descriptor.GetKeySpan(), After: max(getHistoryStart(state), oldest)})
		}
	}
	var covered changeProgress
	err = task.runBlocking(func() error {
		_, err := ledger.AddChangeFiles(0)
		for region := range repository.ListRegions(ledger.State.Catalog, keyspan.Span{}) {
			for _, readable := range findOverlapping(windows, func(window lsm.ChangeWindow) keyspan.Span { return window.Span }, region.Span) {
				end := findContinuation(region, uint64(writer.ClusterID), readable.After, recoveryTimestamp)
				covered = append(covered, watermark.Span{Span: region.Span.Intersect(readable.Span), Timestamp: end})
			}
		}
		return err
	})
	for _, part := range covered {
		writer.progress.raiseSpan(part.Span, part.Timestamp)
	}
	return err
}

// findContinuation returns the lowest end of the writer's periods from minTimestamp on, so that the files connect them all.
// Without one, it continues a predecessor's period, or else returns the end of the change files, which a later base may continue.
func findContinuation(region *repository.Region, writerID uint64, minTimestamp, recoveryTimestamp hlc.Timestamp) hlc.Timestamp {
	for _, period := range region.Periods {
		if end := hlc.Timestamp(period.EndTimestamp); period.WriterID == writerID && end >= minTimestamp {
			return end
		}
	}
	if branch := hlc.Timestamp(region.GetBranchTimestamp(writerID)); branch != 0 && branch >= minTimestamp {
		return branch
	}
	return max(hlc.Timestamp(region.GetChangeEnd()), recoveryTimestamp)
}

// announceProgress records that a file has windows, here and on the other replicas of their shards.
func (writer *changeWriter) announceProgress(windows []shardWindow) {
	piecesByNode := map[identity.NodeID][]*backuppb.Piece{}
	for _, window := range windows {
		writer.progress.raiseSpan(window.Span, window.Through)
		piece := &backuppb.Piece{Span: pb.NewSpan(window.Span), EndTimestamp: uint64(window.Through)}
		for _, member := range window.replica.GetState().Descriptor.Replicas {
			piecesByNode[member.GetNode()] = append(piecesByNode[member.GetNode()], piece)
		}
	}
	delete(piecesByNode, writer.Endpoint.GetNodeID())
	for _, node := range slices.Sorted(maps.Keys(piecesByNode)) {
		changeProgressMethod.Notify(writer.Endpoint, node, &backuppb.ChangeProgress{AttachmentId: writer.target.Id, Pieces: piecesByNode[node]})
	}
}

func (service *Service) handleChangeProgress(_ identity.NodeID, request *backuppb.ChangeProgress, _ func(*backuppb.ChangeProgress)) {
	if writer := service.changeWriter; writer != nil && writer.target.Id == request.AttachmentId {
		for _, piece := range request.Pieces {
			writer.progress.raiseSpan(piece.Span.GetKeySpan(), hlc.Timestamp(piece.EndTimestamp))
		}
	}
}
