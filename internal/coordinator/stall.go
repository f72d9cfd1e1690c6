package coordinator

import (
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// In a large cluster most participants are on nodes whose failure this node does not detect. While
// such a node is silent, the shard's other voters are asked who leads, and the attempt ends as soon
// as they name another node. A leader that is merely slow gets no duplicates.
const (
	// stallTimeout is the silence after which the voters are asked.
	stallTimeout = 150 * time.Millisecond
	// pollInterval separates two polls of one shard's voters.
	pollInterval = 50 * time.Millisecond
)

var errLeaderChanged = errors.New("another node leads the shard")

// nodeCalls describes the unanswered attempts on one node.
type nodeCalls struct {
	count int
	// responseTime is when the node last responded, or when the first of the attempts began.
	responseTime time.Duration
}

// sendUnwatched is job.send for a node that liveness does not watch.
func (call *shardCall) sendUnwatched(node identity.NodeID, route *pb.Route, request *coordinatorpb.ShardRequest, timeout time.Duration) {
	job, coordinator := call.job, call.job.coordinator
	isFinished := false
	var checkLeader func()
	timer := coordinator.options.Loop.Schedule(stallTimeout, func() { checkLeader() })
	checkLeader = func() {
		if job.isCancelled {
			return
		}
		segment, calls := call.findSegment(), coordinator.calls[node]
		leader, silence := segment.Route.GetLeaderNodeId(), job.getTime()-calls.responseTime
		maxSilence, unpolledNode := stallTimeout, node
		if request.Relay != nil { // A relay that waits for the leader shows that it runs by answering a poll.
			maxSilence, unpolledNode = 2*stallTimeout, identity.NodeID(leader)
		}
		if leader != 0 && identity.NodeID(leader) != node && (silence >= maxSilence || leader != route.GetLeaderNodeId()) {
			isFinished = true
			call.handleFailure(routing.NewTransportError(node, errLeaderChanged, true))
			return
		}
		if silence >= stallTimeout {
			job.pollVoters(segment, unpolledNode)
		}
		timer = coordinator.options.Loop.Schedule(pollInterval/2, checkLeader)
	}
	job.send(node, route, request, timeout, func(response *coordinatorpb.ShardResponse) {
		if timer.Cancel(); !isFinished {
			call.handleResponse(response)
		}
	})
}

// pollVoters asks the voters other than silentNode for anything, because each response carries a
// newer route if the voter has one.
func (job *job) pollVoters(segment routing.Segment, silentNode identity.NodeID) {
	coordinator, descriptor := job.coordinator, segment.Route.GetShard()
	shardID := descriptor.GetShardID()
	if coordinator.isPolled[shardID] {
		return
	}
	coordinator.isPolled[shardID] = true
	coordinator.options.Loop.Schedule(pollInterval, func() { delete(coordinator.isPolled, shardID) })
	for _, replica := range descriptor.GetReplicas() {
		if replica.IsVoter() && replica.GetNode() != silentNode {
			request := &coordinatorpb.ShardRequest{Key: segment.Span.Start, End: segment.Span.End, GetVoterReport: true}
			job.send(replica.GetNode(), segment.Route, request, attemptTimeout, func(*coordinatorpb.ShardResponse) {})
		}
	}
}
