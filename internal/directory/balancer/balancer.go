// Package balancer measures the shards that one node leads, splits and merges them by size and load, and transfers leaderships
// between the node and its peers. It runs on the node's loop.
package balancer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/placement/leadership"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// A split by load waits this many runs. A burst outlasts itself in the moving average, but not in the last sample.
	hotRunCount         = 5
	stuckRunCount       = hotRunCount
	sizeSplitInterval   = 10 * time.Second
	maxActiveSplitCount = 8
)

// Balancer splits the shards that this node leads, and trades leaderships with its peers.
type Balancer struct {
	options Options
	meter   *Meter
	stats   Stats

	controller leadership.Controller
	// view has the cells of layout.
	view        leadership.View
	layout      placement.Layout
	generations generationLog

	clusterLoad *directorypb.ClusterLoad
	// splitting holds the shards with a split in progress.
	splitting map[identity.ShardID]bool
	// nextSizeSplitTimes delays the next attempt on a shard that was, or could not be, split by size.
	nextSizeSplitTimes map[identity.ShardID]time.Duration
	// hotRuns and stuckRuns count consecutive runs with each reason to split by load.
	hotRuns, stuckRuns  int
	remainingPromptRuns int
	// These count the calls in progress.
	offerCount, evacuationCount int
	// pendingRetryCount counts the timers of scheduleBoundRetry.
	pendingRetryCount int
}

// New returns a Balancer that reads the request rates in meter, and records its splits and transfers there.
func New(options Options, meter *Meter) *Balancer {
	balancer := &Balancer{
		options: options, meter: meter,
		splitting: map[identity.ShardID]bool{}, nextSizeSplitTimes: map[identity.ShardID]time.Duration{},
	}
	balancer.view = leadership.View{NodeID: options.NodeID, GetNode: balancer.getNode}
	options.Liveness.SetLoadSource(balancer.getLoad)
	options.Liveness.SetSampleCallback(func(sample liveness.Sample) {
		balancer.controller.AddSample(sample, balancer.measureRateFactor(sample.Duration))
		balancer.updateController()
	})
	options.Liveness.Subscribe(func(identity.NodeID, liveness.Event) { balancer.startPromptRuns() })
	return balancer
}

// GetStats returns the current counters.
func (balancer *Balancer) GetStats() Stats { return balancer.stats }

// isUnsettled reports whether the balancer must leave a leadership alone.
func (balancer *Balancer) isUnsettled(replica store.ReplicaInfo) bool {
	shardID := replica.Descriptor.GetShardID()
	return shardID == identity.DirectoryShardID || balancer.splitting[shardID] ||
		!balancer.meter.isMeasured(shardID) || placement.IsChanging(replica.Descriptor) || balancer.options.Merger.IsMerging(shardID)
}

// Run follows each measurement of leaders, which it may modify.
func (balancer *Balancer) Run(leaders []store.ReplicaInfo) {
	balancer.examineMovingShards(leaders)
	shards := slices.DeleteFunc(leaders, balancer.isUnsettled)
	balancer.splitBySize(shards)
	if !balancer.options.DisableMerges {
		balancer.offerMerges(shards)
	}
	if balancer.options.DisableBalancing || balancer.clusterLoad.GetNodeCount() < 2 {
		return
	}
	transfers := balancer.planTransfers(shards, false)
	balancer.offerTransfers(transfers, func() {})
	shards = slices.DeleteFunc(shards, func(replica store.ReplicaInfo) bool {
		return slices.ContainsFunc(transfers, func(transfer leadership.Transfer) bool { return transfer.ShardID == replica.Descriptor.GetShardID() })
	})
	balancer.splitByLoad(shards, len(transfers) > 0 || balancer.expectsTransfers(shards))
}

// getVoterLoad returns the mean load of the nodes that could lead a shard's halves, or the mean of all peers or of
// the cluster if that is higher. The cluster's mean alone includes nodes that have no replica yet.
func (balancer *Balancer) getVoterLoad(descriptor *pb.ShardDescriptor) placement.LeaderLoad {
	mean, peerSum := balancer.getMeanLoad(), balancer.getNodeLoad(balancer.options.NodeID)
	voterSum := peerSum
	for _, node := range balancer.options.Liveness.ListPeers() {
		load := balancer.getNodeLoad(node)
		if load.Capacity == 0 {
			continue
		}
		peerSum.AddLoad(load)
		if descriptor.FindReplica(node).IsVoter() {
			voterSum.AddLoad(load)
		}
	}
	return placement.LeaderLoad{
		RequestRate: max(voterSum.ScaleTo(mean.Capacity).GetWeight(), peerSum.ScaleTo(mean.Capacity).GetWeight(), mean.GetWeight()),
	}
}

