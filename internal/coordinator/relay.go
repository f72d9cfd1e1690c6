package coordinator

import (
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

// A leader that reaches its followers stays the leader, even if this node cannot reach it. Calls to
// it then go through one of those followers, the relay, which makes one attempt and no further hop.

// suspect is a node that is avoided until it answers a probe.
type suspect struct{ isProbing bool }

// recordCallFailure makes node a suspect, unless liveness reports it or it is answering other calls.
// silence is the time since its last response.
func (coordinator *Coordinator) recordCallFailure(node identity.NodeID, err error, silence time.Duration) {
	options := &coordinator.options
	isUnreachable := silence >= stallTimeout || errors.Is(err, rpc.ErrPeerDown) && !options.Liveness.IsWatched(node)
	if isUnreachable && node != options.NodeID && options.Liveness.IsLive(node) && coordinator.suspects[node] == nil {
		coordinator.suspects[node] = &suspect{}
	}
}

// checkReachable reports whether a call to node is expected to succeed, and probes a suspect.
func (coordinator *Coordinator) checkReachable(node identity.NodeID) bool {
	if !coordinator.options.Liveness.IsLive(node) {
		return false
	}
	state := coordinator.suspects[node]
	if state != nil && !state.isProbing {
		state.isProbing = true
		endpoint := coordinator.options.Endpoint
		probeMethod.Call(endpoint, node, &coordinatorpb.Probe{}, watchedTimeout/2, func(_ *coordinatorpb.Probe, err error) {
			if state.isProbing = false; err == nil {
				delete(coordinator.suspects, node)
			}
		})
	}
	return state == nil
}

// selectNode returns the node for the next attempt, or zero.
func (call *shardCall) selectNode(route *pb.Route) (node identity.NodeID, isRelay bool) {
	coordinator := call.job.coordinator
	if call.replicaNode != 0 {
		call.retry.SelectNode(route, coordinator.options.Liveness.IsLive) // The backoff depends on route.
		return call.replicaNode, false
	}
	// A raised timeout protects leaderships. A detour costs little, so it does not wait for that timeout.
	liveness, leader := coordinator.options.Liveness, identity.NodeID(route.GetLeaderNodeId())
	isReachable := func(node identity.NodeID) bool { return coordinator.checkReachable(node) && !liveness.IsSilent(node) }
	if leader != 0 && !isReachable(leader) {
		canRelay := func(node identity.NodeID) bool { return node != coordinator.options.NodeID && isReachable(node) }
		if node = call.retry.SelectNode(route, canRelay); node != 0 {
			return node, true
		}
	} else if leader != 0 {
		return call.retry.SelectNode(route, isReachable), false
	}
	return call.retry.SelectNode(route, liveness.IsLive), false
}

// relayRequest passes a request that the local follower has refused on to the leader of route, if
// its sender cannot reach that leader. It reports whether it did.
func (handler *shardHandler) relayRequest(route *pb.Route) bool {
	coordinator, relay, leader := handler.coordinator, handler.request.Relay, identity.NodeID(route.GetLeaderNodeId())
	if relay == nil || identity.NodeID(relay.LeaderNodeId) != leader || leader == coordinator.options.NodeID || !coordinator.checkReachable(leader) {
		return false
	}
	coordinator.stats.RelayCount++
	handler.request.Relay = nil // A node is never its own relay, so the sender does not share the request.
	coordinator.sendRequest(leader, handler.request, time.Duration(relay.TimeoutNanoseconds), handler.respond)
	return true
}
