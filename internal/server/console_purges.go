package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// consolePurgeTimeout keeps the page current while the directory, which holds the receipts, is down.
const consolePurgeTimeout = time.Second

type consolePurge struct {
	ID                     string `json:"id"`
	Name                   string `json:"name"`
	Spans                  string `json:"spans"`
	CommitUnixMilliseconds int64  `json:"commit_time"`
	IsErased               bool   `json:"is_erased"`
	// DeadlineFraction is the part of the time from the commit to the erasure deadline that has passed.
	DeadlineFraction float64 `json:"deadline_fraction"`
	// Delay summarizes DelayDetails.
	Delay        string `json:"delay"`
	DelayDetails string `json:"delay_details"`
}

func (server *Server) listConsolePurges(ctx context.Context) (rows []consolePurge, err error) {
	ctx, cancel := context.WithTimeout(ctx, consolePurgeTimeout)
	defer cancel()
	purges, err := server.listRecentPurges(ctx, consoleRowCount)
	if err != nil {
		return nil, err
	}
	for _, purge := range purges {
		const maxSpanCount = 3
		var spans, delays, details []string
		for _, span := range purge.Spans[:min(len(purge.Spans), maxSpanCount)] {
			spans = append(spans, describeSpan(span.GetKeySpan()))
		}
		if len(purge.Spans) > maxSpanCount {
			spans = append(spans, fmt.Sprintf("and %d more", len(purge.Spans)-maxSpanCount))
		}
		for _, delay := range purge.Delays {
			delays, details = append(delays, summarizeDelay(delay)), append(details, delay.Message)
		}
		commitTime := hlc.Timestamp(purge.CommitTimestamp).ToTime()
		rows = append(rows, consolePurge{ID: purge.Id, Name: purge.Name, Spans: strings.Join(spans, "\n"),
			CommitUnixMilliseconds: commitTime.UnixMilli(), IsErased: purge.State == pb.PurgeState_PURGE_STATE_ERASED,
			DeadlineFraction: float64(time.Since(commitTime)) / float64(purge.ErasureDeadline-purge.CommitTimestamp),
			Delay:            "waits for " + strings.Join(delays, ", "), DelayDetails: strings.Join(details, "\n")})
	}
	return rows, nil
}

func summarizeDelay(delay *pb.ErasureDelay) string {
	switch delay.Reason {
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_HISTORY:
		return "history expiry"
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_GC_HOLD:
		return fmt.Sprintf("the hold %q", delay.HoldName)
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNREACHABLE_NODE:
		return formatNodes(delay.NodeIds)
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_COMPACTION, pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK:
		return "compaction"
	}
	return "confirmation"
}
