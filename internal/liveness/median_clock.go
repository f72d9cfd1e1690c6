package liveness

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
)

// maxWrongClockCount is the largest minority of a shard's voters.
const maxWrongClockCount = 2

// findMedianClock returns the median of the sorted wallTimes, which are the known clocks of nodeCount nodes and
// include ownTime. It fails while a minority of at most maxWrongCount nodes could have determined the result,
// because a timestamp that was issued too far ahead cannot be taken back.
func findMedianClock(wallTimes []hlc.Timestamp, ownTime hlc.Timestamp, nodeCount, maxWrongCount int, maxOffset time.Duration) (hlc.Timestamp, bool) {
	median := min(max(ownTime, wallTimes[(len(wallTimes)-1)/2]), wallTimes[len(wallTimes)/2])
	wrongCount := min(maxWrongCount, (nodeCount-1)/2)
	if len(wallTimes) > 2*wrongCount {
		return median, true
	}
	// Of more agreeing clocks than may be wrong, one is right. Two right clocks may be off in opposite directions.
	for _, candidate := range [...]hlc.Timestamp{median, wallTimes[(len(wallTimes)-1)/2], wallTimes[len(wallTimes)/2]} {
		agreeingCount := 0
		for _, wallTime := range wallTimes {
			if time.Duration(wallTime-candidate).Abs() <= 2*maxOffset {
				agreeingCount++
			}
		}
		if agreeingCount > min(maxWrongCount, nodeCount/2) {
			return candidate, true
		}
	}
	return 0, false
}

// listClockPeers returns the peers whose clocks count besides the node's own, and how many of all those clocks may be wrong.
func (monitor *Monitor) listClockPeers() (_ []*peer, maxWrongCount int) {
	maxWrongCount = cmp.Or(monitor.options.ReplicationFactor/2, maxWrongClockCount)
	peers := monitor.listMachinePeers()
	if len(peers) < 2 || len(peers) == len(monitor.sortedPeers) { // Neither of two machines can outvote the other, but its nodes can.
		return monitor.sortedPeers, maxWrongCount
	}
	// Half of the machines can hold a quorum, which needs a reference.
	return peers, min(maxWrongCount, len(peers)/2)
}

// listMachinePeers returns one peer for each machine other than the node's own. It prefers one whose clock is known, and then a live one.
func (monitor *Monitor) listMachinePeers() (peers []*peer) {
	getMachine := monitor.options.GetMachine
	if getMachine == nil {
		return monitor.sortedPeers
	}
	ownMachine, indexes := getMachine(monitor.options.NodeID), map[string]int{}
	for _, state := range monitor.sortedPeers {
		machine := getMachine(state.node)
		switch index, isListed := indexes[machine]; {
		case machine == "" || machine != ownMachine && !isListed:
			indexes[machine], peers = len(peers), append(peers, state)
		case machine != ownMachine && state.getClockRank() > peers[index].getClockRank():
			peers[index] = state
		}
	}
	return peers
}

func (state *peer) getClockRank() (rank int) {
	if state.wallOrigin != 0 {
		rank = 2
	}
	if state.isLive {
		rank++
	}
	return rank
}
