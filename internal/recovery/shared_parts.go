package recovery

import (
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// SharedParts keeps one copy of what many reports repeat. Each node reports the routes of all shards and its whole plan, which
// 1,000 nodes with 100,000 shards would make tens of gigabytes. The zero value is ready, and is safe for concurrent use.
type SharedParts struct {
	// Both are indexed by the encoded message.
	descriptors, plans sync.Map
}

// ShareParts replaces the routes and the plan of report by equal ones of earlier reports.
func (parts *SharedParts) ShareParts(report *Report) {
	for index, descriptor := range report.Routes {
		shared, _ := parts.descriptors.LoadOrStore(string(shardpb.MustMarshal(descriptor)), descriptor)
		report.Routes[index] = shared.(*pb.ShardDescriptor)
	}
	if report.Plan != nil {
		shared, _ := parts.plans.LoadOrStore(string(shardpb.MustMarshal(report.Plan)), report.Plan)
		report.Plan = shared.(*Plan)
	}
}
