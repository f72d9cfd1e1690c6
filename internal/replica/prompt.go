package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// A leader needs only two followers for a majority. It sends its appends and read confirmations
// at once to two prompt followers. The other two get their appends lazily (lazy.go). The prompt
// followers are the leader's neighbors in the ring of the shard's voters, ordered by node ID:
//
//	1 ── 2 ── [3] ── 4 ── 5 ── (1)        leader 3: prompt 2 and 4, lazy 1 and 5
//
// The relation is symmetric, and is the same for all shards on one set of nodes, so a node
// exchanges nearly all of its packets with half of its peers. Every follower is prompt while a
// neighbor is slow or down. See journal/prompt-followers.md.

const (
	// A peer is slow while its mean latency exceeds slowLatencyFactor times the mean of all peers
	// by slowLatencyMargin.
	slowLatencyFactor = 1.5
	slowLatencyMargin = 2 * time.Millisecond
	// maxPromptLagEntries excludes a neighbor that has returned and is catching up.
	maxPromptLagEntries = 128
	// The weights are the numbers of recent samples that the means follow.
	peerLatencyWeight, overallLatencyWeight = 16, 256
)

// peerLatencies tracks how fast a node's peers acknowledge prompt appends. A slow peer still gets
// them, so its recovery is noticed.
type peerLatencies struct {
	overallMean time.Duration
	peerMeans   map[identity.NodeID]time.Duration
}

// latencySample times one prompt append to a follower. Its index is zero if there is none.
type latencySample struct {
	index    uint64
	sendTime time.Duration
}

func (latencies *peerLatencies) getLimit() time.Duration {
	return time.Duration(slowLatencyFactor*float64(latencies.overallMean)) + slowLatencyMargin
}

func (latencies *peerLatencies) isSlow(node identity.NodeID) bool {
	return latencies.peerMeans[node] > latencies.getLimit()
}

// recordLatency bounds each sample, so that a long pause is soon forgotten and one slow peer does
// not raise the overall mean to its own level.
func (latencies *peerLatencies) recordLatency(node identity.NodeID, latency time.Duration) {
	limit, peerMean := latencies.getLimit(), latencies.peerMeans[node]
	latencies.peerMeans[node] = peerMean + (min(latency, 4*limit)-peerMean)/peerLatencyWeight
	latencies.overallMean += (min(latency, limit) - latencies.overallMean) / overallLatencyWeight
}

// recordOverdue marks node as slow at once if it has left a message unanswered for too long.
func (latencies *peerLatencies) recordOverdue(node identity.NodeID, delay time.Duration) {
	if limit := latencies.getLimit(); delay > 4*limit {
		latencies.peerMeans[node] = 2 * limit
	}
}

// finishSample ends the follower's sample if matchIndex has reached it.
func (replica *Replica) finishSample(follower *follower, matchIndex uint64, now time.Duration) {
	if follower.sample.index != 0 && matchIndex >= follower.sample.index {
		replica.host.latencies.recordLatency(follower.ID.GetNode(), now-follower.sample.sendTime)
		follower.sample = latencySample{}
	}
}

// checkSample notices a follower whose acknowledgement is overdue.
func (replica *Replica) checkSample(follower *follower, now time.Duration) {
	if follower.sample.index != 0 {
		replica.host.latencies.recordOverdue(follower.ID.GetNode(), now-follower.sample.sendTime)
	}
}

// findNeighbors returns the voters next to node in the ring of node IDs. They are zero if there is none.
func (replica *Replica) findNeighbors(node identity.NodeID) (neighbors [2]identity.NodeID) {
	for _, peer := range replica.state.Descriptor.Replicas {
		if !peer.IsVoter() || peer.GetNode() == node {
			continue
		}
		// Unsigned subtraction wraps, which closes the ring.
		if neighbors[0] == 0 || peer.GetNode()-node < neighbors[0]-node {
			neighbors[0] = peer.GetNode()
		}
		if neighbors[1] == 0 || peer.GetNode()-node > neighbors[1]-node {
			neighbors[1] = peer.GetNode()
		}
	}
	return neighbors
}

// choosePromptFollowers decides, for one cycle, whether the neighbors are enough.
func (replica *Replica) choosePromptFollowers() {
	leadership := replica.leadership
	isSteady := leadership.isReady && !leadership.isUrgent && replica.raft.GetAnnouncedIndex() < replica.state.AppliedIndex &&
		replica.raft.GetTransferTarget() == 0 && replica.host.Loop.GetMonotonicTime() >= leadership.hedge.endTime
	leadership.hasLazyFollowers = isSteady && replica.hasQuorumOf(func(follower *follower) bool {
		return follower.isNeighbor && follower.isVerified && follower.MatchIndex+maxPromptLagEntries >= replica.raft.GetCommitIndex() &&
			!replica.host.latencies.isSlow(follower.ID.GetNode()) && replica.isLive(follower.ID)
	})
}

func (leadership *leadership) isPrompt(follower *follower) bool {
	return !leadership.hasLazyFollowers || follower.isNeighbor || !follower.isVerified
}
