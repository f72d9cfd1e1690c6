package service

import (
	"bytes"
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

const (
	// idlePlanInterval separates plans while nothing moves.
	idlePlanInterval = time.Second
	// balanceDelay is how long consecutive plans need balancing before it begins. Each outlier also has its own delay.
	balanceDelay = 5 * time.Second
	// orderRepeatDelay is how long an accepted order may go without a new descriptor.
	orderRepeatDelay = 3 * time.Second
	pinDuration      = time.Hour
	// preSplitTimeout ends a pre-split whose caller has stopped asking for its progress.
	preSplitTimeout = 30 * time.Second
)

// sentOrder is the latest order for a shard.
type sentOrder struct {
	generation uint64
	repeatTime time.Duration
}

type preSplitJob struct {
	keys       [][]byte
	assignment *placement.PreSplit
	// progress is nil before the first plan.
	progress    *pb.PreSplitResponse
	requestTime time.Duration
	// sequence is the last record that the latest plan saw.
	sequence uint64
}

func (job *preSplitJob) isRunning() bool {
	return job != nil && (job.progress == nil || job.progress.RemainingKeyCount+job.progress.MovingShardCount > 0)
}

// mover runs the planner on the executor, and orders shard leaders to carry out its moves, one
// replica at a time. It stores only the layout: the next service plans from that and the descriptors.
type mover struct {
	*Service
	layout   placement.Layout
	topology *placement.Topology
	moves    map[identity.ShardID]placement.Copyset
	orders   map[identity.ShardID]sentOrder
	// pins holds the expiry of each operator's placement.
	pins     map[identity.ShardID]time.Duration
	preSplit *preSplitJob
	// fullTimes holds since when each node has reported a full disk.
	fullTimes     map[identity.NodeID]time.Duration
	mergeAttempts mergeAttempts

	isPlanning   bool
	nextPlanTime time.Duration
	// balancedTime is when a plan last found nothing to balance.
	balancedTime time.Duration
	history      *placement.History
}

func newMover(service *Service) *mover {
	return &mover{
		Service: service, moves: map[identity.ShardID]placement.Copyset{}, orders: map[identity.ShardID]sentOrder{},
		pins: map[identity.ShardID]time.Duration{}, balancedTime: service.options.Loop.GetMonotonicTime(), history: placement.NewHistory(),
		fullTimes: map[identity.NodeID]time.Duration{}, mergeAttempts: mergeAttempts{},
	}
}

func (mover *mover) runTick() {
	now := mover.options.Loop.GetMonotonicTime()
	mover.storeFaults()
	maps.DeleteFunc(mover.orders, func(_ identity.ShardID, order sentOrder) bool { return order.repeatTime <= now })
	for _, shardID := range slices.Sorted(maps.Keys(mover.moves)) {
		mover.advanceMove(shardID)
	}
	if mover.preSplit != nil && now > mover.preSplit.requestTime+preSplitTimeout {
		mover.preSplit = nil
	}
	if !mover.isPlanning && mover.hasAllReports() && (now >= mover.nextPlanTime || mover.preSplit.isRunning()) {
		mover.startPlan(now)
	}
}

func (mover *mover) makeTopology() *placement.Topology {
	now := mover.options.Loop.GetMonotonicTime()
	cells := mover.layout.IndexCells()
	nodes := make([]placement.Node, len(mover.catalog.GetNodeIDs()))
	for index, id := range mover.catalog.GetNodeIDs() {
		record, summary := mover.catalog.GetNode(id), mover.getSummary(id)
		nodes[index] = placement.Node{
			ID: id, Zone: record.Zone, IsLive: summary != nil, IsLastingOutlier: mover.history.IsLastingOutlier(id, now),
			IsLeaving:  !catalog.IsActive(record) || mover.needsReplacement(id, len(cells) > 0 && cells[id] == nil),
			IsFull:     mover.nodes[id].addressCheck.failure != "" || summary.GetHasStalledCopy() || summary.GetIsDiskFull(),
			IsDegraded: summary.GetIsDegraded(), SpareBytes: summary.GetDiskSpareBytes(),
			Capacity:      float64(mover.nodes[id].summary.GetCapacity()), // A node that is down keeps its capacity.
			MachineBootID: mover.nodes[id].summary.GetMachineBootId(),
		}
		switch fullTime, wasFull := mover.fullTimes[id]; {
		case !summary.GetIsDiskFull():
			delete(mover.fullTimes, id)
		case wasFull:
			nodes[index].IsOutOfSpace = now-fullTime > mover.options.RepairDelay
		default:
			mover.fullTimes[id] = now
		}
		if summary.GetDiskTotalBytes() > 0 {
			nodes[index].CapacityBytes = summary.Bytes + summary.DiskSpareBytes
		}
	}
	return placement.NewTopology(nodes, mover.getReplicationFactor())
}

func (mover *mover) getLeader(shardID identity.ShardID) identity.NodeID {
	return identity.NodeID(mover.hints.Get(shardID).GetNodeId())
}

func (mover *mover) isTarget(node identity.NodeID) bool {
	for _, target := range mover.moves {
		if target.Contains(node) {
			return true
		}
	}
	return false
}

func (mover *mover) startPlan(now time.Duration) {
	mover.topology = mover.makeTopology()
	maps.DeleteFunc(mover.pins, func(_ identity.ShardID, expiry time.Duration) bool { return expiry <= now })
	sequence := mover.catalog.GetLastSequence()
	input := placement.Input{
		Topology: mover.topology, Layout: mover.layout, Shards: make([]placement.Shard, 0, mover.catalog.CountShards()),
		CanBalance: !mover.options.DisableBalancing && now-mover.balancedTime >= balanceDelay,
	}
	if !mover.options.DisableBalancing {
		input.SplitBytes = mover.options.GetSplitBytes()
	}
	mover.isPlanning = true
	isUnreportedTarget := mover.mergeAttempts.listUnreportedTargets(now)
	mover.visitShardsInSteps(func(descriptor *pb.ShardDescriptor) {
		shardID := descriptor.GetShardID()
		usage := mover.usages[shardID]
		_, isPinned := mover.pins[shardID]
		input.Shards = append(input.Shards, placement.Shard{
			Descriptor: descriptor, Leader: mover.getLeader(shardID), Bytes: usage.GetBytes(),
			RequestRate: float64(usage.GetRequestRate()), IsUnmeasured: usage == nil, Target: mover.moves[shardID], IsPinned: isPinned || usage.GetIsRestoring(),
			IsMergeTarget: usage.GetIsMergeTarget() || isUnreportedTarget[shardID],
		})
		mover.mergeAttempts.describeSource(&input.Shards[len(input.Shards)-1], usage, now)
	}, func() { mover.submitPlan(input, sequence) })
}

// submitPlan takes an input that has every record up to sequence.
func (mover *mover) submitPlan(input placement.Input, sequence uint64) {
	job := mover.preSplit
	if job.isRunning() {
		input.PreSplit, job.sequence = job.assignment, sequence
	}
	mover.options.Executor.Submit(env.TaskBackground, func() {
		plan := placement.MakePlan(input)
		mover.options.Loop.Post(func() {
			if input.PreSplit != nil {
				job.progress = &pb.PreSplitResponse{RemainingKeyCount: uint32(plan.RemainingKeyCount), MovingShardCount: uint32(plan.MovingShardCount)}
			}
			mover.applyPlan(plan)
		})
	})
}

func (mover *mover) applyPlan(plan placement.Plan) {
	if !mover.isServing() {
		return
	}
	now := mover.options.Loop.GetMonotonicTime()
	mover.isPlanning, mover.nextPlanTime = false, now+idlePlanInterval
	mover.storeLayout(plan.Layout)
	mover.history.RecordPlan(plan, len(mover.catalog.GetNodeIDs()), now)
	if !plan.NeedsBalancing {
		mover.balancedTime = now
	}
	for _, descriptor := range plan.Cancellations {
		mover.sendOrder(descriptor, &directorypb.ShardOrder{CancelMove: true})
	}
	for _, move := range plan.Moves {
		shardID := move.Descriptor.GetShardID()
		if move.Target == nil {
			delete(mover.moves, shardID)
		} else if mover.catalog.GetShard(shardID) == move.Descriptor && mover.moves[shardID] == nil {
			mover.startMove(shardID, move.Target)
		}
	}
	for _, split := range plan.Splits {
		mover.sendOrder(split.Descriptor, &directorypb.ShardOrder{SplitKeys: split.Keys})
	}
	for _, merge := range plan.Merges {
		mover.orderMerge(merge, now)
	}
}

func (mover *mover) startMove(shardID identity.ShardID, target placement.Copyset) {
	mover.options.Logger.Info("moving shard", "shard", shardID, "from", placement.GetVoters(mover.catalog.GetShard(shardID)), "to", target)
	mover.options.Stats.StartedMoveCount++
	mover.moves[shardID] = target
	mover.advanceMove(shardID)
}

// advanceMove orders the next step of a shard's move, if the previous one has ended.
func (mover *mover) advanceMove(shardID identity.ShardID) {
	target := mover.moves[shardID]
	if target == nil {
		return
	}
	descriptor := mover.catalog.GetShard(shardID)
	for _, replica := range descriptor.Replicas {
		isDeadLearner := !replica.IsVoter() && !mover.topology.GetNode(replica.GetNode()).IsLive
		if replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER && !isDeadLearner {
			return
		}
	}
	step, hasStep := mover.topology.GetNextStep(descriptor, mover.getLeader(shardID), target)
	if !hasStep {
		delete(mover.moves, shardID)
		mover.nextPlanTime = 0
		return
	}
	mover.sendOrder(descriptor, &directorypb.ShardOrder{AddNodeId: uint32(step.Add), ReplacesId: uint64(step.Replaces)})
}

// sendOrder makes one attempt, unless an order for the same descriptor may still take effect.
func (mover *mover) sendOrder(descriptor *pb.ShardDescriptor, order *directorypb.ShardOrder) {
	shardID := descriptor.GetShardID()
	leader := mover.getLeader(shardID)
	if leader == 0 || mover.orders[shardID].generation >= descriptor.Generation {
		return
	}
	order.ShardId, order.Generation = descriptor.Id, descriptor.Generation
	sent := sentOrder{generation: descriptor.Generation, repeatTime: mover.options.Loop.GetMonotonicTime() + orderRepeatDelay}
	mover.orders[shardID] = sent
	mover.options.CallAgent(leader, &directorypb.AgentRequest{Order: order}, orderRepeatDelay, func(response *directorypb.AgentResponse) {
		if response.Error != nil && mover.orders[shardID] == sent {
			mover.options.Logger.Debug("shard order failed", "shard", shardID, "node", leader, "error", response.Error)
			delete(mover.orders, shardID)
		}
	})
}

func (mover *mover) moveReplica(request *pb.MoveReplicaRequest) *pb.Error {
	shardID, from, to := identity.ShardID(request.ShardId), identity.NodeID(request.FromNodeId), identity.NodeID(request.ToNodeId)
	descriptor := mover.catalog.GetShard(shardID)
	if descriptor == nil {
		return mover.catalog.NewMissingShardError(shardID)
	}
	mover.topology = mover.makeTopology()
	voters := placement.GetVoters(descriptor)
	target := voters.Replace(from, to)
	switch {
	case !voters.Contains(from) && voters.Contains(to), slices.Equal(mover.moves[shardID], target):
		return nil
	case !voters.Contains(from):
		return newInvalidError("shard %d has no voter on node %d; its voters are on nodes %v", shardID, from, voters)
	case voters.Contains(to):
		return newInvalidError("shard %d already has a voter on node %d", shardID, to)
	case mover.nodes[to] != nil && mover.getSummary(to) == nil:
		return newUnavailableError("node %d has not reported to the directory", to)
	case mover.nodes[to] != nil && mover.nodes[to].addressCheck.failure != "":
		return newInvalidError("%s", mover.nodes[to].addressCheck.failure)
	case !mover.topology.GetNode(to).CanReceive():
		return newInvalidError("node %d cannot receive a replica: it is unknown, full, stalled or being removed", to)
	case mover.moves[shardID] == nil && !placement.IsChanging(descriptor) && !mover.topology.HasSpace(voters, target, mover.usages[shardID].GetBytes()):
		return newInvalidError("node %d has too little space above its reserve for shard %d", to, shardID)
	case mover.topology.ExceedsZoneLimit(target) && !mover.topology.ExceedsZoneLimit(voters):
		return newInvalidError("the move would put too many replicas of shard %d in zone %q, or in one around it", shardID, mover.topology.GetNode(to).Zone)
	case mover.moves[shardID] != nil:
		return newUnavailableError("shard %d is moving to nodes %v", shardID, mover.moves[shardID])
	}
	mover.pins[shardID] = mover.options.Loop.GetMonotonicTime() + pinDuration
	mover.startMove(shardID, target)
	return nil
}

func (mover *mover) handlePreSplit(keys [][]byte) *directorypb.ServiceResponse {
	job := mover.preSplit
	if job == nil || !slices.EqualFunc(job.keys, keys, bytes.Equal) {
		if job.isRunning() {
			return &directorypb.ServiceResponse{Error: newUnavailableError("a pre-split at %d other keys is in progress", len(job.keys))}
		}
		job = &preSplitJob{keys: keys, assignment: placement.NewPreSplit(keys)}
		mover.preSplit = job
	}
	job.requestTime = mover.options.Loop.GetMonotonicTime()
	if job.progress == nil {
		return &directorypb.ServiceResponse{PreSplit: &pb.PreSplitResponse{RemainingKeyCount: uint32(len(keys))}}
	}
	if job.isRunning() {
		return &directorypb.ServiceResponse{PreSplit: job.progress}
	}
	return &directorypb.ServiceResponse{PreSplit: &pb.PreSplitResponse{LaggingNodeCount: mover.countLaggingNodes(job.sequence)}}
}

// loadLayout continues with the layout of the previous service.
func (mover *mover) loadLayout() {
	mover.layout = mover.catalog.GetLayout()
	// A sequence is about the time of its write. Which of the links changed then is unknown.
	sequence := mover.catalog.Get(catalog.GetLayoutKey()).GetSequence()
	age := max(0, time.Duration(int64(mover.options.Clock.GetPhysicalTime())-int64(sequence)))
	mover.history.RecordLayout(placement.Layout{}, mover.layout, mover.options.Loop.GetMonotonicTime()-age)
}

func (mover *mover) storeLayout(layout placement.Layout) {
	if layout.Equal(mover.layout) {
		return
	}
	mover.history.RecordLayout(mover.layout, layout, mover.options.Loop.GetMonotonicTime())
	mover.layout = layout
	mover.update(func(transaction *transaction) { transaction.put(catalog.MakeLayoutRecord(layout)) })
}
