package service

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// missedReportCount is the number of report intervals without a report after which a node is unreachable.
const missedReportCount = 4

// GetReportInterval keeps the service at or below 500 periodic reports per second.
func GetReportInterval(nodeCount int) time.Duration {
	return max(time.Second, time.Duration(nodeCount)*2*time.Millisecond)
}

// nodeState is what the service knows of a node from its latest report.
type nodeState struct {
	// summary is nil before the first report.
	summary                       *directorypb.NodeSummary
	erasure                       *directorypb.ErasureReport
	watermarks, evidentWatermarks *directorypb.Watermarks
	// boundsErasedThrough is that of the last report.
	boundsErasedThrough uint64
	// firstRound is above every round that an earlier process of the node has learned.
	firstRound uint64
	// reportTime is, before the first report, when the service learned of the node.
	reportTime time.Duration
	// earlierSilence is, before the first report, for how long the node had been unreachable at reportTime.
	earlierSilence time.Duration
	// sentSequence is the last record of the latest complete feed.
	sentSequence uint64
	// recordSequence is the last record that the node had when it made the report.
	recordSequence uint64
	addressCheck   addressCheck
	faults         faultPeriod
}

// isOutdated reports whether the process that made report has made a later one, which the service has seen. The
// watermarks of such a report are no sign of a restored disk. Those of another process may be.
// Only a process that was restored with its memory still waits for the answer to such a report.
func (state *nodeState) isOutdated(report *directorypb.Report) bool {
	return state.erasure != nil && report.Summary.BootId == state.summary.BootId && cmp.Or(
		cmp.Compare(report.Erasure.GetServiceId(), state.erasure.ServiceId), cmp.Compare(report.Erasure.GetEpoch(), state.erasure.Epoch)) < 0
}

func (service *Service) getReportTimeout() time.Duration {
	return missedReportCount * GetReportInterval(len(service.catalog.GetNodeIDs()))
}

// getSummary returns nil if node is unreachable.
func (service *Service) getSummary(node identity.NodeID) *directorypb.NodeSummary {
	state := service.nodes[node]
	if state == nil || service.options.Loop.GetMonotonicTime()-state.reportTime > service.getReportTimeout() {
		return nil
	}
	return state.summary
}

// hasAllReports reports whether a node without a summary is unreachable, and not merely late.
func (service *Service) hasAllReports() bool {
	if service.options.Loop.GetMonotonicTime()-service.startTime > service.getReportTimeout() {
		return true
	}
	for _, node := range service.catalog.GetNodeIDs() {
		if service.nodes[node].summary == nil && !catalog.IsRemoved(service.catalog.GetNode(node)) {
			return false
		}
	}
	return true
}

func (service *Service) handleReport(report *directorypb.Report, respond func(*directorypb.ServiceResponse)) {
	id := identity.NodeID(report.Summary.GetNodeId())
	node := service.catalog.GetNode(id)
	if node == nil {
		respond(&directorypb.ServiceResponse{Error: newUnavailableError("node %d is not registered", id)})
		return
	}
	service.options.Stats.ServedReportCount++
	state := service.nodes[id]
	if state.isOutdated(report) {
		respond(&directorypb.ServiceResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "node %d has sent a later report", id)})
		return
	}
	service.observeFaults(state, report.Summary)
	if report.Summary.IsDiskFull && !state.summary.GetIsDiskFull() { // A copy to the node must end before it makes a voter.
		service.mover.nextPlanTime = 0
	}
	state.summary, state.erasure, state.reportTime = report.Summary, report.Erasure, service.options.Loop.GetMonotonicTime()
	if report.Erasure.GetServiceId() != service.id {
		state.erasure = nil
	}
	state.recordSequence = report.RecordSequence
	service.checkAddress(id, report.Address)
	if node.Address != report.Address || node.Zone != report.Zone || node.MaxVersion != report.MaxVersion ||
		!proto.Equal(node.Retention, report.Retention) {
		service.update(func(transaction *transaction) {
			node := transaction.editNode(id)
			node.Address, node.Zone, node.MaxVersion, node.Retention = report.Address, report.Zone, report.MaxVersion, report.Retention
		})
	}
	for _, hint := range report.Hints {
		service.addHint(hint)
	}
	for _, usage := range report.Usages {
		service.usages[identity.ShardID(usage.ShardId)] = usage
	}
	if len(report.Descriptors) > 0 {
		service.update(func(transaction *transaction) {
			for _, descriptor := range report.Descriptors {
				transaction.putDescriptor(descriptor)
			}
		})
	}
	service.observeBoundErasure(report)
	service.observeWatermarks(report, func(redirect *directorypb.ServiceResponse) {
		if redirect != nil {
			respond(redirect)
		} else {
			service.queueFeed(report, respond)
		}
	})
}

// computeClusterLoad divides the load of all nodes among those that can take it.
func (service *Service) computeClusterLoad() {
	if !service.hasAllReports() {
		return
	}
	load, diskCount := &directorypb.ClusterLoad{}, uint64(0)
	for _, node := range service.catalog.GetNodeIDs() {
		summary := service.getSummary(node)
		load.MeanLeaderCount += float64(summary.GetLeaderCount())
		load.MeanRequestRate += summary.GetRequestRate()
		load.MeanBytes += float64(summary.GetBytes())
		load.MeanCapacity += float64(summary.GetLeaderCapacity())
		if load.MeanDiskBytes += summary.GetDiskTotalBytes(); summary.GetDiskTotalBytes() > 0 {
			diskCount++
		}
		if summary.GetCanLead() {
			load.NodeCount++
		}
	}
	divisor := float64(max(load.NodeCount, 1))
	load.MeanLeaderCount, load.MeanRequestRate, load.MeanBytes = load.MeanLeaderCount/divisor, load.MeanRequestRate/divisor, load.MeanBytes/divisor
	load.MeanCapacity /= divisor
	load.MeanDiskBytes /= max(diskCount, 1)
	service.clusterLoad = load
}

func (service *Service) listSummaries() *directorypb.ServiceResponse {
	if !service.hasAllReports() {
		return &directorypb.ServiceResponse{Error: newUnavailableError("the directory's leader is new, and not every node has reported")}
	}
	response := &directorypb.ServiceResponse{}
	for _, node := range service.catalog.GetNodeIDs() {
		if summary := service.getSummary(node); summary != nil && service.nodes[node].addressCheck.failure == "" {
			response.Summaries = append(response.Summaries, summary)
		}
	}
	return response
}

func (service *Service) listUsages(respond func(*directorypb.ServiceResponse)) {
	response := &directorypb.ServiceResponse{}
	service.visitShardsInSteps(func(descriptor *pb.ShardDescriptor) {
		if usage := service.usages[descriptor.GetShardID()]; usage != nil {
			response.Usages = append(response.Usages, usage)
		}
	}, func() { respond(response) })
}

// FindSilentNodes returns the nodes whose report is overdue.
func (service *Service) FindSilentNodes() map[identity.NodeID]bool {
	isSilent, oldestReportTime := map[identity.NodeID]bool{}, service.options.Loop.GetMonotonicTime()-service.getReportTimeout()
	for id, state := range service.nodes {
		if state.reportTime < oldestReportTime {
			isSilent[id] = true
		}
	}
	return isSilent
}

// GetReportedErasureRound returns the round in the last accepted report of node, which is registered.
func (service *Service) GetReportedErasureRound(node identity.NodeID) uint64 {
	return service.nodes[node].erasure.GetEpoch()
}
