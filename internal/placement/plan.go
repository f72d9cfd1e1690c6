package placement

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A node sends or receives 32 empty shards at a time, or 2 of 15 MiB and more. For a repair, it takes 4 times as many.
const (
	moveBudget       = 32
	repairBudget     = 4 * moveBudget
	maxMoveCost      = 16
	bytesPerMoveCost = 1 << 20
)

// Input is what the planner knows. MakePlan does not modify it.
type Input struct {
	Topology *Topology
	// Shards is in ID order.
	Shards []Shard
	// Layout comes from the previous Plan, or is empty.
	Layout Layout
	// PreSplit is the bulk split in progress, or nil.
	PreSplit *PreSplit
	// CanBalance permits moves that only improve balance or return a shard to a copyset.
	CanBalance bool
	// SplitBytes is the size above which a shard splits. Zero plans no merges.
	SplitBytes uint64
}

// Move gives a shard a new target. A nil Target ends its move.
type Move struct {
	Descriptor *pb.ShardDescriptor
	Target     Copyset
}

// Split divides a shard at Keys.
type Split struct {
	Descriptor *pb.ShardDescriptor
	Keys       [][]byte
}

// Plan is the planner's result.
type Plan struct {
	Layout Layout
	// Moves is in the order of application.
	Moves  []Move
	Splits []Split
	Merges []Merge
	// Cancellations are the shards with a learner on a node that runs, but cannot receive a replica.
	Cancellations []*pb.ShardDescriptor
	// NeedsBalancing is true if there would be more moves with CanBalance, or might be.
	NeedsBalancing bool
	// Outliers begins with the furthest from the mean.
	Outliers []Outlier
	// BalanceMoveCount is the number of Moves that were started for outliers.
	BalanceMoveCount int
	// The progress of Input.PreSplit. It is complete when both are zero.
	RemainingKeyCount, MovingShardCount int
}

// plannedShard is a shard as it will be once its move is complete.
type plannedShard struct {
	*Shard
	voters Copyset
	// destination is the move's target, or else voters.
	destination Copyset
	// isBusy is true if the shard cannot start a move.
	isBusy bool
	// copysetIndex is the index of voters in planner.copysets, or -1.
	copysetIndex int
	load         loadVector
}

type planner struct {
	*Topology
	plan     Plan
	shards   []plannedShard
	copysets []Copyset
	// copysetIndexes finds a copyset in copysets, and memberships the copysets of a node.
	copysetIndexes map[copysetKey]int
	memberships    map[identity.NodeID][]int
	loads          map[identity.NodeID]*nodeLoad
	meanLoad       loadVector
	// meanShardLoad stands in for the load of an unmeasured shard. It is not normalized.
	meanShardLoad loadVector
	moveCosts     map[identity.NodeID]int
	// incomingBytes sums the shards that are moving to each node.
	incomingBytes map[identity.NodeID]uint64
}

// MakePlan decides which moves start and end. In order of priority, it repairs shards, continues
// the pre-split, returns shards to copysets, balances the nodes, and consolidates small shards.
func MakePlan(input Input) Plan {
	planner := newPlanner(input)
	if planner.repairShards() { // The repair needs the budget, and changes the loads.
		input.CanBalance, input.SplitBytes = false, 0
	}
	if input.PreSplit != nil {
		planner.continuePreSplit(input.PreSplit)
		return planner.plan
	}
	for index := range planner.shards {
		shard := &planner.shards[index]
		if shard.copysetIndex < 0 && planner.isSettled(shard) {
			planner.plan.NeedsBalancing = true
			if input.CanBalance {
				planner.moveToNearestCopyset(shard)
			}
		}
	}
	planner.plan.Outliers = planner.findOutliers()
	planner.plan.NeedsBalancing = planner.plan.NeedsBalancing || len(planner.plan.Outliers) > 0
	if input.CanBalance {
		planner.balanceNodes()
	}
	if input.SplitBytes != 0 {
		planner.planConsolidation(input.SplitBytes)
	}
	return planner.plan
}

