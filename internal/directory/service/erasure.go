package service

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/erasure"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// Only a restore lowers the watermarks that the cluster has reached. A node that reports lower ones, as after its disk was
// restored, has regressed. Its record says so from before the report is answered, whatever becomes of
// the node or the service, until a round that began later shows that no node has such files.

const (
	// maxWatermarkBytes bounds the lagging spans in the cluster record, which every write replaces. The holds take up to
	// 256 KiB, and each bound of a nested hold ends one span and starts another. The rest is for shards that lag.
	maxWatermarkBytes       = 768 << 10
	maxEndedRegressionCount = 32
)

// lowerWatermarks skips a round, so that no result depends on an earlier report.
func (service *Service) lowerWatermarks(timestamp uint64, respond func(*directorypb.ServiceResponse)) {
	limit := watermark.Map{Base: hlc.Timestamp(timestamp)}
	service.erasureRound, service.roundWatermarks = service.erasureRound+2, watermark.ComputeMin(service.roundWatermarks, limit)
	service.writeErasure(func(transaction *transaction) {
		cluster := transaction.editCluster()
		cluster.SetWatermarkMaps(watermark.ComputeMin(cluster.GetWatermarkMap(), limit), watermark.ComputeMin(cluster.GetReachedMap(), limit))
	}, func(redirect *directorypb.ServiceResponse) { respond(cmp.Or(redirect, &directorypb.ServiceResponse{})) })
}

// collectErasureEvidence first confirms the leadership, so that no later service has recorded a regression.
func (service *Service) collectErasureEvidence(respond func(*directorypb.ServiceResponse)) {
	service.options.Store.ReadState(identity.DirectoryShardID, nil, func(_ *shard.State, failure *pb.Error) {
		if failure != nil || !service.isServing() {
			respond(&directorypb.ServiceResponse{Redirect: service.options.GetSeed()})
			return
		}
		evidence := &directorypb.ErasureEvidence{Cluster: directorypb.NewWatermarks(service.catalog.GetCluster().GetWatermarkMap())}
		evidence.EndedRegressions = service.catalog.GetCluster().GetEndedRegressions()
		reached, hasAllReports := service.catalog.GetCluster().GetReachedMap(), service.hasAllReports()
		if len(service.catalog.GetCluster().GetLeveledSpans()) > 0 {
			evidence.Reached = directorypb.NewWatermarks(reached)
		}
		for _, node := range service.catalog.ListNodes() {
			described := &directorypb.NodeEvidence{NodeId: node.Id, Regressed: node.RegressedWatermarks}
			switch id := identity.NodeID(node.Id); {
			case node.IsErased:
				continue
			case service.getSummary(id) != nil:
				described.Reported, described.HasRestarted = service.nodes[id].watermarks, id == service.invalidatingNode
				described.IsDiskFull = service.getSummary(id).IsDiskFull
				if node.AbsenceWatermark != 0 {
					described.Reported = directorypb.NewWatermarks(correctForAbsence(node, described.Reported.ToMap(), reached))
				}
				if evident := service.nodes[id].evidentWatermarks; evident != nil {
					described.Evident = directorypb.NewWatermarks(correctForAbsence(node, evident.ToMap(), reached))
				}
			case !hasAllReports: // It may merely be late.
				described.Reported = cmp.Or(evidence.Reached, evidence.Cluster)
			}
			evidence.Nodes = append(evidence.Nodes, described)
		}
		respond(&directorypb.ServiceResponse{
			ErasureEvidence: evidence, RecordSequence: service.catalog.GetLastSequence(),
		})
	})
}

// assumedWatermarks is the result of getAssumedWatermarks for one cluster record and round.
type assumedWatermarks struct {
	cluster *directorypb.ClusterRecord
	round   uint64
	marks   watermark.Map
}

// getAssumedWatermarks returns what no node's files may be below. Every report needs it, and it can have thousands of spans.
func (service *Service) getAssumedWatermarks() watermark.Map {
	if cluster := service.catalog.GetCluster(); service.assumed.cluster != cluster || service.assumed.round != service.erasureRound {
		service.assumed = assumedWatermarks{cluster, service.erasureRound, watermark.ComputeMax(cluster.GetReachedMap(), service.roundWatermarks)}
	}
	return service.assumed.marks
}

