package backup

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

// uploadIntervalCount is the number of ledger intervals after which a missing change file is no longer expected.
const uploadIntervalCount = 30

// queueDivisor gives the part of --every for which a due base may wait without shortening the restorable period.
const queueDivisor = 20

// planRestTime separates two plans for each whole itemsPerRest requests of the first, which block the loop for a fiftieth of that.
const planRestTime = 100 * time.Millisecond

// basePlanner finds the spans whose bases are due, and has their replicas write them.
type basePlanner struct {
	writer *ledgerWriter
	work   *dispatcher
	// finishedRuns wait for a segment.
	finishedRuns []*backuppb.Run
	// hasFinishedRun lets the planner renew an earlier leader's hold. Without progress, leader changes must not prolong that.
	hasFinishedRun bool
	// timestamp is that of the next bases. Without change files, all spans must have the same one.
	timestamp uint64
	// nextPlanTime and nextFullListTime are monotonic. plannedRequest is the last plan's requested_timestamp.
	nextPlanTime, nextFullListTime time.Duration
	plannedRequest                 uint64
	// restEndTime is the monotonic time before which only a new request or timestamp causes a plan.
	restEndTime time.Duration
	// survey is nil before the first plan. damage is that of a change file which no base has superseded.
	survey *baseSurvey
	damage error
	losses repository.LossDetector
	hold   baseHold
	// needsHold is set under a schedule while a requested base is written as without one, because change files have failed to connect it.
	needsHold bool
	// held has the legal holds of the last plan.
	held watermark.Map
}

func newBasePlanner(writer *ledgerWriter) *basePlanner {
	planner := &basePlanner{writer: writer, work: writer.newDispatcher()}
	planner.work.listCandidates, planner.work.prepareAttempt = planner.listReplicas, planner.prepareAttempt
	planner.work.onSuccess, planner.work.findShardStart = planner.addRun, planner.findShardStart
	// The passes of successive leaders continue each other.
	planner.losses.PassNumber = uint64(writer.Clock.GetPhysicalTime()) / uint64(uploadIntervalCount*writer.Tuning.LedgerInterval)
	return planner
}

func (planner *basePlanner) cancelWork() { planner.work.isCancelled = true }

func (planner *basePlanner) getFailure() error {
	return cmp.Or(planner.hold.err, planner.work.findStall(), planner.damage)
}

func (planner *basePlanner) isReadyToPublish() bool {
	return len(planner.finishedRuns) > 0 && planner.work.isFinished()
}

func (planner *basePlanner) takeFinishedRuns() (runs []*backuppb.Run) {
	runs, planner.finishedRuns = planner.finishedRuns, nil
	return runs
}

// listUnpublishedRuns returns the runs that have or may have files, and that this writer may still publish.
func (planner *basePlanner) listUnpublishedRuns() []*backuppb.Run {
	runs := slices.Clone(planner.finishedRuns)
	for _, item := range planner.work.active {
		runs = append(runs, item.request.WriteBase)
	}
	return runs
}

func (planner *basePlanner) listReplicas(request *backuppb.WorkRequest) (nodes []identity.NodeID) {
	route := planner.writer.Routes.Find(request.WriteBase.Span.Start)
	for _, replica := range route.GetShard().GetReplicas() {
		nodes = append(nodes, replica.GetNode())
		if uint32(replica.GetNode()) != route.LeaderNodeId { // Followers win ties.
			nodes[0], nodes[len(nodes)-1] = nodes[len(nodes)-1], nodes[0]
		}
	}
	return nodes
}

// prepareAttempt gives request a new stream, and the current timestamp. A plan does not replace a request that is repeated at once,
// so this also ends it at the first bound of a hold or shard that has appeared since. Its other keys stay due.
func (planner *basePlanner) prepareAttempt(request *backuppb.WorkRequest) *backuppb.WorkRequest {
	request = proto.CloneOf(request)
	run, writer := request.WriteBase, planner.writer
	run.Span = pb.NewSpan(planner.divideSpan(run.Span.GetKeySpan())[0])
	run.StartTimestamp, run.EndTimestamp = min(uint64(planner.held.GetLowestIn(run.Span.GetKeySpan())), planner.timestamp), planner.timestamp
	run.Stream = string(repository.MakeBaseStream(hlc.Timestamp(run.EndTimestamp), uint64(writer.ClusterID), writer.Random.Uint64()))
	return request
}

