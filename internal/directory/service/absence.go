package service

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/erasure"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// absencePollsPerDeadline sets how often the leaders are asked while a node is absent.
	absencePollsPerDeadline = 200
	absencePollTimeout      = 2 * time.Second
)

// absenceState lets erasure rounds end without the nodes that do not report.
type absenceState struct {
	// watermarks hold for the files of nodeIDs, which are sorted.
	nodeIDs      []identity.NodeID
	watermarks   watermark.Map
	isPolling    bool
	nextPollTime time.Duration
}

// isAbsent reports whether node may hold rows and does not report. Nothing is known of the files of a regressed node.
func (service *Service) isAbsent(node *directorypb.NodeRecord) bool {
	return !node.IsErased && node.RegressedWatermarks == nil && service.getSummary(identity.NodeID(node.Id)) == nil
}

// mayOmitFromRound reports whether absence.watermarks can replace the report of node.
func (service *Service) mayOmitFromRound(node *directorypb.NodeRecord) bool {
	_, isCovered := slices.BinarySearch(service.absence.nodeIDs, identity.NodeID(node.Id))
	return isCovered && node.AbsenceWatermark != 0 && service.isAbsent(node)
}

// pollExposure renews service.absence if that is due, and some data shard has no replica on an absent node.
func (service *Service) pollExposure() {
	state, now := &service.absence, service.options.Loop.GetMonotonicTime()
	if state.isPolling || now < state.nextPollTime || !service.hasAllReports() {
		return
	}
	var absences []*directorypb.Absence
	var absentIDs, reportingIDs []identity.NodeID
	base := max(uint64(service.catalog.GetCluster().GetWatermarkMap().Base), 1)
	for _, node := range service.catalog.ListNodes() {
		if id := identity.NodeID(node.Id); service.isAbsent(node) {
			absentIDs = append(absentIDs, id)
			absences = append(absences, &directorypb.Absence{NodeId: node.Id, Watermark: cmp.Or(node.AbsenceWatermark, base)})
		} else if service.getSummary(id).GetReplicaCount() > 0 {
			reportingIDs = append(reportingIDs, id)
		}
	}
	if len(absences) == 0 || len(reportingIDs) == 0 {
		return
	}
	deadline := time.Duration(service.catalog.GetNode(service.options.NodeID).GetRetention().GetErasureDeadlineNanoseconds())
	state.nextPollTime = now + max(time.Second, deadline/absencePollsPerDeadline)
	state.isPolling = true
	service.findShardWithout(absentIDs, func(isFound bool) {
		if state.isPolling = isFound; !isFound {
			return
		}
		service.collectAbsentWatermarks(reportingIDs, absences, func(marks watermark.Map) {
			state.isPolling = false
			if marks.Base != 0 && service.isServing() {
				state.nodeIDs, state.watermarks = absentIDs, marks
				service.storeAbsences(absences)
			}
		})
	})
}

// findShardWithout reports whether some data shard has no replica on sortedNodeIDs.
func (service *Service) findShardWithout(sortedNodeIDs []identity.NodeID, done func(isFound bool)) {
	isListed := func(member *pb.ReplicaDescriptor) bool {
		_, isFound := slices.BinarySearch(sortedNodeIDs, member.GetNode())
		return isFound
	}
	isFound := false
	service.visitShardsInSteps(func(descriptor *pb.ShardDescriptor) {
		isFound = isFound || !descriptor.GetShardID().IsSystem() && !slices.ContainsFunc(descriptor.Replicas, isListed)
	}, func() { done(isFound) })
}

// collectAbsentWatermarks asks each of nodeIDs once. The result is zero unless a leader of each shard answers.
func (service *Service) collectAbsentWatermarks(nodeIDs []identity.NodeID, absences []*directorypb.Absence, done func(watermark.Map)) {
	options, remainingCount := &service.options, len(nodeIDs)
	var shards []*directorypb.ShardExposure
	for _, id := range nodeIDs {
		options.CallAgent(id, &directorypb.AgentRequest{Absences: absences}, absencePollTimeout, func(response *directorypb.AgentResponse) {
			shards, remainingCount = append(shards, response.ShardExposures...), remainingCount-1
			if remainingCount > 0 {
				return
			}
			var marks watermark.Map
			env.RunTask(options.Executor, options.Loop, env.TaskInspect, func() error {
				marks = erasure.ComputeAbsentWatermarks(shards)
				return nil
			}, func(error) { done(marks) })
		})
	}
}

func (service *Service) storeAbsences(absences []*directorypb.Absence) {
	service.update(func(transaction *transaction) {
		for _, absence := range absences {
			if id := identity.NodeID(absence.NodeId); transaction.getNode(id).AbsenceWatermark == 0 {
				transaction.editNode(id).AbsenceWatermark = absence.Watermark
			}
		}
	})
}

// correctForAbsence returns the watermarks marks of node, raised to assumed if rounds have ended without it. Its log has one
// watermark for all keys, which is then behind for keys that it lacks. Only files from before its absence are a regression.
func correctForAbsence(node *directorypb.NodeRecord, marks, assumed watermark.Map) watermark.Map {
	reached := hlc.Timestamp(node.AbsenceWatermark)
	if reached == 0 || marks.Base < reached {
		return marks
	}
	older := watermark.MakeUnlimited()
	older.Lagging = slices.DeleteFunc(slices.Clone(marks.Lagging), func(span watermark.Span) bool { return span.Timestamp >= reached })
	return watermark.ComputeMin(watermark.ComputeMax(marks, assumed), older)
}
