package flow

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

// maxLeaderSilence exceeds the interval of the batches. A node that has been silent for longer is not expected to send one.
const maxLeaderSilence = 20 * time.Millisecond

// RecentLeaders lists the nodes that use this one as a prompt follower. The zero value is empty. Times are monotonic.
type RecentLeaders struct{ leaders []recentLeader }

type recentLeader struct {
	node        identity.NodeID
	requestTime time.Duration
}

// RecordRequest follows each confirmation request and prompt append of node.
func (recent *RecentLeaders) RecordRequest(node identity.NodeID, now time.Duration) {
	for index := range recent.leaders {
		if leader := &recent.leaders[index]; leader.node == node {
			leader.requestTime = now
			return
		}
	}
	recent.leaders = slices.DeleteFunc(recent.leaders, func(leader recentLeader) bool { return now-leader.requestTime > maxLeaderSilence })
	recent.leaders = append(recent.leaders, recentLeader{node, now})
}

// HasDueLeader reports whether a recent leader has sent no request for minSilence.
func (recent *RecentLeaders) HasDueLeader(now, minSilence time.Duration) bool {
	return slices.ContainsFunc(recent.leaders, func(leader recentLeader) bool {
		silence := now - leader.requestTime
		return minSilence <= silence && silence <= maxLeaderSilence
	})
}