func newPlanner(input Input) *planner {
	planner := &planner{
		Topology:       input.Topology,
		plan:           Plan{Layout: updateLayout(input.Topology, input.Layout)},
		shards:         make([]plannedShard, len(input.Shards)),
		copysetIndexes: map[copysetKey]int{},
		memberships:    map[identity.NodeID][]int{},
		loads:          map[identity.NodeID]*nodeLoad{},
		meanShardLoad:  computeMeanShardLoad(input.Shards),
		moveCosts:      map[identity.NodeID]int{},
		incomingBytes:  map[identity.NodeID]uint64{},
	}
	planner.copysets = planner.plan.Layout.listCopysets(input.Topology)
	for index, copyset := range planner.copysets {
		planner.copysetIndexes[copyset.getKey()] = index
		for _, member := range copyset {
			planner.memberships[member] = append(planner.memberships[member], index)
		}
	}
	for index := range input.Shards {
		planner.shards[index] = planner.describeShard(&input.Shards[index])
	}
	planner.computeLoads()
	return planner
}

// describeShard accounts for the shard's move in progress, or ends it if it cannot finish.
func (planner *planner) describeShard(shard *Shard) plannedShard {
	voters := GetVoters(shard.Descriptor)
	planned := plannedShard{Shard: shard, voters: voters, destination: voters, copysetIndex: -1}
	if index, isPlaced := planner.copysetIndexes[voters.getKey()]; isPlaced {
		planned.copysetIndex = index
	}
	hasQuorum := planner.hasLiveQuorum(shard.Descriptor)
	target := shard.Target
	if target != nil && (!hasQuorum || !planner.canMove(voters, target)) {
		planner.plan.Moves = append(planner.plan.Moves, Move{Descriptor: shard.Descriptor})
		target = nil
	}
	for _, replica := range shard.Descriptor.Replicas {
		switch node := planner.GetNode(replica.GetNode()); {
		case replica.IsVoter() || !node.IsLive:
		case !node.CanReceive():
			planner.plan.Cancellations = append(planner.plan.Cancellations, shard.Descriptor)
		case target == nil: // A leader finishes a step by itself, also one that an earlier planner began.
			target = voters.Replace(identity.ReplicaID(replica.ReplacesId).GetNode(), replica.GetNode())
		}
	}
	planned.isBusy = !hasQuorum || target != nil
	if hasQuorum && target != nil {
		planned.destination = target
		planner.chargeMove(&planned, target)
	}
	return planned
}

// isSettled reports whether the shard may move for the sake of balance.
func (planner *planner) isSettled(shard *plannedShard) bool {
	return !shard.isBusy && !shard.IsPinned && planner.usesCopysets(shard.voters) && planner.isLive(shard.voters)
}

func (planner *planner) getMoveCost(shard *plannedShard) int {
	return int(min(1+planner.estimateLoad(shard.Shard)[bytesDimension]/bytesPerMoveCost, maxMoveCost))
}

// canStartMove reports whether the leader, which sends the snapshots, and the new nodes have budget, and those have space for all their moves.
func (planner *planner) canStartMove(shard *plannedShard, target Copyset) bool {
	limit := moveBudget - planner.getMoveCost(shard)
	if !planner.isLive(shard.voters) {
		limit += repairBudget - moveBudget
	}
	for _, member := range target {
		hasSpace := planner.HasSpace(shard.voters, Copyset{member}, planner.incomingBytes[member]+shard.Bytes)
		if !hasSpace || !shard.voters.Contains(member) && planner.moveCosts[member] > limit {
			return false
		}
	}
	return planner.moveCosts[shard.Leader] <= limit && planner.canMove(shard.voters, target)
}

func (planner *planner) chargeMove(shard *plannedShard, target Copyset) {
	planner.moveCosts[shard.Leader] += planner.getMoveCost(shard)
	for _, member := range target {
		if !shard.voters.Contains(member) {
			planner.moveCosts[member] += planner.getMoveCost(shard)
			planner.incomingBytes[member] += shard.Bytes
		}
	}
}

func (planner *planner) startMove(shard *plannedShard, target Copyset) {
	planner.addLoad(shard.destination, shard.load, -1)
	planner.addLoad(target, shard.load, 1)
	planner.chargeMove(shard, target)
	shard.destination, shard.isBusy = target, true
	planner.plan.Moves = append(planner.plan.Moves, Move{Descriptor: shard.Descriptor, Target: target})
}
