package readindex

// Peer is what a node knows about another node, for all shards. The zero value knows nothing.
type Peer struct {
	requestedRound uint64
	// repliedRound and epoch are from one reply.
	repliedRound uint64
	epoch        Epoch
}

// Follower is what the leader of one shard and term knows about another replica. Each leadership, also that of
// a split's child, starts with the zero value.
type Follower struct {
	requestedRound, confirmedRound uint64
	grantEpoch                     Epoch
}

func (follower *Follower) hasGrant(peer *Peer) bool {
	return follower.grantEpoch == peer.epoch && peer.epoch != Epoch{}
}

// HasConfirmed reports whether the follower, whose node is peer, could confirm the leader's term at some
// time after round roundNumber started.
func (follower *Follower) HasConfirmed(peer *Peer, roundNumber uint64) bool {
	return follower.confirmedRound >= roundNumber || peer.repliedRound >= roundNumber && follower.hasGrant(peer)
}

// StartRound returns the number of a new round, for the reads that have arrived.
func (node *Node) StartRound() uint64 {
	node.round.Number++
	return node.round.Number
}

// GetRound returns the round that a request names. A reply to it confirms the earlier rounds too.
func (node *Node) GetRound() Round { return node.round }

// Request is the type of a message from the leader's node.
type Request uint8

// The request types.
const (
	NoRequest Request = iota
	NodeRequest
	ShardRequest
)

// TakeRequest returns the request that the host must send for follower to confirm round roundNumber. It returns
// none twice. After a loss the host sends a shard request, which it may do at any time.
func (node *Node) TakeRequest(peer *Peer, follower *Follower, roundNumber uint64) Request {
	request, requestedRound := ShardRequest, &follower.requestedRound
	if follower.hasGrant(peer) {
		request, requestedRound = NodeRequest, &peer.requestedRound
	}
	if *requestedRound >= roundNumber || follower.HasConfirmed(peer, roundNumber) {
		return NoRequest
	}
	*requestedRound = node.round.Number
	return request
}

// RecordNodeReply handles peer's reply to a node request. After a new epoch, the followers on peer may need requests again.
func (node *Node) RecordNodeReply(peer *Peer, reply Reply) {
	if reply.Round.Boot == node.round.Boot && reply.Round.Number >= peer.repliedRound {
		peer.repliedRound, peer.epoch = reply.Round.Number, reply.Epoch
	}
}

// RecordShardReply handles, on the leader of leaderTerm, follower's reply to a shard request of requestTerm.
func (node *Node) RecordShardReply(peer *Peer, follower *Follower, leaderTerm, requestTerm uint64, reply Reply) {
	if requestTerm == leaderTerm && reply.Round.Boot == node.round.Boot && reply.Round.Number >= follower.confirmedRound {
		follower.confirmedRound, follower.grantEpoch = reply.Round.Number, reply.Epoch
	}
	node.RecordNodeReply(peer, reply)
}
