package directory

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/erasure"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/version"
	"github.com/wilvane/tidemark/internal/watermark"
)

// GetErasureEvidence calls done with evidence that includes every regression whose report the
// service answered before the call. The node then has every record that was written before the call.
func (directory *Directory) GetErasureEvidence(done func(*directorypb.ErasureEvidence, *pb.Error)) {
	directory.callService(&directorypb.ServiceRequest{GetErasureEvidence: true}, callTimeout, func(response *directorypb.ServiceResponse) {
		directory.waitForSequence(response.RecordSequence, response.Error, func(failure *pb.Error) { done(response.ErasureEvidence, failure) })
	})
}

// GetWatermarks returns this node's copy of the cluster's watermarks, lowered by every regression.
func (directory *Directory) GetWatermarks() watermark.Map {
	return directory.lowerByRegressions(directory.catalog.GetCluster().GetWatermarkMap())
}

// GetReachedBase returns the base of the cluster's watermarks without the regressions.
func (directory *Directory) GetReachedBase() hlc.Timestamp {
	return directory.catalog.GetCluster().GetWatermarkMap().Base
}

// getReachedWatermarks is GetWatermarks before any leveling.
func (directory *Directory) getReachedWatermarks() watermark.Map {
	return directory.lowerByRegressions(directory.catalog.GetCluster().GetReachedMap())
}

func (directory *Directory) lowerByRegressions(marks watermark.Map) watermark.Map {
	for _, node := range directory.ListNodes() {
		if node.RegressedWatermarks != nil {
			marks = watermark.ComputeMin(marks, node.RegressedWatermarks.ToMap())
		}
	}
	return marks
}

// ListEndedRegressions returns this node's copy of the cluster's ended regressions. The caller must not change them.
func (directory *Directory) ListEndedRegressions() []*directorypb.EndedRegression {
	return directory.catalog.GetCluster().GetEndedRegressions()
}

// LowerWatermarks limits the cluster's watermarks to timestamp, from which on a restore has added history to the nodes' files.
// Otherwise all nodes would count as regressed for as long as that history is held.
func (directory *Directory) LowerWatermarks(timestamp hlc.Timestamp, done func(*pb.Error)) {
	directory.changeRecords(&directorypb.ServiceRequest{LowerWatermarks: uint64(timestamp)}, done)
}

// ListUnlevelShards returns this node's copy of the cluster's watermarks, and the spans of the shards that need LevelWatermarks.
func (directory *Directory) ListUnlevelShards() (marks watermark.Map, spans []keyspan.Span) {
	cluster := directory.catalog.GetCluster()
	if marks = cluster.GetWatermarkMap(); !version.StoredReceiptStates.IsEnabled(cluster.GetVersion()) {
		return marks, nil
	}
	isListed := map[string]bool{}
	for _, lagging := range slices.Concat(marks.Lagging, cluster.GetReachedMap().Lagging) {
		for _, bound := range [][]byte{lagging.Start, lagging.End} {
			if span := directory.options.Routes.FindSegment(bound).Span; !bytes.Equal(span.Start, bound) && !isListed[string(span.Start)] {
				isListed[string(span.Start)], spans = true, append(spans, span)
			}
		}
	}
	return marks, spans
}

// LevelWatermarks lowers the watermarks in each of spans to their lowest, unless that has to wait. Each receipt there that confirmed
// covers stores that it is erased.
func (directory *Directory) LevelWatermarks(spans []keyspan.Span, confirmed watermark.Map, done func(*pb.Error)) {
	request := &directorypb.LevelWatermarks{Confirmed: directorypb.NewWatermarks(confirmed)}
	for _, span := range spans {
		request.Spans = append(request.Spans, pb.NewSpan(span))
	}
	directory.changeRecords(&directorypb.ServiceRequest{LevelWatermarks: request}, done)
}

// listShardExposures omits the leaders whose logs are behind the erasure schedule. Those may be deposed, and would delay all keys.
func (directory *Directory) listShardExposures(absences []*directorypb.Absence) (shards []*directorypb.ShardExposure) {
	options := &directory.options
	query := erasure.ExposureQuery{
		Absences: absences, Cluster: directory.GetWatermarks(), ErasureTarget: options.Store.Erasure.GetTarget(options.Clock.GetPhysicalTime()),
		RecoveryTimestamp: hlc.Timestamp(options.Recoveries.GetLastPlan().GetStartTimestamp()),
	}
	for _, local := range options.Store.AppendReplicas(nil) {
		if state := local.GetState(); local.IsLeader() && !local.GetShardID().IsSystem() && state.HighestTimestamp >= query.ErasureTarget {
			shards = append(shards, query.DescribeShard(state))
		}
	}
	return shards
}
