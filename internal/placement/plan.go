package placement

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// A node sends or receives 32 empty shards at a time, or 2 of 15 MiB and more.
const (
	moveBudget       = 32
	maxMoveCost      = 16
	bytesPerMoveCost = 1 << 20
)

// Input is what the planner knows. MakePlan does not modify it.
type Input struct {
	Topology *Topology
	// Shards is in ID order.
	Shards []Shard
	// Copysets comes from the previous Plan. If it is nil, the first shard's voters are the first one.
	Copysets []Copyset
	// PreSplit is the bulk split in progress, or nil.
	PreSplit *PreSplit
	// CanBalance permits moves that only improve balance or return a shard to a copyset.
	CanBalance bool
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
	Copysets []Copyset
	// Moves is in the order of application.
	Moves  []Move
	Splits []Split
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
	// copysetIndex is the index of voters in Plan.Copysets, or -1.
	copysetIndex int
	load         loadVector
}

type planner struct {
	*Topology
	plan   Plan
	shards []plannedShard
	// copysetIndexes finds a copyset in plan.Copysets, and memberships the copysets of a node.
	copysetIndexes map[copysetKey]int
	memberships    map[identity.NodeID][]int
	loads          map[identity.NodeID]*loadVector
	isUnmeasured   map[identity.NodeID]bool
	meanLoad       loadVector
	// meanShardLoad stands in for the load of an unmeasured shard. It is not normalized.
	meanShardLoad loadVector
	moveCosts     map[identity.NodeID]int
}

// MakePlan decides which moves start and end. In order of priority, it repairs shards, continues
// the pre-split, returns shards to copysets, and balances the nodes.
func MakePlan(input Input) Plan {
	if input.Copysets == nil && len(input.Shards) > 0 {
		input.Copysets = []Copyset{GetVoters(input.Shards[0].Descriptor)}
	}
	planner := newPlanner(input)
	planner.repairShards()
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
	return planner.plan
}

func newPlanner(input Input) *planner {
	planner := &planner{
		Topology:       input.Topology,
		plan:           Plan{Copysets: updateCopysets(input.Topology, input.Copysets)},
		shards:         make([]plannedShard, len(input.Shards)),
		copysetIndexes: map[copysetKey]int{},
		memberships:    map[identity.NodeID][]int{},
		loads:          map[identity.NodeID]*loadVector{},
		isUnmeasured:   map[identity.NodeID]bool{},
		meanShardLoad:  computeMeanShardLoad(input.Shards),
		moveCosts:      map[identity.NodeID]int{},
	}
	for index, copyset := range planner.plan.Copysets {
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

// canStartMove reports whether the leader, which sends the snapshots, and the new nodes have budget.
func (planner *planner) canStartMove(shard *plannedShard, target Copyset) bool {
	limit := moveBudget - planner.getMoveCost(shard)
	for _, member := range target {
		if !shard.voters.Contains(member) && planner.moveCosts[member] > limit {
			return false
		}
	}
	return planner.moveCosts[shard.Leader] <= limit && planner.canMove(shard.voters, target) && planner.HasSpace(shard.voters, target, shard.Bytes)
}

func (planner *planner) chargeMove(shard *plannedShard, target Copyset) {
	planner.moveCosts[shard.Leader] += planner.getMoveCost(shard)
	for _, member := range target {
		if !shard.voters.Contains(member) {
			planner.moveCosts[member] += planner.getMoveCost(shard)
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

// repairShards moves the shards that have a leaving node, or too many voters in one zone.
// Those with the fewest live voters go first, and the directory shard before its equals.
func (planner *planner) repairShards() {
	needsRepair := func(voters Copyset) bool {
		return planner.hasLeavingNode(voters) || planner.ExceedsZoneLimit(voters)
	}
	hasDamagedCopyset := slices.ContainsFunc(planner.plan.Copysets, needsRepair)
	var damaged []*plannedShard
	for index := range planner.shards {
		shard := &planner.shards[index]
		if !shard.isBusy && (shard.copysetIndex < 0 || hasDamagedCopyset) && needsRepair(shard.voters) {
			damaged = append(damaged, shard)
		}
	}
	countLiveVoters := func(shard *plannedShard) (count int) {
		for _, voter := range shard.voters {
			if planner.GetNode(voter).IsLive {
				count++
			}
		}
		return count
	}
	slices.SortStableFunc(damaged, func(left, right *plannedShard) int {
		return cmp.Compare(countLiveVoters(left), countLiveVoters(right))
	})
	for _, shard := range damaged {
		planner.moveToNearestCopyset(shard)
	}
}

// moveToNearestCopyset picks the copyset that needs the fewest new replicas, then the least
// loaded one. If that one has no budget, the shard waits for it. If every copyset needs a node that cannot receive
// the shard, a leaving voter is replaced outside the copysets.
func (planner *planner) moveToNearestCopyset(shard *plannedShard) {
	var best Copyset
	lowestCount, lowestLoad := math.MaxInt, math.Inf(1)
	consider := func(copyset Copyset) {
		count := copyset.countMissing(shard.voters)
		if count == 0 && len(copyset) < len(shard.voters) { // No move removes a voter without a replacement.
			return
		}
		if count > lowestCount || !planner.canMove(shard.voters, copyset) || !planner.HasSpace(shard.voters, copyset, shard.Bytes) {
			return
		}
		if load := planner.sumLoads(copyset).dot(shard.load); count < lowestCount || load < lowestLoad {
			best, lowestCount, lowestLoad = copyset, count, load
		}
	}
	if planner.usesCopysets(shard.voters) {
		for _, voter := range shard.voters {
			for _, index := range planner.memberships[voter] {
				consider(planner.plan.Copysets[index])
			}
		}
		if best == nil {
			for _, copyset := range planner.plan.Copysets {
				consider(copyset)
			}
		}
	}
	if best == nil && len(shard.voters) > 1 {
		planner.visitReplacements(shard.voters, consider)
	}
	if best != nil && lowestCount > 0 && planner.canStartMove(shard, best) {
		planner.startMove(shard, best)
	}
}

// visitReplacements visits each set that has another node in place of a leaving voter, within that node's zone limit.
func (planner *planner) visitReplacements(voters Copyset, visit func(Copyset)) {
	for _, voter := range voters {
		if !planner.GetNode(voter).IsLeaving {
			continue
		}
		remaining := voters.Replace(voter, 0)
		for _, node := range planner.nodes {
			if !voters.Contains(node.ID) && planner.countInZone(remaining, node.Zone) < planner.zoneLimit {
				visit(remaining.Replace(0, node.ID))
			}
		}
	}
}
