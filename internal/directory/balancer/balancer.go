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
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// A split by load waits this many runs. A burst outlasts itself in the moving average, but not in the last sample.
	hotRunCount   = 5
	stuckRunCount = hotRunCount
	// unevenRunCount is how many consecutive runs see a small imbalance before leaderships move.
	unevenRunCount      = 4
	sizeSplitInterval   = 10 * time.Second
	maxActiveSplitCount = 8
	// The service counts as dedicatedLoadFactor times a node's leader load.
	dedicatedLoadFactor = 4
)

// Balancer splits the shards that this node leads, and trades leaderships with its peers.
type Balancer struct {
	options Options
	meter   *Meter
	stats   Stats

	clusterLoad *directorypb.ClusterLoad
	peerLoads   []*directorypb.PeerLoad
	// splitting holds the shards with a split in progress.
	splitting map[identity.ShardID]bool
	// nextSizeSplitTimes delays the next attempt on a shard that was, or could not be, split by size.
	nextSizeSplitTimes map[identity.ShardID]time.Duration
	// hotRuns and stuckRuns count consecutive runs with each reason to split by load.
	hotRuns, stuckRuns int
	// unevenRuns counts the consecutive runs that found a peer for a transfer.
	unevenRuns int
}

// New returns a Balancer that reads the request rates in meter, and records its splits and transfers there.
func New(options Options, meter *Meter) *Balancer {
	return &Balancer{
		options: options, meter: meter,
		splitting: map[identity.ShardID]bool{}, nextSizeSplitTimes: map[identity.ShardID]time.Duration{},
	}
}

// GetStats returns the current counters.
func (balancer *Balancer) GetStats() Stats { return balancer.stats }

// getOfferedLoad returns the load that this node states in offers. A dedicated leader's makes peers accept any shard.
func (balancer *Balancer) getOfferedLoad() placement.LeaderLoad {
	load := balancer.meter.load
	if balancer.options.IsDedicatedLeader() {
		load.RequestRate += dedicatedLoadFactor * max(load.GetWeight(), balancer.getMeanLoad().GetWeight())
	}
	return load
}

// ObserveLoads stores the loads of the cluster and of the peers in feed.
func (balancer *Balancer) ObserveLoads(feed *directorypb.Feed) {
	balancer.clusterLoad, balancer.peerLoads = feed.ClusterLoad, feed.PeerLoads
}

func (balancer *Balancer) getMeanLoad() placement.LeaderLoad {
	return placement.LeaderLoad{LeaderCount: balancer.clusterLoad.GetMeanLeaderCount(), RequestRate: balancer.clusterLoad.GetMeanRequestRate()}
}

func convertPeerLoad(load *directorypb.PeerLoad) placement.LeaderLoad {
	return placement.LeaderLoad{LeaderCount: float64(load.GetLeaderCount()), RequestRate: float64(load.GetRequestRate())}
}

// Run follows each measurement of leaders, which it may modify.
func (balancer *Balancer) Run(leaders []store.ReplicaInfo) {
	shards := slices.DeleteFunc(leaders, func(replica store.ReplicaInfo) bool {
		shardID := replica.Descriptor.GetShardID()
		return shardID == identity.DirectoryShardID || balancer.splitting[shardID] ||
			!balancer.meter.isMeasured(shardID) || placement.IsChanging(replica.Descriptor) || balancer.options.Merger.IsMerging(shardID)
	})
	balancer.splitBySize(shards)
	if !balancer.options.DisableMerges && version.ShardMerges.IsEnabled(balancer.options.GetClusterVersion()) {
		balancer.offerMerges(shards)
	}
	if balancer.options.DisableBalancing || balancer.clusterLoad.GetNodeCount() < 2 {
		return
	}
	transfers := balancer.planTransfers(shards)
	balancer.offerTransfers(transfers)
	shards = slices.DeleteFunc(shards, func(replica store.ReplicaInfo) bool {
		return slices.ContainsFunc(transfers, func(transfer placement.Transfer) bool { return transfer.ShardID == replica.Descriptor.GetShardID() })
	})
	balancer.splitByLoad(shards, len(transfers) > 0 || slices.ContainsFunc(balancer.peerLoads, func(peer *directorypb.PeerLoad) bool {
		monitor, node := balancer.options.Liveness, identity.NodeID(peer.NodeId)
		return monitor.IsLive(node) && (!monitor.IsStable(node) ||
			slices.ContainsFunc(shards, func(replica store.ReplicaInfo) bool { return balancer.hasFewerLinks(node, replica.Descriptor) }))
	}))
}

