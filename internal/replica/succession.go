package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

// maxRebalancedLeaderCount is how many leaderships of each peer balanceSuccessors examines.
const maxRebalancedLeaderCount = 8

// rankSuccessors orders the followers for the election after a failure. The neighbors come first, because the others
// may lack entries. The first is the one that is first in fewer of this node's shards, which spreads their load.
func (leadership *leadership) rankSuccessors() {
	replica := leadership.replica
	leadership.releaseSuccessor()
	getClass := func(follower *follower) int {
		switch {
		case follower.Sets == raft.Learner:
			return math.MaxInt
		case !follower.isNeighbor:
			return math.MaxInt - 1
		}
		return len(follower.peer.succeededLeaders)
	}
	for rank, follower := range slices.SortedStableFunc(slices.Values(leadership.followers), func(left, right *follower) int {
		return cmp.Or(cmp.Compare(getClass(left), getClass(right)), cmp.Compare(left.rank, right.rank))
	}) {
		if follower.rank != rank {
			follower.rank, follower.needsHeartbeat = rank, true
			replica.requestTick()
		}
		if peer := follower.peer; rank == 0 {
			leadership.firstSuccessor, leadership.successorIndex = peer, len(peer.succeededLeaders)
			peer.succeededLeaders = append(peer.succeededLeaders, leadership)
		}
	}
}

func (leadership *leadership) releaseSuccessor() {
	peer, index := leadership.firstSuccessor, leadership.successorIndex
	if peer == nil {
		return
	}
	lastIndex := len(peer.succeededLeaders) - 1
	moved := peer.succeededLeaders[lastIndex]
	peer.succeededLeaders[index], moved.successorIndex = moved, index
	peer.succeededLeaders, leadership.firstSuccessor = slices.Delete(peer.succeededLeaders, lastIndex, lastIndex+1), nil
}

// balanceSuccessors evens out the shares of the neighbors of a leadership that has ended.
func (leadership *leadership) balanceSuccessors() {
	for _, follower := range leadership.followers {
		peer := follower.peer
		for offset := range uint64(min(len(peer.succeededLeaders), maxRebalancedLeaderCount)) {
			other := peer.succeededLeaders[(uint64(leadership.replica.shardID)+offset)%uint64(len(peer.succeededLeaders))]
			other.rankSuccessors()
			if other.firstSuccessor != peer {
				return
			}
		}
	}
}
