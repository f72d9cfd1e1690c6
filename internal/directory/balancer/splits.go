package balancer

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A shard below minSplitRateShare of Options.BusyRequestRate does not split by load.
const minSplitRateShare = 0.25

// isDivisible reports whether a shard with requestRate could split by load on a busy node.
func (balancer *Balancer) isDivisible(requestRate float64) bool {
	return requestRate > minSplitRateShare*balancer.options.BusyRequestRate && placement.IsDivisible(requestRate, balancer.getMeanLoad())
}

// relievesBusyNode reports whether this node is busy and above the others, and the shard still has a part in that.
func (balancer *Balancer) relievesBusyNode(descriptor *pb.ShardDescriptor) bool {
	own, usage := balancer.meter.load, balancer.meter.shards[descriptor.GetShardID()]
	return usage != nil && balancer.isDivisible(min(usage.requestRate, 2*usage.lastSample)) &&
		own.RequestRate >= balancer.options.BusyRequestRate && placement.NeedsFinerShards(own, balancer.getMeanLoad())
}

// The reasons of a split. A split by command stays until a command or a purge removes it.
const (
	SplitByCommand = "command"
	splitBySize    = "size"
	splitByLoad    = "load"
	splitByPurge   = "purge"
)

func (balancer *Balancer) makeBoundary(reason string) *shardpb.Boundary {
	switch reason {
	case SplitByCommand:
		return &shardpb.Boundary{IsManual: true}
	case splitByLoad:
		return &shardpb.Boundary{ExpirationTimestamp: uint64(balancer.options.GetPhysicalTime().Add(loadSplitLifetime))}
	default:
		return nil
	}
}
