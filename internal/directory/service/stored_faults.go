package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A node's record holds the start of its faults, so that the repair delay outlasts a service. The difference
// between two leaders' clocks can only shift the start of a repair.

// faultWriteDivisor is the ratio of the repair delay to the interval between two writes of a lasting faultPeriod.
const faultWriteDivisor = 8

// newNodeState continues the faults that earlier services have stored in record.
func (service *Service) newNodeState(record *directorypb.NodeRecord) *nodeState {
	now, physicalTime := service.options.Loop.GetMonotonicTime(), service.options.Clock.GetPhysicalTime()
	getAge := func(timestamp uint64) time.Duration { return max(0, time.Duration(uint64(physicalTime)-timestamp)) }
	state := &nodeState{reportTime: now}
	if record.UnreachableTimestamp != 0 {
		state.earlierSilence = getAge(record.UnreachableTimestamp)
	}
	if stored := record.Faults; stored != nil {
		lastTime := now - getAge(stored.LastTimestamp)
		state.faults = faultPeriod{
			firstTime: now - getAge(stored.FirstTimestamp), lastTime: lastTime, endTime: lastTime + service.getRecoveryDuration(),
			hasRestarted: stored.HasRestarted, storedTime: lastTime,
		}
	}
	return state
}

// storeFaults updates the records of the nodes whose faults have begun, lasted or ended.
func (service *Service) storeFaults() {
	now, physicalTime := service.options.Loop.GetMonotonicTime(), service.options.Clock.GetPhysicalTime()
	getTimestamp := func(time time.Duration) uint64 { return uint64(physicalTime.Add(time - now)) }
	for _, id := range service.catalog.GetNodeIDs() {
		record, state := service.catalog.GetNode(id), service.nodes[id]
		if !catalog.IsActive(record) {
			continue
		}
		unreachableTimestamp, period, faults := record.UnreachableTimestamp, record.Faults, &state.faults
		if service.getSummary(id) != nil {
			unreachableTimestamp = 0
		} else if unreachableTimestamp == 0 && now-state.reportTime > service.getReportTimeout() {
			unreachableTimestamp = getTimestamp(state.reportTime)
		}
		if now >= faults.endTime {
			period = nil
		} else if period == nil || faults.lastTime-faults.storedTime > service.options.RepairDelay/faultWriteDivisor {
			faults.storedTime = faults.lastTime
			period = &directorypb.FaultPeriod{
				FirstTimestamp: getTimestamp(faults.firstTime), LastTimestamp: getTimestamp(faults.lastTime), HasRestarted: faults.hasRestarted,
			}
		}
		if unreachableTimestamp != record.UnreachableTimestamp || period != record.Faults {
			service.writeFaults(id, unreachableTimestamp, period)
		}
	}
}

func (service *Service) writeFaults(id identity.NodeID, unreachableTimestamp uint64, period *directorypb.FaultPeriod) {
	service.update(func(transaction *transaction) {
		if catalog.IsActive(transaction.getNode(id)) {
			node := transaction.editNode(id)
			node.UnreachableTimestamp, node.Faults = unreachableTimestamp, period
		}
	})
}
