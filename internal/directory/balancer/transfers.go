package balancer

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// unevenRunCount is how many consecutive runs see a small imbalance before leaderships move.
	unevenRunCount = 4
	// Between two measurements, a node stops accepting leaderships at maxIntakeShare of its mean load, unless their node
	// has no capacity. Its caches are cold for them.
	maxIntakeShare = 0.5
	offerTimeout   = 2 * time.Second
	// maxUnappliedCount bounds the entries that a new leader must apply before it serves.
	maxUnappliedCount = 32
	// After a failure or a return, promptRunCount further runs plan transfers. Their interval lets heartbeats show each result.
	promptRunCount    = 12
	promptRunInterval = 250 * time.Millisecond
	// A run lists all replicas, so a node with more than replicasPerPromptRun has fewer runs.
	replicasPerPromptRun = 1024
)

// getLoad returns the node's load and its full capacity, or no capacity if it should lead no data shard.
func (balancer *Balancer) getLoad() liveness.Load {
	load := liveness.Load(balancer.meter.load)
	if !balancer.IsEvacuating() && !balancer.options.IsDedicatedLeader() {
		load.Capacity = balancer.options.Capacity
	}
	return load
}

// getNodeLoad returns the load of this node or a peer, with the capacity that its health leaves it.
func (balancer *Balancer) getNodeLoad(node identity.NodeID) placement.LeaderLoad {
	return placement.LeaderLoad(balancer.options.Liveness.GetLoad(node))
}

// ObserveLoads stores the cluster's load in feed. A new service has none until every node has reported or timed out.
func (balancer *Balancer) ObserveLoads(feed *directorypb.Feed) {
	balancer.clusterLoad = cmp.Or(feed.ClusterLoad, balancer.clusterLoad)
}

// getMeanLoad returns the load that gives this node's full capacity the cluster's mean utilization.
func (balancer *Balancer) getMeanLoad() placement.LeaderLoad {
	load := balancer.clusterLoad
	mean := placement.LeaderLoad{LeaderCount: load.GetMeanLeaderCount(), RequestRate: load.GetMeanRequestRate(), Capacity: load.GetMeanCapacity()}
	return mean.ScaleTo(balancer.options.Capacity)
}

// hasFewerLinks reports whether node reaches fewer of a shard's replicas than this node, and so would return its leadership.
func (balancer *Balancer) hasFewerLinks(node identity.NodeID, descriptor *pb.ShardDescriptor) bool {
	monitor, members := balancer.options.Liveness, descriptor.ListNodes()
	return slices.Contains(members, node) && !monitor.ReachesAllPeers(node) &&
		monitor.CountUnreached(node, members) > monitor.CountUnreached(balancer.options.NodeID, members)
}

// expectsTransfers reports whether a peer is likely to accept more of shards soon.
func (balancer *Balancer) expectsTransfers(shards []store.ReplicaInfo) bool {
	monitor := balancer.options.Liveness
	return slices.ContainsFunc(monitor.ListPeers(), func(node identity.NodeID) bool {
		return monitor.CanLead(node) && (monitor.GetLeaderShare(node) < 1 && !monitor.IsSlow(node) ||
			slices.ContainsFunc(shards, func(replica store.ReplicaInfo) bool { return balancer.hasFewerLinks(node, replica.Descriptor) }))
	})
}

// ObserveLeadership follows a change of a local replica's route.
func (balancer *Balancer) ObserveLeadership(shardID identity.ShardID, isLeader bool) {
	if usage := balancer.meter.shards[shardID]; isLeader && usage == nil || !isLeader && usage != nil && !usage.isExpected {
		balancer.startPromptRuns()
	}
}

// startPromptRuns corrects the imbalance that an event has caused, without waiting for measurements or the directory.
func (balancer *Balancer) startPromptRuns() {
	if balancer.options.DisableBalancing {
		return
	}
	if balancer.remainingPromptRuns == 0 {
		balancer.options.Clock.Schedule(promptRunInterval, balancer.runPromptly)
	}
	balancer.remainingPromptRuns = promptRunCount
}

func (balancer *Balancer) runPromptly() {
	replicas := balancer.options.Store.ListReplicas()
	intervalCount := 1 + len(replicas)/replicasPerPromptRun
	balancer.remainingPromptRuns = max(0, balancer.remainingPromptRuns-intervalCount)
	if balancer.remainingPromptRuns > 0 {
		balancer.options.Clock.Schedule(time.Duration(intervalCount)*promptRunInterval, balancer.runPromptly)
	}
	shards := slices.DeleteFunc(balancer.updateLeaderships(replicas), balancer.isUnsettled)
	if balancer.clusterLoad != nil && balancer.offerCount == 0 {
		balancer.unevenRuns = unevenRunCount
		balancer.offerTransfers(balancer.planTransfers(shards), func() {})
	}
}

// updateLeaderships tells the meter which of replicas lead, and returns all of those but the directory's.
func (balancer *Balancer) updateLeaderships(replicas []store.ReplicaInfo) []store.ReplicaInfo {
	mean := balancer.getMeanLoad()
	balancer.meter.updateLeaderships(replicas, mean.RequestRate/max(mean.LeaderCount, 1))
	return slices.DeleteFunc(replicas, func(replica store.ReplicaInfo) bool {
		return !replica.IsLeader || replica.Descriptor.GetShardID() == identity.DirectoryShardID
	})
}

