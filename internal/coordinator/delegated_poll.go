package coordinator

import (
	"slices"

	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A node that has no replica of a participant would need a packet to and from each polled voter. It asks only the leader, which
// runs the same floor poll, once for all such requests, in the packets that it sends to its followers anyway.

// delegatedPoll is a request that waits for the node's next poll.
type delegatedPoll struct {
	request *coordinatorpb.FloorRequest
	respond func(*coordinatorpb.FloorResponse)
}

// hasRemoteShard reports whether the node lacks a replica of a polled shard.
func (poll *floorPoll) hasRemoteShard() bool {
	return slices.ContainsFunc(poll.shards, func(polled polledShard) bool {
		return polled.route.Shard.FindReplica(poll.coordinator.options.NodeID) == nil
	})
}

// delegateToLeaders is start for the commit timestamp floor.
func (poll *floorPoll) delegateToLeaders(floor uint64, done func(isConfirmed bool)) {
	poll.nodes = poll.nodes[:0]
	for index := range poll.shards {
		poll.addVoter(identity.NodeID(poll.shards[index].route.LeaderNodeId), index)
	}
	poll.callCount, poll.done = len(poll.nodes), done
	for _, node := range poll.nodes {
		request := &coordinatorpb.FloorRequest{Floor: floor, IsCommit: true, IsDelegated: true, Shards: poll.listShards(node)}
		// The leader's poll has two steps.
		floorMethod.Call(poll.coordinator.options.Endpoint, node.id, request, 3*poll.getTimeout(), func(response *coordinatorpb.FloorResponse, _ error) {
			if poll.callCount--; poll.done != nil && (poll.callCount == 0 || !response.GetIsConfirmed()) {
				poll.finish(response.GetIsConfirmed())
			}
		})
	}
}

func (coordinator *Coordinator) queueDelegatedPoll(delegated delegatedPoll) {
	if coordinator.delegatedPolls = append(coordinator.delegatedPolls, delegated); len(coordinator.delegatedPolls) == 1 {
		coordinator.options.Store.Voters.Host.RunWithNextRequests(coordinator.startDelegatedPolls)
	}
}

// startDelegatedPolls polls the shards of all requests for the highest of their floors.
func (coordinator *Coordinator) startDelegatedPolls() {
	poll, floor := &floorPoll{coordinator: coordinator}, uint64(0)
	var accepted []delegatedPoll
	requests := coordinator.delegatedPolls
	coordinator.delegatedPolls = nil
	for _, delegated := range requests {
		if poll.addLedShards(delegated.request.Shards) {
			accepted, floor = append(accepted, delegated), max(floor, delegated.request.Floor)
		} else {
			delegated.respond(&coordinatorpb.FloorResponse{})
		}
	}
	respondToAll := func(isConfirmed bool) {
		for _, delegated := range accepted {
			delegated.respond(&coordinatorpb.FloorResponse{IsConfirmed: isConfirmed})
		}
	}
	if len(poll.shards) > 0 && poll.addQuorums() {
		poll.start(&coordinatorpb.FloorRequest{Floor: floor, IsCommit: true}, respondToAll)
	} else {
		respondToAll(false)
	}
}

// addLedShards adds the shards of a FloorRequest. It returns false at the first one for which this node cannot answer as the
// leader, because that would fail the poll for all requests.
func (poll *floorPoll) addLedShards(shards []uint64) bool {
	for ; len(shards) >= 2; shards = shards[2:] {
		voter := poll.coordinator.options.Store.Voters.FindReplica(identity.ShardID(shards[0]))
		if voter == nil || voter.HasSuspendedCommits() {
			return false
		}
		route := voter.GetRoute()
		if _, isLeader := voter.GetTermChecksum(shards[1]); !isLeader || len(route.Shard.Replicas) > maxPolledReplicaCount {
			return false
		}
		if !slices.ContainsFunc(poll.shards, func(polled polledShard) bool { return polled.route.Shard == route.Shard }) {
			poll.shards = append(poll.shards, polledShard{route: route})
		}
	}
	return true
}
