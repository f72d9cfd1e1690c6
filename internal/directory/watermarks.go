package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/erasure"
	"github.com/wilvane/tidemark/internal/hlc"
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
	marks := directory.catalog.GetCluster().GetWatermarkMap()
	for _, node := range directory.ListNodes() {
		if node.RegressedWatermarks != nil {
			marks = watermark.ComputeMin(marks, node.RegressedWatermarks.ToMap())
		}
	}
	return marks
}

// listUnexposedShards omits the shards that are behind the erasure schedule, whose GC thresholds would delay the others.
func (directory *Directory) listUnexposedShards(absences []*directorypb.Absence) (shards []*directorypb.UnexposedShard) {
	options, cluster := &directory.options, directory.GetWatermarks()
	target := options.Store.Erasure.GetTarget(options.Clock.GetPhysicalTime())
	recoveryTimestamp := hlc.Timestamp(options.Recoveries.GetLastPlan().GetStartTimestamp())
	for _, local := range options.Store.AppendReplicas(nil) {
		state := local.GetState()
		if !local.IsLeader() || local.GetShardID().IsSystem() || state.GCThreshold < target {
			continue
		}
		if unexposed := erasure.DescribeUnexposedShard(state, absences, cluster, recoveryTimestamp); unexposed != nil {
			shards = append(shards, unexposed)
		}
	}
	return shards
}
