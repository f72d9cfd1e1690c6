package purge

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
)

// maxNamedNodeCount limits the node IDs in the text of a delay.
const maxNamedNodeCount = 10

// Progress is the cluster's erasure progress at one moment. It is immutable.
type Progress struct {
	// Now is the node's time.
	Now hlc.Timestamp
	// ErasedThrough is the cluster's watermark.
	ErasedThrough            hlc.Timestamp
	History, ErasureDeadline time.Duration
	Holds                    []*pb.GCHold
	Nodes                    []directory.NodeStatus
}

// GetProgress calls done with the current progress.
func (service *Service) GetProgress(done func(*Progress)) {
	options := &service.options
	options.Directory.ListNodeStatuses(func(nodes []directory.NodeStatus) {
		done(&Progress{
			Now: options.Clock.GetPhysicalTime(), ErasedThrough: options.Directory.GetErasedThrough(),
			History: options.History, ErasureDeadline: options.ErasureDeadline, Holds: service.GetSettings().Holds, Nodes: nodes,
		})
	})
}

// DescribeErasure sets the state, deadline and delays of purge.
func (progress *Progress) DescribeErasure(purge *pb.Purge) {
	commit := hlc.Timestamp(purge.CommitTimestamp)
	purge.ErasureDeadline = uint64(commit.Add(progress.ErasureDeadline))
	purge.State = pb.PurgeState_PURGE_STATE_COMMITTED
	addDelay := func(reason pb.ErasureDelayReason, nodeIDs []uint32, format string, arguments ...any) {
		purge.Delays = append(purge.Delays, &pb.ErasureDelay{Reason: reason, NodeIds: nodeIDs, Message: fmt.Sprintf(format, arguments...)})
	}
	var unreachable, compacting []uint32
	for _, node := range directory.FindErasureDelays(progress.Nodes, commit) {
		if node.Summary == nil {
			unreachable = append(unreachable, node.Record.Id)
		} else {
			compacting = append(compacting, node.Record.Id)
		}
	}
	if commit <= progress.ErasedThrough {
		if len(compacting) > 0 {
			addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, compacting,
				"the rows were erased, but older files have reappeared on %s, and are being rewritten", formatNodes(compacting))
		} else {
			purge.State = pb.PurgeState_PURGE_STATE_ERASED
		}
		return
	}
	if historyEnd := commit.Add(progress.History); progress.Now < historyEnd {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_HISTORY, nil,
			"reads at earlier timestamps can see the rows until %s (--history %s)", formatTime(historyEnd), progress.History)
	}
	for _, hold := range progress.Holds {
		if hlc.Timestamp(hold.Timestamp) < commit {
			addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_GC_HOLD, nil,
				"the GC hold %q keeps the rows readable until it is released or expires at %s", hold.Id, formatTime(hlc.Timestamp(hold.ExpirationTimestamp)))
		}
	}
	isReadable := len(purge.Delays) > 0
	if len(unreachable) > 0 {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNREACHABLE_NODE, unreachable,
			"no report from %s; restart each, or declare its disk destroyed", formatNodes(unreachable))
	}
	if len(compacting) > 0 && !isReadable {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_COMPACTION, compacting, "files on %s have not been rewritten yet", formatNodes(compacting))
	}
	if len(purge.Delays) == 0 {
		addDelay(pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION, nil, "every node has finished, and the directory is confirming that")
	}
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
