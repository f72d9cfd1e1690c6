package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/zone"
)

// recoveryDivisor is the ratio of the repair delay to the time without a fault that ends a node's faultPeriod.
const recoveryDivisor = 2

// faultPeriod is a node's latest series of reports in which it was degraded or newly restarted without a drain.
type faultPeriod struct {
	// lastTime is that of the latest report, and firstTime precedes it by the faulty time less the healthy time.
	// endTime is when the series ends unless another report follows.
	firstTime, lastTime, endTime time.Duration
	hasRestarted                 bool
	// storedTime is the lastTime that the node's record holds.
	storedTime time.Duration
}

// observeFaults runs before summary replaces the node's previous one.
func (service *Service) observeFaults(state *nodeState, summary *directorypb.NodeSummary) {
	hasRestarted := state.summary != nil && state.summary.BootId != summary.BootId && !state.summary.IsDraining
	if !hasRestarted && !summary.IsDegraded {
		return
	}
	faults, now := &state.faults, service.options.Loop.GetMonotonicTime()
	if now >= faults.endTime {
		*faults = faultPeriod{firstTime: now}
	} else if !hasRestarted && state.summary != nil && !state.summary.IsDegraded { // The healthy time since lastTime shortens the period.
		faults.firstTime = min(now, faults.firstTime+2*(now-faults.lastTime))
	}
	faults.lastTime, faults.hasRestarted = now, faults.hasRestarted || hasRestarted
	faults.endTime = now + service.getRecoveryDuration()
}

func (service *Service) getRecoveryDuration() time.Duration {
	return max(liveness.Probation, service.options.RepairDelay/recoveryDivisor)
}

// getSilence returns the time since the node's last report to any service.
func (state *nodeState) getSilence(now time.Duration) time.Duration {
	if state.summary != nil {
		return now - state.reportTime
	}
	return now - state.reportTime + state.earlierSilence
}

// needsReplacement reports whether a node has been unreachable, degraded or restarting for the repair delay. A node
// that has lost its copysets does not get another delay from a new service. One that still reports is replaced
// only if five healthy nodes remain.
func (service *Service) needsReplacement(id identity.NodeID, hasLostCopysets bool) bool {
	state, now, delay := service.nodes[id], service.options.Loop.GetMonotonicTime(), service.options.RepairDelay
	if service.getSummary(id) == nil && (state.getSilence(now) > delay || hasLostCopysets) {
		return true
	}
	duration := state.faults.lastTime - state.faults.firstTime
	isRecurring := hasLostCopysets && duration > 0 && now-state.faults.lastTime < liveness.Probation
	if now >= state.faults.endTime || duration <= delay && !isRecurring {
		return false
	}
	otherCount, hasHealthyNeighbor := 0, false
	for _, other := range service.catalog.GetNodeIDs() {
		record, faults := service.catalog.GetNode(other), service.nodes[other].faults
		isFaulty := now < faults.endTime && faults.lastTime > faults.firstTime
		if other != id && catalog.IsActive(record) && service.getSummary(other) != nil && !isFaulty {
			otherCount++
			hasHealthyNeighbor = hasHealthyNeighbor || zone.TrimMachine(record.Zone) == zone.TrimMachine(service.catalog.GetNode(id).Zone)
		}
	}
	// A zone whose nodes are all slow is distant, and its replicas still protect against the loss of another.
	return otherCount >= service.getReplicationFactor() && (hasHealthyNeighbor || state.faults.hasRestarted && !state.summary.IsDegraded)
}
