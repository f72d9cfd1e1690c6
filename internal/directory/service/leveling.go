package service

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

// Watermarks that differ within a merged shard store its former bound, which may be purged. Leveling gives the whole shard the lowest of
// them. The receipts then store which purges were erased, and ClusterRecord.LeveledSpans keeps the highest, which reveals an old disk.
// See journal/stored-receipt-states.md.

// maxLeveledBytes bounds ClusterRecord.LeveledSpans. Each leaves once the erasure has caught up.
const maxLeveledBytes = 128 << 10

// levelWatermarks levels the spans that it can. The caller repeats the request for the others.
func (service *Service) levelWatermarks(transaction *transaction, request *directorypb.LevelWatermarks) *pb.Error {
	for _, requested := range request.Spans {
		cluster, span := transaction.getCluster(), requested.GetKeySpan()
		recorded, reached := cluster.GetWatermarkMap(), cluster.GetReachedMap()
		lowest, highest := recorded.GetLowestIn(span), reached.GetHighestIn(span)
		hasUnstoredState := request.Confirmed.ToMap().IsBelow(watermark.ComputeMin(recorded, watermark.Map{Base: highest}))
		if hasUnstoredState || service.mayReportBelow(span, lowest, highest) {
			continue
		}
		leveled := new(directorypb.ClusterRecord)
		leveled.SetWatermarkMaps(recorded.LowerSpan(span, lowest), reached.RaiseSpan(span, highest))
		if (&directorypb.Watermarks{Lagging: leveled.LeveledSpans}).SizeVT() <= maxLeveledBytes {
			transaction.editCluster().SetWatermarkMaps(leveled.GetWatermarkMap(), leveled.GetReachedMap())
		}
	}
	return nil
}

// mayReportBelow reports whether a node's own disk could count as regressed if span had reached highest. All have reached lowest.
func (service *Service) mayReportBelow(span keyspan.Span, lowest, highest hlc.Timestamp) bool {
	for _, node := range service.catalog.ListNodes() {
		id := identity.NodeID(node.Id)
		isExempt := node.IsErased || node.AbsenceWatermark != 0 && hlc.Timestamp(node.AbsenceWatermark) <= lowest // See correctForAbsence.
		if !isExempt && (service.getSummary(id) == nil || service.nodes[id].watermarks.ToMap().GetLowestIn(span) < highest) {
			return true
		}
	}
	return false
}
