package coordinator

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rpc"
)

// A floor poll makes shards stamp above a timestamp, with one message for each node and no log entry. For each shard, the leader
// raises its floor, and so does a quorum, durably. All must agree on the term and the rejoins. The votes of a later election then
// carry the floor, as for a cutoff.
//
// The first step asks a minimal quorum, which waits for no sync. If that is not enough, a second step asks all voters. The poll
// fails during an election, a split or a move, and its caller then uses the shards' logs.

// minFloorPollTimeout and a few round trips bound the wait for a silent voter.
const minFloorPollTimeout = 20 * time.Millisecond

// maxPolledReplicaCount allows for one learner.
const maxPolledReplicaCount = 6

var floorMethod = rpc.NewMethod[coordinatorpb.FloorRequest, coordinatorpb.FloorResponse](11)

type floorPoll struct {
	coordinator *Coordinator
	// template has the fields of the requests, except for the shards.
	template *coordinatorpb.FloorRequest
	shards   []polledShard
	// nodes are those of the current step.
	nodes                       []polledNode
	unconfirmedCount, callCount int
	// done is nil once it has run.
	done func(isConfirmed bool)
}

type polledShard struct {
	route          *pb.Route
	leaderChecksum uint64
	// durableChecksums parallels the replicas. It is zero for one that has not reported a durable floor.
	durableChecksums [maxPolledReplicaCount]uint64
	isConfirmed      bool
	// For a read span, these are the results of the leader's GetReadBounds.
	latestTimestamp, lastChange hlc.Timestamp
}

type polledNode struct {
	id identity.NodeID
	// shardIndexes are indexes in floorPoll.shards.
	shardIndexes []int
}

// planFloorPoll returns a poll of the shards that hold one of keys in regions, or nil if one lacks a known leader or a live quorum.
func (job *job) planFloorPoll(keys keySet, regions []keyspan.Span) *floorPoll {
	poll := &floorPoll{coordinator: job.coordinator}
	for _, region := range regions {
		for key, isFound := keys.findFirstKey(region); isFound; key, isFound = keys.findFirstKey(region) {
			route := job.getRoutes().Find(key)
			if route == nil || len(route.Shard.Replicas) > maxPolledReplicaCount {
				return nil
			}
			poll.shards = append(poll.shards, polledShard{route: route})
			region.Start = route.Shard.End
			if len(region.Start) == 0 || !region.EndsAfter(region.Start) {
				break
			}
		}
	}
	if !poll.addQuorums() {
		return nil
	}
	return poll
}

func (poll *floorPoll) addQuorums() bool {
	for index := range poll.shards {
		if !poll.addQuorum(index) {
			return false
		}
	}
	return true
}

// addQuorum adds a live quorum with the leader of one shard, or returns false. It prefers this node, and then the
// leader's prompt followers. Another node than the leader takes the nearest IDs for those.
func (poll *floorPoll) addQuorum(shardIndex int) bool {
	const maxDistance = 1 << 30
	options, route := &poll.coordinator.options, poll.shards[shardIndex].route
	leader := identity.NodeID(route.LeaderNodeId)
	candidates := make([]uint64, 0, maxPolledReplicaCount) // Each has a cost in its high half, and a node in its low half.
	for _, member := range route.Shard.Replicas {
		node, cost := member.GetNode(), uint64(1)
		switch {
		case !member.IsVoter() || node != options.NodeID && !options.Liveness.IsLive(node):
			continue
		case node == leader:
			cost = 0
		case options.Liveness.IsDegraded(node), leader == options.NodeID && options.Store.IsLazyFollower(route.Shard.GetShardID(), member.GetReplicaID()):
			cost += maxDistance + 1
		case node != options.NodeID:
			cost += min(uint64(max(node, leader)-min(node, leader)), maxDistance)
		}
		candidates = append(candidates, cost<<32|uint64(node))
	}
	slices.Sort(candidates)
	if len(candidates) == 0 || candidates[0] != uint64(leader) {
		return false
	}
	for index, candidate := range candidates {
		poll.addVoter(identity.NodeID(candidate), shardIndex)
		isAdded := func(id identity.ReplicaID) bool {
			return slices.ContainsFunc(candidates[:index+1], func(added uint64) bool { return identity.NodeID(added) == id.GetNode() })
		}
		if index >= len(candidates)/2 && route.Shard.HasQuorum(isAdded) {
			return true
		}
	}
	return false
}

func (poll *floorPoll) addVoter(node identity.NodeID, shardIndex int) {
	index, isFound := slices.BinarySearchFunc(poll.nodes, node, func(polled polledNode, id identity.NodeID) int {
		return cmp.Compare(polled.id, id)
	})
	if !isFound {
		poll.nodes = slices.Insert(poll.nodes, index, polledNode{node, make([]int, 0, min(len(poll.shards), 32))})
	}
	poll.nodes[index].shardIndexes = append(poll.nodes[index].shardIndexes, shardIndex)
}

// isNearClock reports whether timestamp may become a floor. Floors spread to all nodes, and only a cutoff needs that
// for a shard that is far ahead of the clocks.
func (coordinator *Coordinator) isNearClock(timestamp hlc.Timestamp) bool {
	clock := coordinator.options.Clock
	return clock.HasReference() && timestamp <= clock.GetReferenceTime().Add(clock.GetMaxOffset())
}

