package coordinator

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// leaderPollInterval is how often the voters are asked again while their leader has not confirmed a floor.
const leaderPollInterval = 10 * time.Millisecond

// maxCutoffLowering bounds how far a silent leader lowers a cutoff. Loads compare it with origins that no shard has logged.
const maxCutoffLowering = pb.DefaultCutoffTimeout

// lazyVoterDelay is how long a shard's leader polls only itself and its prompt followers.
const lazyVoterDelay = 10 * time.Millisecond

// quorumPoll collects the reports of a quorum of the shard that holds key. Reports count together
// only under one descriptor; a newer one starts a new round.
type quorumPoll struct {
	call  *cutoffCall
	key   []byte
	floor hlc.Timestamp
	done  func(*coordinatorpb.ShardResponse)
	// round is nil once done has run.
	round      *pollRound
	routeRetry routing.Retry
	// hadQuorum is set once the call's minCutoff covers the shard, in the first step.
	hadQuorum bool
	// leaderWait sums the intervals in which a quorum had the floor. A pause of this node adds only one.
	leaderWait time.Duration
}

type pollRound struct {
	number  uint64
	route   *pb.Route
	reports map[identity.NodeID]*storepb.VoterReport
	// answered are the reports that have arrived since the voters were last asked.
	answered []*storepb.VoterReport
	// answerTimes has the poll's leaderWait at the end of the interval in which each report arrived.
	answerTimes map[identity.NodeID]time.Duration
	// leaderTimer is set once a quorum has the floor.
	leaderTimer env.Timer
}

func (poll *quorumPoll) start() {
	round := &pollRound{route: poll.call.job.getRoutes().Find(poll.key), reports: map[identity.NodeID]*storepb.VoterReport{}}
	state := &poll.call.job.coordinator.voterPolls
	state.roundCount++
	poll.round, round.number = round, state.roundCount
	if round.route == nil {
		poll.scheduleRetry(round, &poll.routeRetry, poll.start)
		return
	}
	round.answered = make([]*storepb.VoterReport, 0, len(round.route.Shard.Replicas))
	var lazyVoters []identity.ReplicaID
	for _, voter := range round.route.Shard.Replicas {
		switch id := voter.GetReplicaID(); {
		case !voter.IsVoter():
		case poll.call.job.coordinator.options.Store.IsLazyFollower(round.route.Shard.GetShardID(), id):
			lazyVoters = append(lazyVoters, id)
		default:
			poll.askVoter(round, id, 0, nil)
		}
	}
	if len(lazyVoters) > 0 {
		poll.scheduleInRound(round, lazyVoterDelay, func() {
			for _, id := range lazyVoters {
				poll.askVoter(round, id, 0, nil)
			}
		})
	}
}

// askVoter repeats its request until the voter's report counts. retry is nil for the first attempt.
func (poll *quorumPoll) askVoter(round *pollRound, voter identity.ReplicaID, campaignTerm uint64, retry *routing.Retry) {
	job, descriptor := poll.call.job, round.route.Shard
	request := job.requestReport(voter.GetNode(), round.route, poll.key, func(report *storepb.VoterReport) {
		switch {
		case poll.round != round || job.isCancelled:
		case report.CountsFor(descriptor, voter):
			poll.addReport(round, report)
		case job.getRoutes().Find(poll.key).GetShard().GetGeneration() != descriptor.Generation:
			poll.start()
		default:
			retry := cmp.Or(retry, &routing.Retry{})
			poll.scheduleRetry(round, retry, func() { poll.askVoter(round, voter, 0, retry) })
		}
	})
	mergeVoterRequest(request, &coordinatorpb.ShardRequest{
		Key: poll.key, Floor: uint64(poll.floor), QueryLeader: poll.leaderWait > 0, CampaignTerm: campaignTerm,
	})
}

func (poll *quorumPoll) addReport(round *pollRound, report *storepb.VoterReport) {
	round.reports[identity.ReplicaID(report.ReplicaId).GetNode()] = report
	call, hasQuorum := poll.call, round.hasQuorum()
	call.job.coordinator.polledRolesVersion = shardpb.SelectNewerVersion(call.job.coordinator.polledRolesVersion, report.RolesVersion)
	isRejoinNew := call.job.coordinator.voterPolls.recordRejoins(report) >= round.number
	if !call.isSecondStep && !poll.hadQuorum {
		call.minCutoff = max(call.minCutoff, hlc.Timestamp(report.LogTimestamp))
		call.voterTime, poll.hadQuorum = max(call.voterTime, hlc.Timestamp(report.ClockTimestamp)), hasQuorum
	}
	if call.cutoff < call.minCutoff {
		poll.finishIfDecided(round)
		return
	}
	if isRejoinNew { // A voter may have lost the floor with its disk since its report, and rejoined without it.
		poll.start()
		return
	}
	round.answered = append(round.answered, report)
	if !poll.finishIfDecided(round) && round.leaderTimer == nil && hasQuorum {
		poll.waitForLeader(round)
	}
}

// recordRejoins returns the number of the last round that began before the node knew the rejoins of report.
func (state *voterPollState) recordRejoins(report *storepb.VoterReport) uint64 {
	key := rejoinKey{report.ShardId, report.RejoinChecksum}
	if key.checksum != 0 && state.rejoinRounds[key] == 0 {
		if len(state.rejoinRounds) == maxRejoinChecksumCount {
			clear(state.rejoinRounds)
		}
		state.rejoinRounds[key] = state.roundCount
	}
	return state.rejoinRounds[key]
}