func (planner *basePlanner) addRun(request *backuppb.WorkRequest, response *backuppb.WorkResponse) *backuppb.WorkRequest {
	planner.finishedRuns, planner.hasFinishedRun = append(planner.finishedRuns, response.Run), true
	if bytes.Equal(response.Run.Span.End, request.WriteBase.Span.End) {
		return nil
	}
	next := proto.CloneOf(request)
	next.WriteBase.Span = pb.NewSpan(keyspan.Span{Start: response.Run.Span.End, End: request.WriteBase.Span.End})
	return next
}

// needsNewTimestamp reports whether the bases have left the history, and can start again. It maintains their hold.
func (planner *basePlanner) needsNewTimestamp() bool {
	writer, status := planner.writer, planner.writer.target.Status
	isUnreadable := slices.ContainsFunc(slices.Concat(planner.work.queue, planner.work.active), func(item *workItem) bool {
		return item.request.WriteBase.EndTimestamp == planner.timestamp && hasCode(item.err, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD)
	})
	every := time.Duration(status.Repository.Schedule.EverySeconds) * time.Second
	// An unavailable shard must not suspend the others' schedule.
	planner.needsHold = planner.needsHold && status.BaseTimestamp < status.RequestedTimestamp &&
		writer.collector.lastSurveyed < hlc.Timestamp(planner.timestamp).Add(planner.getBaseAge(every))
	isUnreadable = isUnreadable || planner.needsHold && (planner.hold.timestamp == 0 || planner.hold.timestamp > planner.timestamp)
	switch hold := &planner.hold; {
	case every > 0 && !planner.needsHold || status.BaseTimestamp >= status.RequestedTimestamp:
		hold.releaseHold(writer.Service)
	case isUnreadable && hold.timestamp > planner.timestamp:
		return uint64(writer.collector.lastSurveyed) >= hold.timestamp
	case writer.collector.publishedThrough < writer.collector.lastSurveyed: // An unavailable shard must not delay the others' erasure.
		return false
	case isUnreadable || planner.work.findStall() == nil && (hold.timestamp != 0 || planner.hasFinishedRun && writer.findBaseHoldName() != ""):
		hold.createOrRenew(writer.Service)
		return false
	}
	return isUnreadable
}

// updatePlan replaces the requests that are not in progress. hasChanged says that the catalog or the holds have.
func (planner *basePlanner) updatePlan(hasChanged bool) error {
	writer, status := planner.writer, planner.writer.target.Status
	// A successor's clocks may be below its start, to which its first status raises requested_timestamp.
	if len(writer.listPlansSince(status.Repository.WriterClusterId)) > 0 {
		return nil
	}
	now, isUnreadable := writer.Loop.GetMonotonicTime(), planner.needsNewTimestamp()
	hasChanged = hasChanged && now >= planner.restEndTime
	isAwaited := status.BaseTimestamp < status.RequestedTimestamp && (hasChanged || planner.plannedRequest != status.RequestedTimestamp)
	latest := uint64(writer.collector.lastSurveyed)
	if now < max(planner.nextPlanTime, planner.restEndTime) && !isAwaited && !isUnreadable || latest == 0 || latest < status.RequestedTimestamp {
		return nil
	}
	activeSince := hlc.Timestamp(latest).Add(-uploadIntervalCount * writer.Tuning.LedgerInterval)
	policy := &basePolicy{
		writerID: uint64(writer.ClusterID), requested: status.RequestedTimestamp, holds: writer.ledger.State.Settings.GetLegalHolds(),
		every: time.Duration(status.Repository.Schedule.EverySeconds) * time.Second, now: hlc.Timestamp(latest),
		history: writer.Purges.Holds.GetRetention().History, uploadTimeout: uploadIntervalCount * writer.Tuning.LedgerInterval,
	}
	if policy.every = planner.getBaseAge(policy.every); planner.needsHold {
		policy.every = 0
	}
	if now >= planner.nextFullListTime {
		activeSince, planner.nextFullListTime = 0, now+policy.uploadTimeout
	}
	timestamp := planner.timestamp
	err := writer.runBlocking(func() error {
		damage, err := writer.ledger.AddChangeFiles(activeSince)
		catalog := writer.ledger.State.Catalog
		if err == nil && activeSince != 0 && policy.hasGap(catalog) { // A stream that catches up seems inactive.
			damage, err = writer.ledger.AddChangeFiles(0)
		}
		if err == nil && activeSince == 0 {
			err = planner.losses.RunPass(writer.ledger, status.BaseTimestamp)
		}
		policy.losses = planner.losses.ListLosses()
		timestamp = max(timestamp, findNewestBase(catalog, policy.writerID))
		if policy.every > 0 || isUnreadable || timestamp < policy.requested {
			timestamp = latest
		}
		if policy.every == 0 && status.BaseTimestamp < policy.requested {
			policy.requested = timestamp
		} else if policy.every == 0 {
			policy.requested = 0
		}
		planner.survey = policy.surveyCatalog(catalog)
		planner.damage = planner.survey.loss
		if repository.MayLimitCoverage(damage, planner.survey.coveredThrough) {
			planner.damage = damage
		}
		return err
	})
	if err != nil {
		return addURL(writer.getURL(), err)
	}
	planner.nextPlanTime, planner.plannedRequest = now+idleRoundCount*writer.Tuning.LedgerInterval/2, status.RequestedTimestamp
	planner.timestamp, planner.held = timestamp, mapHolds(policy.holds)
	planner.needsHold = planner.needsHold || planner.survey.hasRepeatedGap
	planner.work.replaceQueue(orderBaseRequests(planner.listRequests(), planner.work.queue, writer.collector.unreadSpans))
	planner.restEndTime = now + time.Duration(len(planner.work.queue)/itemsPerRest)*planRestTime
	return nil
}

