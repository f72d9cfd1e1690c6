package coordinator

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// announceTimeout is how long a cutoff waits for a leader to confirm its announcement.
const announceTimeout = 10 * time.Millisecond

// findCutoff returns a timestamp at or above every write that was acknowledged in spans. Such a
// write is in the logs of a majority of its shard's voters, and any two majorities intersect.
func (job *job) findCutoff(spans []*pb.Span, done func(hlc.Timestamp, *pb.Error)) {
	job.coordinator.stats.CutoffCount++
	// isLeader has an element for each node that holds one of the shards.
	isLeader := map[identity.NodeID]bool{}
	// highestKey is in the shard that reported highestReported.
	var highestKey []byte
	var highestReported uint64
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		poll := &quorumPoll{job: job, key: key, startTime: job.getTime(), done: func(response *coordinatorpb.ShardResponse) {
			if response.Timestamp > highestReported {
				highestKey, highestReported = key, response.Timestamp
			}
			route := job.getRoutes().Find(key)
			for _, replica := range route.GetShard().GetReplicas() {
				node := replica.GetNode()
				isLeader[node] = isLeader[node] || node == identity.NodeID(route.LeaderNodeId)
			}
			done(response)
		}}
		poll.start()
	}
	job.visitShards(convertSpans(spans), listAllKeys(), visit, func(highest hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			job.isCancelled = true
			done(0, failure)
			return
		}
		cutoff := max(highest, hlc.MinValidTimestamp)
		job.coordinator.announce(cutoff, isLeader, func() {
			job.waitUntilAllowed(highestKey, cutoff, func(failure *pb.Error) { done(cutoff, failure) })
		})
	})
}

// waitUntilAllowed calls done with nil once no node can refuse cutoff as being in the future. The
// entry that has it may be uncommitted, and a restart may lose it. A cutoff ahead of the clocks
// therefore waits until key's shard commits it, or the clocks reach it.
func (job *job) waitUntilAllowed(key []byte, cutoff hlc.Timestamp, done func(*pb.Error)) {
	options := &job.coordinator.options
	delay := options.Store.GetTimeUntilAllowed(cutoff)
	if delay == 0 {
		done(nil)
		return
	}
	waitJob := *job
	timer := options.Loop.Schedule(delay, func() {
		waitJob.isCancelled = true
		done(nil)
	})
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{WaitForCommit: uint64(cutoff)}
	}
	waitJob.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
		timer.Cancel()
		done(response.Error)
	}).start()
}

// announce raises the clocks of the nodes in isLeader above cutoff, so that a shard whose clock is
// behind does not stamp later writes below it. done runs when the leaders have confirmed or timed out.
func (coordinator *Coordinator) announce(cutoff hlc.Timestamp, isLeader map[identity.NodeID]bool, done func()) {
	options := &coordinator.options
	options.Clock.Observe(cutoff)
	options.Store.ObserveIssuedTimestamp(cutoff)
	announcement := &coordinatorpb.Announcement{Timestamp: uint64(cutoff)}
	waitingCount := 0
	for _, node := range slices.Sorted(maps.Keys(isLeader)) {
		switch {
		case node == options.NodeID:
		case isLeader[node]:
			waitingCount++
			announceMethod.Call(options.Endpoint, node, announcement, announceTimeout, func(*coordinatorpb.Announcement, error) {
				if waitingCount--; waitingCount == 0 {
					done()
				}
			})
		default:
			announceMethod.Notify(options.Endpoint, node, announcement)
		}
	}
	if waitingCount == 0 {
		done()
	}
}

func (coordinator *Coordinator) handleAnnouncement(_ identity.NodeID, announcement *coordinatorpb.Announcement,
	respond func(*coordinatorpb.Announcement),
) {
	coordinator.options.Clock.Observe(hlc.Timestamp(announcement.Timestamp))
	coordinator.options.Store.ObserveIssuedTimestamp(hlc.Timestamp(announcement.Timestamp))
	respond(&coordinatorpb.Announcement{})
}

// quorumPoll takes the highest timestamp of a majority of the voters of the shard that holds key.
// Replies count together only under one descriptor; a newer one starts a new round.
type quorumPoll struct {
	job       *job
	key       []byte
	startTime time.Duration
	done      func(*coordinatorpb.ShardResponse)
	// round is nil once done has run.
	round *pollRound
}

type pollRound struct {
	route    *pb.Route
	answered []identity.ReplicaID
	highest  uint64
}

func (poll *quorumPoll) start() {
	round := &pollRound{route: poll.job.getRoutes().Find(poll.key)}
	poll.round = round
	if round.route == nil {
		poll.handleFailure(round, routing.NewNoNodeError(nil), &routing.Retry{}, poll.start)
		return
	}
	for _, replica := range round.route.Shard.Replicas {
		if replica.IsVoter() {
			poll.askVoter(round, replica, &routing.Retry{})
		}
	}
}

func (poll *quorumPoll) askVoter(round *pollRound, voter *pb.ReplicaDescriptor, retry *routing.Retry) {
	descriptor := round.route.Shard
	request := &coordinatorpb.ShardRequest{Key: poll.key, End: descriptor.End, GetHighestTimestamp: true}
	poll.job.send(voter.GetNode(), round.route, request, attemptTimeout, func(response *coordinatorpb.ShardResponse) {
		switch {
		case poll.round != round:
		case response.Error != nil:
			poll.handleFailure(round, response.Error, retry, func() { poll.askVoter(round, voter, retry) })
		default:
			round.answered = append(round.answered, voter.GetReplicaID())
			round.highest = max(round.highest, response.Timestamp)
			if descriptor.HasQuorum(func(id identity.ReplicaID) bool { return slices.Contains(round.answered, id) }) {
				poll.finish(&coordinatorpb.ShardResponse{Timestamp: round.highest, CoveredEnd: descriptor.End})
			}
		}
	})
}

func (poll *quorumPoll) handleFailure(round *pollRound, failure *pb.Error, retry *routing.Retry, repeat func()) {
	job := poll.job
	switch {
	case job.hasExpired(poll.startTime):
		poll.finish(&coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"a cutoff needs a majority of the voters of shard %d, but %d answered in %v: %s",
			round.route.GetShard().GetId(), len(round.answered), job.timeout, failure.Message)})
	case job.getRoutes().Find(poll.key).GetShard() != round.route.GetShard():
		poll.start()
	default:
		job.coordinator.scheduleRetry(retry.GetBackoff(nil, job.coordinator.options.Random.Float64()), func() {
			if poll.round == round && !job.isCancelled {
				repeat()
			}
		})
	}
}

func (poll *quorumPoll) finish(response *coordinatorpb.ShardResponse) {
	poll.round = nil
	poll.done(response)
}
