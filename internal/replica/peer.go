package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/flow"
	"github.com/wilvane/tidemark/internal/replica/readindex"
)

// peer is the state that all leaders of a node share about one other node.
type peer struct {
	flow.Peer
	confirmation readindex.Peer
	// The request for sampleRound, unless that is zero, was sent at sampleTime.
	sampleRound uint64
	sampleTime  time.Duration
	// succeededLeaders are the leaderships whose first successor is on this peer, in no order.
	succeededLeaders []*leadership
}

func (host *Host) getPeer(node identity.NodeID) *peer {
	found := host.peersByNode[node]
	if found == nil {
		found = &peer{Peer: flow.Peer{Node: node}}
		host.peersByNode[node] = found
	}
	return found
}
