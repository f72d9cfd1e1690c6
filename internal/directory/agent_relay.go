package directory

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// relayCandidateCount is how many nodes are tried as the relay of one call. It exceeds the faulty nodes that a shard tolerates.
const relayCandidateCount = 3

// callAgentByAnyPath is callAgent, through a relay if the link to node is cut. A request may take long to
// execute, so pings select the path, and the request is sent once.
func (directory *Directory) callAgentByAnyPath(node identity.NodeID, request *directorypb.AgentRequest, timeout time.Duration,
	done func(*directorypb.AgentResponse),
) {
	directory.findAgentPath(node, func(firstHop identity.NodeID, failure *pb.Error) {
		if failure != nil {
			done(&directorypb.AgentResponse{Error: failure})
			return
		}
		directory.callAgent(firstHop, addressRequest(request, firstHop, node), timeout, done)
	})
}

func addressRequest(request *directorypb.AgentRequest, firstHop, node identity.NodeID) *directorypb.AgentRequest {
	if firstHop != node {
		request.RelayedNodeId = uint32(node)
	}
	return request
}

// findAgentPath reports the first node through which node answers a ping, which may be node itself. It
// tries relays only if the direct ping stalls or fails. If no path works, failure is that of the direct one.
func (directory *Directory) findAgentPath(node identity.NodeID, done func(firstHop identity.NodeID, failure *pb.Error)) {
	var pendingCount int
	var isFound, hasTriedRelays bool
	var directFailure *pb.Error
	var sendPing func(firstHop identity.NodeID)
	tryRelays := func() {
		if !isFound && !hasTriedRelays {
			hasTriedRelays = true
			for _, relay := range directory.drawRelays(node) {
				sendPing(relay)
			}
		}
	}
	sendPing = func(firstHop identity.NodeID) {
		pendingCount++
		ping := addressRequest(&directorypb.AgentRequest{Ping: true}, firstHop, node)
		directory.callAgent(firstHop, ping, routing.AttemptTimeout, func(response *directorypb.AgentResponse) {
			if isFound {
				return
			}
			if isFound = response.Error == nil; isFound {
				done(firstHop, nil)
				return
			}
			if firstHop == node {
				directFailure = response.Error
				tryRelays()
			}
			if pendingCount--; pendingCount == 0 {
				done(0, directFailure)
			}
		})
	}
	sendPing(node)
	directory.options.Loop.Schedule(routing.StallTimeout, tryRelays)
}

// drawRelays returns random nodes other than this one and target.
func (directory *Directory) drawRelays(target identity.NodeID) []identity.NodeID {
	options := &directory.options
	nodes := slices.DeleteFunc(slices.Clone(directory.catalog.GetNodeIDs()), func(node identity.NodeID) bool {
		return node == options.NodeID || node == target || catalog.IsRemoved(directory.GetNode(node)) || !options.Liveness.IsLive(node)
	})
	options.Random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:min(len(nodes), relayCandidateCount)]
}

// relayAgentRequest makes one direct attempt.
func (directory *Directory) relayAgentRequest(request *directorypb.AgentRequest, respond func(*directorypb.AgentResponse)) {
	node := identity.NodeID(request.RelayedNodeId)
	request.RelayedNodeId = 0
	directory.callAgent(node, request, callTimeout, respond)
}