// hasFewerLinks reports whether node reaches fewer of a shard's replicas than this node, and so would return its leadership.
func (balancer *Balancer) hasFewerLinks(node identity.NodeID, descriptor *pb.ShardDescriptor) bool {
	monitor, members := balancer.options.Liveness, descriptor.ListNodes()
	return slices.Contains(members, node) && monitor.CountUnreached(node, members) > monitor.CountUnreached(balancer.options.NodeID, members)
}

// getVoterLoad returns the mean load of the nodes that could lead a shard's halves, or the mean of all peers or of
// the cluster if that is higher. The cluster's mean alone includes nodes that have no replica yet.
func (balancer *Balancer) getVoterLoad(descriptor *pb.ShardDescriptor) placement.LeaderLoad {
	sum, count := balancer.meter.load.GetWeight(), 1.0
	peerSum, peerCount := sum, count
	for _, peer := range balancer.peerLoads {
		node, weight := identity.NodeID(peer.NodeId), convertPeerLoad(peer).GetWeight()
		if !balancer.options.Liveness.CanLead(node) {
			continue
		}
		if peerSum, peerCount = peerSum+weight, peerCount+1; descriptor.FindReplica(node).IsVoter() {
			sum, count = sum+weight, count+1
		}
	}
	return placement.LeaderLoad{RequestRate: max(sum/count, peerSum/peerCount, balancer.getMeanLoad().GetWeight())}
}

