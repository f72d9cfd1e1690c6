package receipt

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/watermark"
)

// maxNamedNodeCount limits the node IDs in the text of a delay.
const maxNamedNodeCount = 10

// Progress is the cluster's erasure progress at one moment. It is immutable.
type Progress struct {
	// Now is the node's time.
	Now     hlc.Timestamp
	history time.Duration
	// defaultDeadline applies to the receipts that store none.
	defaultDeadline time.Duration
	holds           []*pb.Hold
	// cluster holds watermarks that all nodes have had together. A purge between them and reached is erased if it has a confirmed row.
	cluster, reached watermark.Map
	// hasRow has the keys of the stored states that were read for the purges being described.
	hasRow               map[string]bool
	nodes                []nodeProgress
	endedRegressions     []*directorypb.EndedRegression
	recoveries           recovery.History
	isRecoveryUnfinished bool
	backups              *BackupState
	detached             []DetachedRepository
	// restoreTimestamp is the result of Backups.GetRestoreTimestamp.
	restoreTimestamp hlc.Timestamp
}

// nodeProgress describes a node that can hold rows.
type nodeProgress struct {
	id                                    uint32
	isReachable, hasRestarted, isDiskFull bool
	// reported is unlimited for an unreachable node, and regressed for one without a regression. evident omits damaged files.
	reported, evident, regressed watermark.Map
}

// GetProgress calls done with the current progress. It needs the directory's leader.
func (service *Service) GetProgress(done func(*Progress, *pb.Error)) {
	service.options.Directory.Sync(func(failure *pb.Error) { // For the holds.
		if failure != nil {
			done(nil, failure)
		} else {
			service.collectProgress(done)
		}
	})
}

func (service *Service) collectProgress(done func(*Progress, *pb.Error)) {
	options := &service.options
	options.Directory.GetErasureEvidence(func(evidence *directorypb.ErasureEvidence, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		progress := &Progress{
			Now: options.Clock.GetPhysicalTime(), cluster: evidence.Cluster.ToMap(), reached: cmp.Or(evidence.Reached, evidence.Cluster).ToMap(),
			history: options.Holds.GetRetention().History, holds: options.Holds.ListHolds(), endedRegressions: evidence.EndedRegressions,
			recoveries: options.Directory.GetRecoveries(), isRecoveryUnfinished: options.Directory.IsRecoveryUnfinished(),
			defaultDeadline: options.Holds.GetFirstErasureDeadline(), backups: service.backups.GetBackupState(),
			detached: service.backups.ListDetachedRepositories(), restoreTimestamp: service.backups.GetRestoreTimestamp(),
		}
		for _, node := range evidence.Nodes {
			progress.nodes = append(progress.nodes, nodeProgress{
				id: node.NodeId, isReachable: node.Reported != nil, hasRestarted: node.HasRestarted, isDiskFull: node.IsDiskFull,
				reported: convertLimit(node.Reported), evident: convertLimit(cmp.Or(node.Evident, node.Reported)), regressed: convertLimit(node.Regressed),
			})
		}
		done(progress, nil)
	})
}

func convertLimit(message *directorypb.Watermarks) watermark.Map {
	if message == nil {
		return watermark.MakeUnlimited()
	}
	return message.ToMap()
}

// coversPurge reports whether files with the given watermarks hold no version that purge removes.
func coversPurge(marks watermark.Map, purge *pb.Purge) bool {
	commit := hlc.Timestamp(purge.CommitTimestamp)
	return commit <= marks.Base && (len(marks.Lagging) == 0 ||
		!slices.ContainsFunc(purge.ListCoveredSpans(), func(span *pb.Span) bool { return marks.GetLowestIn(span.GetKeySpan()) < commit }))
}

