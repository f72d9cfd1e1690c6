package balancer

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/merge"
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

// splitNearKey splits a shard that this node leads at a prefix of the first row from key on. Reads of absent keys are
// load too, so a split by load needs no such row.
func (balancer *Balancer) splitNearKey(shardID identity.ShardID, key []byte, reason string) {
	if balancer.splitting[shardID] {
		return
	}
	balancer.splitting[shardID] = true
	balancer.options.Merger.AlignSplitKey(shardID, key, func(split merge.Split, isAligned bool) {
		if delete(balancer.splitting, shardID); isAligned || reason == splitByLoad {
			balancer.startSplit(shardID, split, reason)
		}
	})
}

func (balancer *Balancer) startSplit(shardID identity.ShardID, split merge.Split, reason string) {
	boundary := balancer.makeBoundary(reason)
	if split.MarkTimestamp != 0 {
		boundary = cmp.Or(boundary, new(shardpb.Boundary))
		boundary.PurgeTimestamp = uint64(split.MarkTimestamp)
	}
	balancer.splitWithBoundary(shardID, [][]byte{split.Key}, reason, boundary, func([]identity.ShardID, *pb.Error) {})
}