// observeWatermarks calls done with nil after it has durably recorded the node's regression, if any, or with a redirect.
func (service *Service) observeWatermarks(report *directorypb.Report, done func(redirect *directorypb.ServiceResponse)) {
	id, marks := identity.NodeID(report.Summary.NodeId), cmp.Or(report.EvidentWatermarks, report.Watermarks).ToMap()
	node := service.catalog.GetNode(id)
	assumed := service.getAssumedWatermarks()
	marks = correctForAbsence(node, marks, assumed)
	if node.IsErased || !catalog.IsActive(node) && service.hasNoRows(id) { // The write of IsErased may be in flight.
		assumed = watermark.MakeUnlimited()
	}
	service.nodes[id].watermarks, service.nodes[id].evidentWatermarks = report.Watermarks, report.EvidentWatermarks
	// One timestamp stands for all keys, because the record can outlast the merge of a purged shard bound.
	regressed := watermark.Map{Base: marks.GetLowestBelow(assumed)}
	isRegressed := regressed.Base != hlc.MaxTimestamp
	if isRegressed || report.Erasure == nil && !node.IsErased {
		service.skipRound(id)
	}
	if !isRegressed || node.RegressedWatermarks != nil && service.erasureWriteCount == 0 && !regressed.IsBelow(node.RegressedWatermarks.ToMap()) {
		done(nil)
		return
	}
	service.options.Logger.Warn("a node has files that are older than the reported erasure", "node", id, "erased_through", marks.GetLowest())
	service.writeErasure(func(transaction *transaction) {
		edited := transaction.editNode(id)
		if edited.RegressedWatermarks != nil {
			regressed = watermark.ComputeMin(regressed, edited.RegressedWatermarks.ToMap())
		}
		edited.IsErased, edited.RegressedWatermarks = false, directorypb.NewWatermarks(regressed)
		edited.RegressionNextNodeId = transaction.getCluster().NextNodeId
	}, done)
}

// skipRound skips a round, so that no result depends on a report that node made before now. An
// earlier process of the node, whose reports may still be in flight, may have had another disk.
func (service *Service) skipRound(node identity.NodeID) {
	service.erasureRound += 2
	service.nodes[node].firstRound, service.invalidatingNode = service.erasureRound, node
}

// hasNoRows reports whether the latest process of node that the service knows of has reported that.
func (service *Service) hasNoRows(node identity.NodeID) bool {
	state := service.nodes[node]
	return service.getSummary(node) != nil && state.watermarks.ToMap().GetLowest() == hlc.MaxTimestamp &&
		state.erasure.GetEpoch() >= max(state.firstRound, service.id)
}

// writeErasure changes records, and calls done with nil or a redirect. No round ends in the meantime,
// because the change may add a node to it.
func (service *Service) writeErasure(apply func(*transaction), done func(redirect *directorypb.ServiceResponse)) {
	service.erasureWriteCount++
	service.submit(operation{
		apply: func(transaction *transaction) *directorypb.ServiceResponse {
			apply(transaction)
			return nil
		},
		respond: func(redirect *directorypb.ServiceResponse) {
			service.erasureWriteCount--
			done(redirect)
		},
	})
}

// roundMembers are the nodes that may hold rows.
type roundMembers struct {
	// reports are those of the nodes that take part, which include regressedIDs and returnedIDs.
	reports                   []*directorypb.ErasureReport
	regressedIDs, returnedIDs []identity.NodeID
	hasOmittedNode            bool
}

func (service *Service) listRoundMembers() (members roundMembers) {
	nodes := slices.DeleteFunc(service.catalog.ListNodes(), (*directorypb.NodeRecord).GetIsErased)
	// A regressed node may have passed its files on to an absent one.
	hasRegression := slices.ContainsFunc(nodes, func(node *directorypb.NodeRecord) bool { return node.RegressedWatermarks != nil })
	for _, node := range nodes {
		id := identity.NodeID(node.Id)
		if !hasRegression && service.mayOmitFromRound(node) {
			members.hasOmittedNode = true
			continue
		}
		members.reports = append(members.reports, service.nodes[id].erasure)
		if node.RegressedWatermarks != nil {
			members.regressedIDs = append(members.regressedIDs, id)
		}
		if node.AbsenceWatermark != 0 {
			members.returnedIDs = append(members.returnedIDs, id)
		}
	}
	return members
}

