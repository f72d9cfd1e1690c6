package service

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

// A round can make the stored watermarks change at a bound while a merge removes it. That key may be deleted, at a timestamp above
// both sides. So the shard rises only to the higher side, which removes the key from the record. A WatermarkLimit then keeps it there
// until every node has erased the replaced records.

// limitAtRemovedBounds returns result, lowered by those rules, and the removed bounds in the watermarks of cluster.
func (service *Service) limitAtRemovedBounds(cluster *directorypb.ClusterRecord, result watermark.Map) (_ watermark.Map, removedBounds [][]byte) {
	if !version.BoundWatermarks.IsEnabled(cluster.GetVersion()) {
		return result, nil
	}
	previous, limited := cluster.GetWatermarkMap(), watermark.MakeUnlimited()
	for _, span := range previous.Lagging {
		if slices.ContainsFunc(cluster.WatermarkLimits, func(limit *directorypb.WatermarkLimit) bool {
			return hlc.Timestamp(limit.Timestamp) == span.Timestamp
		}) {
			limited.Lagging = append(limited.Lagging, span)
		}
	}
	limits := []watermark.Map{result, limited}
	for _, key := range previous.ListSteps() {
		if shardSpan := service.options.Routes.FindSegment(key).Span; !bytes.Equal(shardSpan.Start, key) {
			_, higher := previous.GetSides(key)
			// A WatermarkLimit applies only below the base.
			span := watermark.Span{Span: shardSpan, Timestamp: min(higher, max(previous.Base, result.Base)-1)}
			limits, removedBounds = append(limits, watermark.Map{Base: hlc.MaxTimestamp, Lagging: []watermark.Span{span}}), append(removedBounds, key)
		}
	}
	return watermark.ComputeMin(limits...), removedBounds
}

// setWatermarks stores marks, with a WatermarkLimit for each of removedBounds that they no longer contain.
func (transaction *transaction) setWatermarks(marks watermark.Map, removedBounds [][]byte) {
	cluster := transaction.editCluster()
	cluster.SetWatermarkMap(marks)
	for _, key := range removedBounds {
		if lower, higher := marks.GetSides(key); lower == higher {
			sequence := max(transaction.lastSequence, getLastBoundTarget(cluster)+1)
			cluster.WatermarkLimits = append(cluster.WatermarkLimits, &directorypb.WatermarkLimit{Timestamp: uint64(higher), Sequence: sequence})
		}
	}
}