// getBaseAge returns the age at which a base is due, so that the last --keep minus every is restorable. The change file that
// continues a base expires before it, a plan and its survey are late, and a run waits for those of other spans.
func (planner *basePlanner) getBaseAge(every time.Duration) time.Duration {
	writer := planner.writer
	return max(every-writer.getLiveMargin()-idleRoundCount*writer.Tuning.LedgerInterval-every/queueDivisor, every/4)
}

// listRequests returns one request for each part of each due span, in the order of sortByBaseAge.
func (planner *basePlanner) listRequests() (requests []*backuppb.WorkRequest) {
	var started []keyspan.Span
	for _, run := range planner.listUnpublishedRuns() {
		started = append(started, run.Span.GetKeySpan())
	}
	writer := planner.writer
	for _, span := range subtractSpans(planner.extendDueSpans(), keyspan.Merge(started)) {
		for _, ascending := range divideByBaseAge(span, planner.survey.dueRegions) {
			for _, part := range planner.divideSpan(ascending) {
				run := &backuppb.Run{Span: pb.NewSpan(part)}
				requests = append(requests, &backuppb.WorkRequest{Url: writer.getURL(), RepositoryId: writer.target.RepositoryId, WriteBase: run})
			}
		}
	}
	sortByBaseAge(requests, planner.survey.dueRegions)
	return requests
}

// extendDueSpans continues each due span from its expiring bound to the next bound of a shard or hold. A run ends at a row's key,
// so if each were replaced at its own time, the repository would keep that key after the row's purge.
func (planner *basePlanner) extendDueSpans() []keyspan.Span {
	spans := slices.Clone(planner.survey.dueSpans)
	for _, bound := range planner.survey.expiringBounds {
		for _, part := range planner.divideSpan(planner.writer.Routes.FindSegment(bound).Span) {
			if part.ContainsKey(bound) && !bytes.Equal(part.Start, bound) {
				spans = append(spans, keyspan.Span{Start: bound, End: part.End})
			}
		}
	}
	return keyspan.Merge(spans)
}

// findShardStart makes a shard write one run at a time, so that the keys which are due again do not take the rate from those that have waited longer.
func (planner *basePlanner) findShardStart(request *backuppb.WorkRequest) []byte {
	return planner.writer.Routes.FindSegment(request.WriteBase.Span.Start).Span.Start
}

// divideSpan returns the parts of span whose keys have the same shard and the same holds, in key order.
func (planner *basePlanner) divideSpan(span keyspan.Span) (parts []keyspan.Span) {
	for _, region := range divideByHolds(span, planner.held) {
		for _, segment := range planner.writer.Routes.GetSegments(region.Span) {
			parts = append(parts, region.Intersect(segment.Span))
		}
	}
	return parts
}

func (planner *basePlanner) describeCoverage(attachment *backuppb.Attachment) {
	survey, status := planner.survey, attachment.Status
	if survey == nil {
		return
	}
	described := proto.CloneOf(survey.described)
	described.Url, described.IsEncrypted = status.Repository.Url, status.Repository.IsEncrypted
	described.WriterClusterId = uint64(planner.writer.ClusterID)
	described.LedgerTimestamp, described.Schedule = status.Repository.LedgerTimestamp, status.Repository.Schedule
	status.Repository, status.BaseTimestamp = described, max(status.BaseTimestamp, survey.baseTimestamp)
	status.ShardCount, status.DueShardCount = 0, 0
	for _, segment := range planner.writer.Routes.GetSegments(keyspan.Span{}) {
		status.ShardCount++
		if len(findOverlapping(survey.dueSpans, getOwnSpan, segment.Span)) > 0 {
			status.DueShardCount++
		}
	}
}