func canSucceed(leader *store.ReplicaInfo, node identity.NodeID) bool {
	return slices.ContainsFunc(leader.Followers, func(follower replica.FollowerStatus) bool {
		return follower.ID.GetNode() == node && follower.CanSucceed
	})
}

// Evacuate offers every leadership of a data shard to its least utilized voter, and then calls done.
func (balancer *Balancer) Evacuate(done func()) {
	balancer.evacuationCount++
	balancer.offerTransfers(balancer.planTransfers(balancer.updateLeaderships(balancer.options.Store.ListReplicas())), func() {
		balancer.evacuationCount--
		done()
	})
}

// IsEvacuating reports whether a call of Evacuate is in progress.
func (balancer *Balancer) IsEvacuating() bool { return balancer.evacuationCount > 0 }

func (balancer *Balancer) planTransfers(shards []store.ReplicaInfo) []placement.Transfer {
	own, mean := balancer.getNodeLoad(balancer.options.NodeID), balancer.getMeanLoad()
	peerLoads := map[identity.NodeID]placement.LeaderLoad{}
	isUrgent, cells := false, balancer.options.GetLayout().IndexCells()
	for _, node := range balancer.options.Liveness.ListPeers() {
		peerLoads[node] = balancer.getNodeLoad(node)
		isUrgent = isUrgent || own.Capacity == 0 || placement.IsUrgentTransfer(own, peerLoads[node], mean)
	}
	var leaderships []placement.Leadership
	for _, replica := range shards {
		shardID, voters := replica.Descriptor.GetShardID(), placement.GetVoters(replica.Descriptor)
		getPreference := func(node identity.NodeID) int { return cells.GetPreference(voters, balancer.options.NodeID, node) }
		candidates := slices.DeleteFunc(slices.Clone(voters), func(node identity.NodeID) bool {
			return !canSucceed(&replica, node) || balancer.hasFewerLinks(node, replica.Descriptor)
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
	transfers := placement.PlanTransfers(own, mean, peerLoads, leaderships)
	balancer.unevenRuns++
	if len(transfers) == 0 {
		balancer.unevenRuns = 0
	} else if isUrgent { // What remains of the imbalance is no fluctuation either.
		balancer.unevenRuns = unevenRunCount
	}
	return slices.DeleteFunc(transfers, func(transfer placement.Transfer) bool {
		return balancer.unevenRuns < unevenRunCount && transfer.Preference <= 0
	})
}

// offerTransfers offers to one peer at a time, so that each offer states this node's load after the transfers before it.
func (balancer *Balancer) offerTransfers(transfers []placement.Transfer, done func()) {
	if len(transfers) == 0 {
		done()
		return
	}
	target, load := transfers[0].Target, balancer.getNodeLoad(balancer.options.NodeID)
	offer := &directorypb.LeadershipOffer{Source: &directorypb.PeerLoad{
		NodeId: uint32(balancer.options.NodeID), LeaderCount: uint32(load.LeaderCount), RequestRate: float32(load.RequestRate),
		Capacity: float32(load.Capacity),
	}}
	var remaining []placement.Transfer
	for _, transfer := range transfers {
		if transfer.Target == target {
			offer.Shards = append(offer.Shards, &directorypb.ShardUsage{ShardId: uint64(transfer.ShardID), RequestRate: float32(transfer.RequestRate)})
		} else {
			remaining = append(remaining, transfer)
		}
	}
	balancer.offerCount++
	balancer.options.CallAgent(target, &directorypb.AgentRequest{Offer: offer}, offerTimeout, func(response *directorypb.AgentResponse) {
		balancer.offerCount--
		for _, shardID := range response.AcceptedShardIds {
			if balancer.options.Store.TransferLeader(identity.ShardID(shardID), target) == nil {
				balancer.stats.TransferCount++
				balancer.meter.remove(identity.ShardID(shardID))
			}
		}
		if response.Error != nil { // The plan is out of date.
			remaining = nil
		}
		balancer.offerTransfers(remaining, done)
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
	ready := map[uint64]*pb.ShardDescriptor{}
	for _, replica := range options.Store.ListReplicas() {
		if replica.IsVerified && replica.CommitIndex <= replica.AppliedIndex+maxUnappliedCount {
			ready[replica.Descriptor.GetId()] = replica.Descriptor
		}
	}
	source := placement.LeaderLoad{
		LeaderCount: float64(offer.Source.GetLeaderCount()), RequestRate: float64(offer.Source.GetRequestRate()),
		Capacity: float64(offer.Source.GetCapacity()),
	}
	mean, cells := balancer.getMeanLoad(), options.GetLayout().IndexCells()
	for _, usage := range offer.Shards {
		rate, descriptor := float64(usage.RequestRate), ready[usage.ShardId]
		if descriptor == nil || source.Capacity > 0 && balancer.meter.intakeRate > max(maxIntakeShare*mean.RequestRate, options.BusyRequestRate) {
			continue
		}
		preference := cells.GetPreference(placement.GetVoters(descriptor), identity.NodeID(offer.Source.GetNodeId()), options.NodeID)
		if placement.ShouldTransfer(source, balancer.getNodeLoad(options.NodeID), mean, rate, preference) {
			source.Add(-1, rate)
			balancer.meter.expectLeadership(identity.ShardID(usage.ShardId), rate)
			acceptedIDs = append(acceptedIDs, usage.ShardId)
		}
	}
	return acceptedIDs
}
