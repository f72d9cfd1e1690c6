package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
)

// TransferLeadership starts to hand the leadership to the replica on node, or to the best
// follower if node is zero. Writes wait until the transfer ends.
func (replica *Replica) TransferLeadership(node identity.NodeID) *pb.Error {
	leadership := replica.leadership
	if leadership == nil {
		return replica.newNotLeaderError()
	}
	if node == replica.host.Node {
		return nil
	}
	var target *follower
	for _, follower := range leadership.followers {
		if (node == 0 || follower.ID.GetNode() == node) && replica.leadership.canSucceed(follower) && (node == 0 || !follower.isLagging) &&
			(target == nil || replica.leadership.isBetterSuccessor(follower, target)) {
			target = follower
		}
	}
	if target == nil {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"has no verified, up-to-date voter that can lead (requested node: %d)", node)
	}
	replica.host.stats.LeaderTransfers++
	if replica.raft.GetTransferTarget() != target.ID {
		leadership.quorumTickCount = 0
	}
	replica.election.successor, replica.election.successorTerm = target.ID, leadership.term+1
	leadership.nextTransferTime = replica.host.Loop.GetMonotonicTime() + transferRetryInterval
	replica.leadership.makeAllFollowersEager()
	// A replica does not campaign before it has applied the membership changes that it knows of.
	replica.leadership.sendHeartbeat(target.ID)
	replica.raft.TransferLeadership(target.ID)
	replica.markChanged()
	return nil
}

// canSucceed reports whether follower could take over without a long pause in writes.
func (leadership *leadership) canSucceed(follower *follower) bool {
	role := leadership.replica.state.Descriptor.FindReplica(follower.ID.GetNode()).GetRole()
	return (role == roleVoter || role == roleIncoming) &&
		follower.isVerified && leadership.isKeepingUp(follower) &&
		(leadership.replica.host.Liveness.CanLead(follower.ID.GetNode()) || leadership.needsDrainingSuccessor(follower.ID.GetNode()) ||
			leadership.needsSuccessorWithoutRepository(follower.ID.GetNode()))
}

// needsSuccessorWithoutRepository reports whether node, whose only restriction is that it cannot write backups, is a better leader
// than this one, which is outgoing or has another restriction. isBetterSuccessor puts such a node last.
func (leadership *leadership) needsSuccessorWithoutRepository(node identity.NodeID) bool {
	replica := leadership.replica
	monitor := replica.host.Liveness
	return monitor.IsLive(node) && monitor.GetRestrictions(node) == liveness.RestrictionNoRepository &&
		(monitor.GetRestrictions(replica.host.Node)&^liveness.RestrictionNoRepository != 0 ||
			replica.state.Descriptor.FindReplica(replica.host.Node).GetRole() == roleOutgoing)
}

// needsDrainingSuccessor reports whether node, whose only restriction is that it drains, must lead to finish a move:
// an outgoing leader cannot end the joint configuration, and no remaining voter is unrestricted.
func (leadership *leadership) needsDrainingSuccessor(node identity.NodeID) bool {
	replica := leadership.replica
	monitor, descriptor := replica.host.Liveness, replica.state.Descriptor
	return descriptor.FindReplica(replica.host.Node).GetRole() == roleOutgoing &&
		monitor.IsLive(node) && monitor.GetRestrictions(node)&^liveness.RestrictionNoRepository == liveness.RestrictionDraining &&
		!slices.ContainsFunc(descriptor.Replicas, func(peer *pb.ReplicaDescriptor) bool {
			return (peer.Role == roleVoter || peer.Role == roleIncoming) && monitor.CanLead(peer.GetNode())
		})
}

// isBetterSuccessor puts the followers that lag, are slow or keep failing last.
func (leadership *leadership) isBetterSuccessor(left, right *follower) bool {
	isEligibleSuccessor := func(follower *follower) bool {
		return !follower.isLagging && leadership.replica.host.Liveness.ShouldLead(follower.ID.GetNode())
	}
	if isEligibleSuccessor(left) != isEligibleSuccessor(right) {
		return isEligibleSuccessor(left)
	}
	return leadership.replica.isPreferred(left.ID, right.ID)
}

// RequestTransfer is requestTransfer on a leader, and does nothing on a follower.
func (replica *Replica) RequestTransfer() {
	if replica.leadership != nil {
		replica.leadership.requestTransfer()
	}
}

// requestTransfer hands the leadership to any follower, unless an attempt was made recently.
func (leadership *leadership) requestTransfer() {
	replica := leadership.replica
	replica.requestTick()
	if replica.host.Loop.GetMonotonicTime() >= leadership.nextTransferTime {
		// If no follower qualifies, the caller's next tick tries again.
		_ = replica.TransferLeadership(0)
	}
}

// transferIfIneligible gives up the leadership of a node that drains, is degraded or has a wrong clock. So does a leader
// that cannot log or apply entries, and one whose only reachable quorum needs a degraded follower, if another
// follower reaches more nodes.
func (leadership *leadership) transferIfIneligible() {
	replica := leadership.replica
	monitor := replica.host.Liveness
	isHealthy := func(follower *follower) bool {
		return replica.isLive(follower.ID) && !monitor.IsDegraded(follower.ID.GetNode())
	}
	switch {
	case !monitor.CanLead(replica.host.Node):
		leadership.requestTransfer()
	case (replica.host.RefusesWrites() || replica.lag.lag >= maxLeaderLag) && replica.host.Loop.GetMonotonicTime() >= leadership.nextTransferTime:
		leadership.transferToNodeWithSpace()
	case replica.host.Loop.GetMonotonicTime() >= leadership.nextTransferTime && !leadership.hasQuorumOf(isHealthy):
		for _, follower := range leadership.followers {
			if node := follower.ID.GetNode(); monitor.IsBetterConnected(node) && replica.TransferLeadership(node) == nil {
				return
			}
		}
	}
}

// TransferAroundCutLink makes a leader hand over to the voter that reaches the most replicas, if that is more than it reaches
// itself. Raft messages are not relayed, so a replica without a link to the leader serves no recent read, and erases only by snapshots.
func (replica *Replica) TransferAroundCutLink() {
	leadership, monitor := replica.leadership, replica.host.Liveness
	if replica.isClosed || leadership == nil || replica.host.Loop.GetMonotonicTime() < leadership.nextTransferTime {
		return
	}
	// A successor must miss at most maxCount replicas.
	members, maxCount := replica.state.Descriptor.ListNodes(), -1
	for _, member := range members {
		if monitor.HasOutage(member) {
			maxCount++
		}
	}
	var target *follower
	for _, follower := range leadership.followers {
		count := monitor.CountUnreached(follower.ID.GetNode(), members)
		if count > maxCount || !leadership.canSucceed(follower) || follower.isLagging || follower.diskFlags&flagNoWrites != 0 {
			continue
		}
		if target == nil || count < maxCount || leadership.isBetterSuccessor(follower, target) {
			target, maxCount = follower, count
		}
	}
	if target != nil {
		replica.requestTick()
		_ = replica.TransferLeadership(target.ID.GetNode()) // The next call tries again.
	}
}

// acceptsTransfer reports whether Raft may step a TimeoutNow. One that has no effect blocks the leader's
// writes until the transfer times out, so a node that has just begun to drain accepts it.
func (elector *elector) acceptsTransfer() bool {
	const tolerated = liveness.RestrictionDraining | liveness.RestrictionNoRepository
	return elector.replica.host.Liveness.GetRestrictions(elector.replica.host.Node)&^tolerated == 0
}