func (service *Service) advanceErasure() {
	service.pollExposure()
	service.advanceBoundErasure()
	members := service.listRoundMembers()
	result, isComplete := erasure.CloseRound(service.erasureRound, members.reports)
	if !isComplete || service.erasureWriteCount > 0 {
		return
	}
	if members.hasOmittedNode {
		result = watermark.ComputeMin(result, service.absence.watermarks)
	}
	if service.catalog.IsRecoveryUnfinished(service.options.Recoveries) {
		result = watermark.Map{} // Disks that no member knows of may still be in a predecessor.
	}
	if result.Base != 0 {
		service.invalidatingNode = 0
	}
	widened := service.widenToShards(result)
	service.erasureRound, service.roundWatermarks = service.erasureRound+1, widened
	// The trimming of a recovery's plan waits for the base, which is no key's watermark if all keys lag.
	stored, recoveryTimestamp := service.catalog.GetCluster().GetWatermarkMap(), hlc.Timestamp(service.options.Recoveries.GetLastPlan().GetStartTimestamp())
	passesRecovery := recoveryTimestamp != 0 && stored.Base <= recoveryTimestamp && recoveryTimestamp < widened.Base
	if result.Base == 0 || len(members.regressedIDs) == 0 && !stored.IsBelow(widened) && !passesRecovery {
		return
	}
	service.writeErasure(func(transaction *transaction) {
		previous, reached := transaction.getCluster().GetWatermarkMap(), transaction.getCluster().GetReachedMap()
		if !result.IsBelow(reached) {
			for _, id := range members.regressedIDs {
				transaction.endRegression(transaction.editNode(id))
			}
			for _, id := range members.returnedIDs {
				transaction.editNode(id).AbsenceWatermark = 0
			}
		}
		transaction.editCluster().SetWatermarkMaps(raiseWatermarks(previous, widened), reached)
	}, func(*directorypb.ServiceResponse) {})
}

// widenToShards prepares watermarks for storage. The bounds of a lagging table are keys of rows, which may be purged.
func (service *Service) widenToShards(marks watermark.Map) watermark.Map {
	return marks.Widen(func(span keyspan.Span) keyspan.Span {
		return service.options.Routes.WidenSpan(span)
	})
}

// raiseWatermarks returns previous, raised towards result as far as maxWatermarkBytes permits.
func raiseWatermarks(previous, result watermark.Map) watermark.Map {
	for _, bound := range []watermark.Map{result, result.Coarsen()} {
		if raised := watermark.ComputeMax(previous, bound); directorypb.NewWatermarks(raised).SizeVT() <= maxWatermarkBytes {
			return raised
		}
	}
	return watermark.ComputeMax(previous, watermark.Map{Base: result.GetLowest()})
}

// endRegression clears the regression, if any, of node, which the transaction edits, and records its end.
func (transaction *transaction) endRegression(node *directorypb.NodeRecord) {
	if node.RegressedWatermarks == nil {
		return
	}
	erasedThrough := node.RegressedWatermarks.ToMap().GetLowestBelow(transaction.getCluster().GetReachedMap())
	if node.RegressedWatermarks = nil; erasedThrough != hlc.MaxTimestamp {
		cluster := transaction.editCluster()
		cluster.EndedRegressions = addEndedRegression(cluster.EndedRegressions,
			&directorypb.EndedRegression{ErasedThrough: uint64(erasedThrough), EndTimestamp: transaction.lastSequence})
	}
}

// addEndedRegression appends latest to ended, and drops the entries that it supersedes. Beyond
// maxEndedRegressionCount the oldest two are merged, which only makes times of erasure later.
func addEndedRegression(ended []*directorypb.EndedRegression, latest *directorypb.EndedRegression) []*directorypb.EndedRegression {
	ended = slices.DeleteFunc(ended, func(earlier *directorypb.EndedRegression) bool { return earlier.ErasedThrough >= latest.ErasedThrough })
	if ended = append(ended, latest); len(ended) > maxEndedRegressionCount {
		ended[1].ErasedThrough, ended = ended[0].ErasedThrough, ended[1:]
	}
	return ended
}

// forgetReplacedDisks ends the regression of a node that ran after its disk was declared destroyed, once a
// new node has joined at its address after that run. That is the remedy that the node prints as it stops.
func (service *Service) forgetReplacedDisks() {
	nodes := service.catalog.ListNodes()
	for index, node := range nodes {
		isReplacement := func(later *directorypb.NodeRecord) bool {
			// A record from the plan of a recovery has no token, and its ID does not show when the node joined.
			return later.Token != "" && later.Address == node.Address && later.Id >= node.RegressionNextNodeId
		}
		if node.State == pb.NodeState_NODE_STATE_DESTROYED && !node.IsErased && slices.ContainsFunc(nodes[index+1:], isReplacement) {
			service.update(func(transaction *transaction) {
				if id := identity.NodeID(node.Id); transaction.getNode(id).RegressionNextNodeId == node.RegressionNextNodeId {
					edited := transaction.editNode(id)
					edited.IsErased = true
					transaction.endRegression(edited)
				}
			})
		}
	}
}
