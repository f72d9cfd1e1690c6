package admin

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

const maxListedStaleSpanCount = 10

// listBackupWarnings describes what needs an operator's attention in the backups.
func listBackupWarnings(status *pb.BackupStatus) (warnings []string) {
	if restore := status.Restore; restore != nil && restore.State < pb.RestoreState_RESTORE_STATE_COMPLETE {
		warnings = append(warnings,
			fmt.Sprintf("the cluster serves nothing until %s is restored: %s", restore.Source.GetUrl(), restore.DescribeProgress()))
	}
	switch url := status.Repository.GetUrl(); {
	case status.IsFenced:
		return append(warnings, fmt.Sprintf("another cluster has taken over %s, so this one has no backups", url))
	case status.Error != "":
		warnings = append(warnings, "the backups are delayed: "+status.Error)
	}
	staleSpans := status.ListLaggingSpans()
	for _, stale := range staleSpans[:min(len(staleSpans), maxListedStaleSpanCount)] {
		span, _ := tuple.DescribeSpan(stale.Span.GetKeySpan().Start, stale.Span.GetKeySpan().End)
		endTime := time.Unix(0, int64(stale.Timestamp)).UTC().Format(time.RFC3339)
		warnings = append(warnings, fmt.Sprintf("the backups of %s end at %s", span, endTime))
	}
	return warnings
}
