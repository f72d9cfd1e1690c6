package coordinator

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// A default cutoff needs two facts from a quorum of each shard. Neither relies on a clock.
//
//  1. It is at least the highest timestamp that the voters have logged. An acknowledged write is in the
//     logs of a quorum, and any two quorums intersect.
//  2. The voters have raised their floors to it, which binds the leaders of later terms. The present leader
//     must be known to stamp above it too, or else be replaced.
//
// The first poll proposes the current time. A second is needed only if a voter has logged a later one.

// cutoffCall fixes one default cutoff.
type cutoffCall struct {
	job   *job
	spans spanSet
	// polls are those of the current step.
	polls []*quorumPoll
	// isSecondStep is set once minCutoff, the highest logged timestamp, is final.
	isSecondStep bool
	// cutoff starts as the floor of the step. Silent leaders lower it.
	minCutoff, cutoff hlc.Timestamp
	// voterTime is the highest clock that the voters have reported.
	voterTime hlc.Timestamp
	// campaignDelay is how long a shard's leader has to confirm minCutoff once a quorum has answered.
	campaignDelay time.Duration
	// loweringDelay is how long it has to confirm cutoff. With a long timeout, a silent leader is replaced before that.
	loweringDelay time.Duration
}

// findCutoff returns a timestamp at or above every write that was committed in the request's spans,
// and below every write that is sent to them afterwards. Its only failure is CUTOFF_TIMEOUT.
func (coordinator *Coordinator) findCutoff(request *pb.GetTimestampRequest, isSystem bool, done func(hlc.Timestamp, *pb.Error)) {
	coordinator.stats.CutoffCount++
	job := &job{coordinator: coordinator, isSystem: isSystem}
	call := &cutoffCall{job: job, spans: convertSpans(request.GetSpans())}
	startTime, timeout := job.getTime(), request.GetCutoffTimeout()
	fail := func() {
		reason := call.cancelPolls()
		if now := job.getTime(); now >= coordinator.nextCutoffLogTime { // The client has given up, and does not get the reason.
			coordinator.nextCutoffLogTime = now + time.Second
			coordinator.options.Logger.Info("a default cutoff timed out", "reason", reason, "duration", now-startTime, "shard_count", len(call.polls))
		}
		done(0, pb.NewCutoffTimeoutError(timeout, reason))
	}
	timer := coordinator.options.Loop.Schedule(timeout, fail)
	call.campaignDelay = max(timeout, pb.DefaultCutoffTimeout) / 3
	call.loweringDelay = (call.campaignDelay / 4).Truncate(leaderPollInterval)
	finish := func() {
		// After a pause of this node, a response can be handled before the overdue timer.
		if timer.Cancel(); job.getTime()-startTime > timeout {
			fail()
		} else {
			done(call.cutoff, nil)
		}
	}
	call.pollShards(coordinator.getClusterTime(), func() {
		if call.isSecondStep = call.cutoff < call.minCutoff; call.isSecondStep {
			call.pollShards(max(call.minCutoff+1, call.voterTime), finish) // A load as of it then replaces every logged row.
		} else {
			finish()
		}
	})
}

// getClusterTime returns the median clock of the node and its peers, or zero if that is unknown.
func (coordinator *Coordinator) getClusterTime() hlc.Timestamp {
	if clock := coordinator.options.Clock; clock.HasReference() {
		return clock.GetReferenceTime()
	}
	return 0
}

// FindHighestTimestamp returns a timestamp at or above every write that was committed in span. It is
// no cutoff: it may also cover later writes.
func (coordinator *Coordinator) FindHighestTimestamp(span keyspan.Span, done func(hlc.Timestamp, *pb.Error)) {
	coordinator.sweepSpan(span, &coordinatorpb.ShardRequest{GetVoterReport: true}, requestTimeout, func(response *coordinatorpb.SweepResponse) {
		done(hlc.Timestamp(response.Timestamp), response.Error)
	})
}

// FindHighestSystemTimestamp is FindHighestTimestamp for the directory shard.
func (coordinator *Coordinator) FindHighestSystemTimestamp(done func(hlc.Timestamp, *pb.Error)) {
	coordinator.findHighestTimestamp(keyspan.Span{}, true, done)
}

func (coordinator *Coordinator) findHighestTimestamp(span keyspan.Span, isSystem bool, done func(hlc.Timestamp, *pb.Error)) {
	call := &cutoffCall{job: &job{coordinator: coordinator, isSystem: isSystem}, spans: spanSet{span}}
	timer := coordinator.options.Loop.Schedule(requestTimeout, func() {
		done(0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no timestamp was found within %v: %s", requestTimeout, call.cancelPolls()))
	})
	call.pollShards(0, func() {
		timer.Cancel()
		done(max(call.minCutoff, call.voterTime), nil)
	})
}

// pollShards polls every shard until it succeeds or the job is cancelled. floor may be zero.
func (call *cutoffCall) pollShards(floor hlc.Timestamp, done func()) {
	call.polls, call.cutoff, call.minCutoff = nil, floor, max(call.minCutoff, hlc.MinValidTimestamp)
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		poll := &quorumPoll{call: call, key: key, floor: floor, done: done}
		call.polls = append(call.polls, poll)
		poll.start()
	}
	call.job.visitShards(call.spans, listAllKeys(), visit, func(hlc.Timestamp, *pb.Error) { done() })
}

// cancelPolls ends the call, and returns what it was waiting for.
func (call *cutoffCall) cancelPolls() (reason string) {
	call.job.isCancelled = true
	index := slices.IndexFunc(call.polls, func(poll *quorumPoll) bool { return poll.round != nil })
	if index < 0 {
		return fmt.Sprintf("node %d was delayed", call.job.coordinator.options.NodeID)
	}
	switch round := call.polls[index].round; {
	case round.route == nil:
		return routing.NewNoNodeError(nil).Message
	case round.hasQuorum():
		return fmt.Sprintf("the leader of shard %d did not answer, and no other was elected in time", round.route.Shard.Id)
	default:
		return fmt.Sprintf("it needs a majority of the voters of shard %d, but %d answered", round.route.Shard.Id, len(round.reports))
	}
}