func (balancer *Balancer) splitBySize(shards []store.ReplicaInfo) {
	now := balancer.options.Clock.GetMonotonicTime()
	maps.DeleteFunc(balancer.nextSizeSplitTimes, func(_ identity.ShardID, next time.Duration) bool { return next <= now })
	for _, replica := range shards {
		shardID := replica.Descriptor.GetShardID()
		isTooLarge := balancer.isTooLarge(uint64(replica.Bytes), replica.Descriptor)
		if replica.IsRestoring { // The shards that a restore fills first are far above the mean.
			isTooLarge = uint64(replica.Bytes) > balancer.GetSplitBytes()
		}
		if _, mustWait := balancer.nextSizeSplitTimes[shardID]; !isTooLarge || mustWait || len(balancer.splitting) >= maxActiveSplitCount {
			continue
		}
		balancer.nextSizeSplitTimes[shardID], balancer.splitting[shardID] = now+sizeSplitInterval, true
		balancer.options.Store.FindSplitKey(shardID, func(key []byte) {
			delete(balancer.splitting, shardID)
			// Balance alone is not worth making a busy channel's requests cross shards.
			if len(key) > 0 && (uint64(replica.Bytes) > balancer.GetSplitBytes() || !balancer.options.Store.GetRequestSampler(shardID).DividesKeyGroups(key)) {
				balancer.splitNearKey(shardID, key, splitBySize)
			}
		})
	}
}

// splitByLoad splits hot shards, and others only if transfers are not expected to balance the node.
func (balancer *Balancer) splitByLoad(shards []store.ReplicaInfo, expectsTransfers bool) {
	mean, getRate := balancer.getMeanLoad(), balancer.meter.GetRequestRate
	var hotIDs, divisibleIDs []identity.ShardID
	for _, replica := range shards {
		shardID := replica.Descriptor.GetShardID()
		if !balancer.relievesBusyNode(replica.Descriptor) {
			continue
		}
		if placement.IsHotShard(getRate(shardID), mean) {
			hotIDs = append(hotIDs, shardID)
		}
		if placement.NeedsFinerShards(balancer.meter.load, balancer.getVoterLoad(replica.Descriptor)) {
			divisibleIDs = append(divisibleIDs, shardID)
		}
	}
	balancer.hotRuns++
	if len(hotIDs) == 0 {
		balancer.hotRuns = 0
	}
	balancer.stuckRuns++
	if expectsTransfers || len(divisibleIDs) == 0 {
		balancer.stuckRuns = 0
	}
	if balancer.hotRuns >= hotRunCount {
		for _, shardID := range hotIDs {
			if balancer.splitAtLoadMedian(shardID) {
				balancer.stuckRuns = 0
			}
		}
	}
	if balancer.stuckRuns >= stuckRunCount {
		// The halves of the least busy shard are the most likely to fit on a peer.
		slices.SortStableFunc(divisibleIDs, func(left, right identity.ShardID) int { return cmp.Compare(getRate(left), getRate(right)) })
		if slices.ContainsFunc(divisibleIDs, balancer.splitAtLoadMedian) {
			balancer.stuckRuns = 0
		}
	}
}

// splitAtLoadMedian reports whether the shard has a key at which a split has begun.
func (balancer *Balancer) splitAtLoadMedian(shardID identity.ShardID) bool {
	key := balancer.options.Store.GetLoadSplitKey(shardID)
	if len(key) == 0 {
		return false
	}
	balancer.splitNearKey(shardID, key, splitByLoad)
	return true
}

// SplitShard allocates shard IDs and splits a shard that this node leads.
func (balancer *Balancer) SplitShard(shardID identity.ShardID, keys [][]byte, reason string, done func([]identity.ShardID, *pb.Error)) {
	balancer.splitWithBoundary(shardID, keys, reason, balancer.makeBoundary(reason), done)
}

func (balancer *Balancer) splitWithBoundary(shardID identity.ShardID, keys [][]byte, reason string, boundary *shardpb.Boundary,
	done func([]identity.ShardID, *pb.Error),
) {
	if balancer.splitting[shardID] {
		done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d is already splitting", shardID))
		return
	}
	balancer.splitting[shardID] = true
	request := &directorypb.ServiceRequest{AllocateShardCount: uint32(len(keys))}
	balancer.options.CallService(request, func(response *directorypb.ServiceResponse) {
		if response.Error != nil {
			delete(balancer.splitting, shardID)
			done(nil, response.Error)
			return
		}
		childIDs := make([]identity.ShardID, len(keys))
		for index := range childIDs {
			childIDs[index] = shardID.MakeChildID(response.FirstShardId + uint64(index))
		}
		balancer.options.Store.SplitWithBoundary(shardID, keys, childIDs, boundary, func(failure *pb.Error) {
			delete(balancer.splitting, shardID)
			if failure == nil {
				balancer.stats.SplitCount++
				balancer.meter.recordSplit(shardID, balancer.options.Store.GetWeightedRequestCount(shardID), childIDs)
				balancer.options.Logger.Info("split shard", "shard", shardID, "reason", reason, "first_child", childIDs[0], "child_count", len(childIDs))
			}
			done(childIDs, failure)
		})
	})
}
