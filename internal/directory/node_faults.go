package directory

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
)

// recoveryDivisor is the ratio of the repair delay to the time without a fault that ends a node's faultPeriod.
const recoveryDivisor = 2

// faultPeriod is a node's latest series of reports in which it was degraded or newly restarted.
type faultPeriod struct {
	// firstTime and lastTime are those of the reports, and endTime is when the series ends unless another follows.
	firstTime, lastTime, endTime time.Duration
	hasRestarted                 bool
}

// observeFaults runs before summary replaces the node's previous one.
func (service *service) observeFaults(state *nodeState, summary *directorypb.NodeSummary) {
	hasRestarted := state.summary != nil && state.summary.BootId != summary.BootId
	if !hasRestarted && !summary.IsDegraded {
		return
	}
	faults, now := &state.faults, service.options.Loop.GetMonotonicTime()
	if now >= faults.endTime {
		*faults = faultPeriod{firstTime: now}
	}
	faults.lastTime, faults.hasRestarted = now, faults.hasRestarted || hasRestarted
	faults.endTime = now + max(liveness.Probation, service.options.Tuning.RepairDelay/recoveryDivisor)
}

// needsReplacement reports whether a node has been unreachable, degraded or restarting for the repair delay. A node
// that has lost its copysets does not get another delay from a new service.
func (service *service) needsReplacement(id identity.NodeID, hasLostCopysets bool) bool {
	state, now, delay := service.nodes[id], service.options.Loop.GetMonotonicTime(), service.options.Tuning.RepairDelay
	if service.getSummary(id) == nil && (now-state.reportTime > delay || hasLostCopysets) {
		return true
	}
	duration := state.faults.lastTime - state.faults.firstTime
	if now >= state.faults.endTime || duration <= delay && (duration == 0 || !hasLostCopysets) {
		return false
	}
	if state.faults.hasRestarted && !state.summary.IsDegraded {
		return true
	}
	// A zone whose nodes are all slow is distant, and its replicas still protect against the loss of another.
	zone := service.catalog.getNode(id).Zone
	return slices.ContainsFunc(service.catalog.nodeIDs, func(other identity.NodeID) bool {
		return other != id && service.getSummary(other).GetCanLead() && service.catalog.getNode(other).Zone == zone
	})
}