func (balancer *Balancer) splitBySize(shards []store.ReplicaInfo) {
	now, options := balancer.options.Clock.GetMonotonicTime(), &balancer.options
	maps.DeleteFunc(balancer.nextSizeSplitTimes, func(_ identity.ShardID, next time.Duration) bool { return next <= now })
	for _, replica := range shards {
		shardID := replica.Descriptor.GetShardID()
		isTooLarge := balancer.isTooLarge(uint64(replica.Bytes), replica.Descriptor)
		if _, mustWait := balancer.nextSizeSplitTimes[shardID]; !isTooLarge || mustWait || len(balancer.splitting) >= maxActiveSplitCount {
			continue
		}
		balancer.nextSizeSplitTimes[shardID], balancer.splitting[shardID] = now+sizeSplitInterval, true
		balancer.options.Store.FindSplitKey(shardID, func(key []byte) {
			delete(balancer.splitting, shardID)
			// Balance alone is not worth turning a busy channel's writes into two-phase commits.
			if len(key) > 0 && (uint64(replica.Bytes) > options.SplitBytes || !balancer.options.Store.GetRequestSampler(shardID).DividesRequests(key)) {
				balancer.SplitShard(shardID, [][]byte{key}, splitBySize, func([]identity.ShardID, *pb.Error) {})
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
	balancer.SplitShard(shardID, [][]byte{key}, splitByLoad, func([]identity.ShardID, *pb.Error) {})
	return true
}

// SplitShard allocates shard IDs and splits a shard that this node leads.
func (balancer *Balancer) SplitShard(shardID identity.ShardID, keys [][]byte, reason string, done func([]identity.ShardID, *pb.Error)) {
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
		balancer.options.Store.SplitWithBoundary(shardID, keys, childIDs, balancer.makeBoundary(reason), func(failure *pb.Error) {
			delete(balancer.splitting, shardID)
			if failure == nil {
				balancer.stats.SplitCount++
				balancer.meter.recordSplit(shardID, balancer.options.Store.GetRequestSampler(shardID).GetRequestCount(), childIDs)
				balancer.options.Logger.Info("split shard", "shard", shardID, "reason", reason, "first_child", childIDs[0], "child_count", len(childIDs))
			}
			done(childIDs, failure)
		})
	})
}

func (balancer *Balancer) planTransfers(shards []store.ReplicaInfo) []placement.Transfer {
	own, mean := balancer.getOfferedLoad(), balancer.getMeanLoad()
	peerLoads := map[identity.NodeID]placement.LeaderLoad{}
	isUneven, isUrgent := false, false
	for _, peer := range balancer.peerLoads {
		node, load := identity.NodeID(peer.NodeId), convertPeerLoad(peer)
		if !balancer.options.Liveness.IsStable(node) {
			continue
		}
		peerLoads[node] = load
		if placement.ShouldTransfer(own, load, mean, 0, 0) {
			isUneven, isUrgent = true, isUrgent || placement.IsUrgentTransfer(own, load, mean)
		}
	}
	balancer.unevenRuns++
	if !isUneven {
		balancer.unevenRuns = 0
	}
	balancesLoad, cells := isUrgent || balancer.unevenRuns >= unevenRunCount, balancer.options.GetLayout().IndexCells()
	var leaderships []placement.Leadership
	for _, replica := range shards {
		shardID, voters := replica.Descriptor.GetShardID(), placement.GetVoters(replica.Descriptor)
		getPreference := func(node identity.NodeID) int { return cells.GetPreference(voters, balancer.options.NodeID, node) }
		candidates := slices.DeleteFunc(slices.Clone(voters), func(node identity.NodeID) bool {
			return !balancesLoad && getPreference(node) <= 0 || balancer.hasFewerLinks(node, replica.Descriptor)
		})
		if len(candidates) > 0 && !balancer.splitting[shardID] {
			leaderships = append(leaderships, placement.Leadership{
				ShardID: shardID, RequestRate: balancer.meter.GetRequestRate(shardID), Candidates: candidates, GetPreference: getPreference,
			})
		}
	}
	// Idle shards are equal, and a fixed order would offer the same refused ones every time.
	balancer.options.Random.Shuffle(len(leaderships), func(left, right int) {
		leaderships[left], leaderships[right] = leaderships[right], leaderships[left]
	})
	return placement.PlanTransfers(own, mean, peerLoads, leaderships)
}

// offerTransfers offers to one peer at a time, so that each offer states this node's load after
// the transfers before it.
func (balancer *Balancer) offerTransfers(transfers []placement.Transfer) {
	if len(transfers) == 0 {
		return
	}
	target, load := transfers[0].Target, balancer.getOfferedLoad()
	offer := &directorypb.LeadershipOffer{Source: &directorypb.PeerLoad{
		NodeId: uint32(balancer.options.NodeID), LeaderCount: uint32(load.LeaderCount), RequestRate: float32(load.RequestRate),
	}}
	var remaining []placement.Transfer
	for _, transfer := range transfers {
		if transfer.Target == target {
			offer.Shards = append(offer.Shards, &directorypb.ShardUsage{ShardId: uint64(transfer.ShardID), RequestRate: float32(transfer.RequestRate)})
		} else {
			remaining = append(remaining, transfer)
		}
	}
	balancer.options.CallAgent(target, &directorypb.AgentRequest{Offer: offer}, 2*time.Second, func(response *directorypb.AgentResponse) {
		for _, shardID := range response.AcceptedShardIds {
			if balancer.options.Store.TransferLeader(identity.ShardID(shardID), target) == nil {
				balancer.stats.TransferCount++
				balancer.meter.remove(identity.ShardID(shardID))
			}
		}
		if response.Error == nil {
			balancer.offerTransfers(remaining)
		}
	})
}

// HandleOffer answers once this node can serve the accepted shards' reads without a pause.
func (balancer *Balancer) HandleOffer(offer *directorypb.LeadershipOffer, respond func(*directorypb.AgentResponse)) {
	response := &directorypb.AgentResponse{AcceptedShardIds: balancer.acceptOffer(offer)}
	var ids []identity.ShardID
	for _, id := range response.AcceptedShardIds {
		ids = append(ids, identity.ShardID(id))
	}
	balancer.options.Store.PrepareToLead(ids, func() { respond(response) })
}

func (balancer *Balancer) acceptOffer(offer *directorypb.LeadershipOffer) (acceptedIDs []uint64) {
	options := &balancer.options
	if !options.Liveness.CanLead(options.NodeID) || balancer.options.IsDedicatedLeader() {
		return nil
	}
	verified := map[uint64]*pb.ShardDescriptor{}
	for _, replica := range options.Store.ListReplicas() {
		if replica.IsVerified {
			verified[replica.Descriptor.GetId()] = replica.Descriptor
		}
	}
	source, cells := convertPeerLoad(offer.Source), options.GetLayout().IndexCells()
	for _, usage := range offer.Shards {
		rate, descriptor := float64(usage.RequestRate), verified[usage.ShardId]
		if descriptor == nil {
			continue
		}
		preference := cells.GetPreference(placement.GetVoters(descriptor), identity.NodeID(offer.Source.GetNodeId()), options.NodeID)
		if placement.ShouldTransfer(source, balancer.meter.load, balancer.getMeanLoad(), rate, preference) {
			source.Add(-1, rate)
			balancer.meter.expectLeadership(identity.ShardID(usage.ShardId), rate)
			acceptedIDs = append(acceptedIDs, usage.ShardId)
		}
	}
	return acceptedIDs
}
