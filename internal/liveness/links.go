package liveness

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// linkChangeDelay is how long a link must be down to count as cut, and up to count as working. It far exceeds the
	// time between two nodes' detections of one failure or return, so a failed node does not look like a cut link.
	linkChangeDelay = 2 * time.Second
	// outageInterval separates two calls of the outage callback.
	outageInterval = time.Second
)

// links is the own node's view of its links.
type links struct {
	// unreachedNodes are the peers that were down within linkChangeDelay of the last tick.
	unreachedNodes []identity.NodeID
	outageCallback func()
	// nextOutageTime is an active time.
	nextOutageTime time.Duration
}

// SetOutageCallback sets a callback that runs every outageInterval while some peer has been down for linkChangeDelay.
func (monitor *Monitor) SetOutageCallback(callback func()) { monitor.links.outageCallback = callback }

func (monitor *Monitor) updateUnreachedNodes() {
	links, now := &monitor.links, monitor.getActiveTime()
	links.unreachedNodes = links.unreachedNodes[:0]
	for _, state := range monitor.sortedPeers {
		if !state.isLive || now-state.changeTime < linkChangeDelay {
			links.unreachedNodes = append(links.unreachedNodes, state.node)
		}
	}
}

func (monitor *Monitor) updateLinks() {
	links, now := &monitor.links, monitor.getActiveTime()
	monitor.updateUnreachedNodes()
	if links.outageCallback != nil && now >= links.nextOutageTime && slices.ContainsFunc(links.unreachedNodes, monitor.HasOutage) {
		links.nextOutageTime = now + outageInterval
		links.outageCallback()
	}
}

// HasOutage reports whether node has been down for linkChangeDelay.
func (monitor *Monitor) HasOutage(node identity.NodeID) bool {
	state := monitor.peers[node]
	return state != nil && !state.isLive && monitor.getActiveTime()-state.changeTime >= linkChangeDelay
}

// CountUnreached returns how many of members are down, or have just come up, in the last known view of node,
// which may be the own node. It counts only those that node watches.
func (monitor *Monitor) CountUnreached(node identity.NodeID, members []identity.NodeID) (count int) {
	var unreachedNodes []identity.NodeID
	if node == monitor.options.NodeID {
		unreachedNodes = monitor.links.unreachedNodes
	} else if state := monitor.peers[node]; state != nil {
		unreachedNodes = state.unreachedNodes
	}
	for _, unreached := range unreachedNodes {
		if slices.Contains(members, unreached) {
			count++
		}
	}
	return count
}
