package leadership

import (
	"cmp"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

// One node offers leaderships, and the other accepts them by the same rules. Each uses its own current load, so stale
// figures cause no oscillation.
const (
	// idleRequestRate is the rate below which a shard or a node is idle.
	idleRequestRate = 1
	// Evening out needs a source above highLoad or a target below lowLoad, times the mean.
	highLoad, lowLoad = 1.06, 0.85
	// loadMargin, times the mean, remains between the target's new load and the source's old one.
	loadMargin = 0.04
	// urgentLoadGap, times the mean, is a difference that is evened out at once. A smaller one must last for unevenPlanCount plans.
	urgentLoadGap, unevenPlanCount = 0.4, 4
	// reliefGap remains between the utilization of a busy node and the new one of a peer that relieves it.
	reliefGap = 0.2
	// utilizationMargin is a difference within which two nodes are equally busy.
	utilizationMargin = 0.05
	// maxTransferCount bounds a plan, unless the node has no capacity or its cell is spreading.
	maxTransferCount = 64
)

// Shard is a leadership that could move.
type Shard struct {
	ID          identity.ShardID
	RequestRate float64
	Voters      placement.Copyset
	// Candidates are the voters that could lead instead.
	Candidates []identity.NodeID
	// IsNew is set for some time after a split or a move.
	IsNew bool
	// HasLoadEnded is set if the node's last measurement found no request. RequestRate takes half a minute to show that.
	HasLoadEnded bool
}

// Transfer is one leadership to offer, or an accepted one.
type Transfer struct {
	ShardID     identity.ShardID
	RequestRate float64
	Target      identity.NodeID
	// Utilization is the estimated part of a loop that the leadership takes.
	Utilization float64
}

// reason is why a leadership should move.
type reason int

const (
	reasonNone reason = iota
	// reasonEven evens out the request rates of spread cells.
	reasonEven
	// reasonRelief takes load from a node that is busy or slow, or must not lead.
	reasonRelief
	// reasonHome returns a leadership to the cell that its voters contain.
	reasonHome
	reasonPrimary
)

// planner holds the nodes' predicted states during one plan.
type planner struct {
	View
	nodes map[identity.NodeID]*Node
	// meanLoad is the request rate per capacity of the nodes of spread cells.
	meanLoad float64
	// requestCost is the mean utilization for one more request per second.
	requestCost float64
	source      *Node
	// movesIdleShards is normally false in a large cluster, where each transfer costs every node a hint.
	movesIdleShards bool
	isSpreading     bool
}

func (controller *Controller) newPlanner(view View, peers []identity.NodeID, source Node) *planner {
	planner := &planner{View: view, nodes: map[identity.NodeID]*Node{source.ID: &source}, source: &source, isSpreading: controller.IsSpreading()}
	planner.movesIdleShards = !view.HasPrimaries || controller.isRepairing || source.Capacity == 0
	planner.GetNode = func(id identity.NodeID) Node { return *planner.getNode(view, id) }
	var sum placement.LeaderLoad
	var totalUtilization, totalWeight float64
	for _, id := range append(slices.Clip(peers), view.NodeID) {
		node := planner.GetNode(id)
		totalUtilization, totalWeight = totalUtilization+node.Utilization, totalWeight+node.GetWeight()
		if node.Capacity > 0 && planner.isSpread(id) {
			if !node.canReceive() {
				node.Capacity = 0
			}
			sum.AddLoad(node.LeaderLoad)
		}
	}
	planner.requestCost = loadElasticity * totalUtilization / max(totalWeight, 1)
	planner.meanLoad = sum.GetWeight() / cmp.Or(sum.Capacity, 1)
	return planner
}

func (planner *planner) getNode(view View, id identity.NodeID) *Node {
	if planner.nodes[id] == nil {
		node := view.GetNode(id)
		planner.nodes[id] = &node
	}
	return planner.nodes[id]
}

func (planner *planner) isSpread(id identity.NodeID) bool {
	return planner.findPrimary(planner.Cells[id]).ID == 0
}

// findHome returns the cell that voters contain: the source's, or else the largest.
func (planner *planner) findHome(voters placement.Copyset) (home placement.Copyset) {
	for _, id := range voters {
		cell := planner.Cells[id]
		if !voters.ContainsAll(cell) {
			continue
		}
		if id == planner.source.ID && len(cell) > 1 {
			return cell
		}
		if len(cell) > len(home) {
			home = cell
		}
	}
	return home
}

// findReason returns why shard should move from the source to target. home is from findHome.
func (planner *planner) findReason(shard Shard, home placement.Copyset, target Node) reason {
	source := planner.source
	if source.Capacity == 0 && target.Capacity > 0 && !target.canReceive() {
		return reasonEven // It is the last choice.
	}
	primaryID, isIdle := planner.findPrimary(home).ID, shard.RequestRate < idleRequestRate
	if source.IsSlow || source.IsStarved || target.ID == primaryID { // The source should serve nothing, and many quiet shards add up.
		isIdle = source.RequestRate < idleRequestRate
	}
	if !target.canReceive() || (isIdle || shard.HasLoadEnded) && !planner.movesIdleShards && (!shard.IsNew || target.ID != primaryID) {
		return reasonNone
	}
	utilization := target.Utilization + planner.requestCost*shard.RequestRate
	mustShed := source.Capacity == 0 || source.IsSlow && utilization < fullUtilization
	isTargetFreer := utilization < roomUtilization || target.Utilization < min(source.Utilization+utilizationMargin, fullUtilization)
	switch {
	case primaryID == target.ID && utilization < highUtilization:
		return reasonPrimary
	case planner.HasPrimaries && home.Contains(target.ID) && utilization < roomUtilization && !target.IsStarved &&
		(mustShed || primaryID == 0 && !home.Contains(source.ID) && !planner.isSpread(source.ID)):
		return reasonHome
	case mustShed, source.Utilization > highUtilization && utilization+reliefGap < source.Utilization:
		return reasonRelief
	case primaryID != 0 || !isTargetFreer || !planner.isSpread(target.ID):
		return reasonNone
	case planner.isSpreading: // The utilizations are out of date, and the burst may need every node.
	case target.IsStarved && source.Utilization < surgeUtilization:
		return reasonNone
	case source.IsStarved && !target.IsStarved && utilization < roomUtilization && home.Contains(target.ID):
		return reasonRelief
	}
	return planner.compareLoads(shard, target)
}

// compareLoads decides between two nodes whose request rates should be even.
func (planner *planner) compareLoads(shard Shard, target Node) reason {
	source, preference := planner.source, planner.Cells.GetPreference(shard.Voters, planner.source.ID, target.ID)
	sourceLoad, newLoad := source.GetRelativeLoad(), getLoadWith(target, shard)
	// The square root covers the sampling error of low rates.
	margin := max(loadMargin*planner.meanLoad, math.Sqrt(max(source.RequestRate, 0))/source.Capacity)
	isUneven := sourceLoad > highLoad*planner.meanLoad || target.GetRelativeLoad() < lowLoad*planner.meanLoad
	if preference < 0 { // Only a loaded node gives a leadership away from its cell, so none returns at once.
		isUneven = sourceLoad > highLoad*planner.meanLoad+margin && (!planner.HasPrimaries || source.Utilization > roomUtilization)
	}
	switch {
	case preference > 0 && newLoad <= highLoad*planner.meanLoad:
		return reasonHome
	case isUneven && newLoad+margin < sourceLoad:
		return reasonEven
	}
	return reasonNone
}

func getLoadWith(node Node, shard Shard) float64 {
	node.Add(1, shard.RequestRate)
	return node.GetRelativeLoad()
}

// selectTarget returns the candidate with the best reason, then within the shard's cell, and then with the lowest load.
func (planner *planner) selectTarget(shard Shard) (target Node, best reason) {
	getPreference := func(node Node) int {
		if !planner.source.canReceive() { // Its two cell mates may have no room for its whole load.
			return 0
		}
		return planner.Cells.GetPreference(shard.Voters, planner.source.ID, node.ID)
	}
	home := planner.findHome(shard.Voters)
	if planner.findPrimary(home).ID == planner.source.ID {
		return target, reasonNone
	}
	for _, id := range shard.Candidates {
		node := planner.GetNode(id)
		if reason := planner.findReason(shard, home, node); reason != reasonNone && cmp.Or(cmp.Compare(reason, best),
			getPreference(node)-getPreference(target), cmp.Compare(getLoadWith(target, shard), getLoadWith(node, shard))) > 0 {
			target, best = node, reason
		}
	}
	return target, best
}

func (planner *planner) moveShard(shard Shard, targetID identity.NodeID) Transfer {
	transfer := Transfer{shard.ID, shard.RequestRate, targetID, planner.requestCost * shard.RequestRate}
	source, target := planner.source, planner.nodes[targetID]
	source.Add(-1, shard.RequestRate)
	target.Add(1, shard.RequestRate)
	source.Utilization, target.Utilization = source.Utilization-transfer.Utilization, target.Utilization+transfer.Utilization
	return transfer
}

// PlanTransfers returns the offers for the node's shards, which it reorders, the busiest first. A small imbalance counts
// only if it lasts, or if isPrompt says that an event has caused it.
func (controller *Controller) PlanTransfers(view View, peers []identity.NodeID, shards []Shard, isPrompt bool) (transfers []Transfer) {
	planner := controller.newPlanner(view, peers, view.GetNode(view.NodeID))
	slices.SortStableFunc(shards, func(left, right Shard) int { return cmp.Compare(right.RequestRate, left.RequestRate) })
	var undelayed []Transfer
	for _, shard := range shards {
		target, reason := planner.selectTarget(shard)
		if reason == reasonNone {
			continue
		}
		// What remains of a large imbalance is no fluctuation either.
		isPrompt = isPrompt || planner.source.GetRelativeLoad()-target.GetRelativeLoad() > urgentLoadGap*planner.meanLoad
		transfers = append(transfers, planner.moveShard(shard, target.ID))
		if reason != reasonEven {
			undelayed = append(undelayed, transfers[len(transfers)-1])
		}
		if len(transfers) >= maxTransferCount && planner.source.Capacity > 0 && !controller.IsSpreading() {
			break
		}
	}
	if controller.unevenPlanCount++; len(transfers) == 0 {
		controller.unevenPlanCount = 0
	} else if isPrompt {
		controller.unevenPlanCount = unevenPlanCount
	}
	if controller.unevenPlanCount < unevenPlanCount {
		return undelayed
	}
	return transfers
}

// AcceptOffer returns those of the shards of source that the node takes, until their request rates exceed maxRequestRate.
// That limit protects its cold caches, unless the source cannot wait.
func (controller *Controller) AcceptOffer(view View, peers []identity.NodeID, source Node, shards []Shard, maxRequestRate float64) (accepted []Transfer) {
	planner := controller.newPlanner(view, peers, source)
	if source.Capacity == 0 || controller.IsSpreading() {
		maxRequestRate = math.Inf(1)
	}
	for _, shard := range shards {
		if maxRequestRate >= 0 && planner.findReason(shard, planner.findHome(shard.Voters), planner.GetNode(view.NodeID)) != reasonNone {
			accepted, maxRequestRate = append(accepted, planner.moveShard(shard, view.NodeID)), maxRequestRate-shard.RequestRate
			controller.RecordTransfer(accepted[len(accepted)-1].Utilization)
		}
	}
	return accepted
}