// finishIfDecided ends the poll once no later write can commit on the shard at or below the call's cutoff,
// or once it has had a quorum in a first step whose cutoff is too low.
func (poll *quorumPoll) finishIfDecided(round *pollRound) bool {
	call := poll.call
	if call.cutoff >= call.minCutoff || !poll.hadQuorum {
		leaderFloor := round.getLeaderFloor()
		mayLower := poll.leaderWait >= call.loweringDelay && leaderFloor >= poll.floor.Add(-maxCutoffLowering)
		if leaderFloor < call.minCutoff || leaderFloor < call.cutoff && !mayLower {
			return false
		}
		call.cutoff = min(call.cutoff, leaderFloor)
	}
	poll.finish(round)
	return true
}

// waitForLeader has the voters query their leader, and after campaignDelay has one of them replace it.
func (poll *quorumPoll) waitForLeader(round *pollRound) {
	round.leaderTimer = poll.scheduleInRound(round, leaderPollInterval, func() {
		if poll.leaderWait += leaderPollInterval; poll.finishIfDecided(round) {
			return
		}
		if round.answerTimes == nil {
			round.answerTimes = map[identity.NodeID]time.Duration{}
		}
		answered := round.answered
		for _, report := range answered {
			round.answerTimes[identity.ReplicaID(report.ReplicaId).GetNode()] = poll.leaderWait
		}
		// A voter stays a candidate while its next answer is under way. Otherwise each interval has another one, and they split the vote.
		responseTime := (2 * poll.call.job.coordinator.options.Liveness.GetRoundTrip()).Truncate(leaderPollInterval)
		candidate := round.selectCandidate(poll.leaderWait - responseTime)
		round.answered = nil
		for _, report := range answered {
			var campaignTerm uint64
			if report == candidate && poll.leaderWait >= poll.call.campaignDelay {
				campaignTerm = report.Term
			}
			poll.askVoter(round, identity.ReplicaID(report.ReplicaId), campaignTerm, nil)
		}
		poll.waitForLeader(round)
	})
}

// scheduleRetry does not wait behind the node's other retries, because the cutoff cannot.
func (poll *quorumPoll) scheduleRetry(round *pollRound, retry *routing.Retry, repeat func()) {
	poll.scheduleInRound(round, retry.GetBackoff(nil, poll.call.job.coordinator.options.Random.Float64()), repeat)
}

// scheduleInRound runs callback after delay, unless round or the call has ended.
func (poll *quorumPoll) scheduleInRound(round *pollRound, delay time.Duration, callback func()) env.Timer {
	return poll.call.job.coordinator.options.Loop.Schedule(delay, func() {
		if poll.round == round && !poll.call.job.isCancelled {
			callback()
		}
	})
}

func (poll *quorumPoll) finish(round *pollRound) {
	if round.leaderTimer != nil {
		round.leaderTimer.Cancel()
	}
	poll.round = nil
	poll.done(&coordinatorpb.ShardResponse{CoveredEnd: round.route.Shard.End})
}

func (round *pollRound) hasQuorum() bool {
	return round.hasQuorumOf(func(*storepb.VoterReport) bool { return true })
}

// hasQuorumOf counts the reports that satisfy isMember, and those of parents that have yet to split the
// shard off. The shard has no vote and no entry on their nodes.
func (round *pollRound) hasQuorumOf(isMember func(*storepb.VoterReport) bool) bool {
	return storepb.HasQuorum(round.route.Shard, func(node identity.NodeID) *storepb.VoterReport {
		if report := round.reports[node]; report != nil && (report.ShardId != round.route.Shard.Id || isMember(report)) {
			return report
		}
		return nil
	})
}

// getLeaderFloor returns the highest floor of a leader whose successors all learn the poll's floor, because
// a quorum had it before voting in a later term.
func (round *pollRound) getLeaderFloor() hlc.Timestamp {
	var highest uint64
	for _, report := range round.reports {
		if report.ShardId == round.route.Shard.Id && report.LeaderFloor > highest &&
			round.hasQuorumOf(func(other *storepb.VoterReport) bool { return other.Term <= report.Term }) {
			highest = report.LeaderFloor
		}
	}
	return hlc.Timestamp(highest)
}

// selectCandidate returns the report of a voter that has answered since minAnswerTime and whose log can win an election, or nil.
// Coordinators with the same reports select the same voter, so that they do not split the vote.
func (round *pollRound) selectCandidate(minAnswerTime time.Duration) (best *storepb.VoterReport) {
	for node, report := range round.reports {
		canWin := round.answerTimes[node] >= minAnswerTime && report.IsVoter && report.ShardId == round.route.Shard.Id &&
			round.hasQuorumOf(func(other *storepb.VoterReport) bool {
				return other.Term <= report.Term && compareLogs(other, report) <= 0
			})
		if canWin && (best == nil || isBetterCandidate(report, best)) {
			best = report
		}
	}
	return best
}

func isBetterCandidate(left, right *storepb.VoterReport) bool {
	if left.CanLead != right.CanLead {
		return left.CanLead
	}
	return cmp.Or(compareLogs(left, right), cmp.Compare(left.ReplicaId, right.ReplicaId)) > 0
}

func compareLogs(left, right *storepb.VoterReport) int {
	return cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex))
}