// start takes over template. done runs once, and not inside start.
func (poll *floorPoll) start(template *coordinatorpb.FloorRequest, done func(isConfirmed bool)) {
	poll.template, poll.unconfirmedCount, poll.done = template, len(poll.shards), done
	poll.sendRequests()
}

func (poll *floorPoll) getTimeout() time.Duration {
	return minFloorPollTimeout + 4*poll.coordinator.options.Liveness.GetRoundTrip()
}

// listShards returns FloorRequest.shards for node.
func (poll *floorPoll) listShards(node polledNode) []uint64 {
	shards := make([]uint64, 0, 2*len(node.shardIndexes))
	for _, index := range node.shardIndexes {
		descriptor := poll.shards[index].route.Shard
		shards = append(shards, descriptor.Id, descriptor.Generation)
	}
	return shards
}

func (poll *floorPoll) sendRequests() {
	options, template, timeout := &poll.coordinator.options, poll.template, poll.getTimeout()
	poll.callCount += len(poll.nodes)
	for _, node := range poll.nodes {
		request := &coordinatorpb.FloorRequest{
			Floor: template.Floor, IsCommit: template.IsCommit, WaitsForSync: template.WaitsForSync, ReadSpan: template.ReadSpan,
			Shards: poll.listShards(node),
		}
		floorMethod.Call(options.Endpoint, node.id, request, timeout, func(response *coordinatorpb.FloorResponse, _ error) {
			if poll.done != nil {
				poll.handleResponse(node, response)
			}
		})
	}
}

// handleResponse takes nil for a failed call.
func (poll *floorPoll) handleResponse(node polledNode, response *coordinatorpb.FloorResponse) {
	poll.callCount--
	isAnswered := len(response.GetChecksums()) == len(node.shardIndexes) && len(response.GetIsLeader()) == len(node.shardIndexes)
	remainingBounds := response.GetReadBounds()
	for position, index := range node.shardIndexes {
		polled := &poll.shards[index]
		var bounds [2]uint64
		if isAnswered && response.IsLeader[position] {
			remainingBounds = remainingBounds[copy(bounds[:], remainingBounds):]
		}
		if polled.leaderChecksum == 0 && polled.route.LeaderNodeId == uint32(node.id) {
			if !isAnswered || !response.IsLeader[position] {
				poll.finish(false)
				return
			}
			polled.leaderChecksum = response.Checksums[position]
			polled.latestTimestamp, polled.lastChange = hlc.Timestamp(bounds[0]), hlc.Timestamp(bounds[1])
		}
		if isAnswered && response.IsDurable {
			polled.durableChecksums[polled.findReplicaIndex(node.id)] = response.Checksums[position]
		}
		if !polled.isConfirmed && polled.hasQuorum() {
			polled.isConfirmed = true
			poll.unconfirmedCount--
		}
	}
	switch {
	case poll.unconfirmedCount == 0:
		poll.finish(true)
	case poll.callCount > 0:
	case poll.template.WaitsForSync:
		poll.finish(false)
	default:
		poll.askAllVoters()
	}
}

func (poll *floorPoll) askAllVoters() {
	poll.nodes, poll.template.WaitsForSync = nil, true
	for index := range poll.shards {
		for _, member := range poll.shards[index].route.Shard.Replicas {
			if member.IsVoter() && !poll.shards[index].isConfirmed {
				poll.addVoter(member.GetNode(), index)
			}
		}
	}
	poll.sendRequests()
}

func (poll *floorPoll) finish(isConfirmed bool) {
	done := poll.done
	poll.done = nil
	done(isConfirmed)
}

func (polled *polledShard) findReplicaIndex(node identity.NodeID) int {
	return slices.IndexFunc(polled.route.Shard.Replicas, func(member *pb.ReplicaDescriptor) bool { return member.GetNode() == node })
}

func (polled *polledShard) hasQuorum() bool {
	return polled.leaderChecksum != 0 && polled.route.Shard.HasQuorum(func(id identity.ReplicaID) bool {
		return polled.durableChecksums[polled.findReplicaIndex(id.GetNode())] == polled.leaderChecksum
	})
}

func (coordinator *Coordinator) handleFloorRequest(_ identity.NodeID, request *coordinatorpb.FloorRequest,
	respond func(*coordinatorpb.FloorResponse),
) {
	voters, floor, shardCount := coordinator.options.Store.Voters, hlc.Timestamp(request.Floor), len(request.Shards)/2
	voters.Host.RaiseFloor(floor)
	response := &coordinatorpb.FloorResponse{
		Checksums: make([]uint64, shardCount), IsLeader: make([]bool, shardCount),
		IsDurable: request.WaitsForSync || voters.Host.IsFloorDurable(floor),
	}
	for index := range shardCount {
		voter := voters.FindReplica(identity.ShardID(request.Shards[2*index]))
		if voter == nil {
			continue
		}
		response.Checksums[index], response.IsLeader[index] = voter.GetTermChecksum(request.Shards[2*index+1])
		if request.IsCommit {
			voter.RaiseMinCutoff(floor)
			if voter.HasSuspendedCommits() { // The write is then shown after its logged Order, which the suspension delays.
				response.IsLeader[index] = false
			}
		}
		if request.ReadSpan != nil && response.IsLeader[index] {
			latest, lastChange := voter.GetReadBounds(request.ReadSpan.GetKeySpan())
			response.ReadBounds = append(response.ReadBounds, uint64(latest), uint64(lastChange))
		}
	}
	if request.WaitsForSync {
		voters.Host.SyncFloor(floor, func() { respond(response) })
	} else {
		respond(response)
	}
}