// DescribeErasure sets the state, deadline and delays of purge. It keeps the state of a mark, which Catalog sets.
// It may miss a stored state, so answers to users come from Catalog.DescribeErasure.
func (progress *Progress) DescribeErasure(purge *pb.Purge) {
	commit := hlc.Timestamp(purge.CommitTimestamp)
	purge.ErasureDeadline = cmp.Or(purge.ErasureDeadline, uint64(commit.Add(progress.defaultDeadline)))
	progress.describeBackups(purge)
	if purge.State == pb.PurgeState_PURGE_STATE_UNDONE || progress.recoveries.IsPurgeUndone(purge.Id) {
		purge.State = pb.PurgeState_PURGE_STATE_UNDONE
		return
	}
	addDelay := func(reason pb.ErasureDelayReason, nodeIDs []uint32, format string, arguments ...any) {
		purge.Delays = append(purge.Delays, &pb.ErasureDelay{Reason: reason, NodeIds: nodeIDs, Message: fmt.Sprintf(format, arguments...)})
	}
	if shard := progress.recoveries.FindGivingUp(purge); shard != nil || purge.State == pb.PurgeState_PURGE_STATE_GIVEN_UP {
		subject := "a recovery"
		if purge.State = pb.PurgeState_PURGE_STATE_GIVEN_UP; shard.GetId() != 0 {
			subject += fmt.Sprintf(" of shard %d", shard.Id)
		}
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_RECOVERY, nil, "%s may have given the purge up, so its rows may be readable; repeat it", subject)
		return
	}
	purge.State = pb.PurgeState_PURGE_STATE_COMMITTED
	if progress.recoveries.MayOmitUndo(purge) {
		purge.State = pb.PurgeState_PURGE_STATE_UNDONE
		return
	}
	wasErased := coversPurge(progress.cluster, purge) || progress.hasRow[confirmedPrefix+purge.Id]
	var unreachable, compacting, restarted, full []uint32
	for _, node := range progress.nodes {
		hasRows := !wasErased && !coversPurge(node.reported, purge) || !coversPurge(node.evident, purge) || !coversPurge(node.regressed, purge)
		if !node.isReachable && (hasRows || !wasErased) {
			unreachable = append(unreachable, node.id)
		} else if hasRows {
			compacting = append(compacting, node.id)
		} else if node.hasRestarted {
			restarted = append(restarted, node.id)
		} else if node.isDiskFull {
			full = append(full, node.id)
		}
	}
	if wasErased {
		restored := slices.Sorted(slices.Values(slices.Concat(unreachable, compacting)))
		if len(restored) == 0 {
			purge.State = pb.PurgeState_PURGE_STATE_ERASED
			return
		}
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, restored,
			"the rows were erased, but older files have reappeared on %s, and their rewrite is not confirmed yet", formatNodes(restored))
	} else {
		purge.Delays = progress.listReadDelays(purge)
		if progress.isRecoveryUnfinished {
			addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNFINISHED_RECOVERY, nil,
				"disks that a recovery left behind may hold the rows; wipe them, and run 'tidemark recover finish'")
		}
	}
	hasCause := len(purge.Delays) > 0
	if len(unreachable) > 0 {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNREACHABLE_NODE, unreachable,
			"no report from %s; restart each, or declare its disk destroyed", formatNodes(unreachable))
	}
	if len(compacting) > 0 && !hasCause {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_COMPACTION, compacting, "files on %s have not been rewritten yet", formatNodes(compacting))
	}
	switch {
	case len(purge.Delays) > 0:
	case len(restarted) > 0:
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION, restarted,
			"every node has finished, but a restart of %s has delayed the confirmation; fix a node that keeps restarting", formatNodes(restarted))
	case len(full) > 0:
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION, full,
			"every node has finished, but a shard bound inside the purge must also be merged away; if this lasts, free disk space on %s", formatNodes(full))
	default:
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION, nil,
			"every node has finished, and the directory is confirming that; a shard bound inside the purge must also be merged away and erased")
	}
}

// listReadDelays returns the reasons why reads at earlier timestamps can still see the rows of purge.
func (progress *Progress) listReadDelays(purge *pb.Purge) (delays []*pb.ErasureDelay) {
	if end := hlc.Timestamp(purge.CommitTimestamp).Add(progress.history); progress.Now < end {
		delays = append(delays, &pb.ErasureDelay{
			Reason:  pb.ErasureDelayReason_ERASURE_DELAY_REASON_HISTORY,
			Message: fmt.Sprintf("reads at earlier timestamps can see the rows until %s (--history %s)", formatTime(end), progress.history),
		})
	}
	for _, hold := range progress.holds {
		if hold.Timestamp >= purge.CommitTimestamp || !purge.OverlapsSpan(hold.Span.GetKeySpan()) {
			continue
		}
		message := fmt.Sprintf("the hold %q keeps the rows readable until it is released", hold.Name)
		if hold.UndoId != "" {
			message += " by the end of its undo; see 'tidemark undo list'"
		} else if hold.ExpirationTimestamp != 0 {
			message += " or expires at " + formatTime(hlc.Timestamp(hold.ExpirationTimestamp))
		}
		delays = append(delays, &pb.ErasureDelay{Reason: pb.ErasureDelayReason_ERASURE_DELAY_REASON_GC_HOLD, Message: message, HoldName: hold.Name})
	}
	return delays
}

// RedactOtherHolds removes from the delays of purge the name of each hold that overlaps none of its remaining spans and keys.
func (progress *Progress) RedactOtherHolds(purge *pb.Purge) {
	for _, delay := range purge.Delays {
		isVisible := func(hold *pb.Hold) bool {
			return hold.Name == delay.HoldName && purge.OverlapsSpan(hold.Span.GetKeySpan())
		}
		if delay.HoldName != "" && !slices.ContainsFunc(progress.holds, isVisible) {
			delay.HoldName, delay.Message = "", "a hold keeps other keys of the purge readable"
		}
	}
}

// GetUnheldWatermark returns the cluster's lowest watermark, except in the spans that a legal hold keeps from
// rising further, or zero if it is unknown.
func (service *Service) GetUnheldWatermark() hlc.Timestamp {
	marks, limits := service.options.Directory.GetWatermarks(), watermark.NewBuilder(hlc.MaxTimestamp)
	for _, hold := range service.options.Holds.ListHolds() {
		if hold.ExpirationTimestamp == 0 {
			limits.AddSpan(hold.Span.GetKeySpan(), hlc.Timestamp(hold.Timestamp))
		}
	}
	return min(marks.Base, marks.GetLowestBelow(limits.BuildMap()))
}

func formatTime(timestamp hlc.Timestamp) string { return timestamp.ToTime().Format(time.RFC3339) }

func formatNodes(nodeIDs []uint32) string {
	if len(nodeIDs) == 1 {
		return fmt.Sprintf("node %d", nodeIDs[0])
	}
	text := fmt.Sprintf("nodes %d", nodeIDs[0])
	for _, nodeID := range nodeIDs[1:min(len(nodeIDs), maxNamedNodeCount)] {
		text += fmt.Sprintf(", %d", nodeID)
	}
	if len(nodeIDs) > maxNamedNodeCount {
		text += fmt.Sprintf(" and %d more", len(nodeIDs)-maxNamedNodeCount)
	}
	return text
}
