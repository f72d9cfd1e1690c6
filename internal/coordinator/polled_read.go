package coordinator

import (
	"sort"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The timestamp of a latest scan is at or above every acknowledged write of its span, and below every write that is sent after its
// first page. One floor poll gives both: it proposes the current time as the floor, and each leader reports its timestamp.
// A shard has no write between its log and that floor, so none needs an entry for the scan. The poll is also the first round
// of a strict read.

// spanPoll fixes one timestamp for the scans of a span that arrive in one cycle. It starts after the last of them.
type spanPoll struct {
	job   *job
	span  keyspan.Span
	scans []*pageScan
}

type spanPollKey struct {
	start, end string
	isSystem   bool
}

// joinSpanPoll starts scan once it has a timestamp.
func (coordinator *Coordinator) joinSpanPoll(scan *pageScan) {
	key := spanPollKey{string(scan.remaining.Start), string(scan.remaining.End), scan.job.isSystem}
	poll := coordinator.openSpanPolls[key]
	if poll == nil {
		poll = &spanPoll{job: &job{coordinator: coordinator, isSystem: key.isSystem, timeout: max(scan.job.timeout, requestTimeout)}, span: scan.remaining}
		coordinator.openSpanPolls[key] = poll
		coordinator.options.Loop.Defer(env.PhasePropose, func() {
			delete(coordinator.openSpanPolls, key)
			poll.start()
		})
	}
	poll.scans = append(poll.scans, scan)
}

func (poll *spanPoll) start() {
	floor := poll.job.coordinator.options.Clock.GetTimestamp()
	poll.raiseFloors(floor, func(shards []polledShard) {
		latest := hlc.MinValidTimestamp
		var blocked spanSet
		var reports []leaderReport
		for index := range shards {
			polled := &shards[index]
			latest = max(latest, polled.latestTimestamp)
			if span := polled.route.Shard.GetKeySpan().Intersect(poll.span); polled.latestTimestamp == 0 {
				blocked = append(blocked, span)
			} else {
				reports = append(reports, leaderReport{span, uint64(polled.latestTimestamp)})
			}
		}
		poll.job.collectLeaderReports(blocked, poll.span, poll.failScans, func(afterPrepared uint64, lateReports []leaderReport) {
			latest = max(latest, hlc.Timestamp(afterPrepared))
			checkOrder := func(shards []polledShard) { poll.checkOrder(uint64(latest), shards, append(reports, lateReports...)) }
			if latest <= floor {
				checkOrder(shards)
			} else {
				poll.raiseFloors(latest, checkOrder)
			}
		})
	})
}

// checkOrder starts the scans at readTimestamp, above which shards stamp, unless the span has changed since reports.
func (poll *spanPoll) checkOrder(readTimestamp uint64, shards []polledShard, reports []leaderReport) {
	check, spans := *poll.job, spanSet{poll.span}
	getThrough := func(span keyspan.Span) uint64 { return getShardTimestamp(shards, readTimestamp, span) }
	check.checkUnchanged(spans, reports, getThrough, func(failure *pb.Error) {
		check.isCancelled = true
		switch {
		case failure == nil:
			poll.startScans(readTimestamp, shards)
		case failure.Code == pb.ErrorCode_ERROR_CODE_ABORTED:
			poll.job.findTimestampBySuspension(spans, poll.failScans, func(readTimestamp uint64) { poll.startScans(readTimestamp, nil) })
		default:
			poll.failScans(&pb.Response{Error: failure})
		}
	})
}

func (poll *spanPoll) startScans(readTimestamp uint64, shards []polledShard) {
	for _, scan := range poll.scans {
		scan.polledShards = shards
		scan.start(readTimestamp)
	}
}

func (poll *spanPoll) failScans(response *pb.Response) {
	for _, scan := range poll.scans {
		scan.respond(&pb.Response{Error: proto.CloneOf(response.Error)})
	}
}

// raiseFloors calls done after a floor poll of the span. If that fails, the scans continue without one.
func (poll *spanPoll) raiseFloors(floor hlc.Timestamp, done func([]polledShard)) {
	planned := poll.job.planFloorPoll(spanSet{poll.span}, listAllKeys())
	finish := func(isConfirmed bool) {
		if isConfirmed {
			done(planned.shards)
			return
		}
		for _, scan := range poll.scans {
			scan.askLeaders()
		}
	}
	if planned == nil || len(planned.shards) < 2 || !poll.job.coordinator.isNearClock(floor) {
		finish(false)
	} else {
		planned.start(&coordinatorpb.FloorRequest{Floor: uint64(floor), ReadSpan: pb.NewSpan(poll.span)}, finish)
	}
}

// getShardTimestamp returns a timestamp at which span has the rows of readTimestamp, and which its shard has logged if possible.
func getShardTimestamp(shards []polledShard, readTimestamp uint64, span keyspan.Span) uint64 {
	index := sort.Search(len(shards), func(index int) bool { return shards[index].route.Shard.GetKeySpan().EndsAfter(span.Start) })
	if index == len(shards) || !shards[index].route.Shard.GetKeySpan().ContainsSpan(span) {
		return readTimestamp
	}
	return min(readTimestamp, uint64(shards[index].lastChange))
}
