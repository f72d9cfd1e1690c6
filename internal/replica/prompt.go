package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// A leader needs only two followers for a majority. It sends its appends and read confirmations
// at once to two prompt followers. The other two get their appends lazily: with the next packet
// that goes their way, or within transport.MaxLazyDelay. The prompt followers are the leader's
// neighbors in the ring of the shard's voters, ordered by node ID:
//
//	1 ── 2 ── [3] ── 4 ── 5 ── (1)        leader 3: prompt 2 and 4, lazy 1 and 5
//
// The relation is symmetric, and is the same for all shards on one set of nodes, so a node
// exchanges nearly all of its packets with half of its peers. Every follower is prompt while a
// neighbor is slow or down. See journal/prompt-followers.md.

const (
	// A node is slow if an acknowledgement takes slowLatencyFactor times the mean of all peers,
	// plus slowLatencyMargin. Each such acknowledgement marks it for slowPeerDuration.
	slowLatencyFactor = 2
	slowLatencyMargin = 5 * time.Millisecond
	slowPeerDuration  = 500 * time.Millisecond
	// meanLatencyWeight is the number of recent samples that the mean follows.
	meanLatencyWeight = 1024
)

// peerLatencies tracks how fast a node's peers acknowledge prompt appends.
type peerLatencies struct {
	mean time.Duration
	// slowUntil has an element for each peer that has ever been slow.
	slowUntil map[identity.NodeID]time.Duration
}

// latencySample times one prompt append to a follower. Its index is zero if there is none.
type latencySample struct {
	index    uint64
	sendTime time.Duration
}

func (latencies *peerLatencies) markIfSlow(node identity.NodeID, latency, now time.Duration) {
	if latency > slowLatencyFactor*latencies.mean+slowLatencyMargin {
		latencies.slowUntil[node] = now + slowPeerDuration
	}
}

// finishSample ends the follower's sample if its match index has reached it.
func (replica *Replica) finishSample(follower *follower, now time.Duration) {
	if follower.sample.index == 0 || follower.matchIndex < follower.sample.index {
		return
	}
	latencies, latency := &replica.host.latencies, now-follower.sample.sendTime
	follower.sample = latencySample{}
	latencies.markIfSlow(follower.id.GetNode(), latency, now)
	// The bound keeps one slow peer from raising the mean to its own level.
	latencies.mean += (min(latency, latencies.mean+slowLatencyMargin) - latencies.mean) / meanLatencyWeight
}

// checkSample marks a follower whose acknowledgement is overdue.
func (replica *Replica) checkSample(follower *follower, now time.Duration) {
	if follower.sample.index != 0 {
		replica.host.latencies.markIfSlow(follower.id.GetNode(), now-follower.sample.sendTime, now)
	}
}

// findNeighbors marks the voters next to the leader in the ring of node IDs.
func (replica *Replica) findNeighbors() {
	var next, previous *follower
	// Unsigned subtraction wraps, which closes the ring.
	getDistance := func(follower *follower) identity.NodeID { return follower.id.GetNode() - replica.host.Node }
	for _, follower := range replica.leadership.followers {
		follower.isNeighbor = false
		if !replica.state.Descriptor.FindReplica(follower.id.GetNode()).IsVoter() {
			continue
		}
		if next == nil || getDistance(follower) < getDistance(next) {
			next = follower
		}
		if previous == nil || getDistance(follower) > getDistance(previous) {
			previous = follower
		}
	}
	if next != nil {
		next.isNeighbor, previous.isNeighbor = true, true
	}
}

// choosePromptFollowers decides, for one cycle, whether the neighbors are enough.
func (replica *Replica) choosePromptFollowers(now time.Duration) {
	leadership := replica.leadership
	isSteady := leadership.isReady && !leadership.isUrgent && leadership.urgentIndex < replica.state.AppliedIndex && leadership.transferTarget == 0
	leadership.hasLazyFollowers = isSteady && replica.hasQuorumOf(func(follower *follower) bool {
		return follower.isNeighbor && follower.isVerified && now >= replica.host.latencies.slowUntil[follower.id.GetNode()] && replica.isLive(follower.id)
	})
}

func (leadership *leadership) isPrompt(follower *follower) bool {
	return !leadership.hasLazyFollowers || follower.isNeighbor || !follower.isVerified
}
