package coordinator

import (
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// A default cutoff takes two polls of a quorum of each shard, and no leader:
//
//  1. It is the highest timestamp that the voters report. An acknowledged write is in the logs of a
//     quorum, and any two quorums intersect.
//  2. The voters raise their floors to it, so that every leader stamps later writes above it.

// floorExpirationDelay outlasts the floor of a leader that does not answer, even if its monotonic
// clock runs a fifth slower than this node's.
const floorExpirationDelay = replica.FloorLifetime * 5 / 4

// cutoffCall fixes one default cutoff.
type cutoffCall struct {
	job   *job
	spans spanSet
	// polls are those of the current step.
	polls []*quorumPoll
}

// findCutoff returns a timestamp at or above every write that was committed in the request's spans,
// and below every write that is sent to them afterwards. Its only failure is CUTOFF_TIMEOUT.
func (coordinator *Coordinator) findCutoff(request *pb.GetTimestampRequest, isDirectory bool, done func(hlc.Timestamp, *pb.Error)) {
	coordinator.stats.CutoffCount++
	job := &job{coordinator: coordinator, isDirectory: isDirectory}
	call := &cutoffCall{job: job, spans: convertSpans(request.GetSpans())}
	startTime, timeout := job.getTime(), request.GetCutoffTimeout()
	fail := func() { done(0, pb.NewCutoffTimeoutError(timeout, call.cancelPolls())) }
	timer := coordinator.options.Loop.Schedule(timeout, fail)
	call.pollShards(0, func(cutoff hlc.Timestamp) {
		call.pollShards(cutoff, func(hlc.Timestamp) {
			// After a pause of this node, a response can be handled before the overdue timer.
			if timer.Cancel(); job.getTime()-startTime > timeout {
				fail()
			} else {
				done(cutoff, nil)
			}
		})
	})
}

// FindHighestTimestamp returns a timestamp at or above every write that was committed in span. It is
// no cutoff: it may also cover later writes.
func (coordinator *Coordinator) FindHighestTimestamp(span keyspan.Span, done func(hlc.Timestamp, *pb.Error)) {
	call := &cutoffCall{job: &job{coordinator: coordinator}, spans: spanSet{span}}
	timer := coordinator.options.Loop.Schedule(requestTimeout, func() {
		done(0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no timestamp was found within %v: %s", requestTimeout, call.cancelPolls()))
	})
	call.pollShards(0, func(highest hlc.Timestamp) {
		timer.Cancel()
		done(highest, nil)
	})
}

// pollShards polls every shard until it succeeds or the job is cancelled. floor may be zero.
func (call *cutoffCall) pollShards(floor hlc.Timestamp, done func(highest hlc.Timestamp)) {
	call.polls = nil
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		poll := &quorumPoll{job: call.job, key: key, floor: floor, done: done}
		call.polls = append(call.polls, poll)
		poll.start()
	}
	call.job.visitShards(call.spans, listAllKeys(), visit, func(highest hlc.Timestamp, _ *pb.Error) {
		done(max(highest, hlc.MinValidTimestamp))
	})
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
	case round.expiration != nil:
		return fmt.Sprintf("the leader of shard %d did not answer, and a majority of its voters answered late", round.route.Shard.Id)
	default:
		return fmt.Sprintf("it needs a majority of the voters of shard %d, but %d answered", round.route.Shard.Id, len(round.reports))
	}
}

// quorumPoll collects the reports of a quorum of the shard that holds key. Reports count together
// only under one descriptor; a newer one starts a new round.
type quorumPoll struct {
	job   *job
	key   []byte
	floor hlc.Timestamp
	done  func(*coordinatorpb.ShardResponse)
	// round is nil once done has run.
	round      *pollRound
	routeRetry routing.Retry
}

type pollRound struct {
	route   *pb.Route
	reports map[identity.NodeID]*storepb.VoterReport
	highest uint64
	// highestTerm is the shard's highest term in reports, and leaderTerm that of a ready leader.
	highestTerm, leaderTerm uint64
	// expiration is set once a quorum has the floor.
	expiration env.Timer
}

func (poll *quorumPoll) start() {
	round := &pollRound{route: poll.job.getRoutes().Find(poll.key), reports: map[identity.NodeID]*storepb.VoterReport{}}
	poll.round = round
	if round.route == nil {
		poll.scheduleRetry(round, &poll.routeRetry, poll.start)
		return
	}
	for _, voter := range round.route.Shard.Replicas {
		if voter.IsVoter() {
			poll.askVoter(round, voter.GetReplicaID(), &routing.Retry{})
		}
	}
}

func (poll *quorumPoll) askVoter(round *pollRound, voter identity.ReplicaID, retry *routing.Retry) {
	descriptor := round.route.Shard
	request := &coordinatorpb.ShardRequest{Key: poll.key, End: descriptor.End, GetVoterReport: true, Floor: uint64(poll.floor)}
	poll.job.send(voter.GetNode(), round.route, request, watchedTimeout, func(response *coordinatorpb.ShardResponse) {
		switch {
		case poll.round != round:
		case response.VoterReport.CountsFor(descriptor, voter):
			poll.addReport(round, response.VoterReport)
		case round.expiration != nil:
		case poll.job.getRoutes().Find(poll.key).GetShard().GetGeneration() != descriptor.Generation:
			poll.start()
		default:
			poll.scheduleRetry(round, retry, func() { poll.askVoter(round, voter, retry) })
		}
	})
}

func (poll *quorumPoll) addReport(round *pollRound, report *storepb.VoterReport) {
	descriptor := round.route.Shard
	round.reports[identity.ReplicaID(report.ReplicaId).GetNode()] = report
	round.highest = max(round.highest, report.Timestamp)
	if report.ShardId == descriptor.Id {
		if round.highestTerm = max(round.highestTerm, report.Term); report.IsReadyLeader {
			round.leaderTerm = max(round.leaderTerm, report.Term)
		}
	}
	switch {
	case !storepb.HasQuorum(descriptor, func(node identity.NodeID) *storepb.VoterReport { return round.reports[node] }):
	// The leader has the floor, and that of any later term gets it from this quorum before its first write.
	case poll.floor == 0, round.leaderTerm != 0 && round.leaderTerm == round.highestTerm:
		poll.finish(round)
	case round.expiration == nil:
		round.expiration = poll.job.coordinator.options.Loop.Schedule(floorExpirationDelay, func() { poll.finish(round) })
	}
}

// scheduleRetry does not wait behind the node's other retries, because the cutoff cannot.
func (poll *quorumPoll) scheduleRetry(round *pollRound, retry *routing.Retry, repeat func()) {
	options := &poll.job.coordinator.options
	options.Loop.Schedule(retry.GetBackoff(nil, options.Random.Float64()), func() {
		if poll.round == round && !poll.job.isCancelled {
			repeat()
		}
	})
}

func (poll *quorumPoll) finish(round *pollRound) {
	if round.expiration != nil {
		round.expiration.Cancel()
	}
	if !poll.job.isCancelled {
		poll.round = nil
		poll.done(&coordinatorpb.ShardResponse{Timestamp: round.highest, CoveredEnd: round.route.Shard.End})
	}
}
