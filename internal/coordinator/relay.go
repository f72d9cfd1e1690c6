package coordinator

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// A leader that reaches its followers stays the leader, even if this node cannot reach it. Calls to
// it then go through one of those followers, the relay, which makes one attempt and no further hop.
// If this node reaches no other voter of the shard, the relay is any of its peers.

// GetRouter returns the router that all of the node's calls to shard leaders share.
func (coordinator *Coordinator) GetRouter() *routing.Router { return coordinator.router }

// busyUtilization is the utilization of a loop from which its queue can outlast routing.StallTimeout.
const busyUtilization = 0.8

// FindRoute prefers the local replica's route, because the cache keeps a leader that the replica has lost.
func (coordinator *Coordinator) FindRoute(key []byte, isSystem bool) *pb.Route {
	shardID := coordinator.options.Store.FindShardIn(isSystem, key)
	return cmp.Or(coordinator.options.Store.GetRoute(shardID), coordinator.getRoutes(isSystem).Find(key))
}

// AnswerProbe returns the result of FindRoute, and what the heartbeats say of its leader.
func (coordinator *Coordinator) AnswerProbe(key []byte, isSystem bool) *pb.GetRouteResponse {
	route := coordinator.FindRoute(key, isSystem)
	leader := identity.NodeID(route.GetLeaderNodeId())
	isBusy := coordinator.options.Liveness.GetLoad(leader).Utilization >= busyUtilization
	return &pb.GetRouteResponse{Route: route, IsLeaderBusy: isBusy}
}

func (coordinator *Coordinator) sendProbe(probe *routing.Probe, done func(route *pb.Route, isAnswered bool)) {
	isSystem := probe.Segment.Route.Shard.GetShardID().IsSystem()
	request := &coordinatorpb.Probe{Key: probe.Segment.Span.Start, IsSystem: isSystem}
	probeMethod.Call(coordinator.options.Endpoint, probe.Node, request, routing.MaxBackoff, func(response *coordinatorpb.Probe, err error) {
		coordinator.getRoutes(isSystem).Update(response.GetRoute())
		probe.IsLeaderBusy = response.GetIsLeaderBusy()
		done(response.GetRoute(), err == nil)
	})
}

// selectNode returns the node for the next attempt, or zero, and the leader for which that node is a relay.
func (call *shardCall) selectNode(route *pb.Route) (node, relayedLeader identity.NodeID) {
	coordinator := call.job.coordinator
	if call.isSessionRead {
		if node = call.selectSessionReplica(route); node != 0 {
			return node, 0
		}
	}
	node, relayedLeader = coordinator.router.SelectPath(&call.retry, route, coordinator.options.NodeID) // The backoff depends on route.
	if call.replicaNode != 0 {
		return call.replicaNode, 0
	}
	if relay := coordinator.SelectOutsideRelay(route); relay != 0 {
		return relay, identity.NodeID(route.LeaderNodeId)
	}
	return node, relayedLeader
}

// SelectOutsideRelay returns a random peer without a replica of route if this node is cut off from its voters, and otherwise zero.
func (coordinator *Coordinator) SelectOutsideRelay(route *pb.Route) identity.NodeID {
	if route.GetLeaderNodeId() == 0 || !coordinator.router.IsCutOffFrom(route) {
		return 0
	}
	peers := slices.DeleteFunc(coordinator.options.Liveness.ListPeers(), func(peer identity.NodeID) bool {
		return route.Shard.FindReplica(peer) != nil || !coordinator.router.IsReachable(peer)
	})
	if len(peers) == 0 {
		return 0
	}
	return peers[coordinator.options.Random.IntN(len(peers))]
}

// selectVoterPath returns where a message for voter goes: to voter, or to a random relay if voter is not reachable.
func (coordinator *Coordinator) selectVoterPath(message *coordinatorpb.VoterRequests, voter identity.NodeID) identity.NodeID {
	if coordinator.router.IsReachable(voter) {
		return voter
	}
	first := message.Requests[0]
	replicas := coordinator.getRoutes(first.IsSystem).Find(first.Key).GetShard().GetReplicas()
	order := coordinator.options.Random.Perm(len(replicas))
	for _, isReachable := range []func(identity.NodeID) bool{coordinator.router.IsReachable, coordinator.router.MayBeReachable} {
		for _, index := range order {
			if node := replicas[index].GetNode(); node != coordinator.options.NodeID && node != voter && isReachable(node) {
				message.RelayedNodeId = uint32(voter)
				return node
			}
		}
	}
	return voter
}

// relayVoterRequests responds without any report if this node cannot reach the voter either.
func (coordinator *Coordinator) relayVoterRequests(message *coordinatorpb.VoterRequests, respond func(*coordinatorpb.VoterResponses)) {
	coordinator.stats.RelayCount++
	voter, relayed := identity.NodeID(message.RelayedNodeId), &coordinatorpb.VoterRequests{Requests: message.Requests}
	endpoint := coordinator.options.Endpoint
	voterMethod.Call(endpoint, voter, relayed, routing.AttemptTimeout, func(reply *coordinatorpb.VoterResponses, _ error) {
		respond(&coordinatorpb.VoterResponses{Responses: reply.GetResponses()})
	})
}

// relayRequest passes a request that this node has refused on to leader, if its sender cannot reach leader. It reports whether it did.
func (handler *shardHandler) relayRequest(leader identity.NodeID) bool {
	coordinator, relay := handler.coordinator, handler.request.Relay
	if relay == nil || identity.NodeID(relay.LeaderNodeId) != leader || leader == coordinator.options.NodeID ||
		!coordinator.router.MayBeReachable(leader) {
		return false
	}
	coordinator.stats.RelayCount++
	handler.request.Relay = nil // A node is never its own relay, so the sender does not share the request.
	coordinator.sendRequest(leader, handler.request, time.Duration(relay.TimeoutNanoseconds), handler.respond)
	return true
}
