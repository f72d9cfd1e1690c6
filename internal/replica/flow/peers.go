package flow

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// NeighborCount is the number of followers that always get entries at once.
const NeighborCount = 2

// Peer is what all leaders of a node know about one other node.
type Peer struct {
	Node identity.NodeID
	// voterCount is the number of the node's leaderships in which the peer votes.
	voterCount int
	Latencies  [ExchangeCount]PeerLatency
}

// Peers ranks the peers of one node.
type Peers struct {
	own identity.NodeID
	// version changes with every voterCount.
	version uint64
}

// NewPeers returns the ranking of the node own.
func NewPeers(own identity.NodeID) Peers { return Peers{own: own} }

// CountVoter adds delta to the number of leaderships in which peer votes.
func (peers *Peers) CountVoter(peer *Peer, delta int) {
	peer.voterCount += delta
	peers.version++
}

// GetVersion returns a number that changes whenever the result of SortByPreference may.
func (peers *Peers) GetVersion() uint64 { return peers.version }

// SortByPreference orders the healthy voters of one shard: those that vote in most of the node's leaderships come first.
// Ties alternate between the next and the previous node in the ring of node IDs, so that the choice is mutual.
func SortByPreference[Voter any](peers *Peers, voters []Voter, getPeer func(Voter) *Peer) {
	for position := range voters {
		getDistance := func(peer *Peer) identity.NodeID { // Unsigned subtraction wraps, which closes the ring.
			if position%2 == 0 {
				return peer.Node - peers.own
			}
			return peers.own - peer.Node
		}
		slices.SortFunc(voters[position:], func(leftVoter, rightVoter Voter) int {
			left, right := getPeer(leftVoter), getPeer(rightVoter)
			return cmp.Or(cmp.Compare(right.voterCount, left.voterCount), cmp.Compare(getDistance(left), getDistance(right)))
		})
	}
}
