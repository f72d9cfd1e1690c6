package routing

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// FollowerLag is the age below which a follower has probably not applied a timestamp. Lazy followers get entries every 200 ms.
const FollowerLag = 400 * time.Millisecond

// SessionPreference ranks the replicas for a session read.
type SessionPreference struct {
	// IsInZone reports whether a node is in the client's zone.
	IsInZone func(identity.NodeID) bool
	// PrefersLeader puts the leader before the client's zone, because a follower would have to ask it.
	PrefersLeader bool
	// ExcludedNode has the read's other attempt, or is zero.
	ExcludedNode identity.NodeID
}

// SelectSessionTarget is SelectSessionNode for a client. It returns zero for a read of several shards.
func (call *Call) SelectSessionTarget(segment Segment, connections Connections, preference SessionPreference) identity.NodeID {
	if call.Operation == OperationScan && !segment.Span.Equal(call.Span) {
		return 0
	}
	return call.SelectSessionNode(segment.Route, connections, preference)
}

// SelectSessionNode returns the responsive voter for the first attempt of a session read, or zero if the usual choice applies.
// All clients of a zone choose the same follower of a shard, so that few replicas cache its rows.
func (retry *Retry) SelectSessionNode(route *pb.Route, connections Connections, preference SessionPreference) (selected identity.NodeID) {
	if retry.lastFailure != nil || route == nil {
		return 0
	}
	shard, highestRank := route.Shard, -1
	for offset := range shard.Replicas {
		replica := shard.Replicas[(shard.Id+uint64(offset))%uint64(len(shard.Replicas))]
		node, rank := replica.GetNode(), 0
		if preference.IsInZone(node) {
			rank += 2
		}
		if isLeader := node == identity.NodeID(route.LeaderNodeId); isLeader && preference.PrefersLeader {
			rank += 3
		} else if isLeader {
			rank++
		}
		if rank > highestRank && replica.IsVoter() && node != preference.ExcludedNode && isResponsive(connections, node) &&
			!connections.IsBypassed(node) {
			selected, highestRank = node, rank
		}
	}
	if selected != 0 {
		retry.route, retry.node, retry.hasSkippedLeader = route, selected, selected != identity.NodeID(route.LeaderNodeId)
	}
	return selected
}

const (
	// hedgedShare is the share of the session reads that outlast the delay. The budget permits twice as many hedges, and maxHedgeBurst at once.
	hedgedShare, maxHedgeBurst = 0.05, 100
	// hedgeDelayStep is the relative change of the delay by one read that outlasts it.
	hedgeDelayStep                   = 0.02
	minHedgeDelay, initialHedgeDelay = time.Millisecond, 20 * time.Millisecond
)

// HedgePolicy decides when a client repeats a session read on a second replica. It is not safe for concurrent use.
type HedgePolicy struct {
	delay time.Duration
	// spentBudget is the number of hedges that later reads have not paid for.
	spentBudget float64
}

// StartRead returns the delay of a new read's hedge.
func (policy *HedgePolicy) StartRead() time.Duration {
	if policy.delay == 0 {
		policy.delay = initialHedgeDelay
	}
	policy.spentBudget = max(policy.spentBudget-2*hedgedShare, 0)
	policy.scaleDelay(1 - hedgeDelayStep*hedgedShare)
	return policy.delay
}

// ReserveHedge records that a read has outlasted its delay, and reports whether the budget permits its hedge.
func (policy *HedgePolicy) ReserveHedge() bool {
	policy.scaleDelay(1 + hedgeDelayStep)
	if policy.spentBudget+1 > maxHedgeBurst {
		return false
	}
	policy.spentBudget++
	return true
}

func (policy *HedgePolicy) scaleDelay(factor float64) {
	policy.delay = min(max(time.Duration(float64(policy.delay)*factor), minHedgeDelay), StallTimeout)
}
