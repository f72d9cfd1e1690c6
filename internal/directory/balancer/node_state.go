package balancer

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/placement/leadership"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

// A node is catching up while over maxBehindShare of its voters, and more than one, are behind.
const maxBehindShare = 0.125

// getLoad returns the node's load and its full capacity, or no capacity if it should lead no data shard.
func (balancer *Balancer) getLoad() liveness.Load {
	load := liveness.Load{LeaderCount: balancer.meter.load.LeaderCount, RequestRate: balancer.meter.load.RequestRate}
	load.LeaderReport = balancer.controller.GetReport()
	if !balancer.IsEvacuating() && !balancer.options.IsDedicatedLeader() {
		load.Capacity = balancer.options.Capacity
	}
	return load
}

// getNode returns the state of this node or a peer.
func (balancer *Balancer) getNode(id identity.NodeID) leadership.Node {
	monitor := balancer.options.Liveness
	load := monitor.GetLoad(id)
	if load.Utilization < 0 { // Only the request rates can be compared.
		load.Utilization = balancer.controller.GetReport().Utilization
	}
	return leadership.Node{
		ID: id, LeaderReport: load.LeaderReport, IsSlow: monitor.IsSlow(id),
		LeaderLoad: placement.LeaderLoad{LeaderCount: load.LeaderCount, RequestRate: load.RequestRate, Capacity: load.Capacity},
	}
}

// getNodeLoad returns the load of this node or a peer, without capacity if it is slow.
func (balancer *Balancer) getNodeLoad(id identity.NodeID) placement.LeaderLoad {
	node := balancer.getNode(id)
	if node.IsSlow {
		node.Capacity = 0
	}
	return node.LeaderLoad
}

// GetLeaderCapacity returns the capacity with which this node leads.
func (balancer *Balancer) GetLeaderCapacity() float64 {
	return balancer.getNodeLoad(balancer.options.NodeID).Capacity
}

// Measure follows each listing of the node's replicas.
func (balancer *Balancer) Measure(replicas []store.ReplicaInfo) {
	options, layout := &balancer.options, balancer.options.GetLayout()
	balancer.meter.Measure(replicas)
	balancer.generations.observeReplicas(replicas, options.Clock.GetMonotonicTime())
	balancer.observeBacklog(replicas)
	if !layout.Equal(balancer.layout) {
		balancer.layout, balancer.view.Cells = layout, layout.IndexCells()
	}
	balancer.view.HasPrimaries = !options.DisableBalancing && leadership.CanConcentrate(layout) &&
		version.LeaderPlacement.IsEnabled(options.GetClusterVersion())
	nodeCount := float64(balancer.clusterLoad.GetNodeCount())
	balancer.view.HintCount = nodeCount * nodeCount * balancer.clusterLoad.GetMeanLeaderCount()
	isLeaving := func(replica *pb.ReplicaDescriptor) bool { return balancer.view.Cells[replica.GetNode()] == nil }
	repairCount := 0.0
	for index := range replicas {
		if balancer.view.HasPrimaries && slices.ContainsFunc(replicas[index].Descriptor.Replicas, isLeaving) {
			repairCount++
		}
	}
	balancer.controller.SetRepairShare(repairCount / float64(max(len(replicas), 1)))
}

// observeBacklog tells the controller whether the node as a whole is catching up. New leaderships would compete with that work.
// So is one that cannot log or is cut off from a cell mate, which would return each leadership at once.
func (balancer *Balancer) observeBacklog(replicas []store.ReplicaInfo) {
	var voterCount, behindCount float64
	for index := range replicas {
		replica := &replicas[index]
		if !replica.Descriptor.FindReplica(balancer.options.NodeID).IsVoter() {
			continue
		}
		voterCount++
		if !replica.IsVerified || replica.Leader != 0 && (replica.Lag > 0 || replica.LeaderCommitIndex > replica.LastIndex+maxUnappliedCount) {
			behindCount++
		}
	}
	balancer.controller.SetCatchingUp(behindCount > max(1, maxBehindShare*voterCount) || balancer.options.GetDiskFault() != "" || balancer.hasCutLinkInCell())
}

// hasCutLinkInCell reports whether the node does not reach a cell mate that the third one reaches.
func (balancer *Balancer) hasCutLinkInCell() bool {
	monitor, cell := balancer.options.Liveness, balancer.view.Cells[balancer.options.NodeID]
	return balancer.view.HasPrimaries && slices.ContainsFunc(cell, monitor.HasOutage) && slices.ContainsFunc(cell, func(mate identity.NodeID) bool {
		return monitor.IsLive(mate) && monitor.IsWatched(mate) && monitor.CountUnreached(mate, cell) == 0
	})
}

// measureRateFactor returns a primary's request rate in the last sample, divided by its usual one. It is zero on other nodes,
// and after a rate so low that the loop was not paced, and so is briefly full at any load.
func (balancer *Balancer) measureRateFactor(elapsed time.Duration) float64 {
	const minUsualRate = 1000
	if balancer.controller.GetPrimary() != balancer.options.NodeID {
		return 0
	}
	requestCount, usualRate := balancer.meter.countNewRequests(balancer.options.Store.GetWeightedRequestCount)
	if usualRate < minUsualRate {
		return 0
	}
	return float64(requestCount) / elapsed.Seconds() / usualRate
}

// updateController follows each sample, and starts the transfers for a new primary or a spreading cell at once.
func (balancer *Balancer) updateController() {
	if balancer.controller.Update(balancer.options.Clock.GetMonotonicTime(), balancer.view) {
		balancer.options.Logger.Info("the cell's primary changed", "primary", balancer.controller.GetPrimary(),
			"utilization", balancer.controller.GetReport().Utilization)
		balancer.startPromptRuns()
		// The heartbeats of this tick must precede the offers.
		balancer.options.Clock.Post(func() {
			replicas := balancer.options.Store.ListReplicas()
			if balancer.controller.IsSpreading() { // The burst may be on shards that were idle.
				balancer.meter.Measure(replicas)
			}
			balancer.transferPromptly(replicas)
		})
	}
}
