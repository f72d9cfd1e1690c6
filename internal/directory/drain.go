package directory

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/service"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	drainTimeout      = 5 * time.Second
	drainPollInterval = 10 * time.Millisecond
	// drainCancellation is the key in localTokens of the latest cancellation.
	drainCancellation = "drain cancellation"
)

// DrainNode calls Drain on a node, or ends its drain.
func (directory *Directory) DrainNode(request *pb.DrainNodeRequest, done func(*pb.Error)) {
	node := identity.NodeID(request.NodeId)
	if directory.GetNode(node) == nil {
		done(newInvalidError("node %d does not exist", node))
		return
	}
	directory.callAgentByAnyPath(node, &directorypb.AgentRequest{Drain: request}, callTimeout, func(response *directorypb.AgentResponse) {
		done(response.Error)
	})
}

func (directory *Directory) describeDrain() string {
	return fmt.Sprintf("the drain of node %d", directory.options.NodeID)
}

func (directory *Directory) handleDrain(request *pb.DrainNodeRequest, done func(*pb.Error)) {
	directory.acceptLocalChange(&Change{Fence: request.Fence, Object: directory.describeDrain()}, func(failure *pb.Error) {
		switch {
		case failure != nil:
			done(failure)
		case request.Cancel:
			directory.changes.localTokens[drainCancellation] = directory.changes.localTokens[directory.describeDrain()]
			directory.setDraining(false)
			done(nil)
		default:
			directory.Drain(request.Force, done)
		}
	})
}

// Drain moves this node's leaderships away, and keeps them away until the process ends. Unless
// force is set, it refuses if a shard would have no quorum without this node. done runs once
// no leadership is left that another node could take, or with an error after 5 seconds.
func (directory *Directory) Drain(force bool, done func(*pb.Error)) {
	options := &directory.options
	if force {
		deadline := options.Loop.GetMonotonicTime() + drainTimeout
		directory.isDraining, directory.changes.isDrainAccepted = true, true
		directory.balancer.Evacuate(func() {
			directory.applyClusterState()
			directory.reporter.requestReport() // The service then knows that the next restart is planned.
			directory.waitForDrain(deadline, done)
		})
		return
	}
	// Summaries show the flag before this node asks for its peers', so that of two concurrent drains
	// at least one sees the other.
	directory.isDraining = true
	object, tokens := directory.describeDrain(), directory.changes.localTokens
	token := tokens[object]
	directory.collectSummaries(listPeers(directory.listExpectedReplicas(), options.NodeID), func(summaries map[identity.NodeID]*directorypb.NodeSummary) {
		switch failure := directory.checkQuorums(summaries); {
		case failure != nil:
			if tokens[object] == token { // Otherwise the later change decides.
				directory.setDraining(directory.changes.isDrainAccepted)
			}
			done(failure)
		case tokens[drainCancellation] > token:
			done(service.NewSupersededError(object))
		default:
			directory.Drain(true, done)
		}
	})
}

func (directory *Directory) setDraining(isDraining bool) {
	directory.isDraining, directory.changes.isDrainAccepted = isDraining, isDraining
	directory.applyClusterState()
}

// listExpectedReplicas returns the running replicas, and the descriptors of the missing ones.
func (directory *Directory) listExpectedReplicas() []store.ReplicaInfo {
	replicas := directory.options.Store.ListReplicas()
	for _, descriptor := range directory.ListMissingReplicas() {
		var missing store.ReplicaInfo
		missing.Descriptor = descriptor
		replicas = append(replicas, missing)
	}
	return replicas
}

// checkQuorums fails if the peers in summaries are not enough for some shard of this node.
func (directory *Directory) checkQuorums(summaries map[identity.NodeID]*directorypb.NodeSummary) *pb.Error {
	type replicaKey struct{ shardID, replicaID uint64 }
	isVerified := map[replicaKey]bool{}
	for _, summary := range summaries {
		for _, replica := range summary.GetVerifiedReplicas() {
			isVerified[replicaKey{replica.ShardId, replica.ReplicaId}] = true
		}
	}
	for _, replica := range directory.listExpectedReplicas() {
		descriptor := replica.Descriptor
		var missingNodes []identity.NodeID
		hasQuorum := descriptor.HasQuorum(func(id identity.ReplicaID) bool {
			isHealthy := isVerified[replicaKey{descriptor.Id, uint64(id)}] && !summaries[id.GetNode()].GetIsDraining()
			if !isHealthy && id.GetNode() != directory.options.NodeID {
				missingNodes = append(missingNodes, id.GetNode())
			}
			return isHealthy
		})
		if !hasQuorum && descriptor.FindReplica(directory.options.NodeID).IsVoter() {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
				"without node %d, shard %d has no quorum; its other voters that are on a full or stalled disk, down, draining or catching up: %v",
				directory.options.NodeID, descriptor.Id, missingNodes)
		}
	}
	return nil
}

func (directory *Directory) waitForDrain(deadline time.Duration, done func(*pb.Error)) {
	options := &directory.options
	remaining := slices.DeleteFunc(options.Store.ListReplicas(), func(replica store.ReplicaInfo) bool {
		return !replica.IsLeader || !slices.ContainsFunc(replica.Descriptor.Replicas, func(peer *pb.ReplicaDescriptor) bool {
			return peer.IsVoter() && options.Liveness.CanLead(peer.GetNode())
		})
	})
	switch {
	case len(remaining) == 0 && !directory.balancer.IsEvacuating():
		done(nil)
	case options.Loop.GetMonotonicTime() >= deadline && len(remaining) == 0:
		done(newUnavailableError("node %d has not finished handing over its leaderships after %v", options.NodeID, drainTimeout))
	case options.Loop.GetMonotonicTime() >= deadline:
		done(newUnavailableError("node %d still leads %d shards after %v, such as shard %d", options.NodeID, len(remaining), drainTimeout, remaining[0].Descriptor.Id))
	default:
		options.Loop.Schedule(drainPollInterval, func() { directory.waitForDrain(deadline, done) })
	}
}
