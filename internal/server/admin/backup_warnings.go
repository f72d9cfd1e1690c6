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
	case url == "" && status.Restore.GetState() == pb.RestoreState_RESTORE_STATE_COMPLETE && !status.Restore.TakeOver:
		return append(warnings, fmt.Sprintf("the cluster has no backups, and its purges do not apply to %s, from which it was restored",
			status.Restore.Source.GetUrl()))
	case status.IsFenced && status.Error != "":
		return append(warnings, fmt.Sprintf("another cluster has taken over %s, so this one has no backups: %s", url, status.Error))
	case status.IsFenced:
		return append(warnings, fmt.Sprintf("another cluster has taken over %s, so this one has no backups", url))
	case status.Error != "":
		warnings = append(warnings, "the backups are delayed: "+status.Error)
	}
	if periods := status.Repository.GetPeriods(); len(periods) > 0 && periods[len(periods)-1].WriterClusterId != status.Repository.WriterClusterId {
		warnings = append(warnings, "the backups have only a previous cluster's rows until every shard has a new base")
	}
	staleSpans := status.ListLaggingSpans()
	for _, stale := range staleSpans[:min(len(staleSpans), maxListedStaleSpanCount)] {
		span, _ := tuple.DescribeSpan(stale.Span.GetKeySpan().Start, stale.Span.GetKeySpan().End)
		endTime := time.Unix(0, int64(stale.Timestamp)).UTC().Format(time.RFC3339)
		warnings = append(warnings, fmt.Sprintf("the backups of %s end at %s", span, endTime))
	}
	return warnings
}
