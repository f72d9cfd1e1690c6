package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

// rankSuccessors orders the followers for the election after a failure. The neighbors come first, because the others
// may lack entries. The first is the one that is first in fewer of this node's shards, which spreads their load.
func (leadership *leadership) rankSuccessors() {
	replica := leadership.replica
	leaders := replica.host.leadersBySuccessor
	leadership.releaseSuccessor()
	getClass := func(follower *follower) int {
		switch {
		case follower.Sets == raft.Learner:
			return math.MaxInt
		case !follower.isNeighbor:
			return math.MaxInt - 1
		}
		return len(leaders[follower.ID.GetNode()])
	}
	for rank, follower := range slices.SortedStableFunc(slices.Values(leadership.followers), func(left, right *follower) int {
		return cmp.Or(cmp.Compare(getClass(left), getClass(right)), cmp.Compare(left.rank, right.rank))
	}) {
		if follower.rank != rank {
			follower.rank, follower.needsHeartbeat = rank, true
			replica.requestTick()
		}
		if node := follower.ID.GetNode(); rank == 0 {
			leadership.firstSuccessor, leaders[node] = node, append(leaders[node], replica)
		}
	}
}

func (leadership *leadership) releaseSuccessor() {
	if node, leaders := leadership.firstSuccessor, leadership.replica.host.leadersBySuccessor; node != 0 {
		leaders[node] = slices.DeleteFunc(leaders[node], func(leader *Replica) bool { return leader == leadership.replica })
		leadership.firstSuccessor = 0
	}
}

// balanceSuccessors evens out the shares of the neighbors of a leadership that has ended.
func (host *Host) balanceSuccessors(ended *leadership) {
	for _, follower := range ended.followers {
		node := follower.ID.GetNode()
		for _, leader := range slices.Clone(host.leadersBySuccessor[node]) {
			if leader.leadership.rankSuccessors(); leader.leadership.firstSuccessor != node {
				return
			}
		}
	}
}
