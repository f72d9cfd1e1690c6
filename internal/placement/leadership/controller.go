// Package leadership decides which node leads which shard. It is pure: it reads no clock and sends nothing.
//
// While it has room, one node of each cell, the primary, leads all of the cell's active shards. That triples its batches,
// and its cell mates read no clients. A cell without a primary is spread: its nodes even out their loads in pairs.
// Each node decides from its own samples and its peers' heartbeats. See journal/leadership-controller.md.
package leadership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
)

// These are utilizations of a node, in ascending order. The gaps between them are the controller's hysteresis.
const (
	// roomUtilization bounds the predicted utilization of a new primary, and of a node that takes a leadership from a less busy one.
	roomUtilization = 0.6
	// surgeUtilization is that from which a node needs all of its cell's capacity.
	surgeUtilization = 0.65
	// highUtilization makes a primary resign, and another node shed to much less busy peers.
	highUtilization = 0.75
	// burstUtilization is that of a sample which counts as a burst at any request rate.
	burstUtilization = 0.85
	// fullUtilization is that of a node which takes no leadership from a peer that may lead.
	fullUtilization = 0.9
)

const (
	// loadElasticity is the exponent with which a loop's utilization follows its request rate. Batching keeps it below 1.
	loadElasticity = 0.5
	// These are the time constants of the moving averages.
	utilizationTime, slownessTime, reserveDecayTime = 2 * time.Second, 5 * time.Second, 2 * time.Minute
	// A primary keeps reservePerSteal times the share that its host steals unused, and at most maxStallReserve.
	reservePerSteal, maxStallReserve = 7, 0.35
	// A mean loop delay of slowLoopDelay counts as a slowness of 1, like a host that takes all of the time.
	slowLoopDelay = 20 * time.Millisecond

	// A primary resigns once consecutive samples score maxBurstScore. One above burstUtilization scores 1, so that a single stall does
	// not suffice. One above surgeUtilization with surgeFactor times the usual requests scores surgeScore.
	maxBurstScore, surgeScore, surgeFactor = 3, 1.5, 2

	// A cell gets a primary once it has had room for minHoldTime. After an overload that is overloadHoldTime, which
	// grows by holdFactor, up to maxHoldTime, with each overload that follows within maxHoldTime of a claim.
	minHoldTime, overloadHoldTime, maxHoldTime = 3 * time.Second, 4 * time.Second, 16 * time.Minute
	holdFactor                                 = 5
	// The hold time is also at least that in which the cluster receives View.HintCount hints at maxHintRate per second.
	maxHintRate = 100_000
	// spreadTime is how long after a resignation the cell's transfers are not paced.
	spreadTime = 3 * time.Second

	// A node replaces the primary once its advantage in slowness, less slownessMargin, has an integral of transferCost
	// seconds for each leadership that would move, and for minTransferCount more.
	slownessMargin, transferCost, minTransferCount = 0.1, 0.1, 10
	// minChallengedRate is the request rate below which a primary is not replaced for its slowness.
	minChallengedRate = 10
	// starvedMargin replaces slownessMargin for a node of a spread cell, which is compared with its fastest cell mate.
	starvedMargin = 0.15
	// capacityScore is the slowness that half of the capacity counts as.
	capacityScore = 0.25
	// incumbentScore is the slowness that leading all of a spread cell's requests makes up for.
	incumbentScore = 0.1
)

// Node is the last known state of a node. One without capacity must lead nothing.
type Node struct {
	ID identity.NodeID
	placement.LeaderLoad
	liveness.LeaderReport
	// IsSlow is set on a node that should lead only what no other has room for.
	IsSlow bool
}

func (node *Node) canReceive() bool { return node.Capacity > 0 && !node.IsSlow && !node.IsCatchingUp }

// getScore is lowest for the best primary.
func (node *Node) getScore() float64 { return node.Slowness - capacityScore*math.Log2(node.Capacity) }

// View is what one node knows about the cluster.
type View struct {
	NodeID identity.NodeID
	// GetNode returns a node without capacity for one that is not a peer.
	GetNode func(identity.NodeID) Node
	Cells   placement.CellIndex
	// HasPrimaries is false in a cluster whose cells always stay spread.
	HasPrimaries bool
	// HintCount is the number of leader hints that the nodes receive if every shard of the cluster changes its leader.
	HintCount float64
}

// CanConcentrate reports whether the cells of layout should have primaries. With one link, a primary would lead half of all shards.
func CanConcentrate(layout placement.Layout) bool { return len(layout.Links) > 1 }

// findPrimary returns the member with the latest claim that can lead. Its ID is zero if the cell is spread.
func (view View) findPrimary(cell placement.Copyset) (primary Node) {
	for _, id := range cell { // Of equal claims, the first wins.
		if node := view.GetNode(id); view.HasPrimaries && node.Claim > primary.Claim && node.canReceive() {
			primary = node
		}
	}
	return primary
}

// Controller holds the state of one node. The zero value is ready.
type Controller struct {
	report     liveness.LeaderReport
	burstScore float64
	// stallReserve is the utilization that the node keeps unused as a primary: a busy loop needs longer to catch up after its host
	// has stalled it. It follows the peaks of the own stolen share and of any peer's, which shows that the hosts are shared.
	// See journal/room-for-a-burst.md.
	stallReserve float64
	// primaryID is that of the own cell at updateTime, and primaryTime when the cell last ceased to be spread.
	primaryID               identity.NodeID
	updateTime, primaryTime time.Duration
	// roomTime is since when the spread cell has had room for a primary.
	roomTime time.Duration
	// overloadHoldTime is the hold time after the last overload, which was at overloadTime. It applies while isOverloaded.
	overloadHoldTime, overloadTime time.Duration
	isOverloaded                   bool
	// isRepairing keeps the cell spread, because leaders send the snapshots.
	isRepairing bool
	// regret is the integral that replaces the primary.
	regret float64
	// starvation is the integral that sets IsStarved at maxStarvation, and clears it at zero.
	starvation, maxStarvation float64
	// unevenPlanCount counts the consecutive plans that found a transfer.
	unevenPlanCount int
}

// GetReport returns what the node tells its peers.
func (controller *Controller) GetReport() liveness.LeaderReport { return controller.report }

// GetPrimary returns the primary of the own cell at the last Update, or zero.
func (controller *Controller) GetPrimary() identity.NodeID { return controller.primaryID }

// IsSpreading reports whether the primary of the own cell has just resigned for lack of room.
func (controller *Controller) IsSpreading() bool {
	return controller.isOverloaded && controller.updateTime < controller.overloadTime+spreadTime
}

// SetCatchingUp sets whether the node's replicas are behind.
func (controller *Controller) SetCatchingUp(isCatchingUp bool) {
	controller.report.IsCatchingUp = isCatchingUp
}

// SetRepairShare takes the share of the node's shards that have a voter which is being replaced. Only the cell mates of a
// lost node have a majority of such shards.
func (controller *Controller) SetRepairShare(share float64) {
	controller.isRepairing = share > 0.5 || controller.isRepairing && share > 0
}

// AddSample takes the measurements of one heartbeat interval. rateFactor is its request rate divided by the recent mean.
func (controller *Controller) AddSample(sample liveness.Sample, rateFactor float64) {
	report := &controller.report
	getWeight := func(timeConstant time.Duration) float64 {
		return -math.Expm1(-sample.Duration.Seconds() / timeConstant.Seconds())
	}
	// A stall is one sample, however long, so that it does not look like a lasting load.
	// Workers count only in this average, because garbage collection and compaction fill them briefly at any load.
	report.Utilization += (max(sample.Utilization, sample.WorkerUtilization) - report.Utilization) * liveness.HeartbeatInterval.Seconds() / utilizationTime.Seconds()
	slowness := sample.StolenShare + min(1, sample.LoopDelay.Seconds()/slowLoopDelay.Seconds())
	report.Slowness += (slowness - report.Slowness) * getWeight(slownessTime)
	report.StolenShare += (sample.StolenShare - report.StolenShare) * getWeight(slownessTime)
	stolenShare := max(report.StolenShare, sample.PeerStolenShare)
	controller.stallReserve = max(controller.stallReserve*(1-getWeight(reserveDecayTime)), min(reservePerSteal*stolenShare, maxStallReserve))
	switch {
	case sample.Utilization >= surgeUtilization && rateFactor >= surgeFactor:
		controller.burstScore += surgeScore
	case sample.Utilization >= burstUtilization:
		controller.burstScore++
	default:
		controller.burstScore = 0
	}
}

// RecordTransfer anticipates the utilization after a transfer, which the average would show only seconds later.
// change is negative on the source.
func (controller *Controller) RecordTransfer(change float64) {
	controller.report.Utilization = min(max(controller.report.Utilization+change, 0), 1)
}

// Update makes the node claim or give up the role of its cell's primary, and reports whether the primary has changed.
func (controller *Controller) Update(now time.Duration, view View) (hasChanged bool) {
	cell, elapsed := view.Cells[view.NodeID], min(now-controller.updateTime, slownessTime)
	controller.updateTime = now
	controller.updateStarvation(view, elapsed)
	switch own, primary := view.GetNode(view.NodeID), view.findPrimary(cell); {
	case primary.ID == own.ID:
		if controller.burstScore >= maxBurstScore || own.Utilization+controller.stallReserve > highUtilization || controller.isRepairing {
			controller.report.Claim = 0
		}
	case primary.ID != 0:
		controller.report.Claim = 0
		if controller.challengePrimary(own, primary, elapsed) {
			controller.claimCell(view)
		}
	default:
		controller.report.Claim = 0
		if controller.primaryID == 0 && controller.findCandidate(view) == own.ID {
			controller.claimCell(view)
		}
	}
	return controller.observePrimary(view)
}

func (controller *Controller) claimCell(view View) {
	var lastClaim uint32
	for _, id := range view.Cells[view.NodeID] {
		lastClaim = max(lastClaim, view.GetNode(id).Claim)
	}
	controller.report.Claim = lastClaim + 1
}

// challengePrimary reports whether the primary has been slower for long enough to pay for the transfers.
func (controller *Controller) challengePrimary(own, primary Node, elapsed time.Duration) bool {
	if !own.canReceive() || primary.RequestRate < minChallengedRate {
		controller.regret = 0
		return false
	}
	advantage := primary.getScore() - own.getScore() - slownessMargin
	controller.regret = max(0, controller.regret+advantage*elapsed.Seconds())
	return controller.regret > getHandoverCost(primary)
}

// getHandoverCost returns the integral of slowness that pays for the transfer of all leaderships of node.
func getHandoverCost(node Node) float64 { return transferCost * (node.LeaderCount + minTransferCount) }

// updateStarvation decides whether the node has been slower than a cell mate for long enough to pay for its transfers.
func (controller *Controller) updateStarvation(view View, elapsed time.Duration) {
	own, report := view.GetNode(view.NodeID), &controller.report
	lowest := own.Slowness
	for _, id := range view.Cells[view.NodeID] {
		if node := view.GetNode(id); node.canReceive() && view.HasPrimaries { // A small cluster would end with two leaders.
			lowest = min(lowest, node.Slowness)
		}
	}
	if !report.IsStarved {
		controller.maxStarvation = getHandoverCost(own)
	}
	excess := own.Slowness - lowest - starvedMargin
	controller.starvation = min(max(controller.starvation+excess*elapsed.Seconds(), 0), controller.maxStarvation)
	report.IsStarved = controller.starvation == controller.maxStarvation || report.IsStarved && controller.starvation > 0
}

// findCandidate returns the best member of a spread cell once that has had room for the hold time, and otherwise zero.
func (controller *Controller) findCandidate(view View) identity.NodeID {
	var members []Node
	var totalWeight float64
	for _, id := range view.Cells[view.NodeID] {
		if node := view.GetNode(id); node.canReceive() {
			members, totalWeight = append(members, node), totalWeight+node.GetWeight()
		}
	}
	if !view.HasPrimaries || controller.isRepairing || len(members) < 2 {
		controller.roomTime = controller.updateTime
		return 0
	}
	getShare := func(node Node) float64 { return (node.GetWeight() + 1) / (totalWeight + float64(len(members))) }
	getScore := func(node Node) float64 { return node.getScore() - incumbentScore*getShare(node) }
	candidate := slices.MinFunc(members, func(left, right Node) int { return cmp.Compare(getScore(left), getScore(right)) })
	reference := candidate
	if getShare(candidate) < 0.5/float64(len(members)) { // Its utilization says little about the cost of leading.
		reference = slices.MaxFunc(members, func(left, right Node) int { return cmp.Compare(getShare(left), getShare(right)) })
	}
	if reference.Utilization/math.Pow(getShare(reference), loadElasticity)+controller.stallReserve > roomUtilization {
		controller.roomTime = controller.updateTime
	}
	holdTime := minHoldTime
	if controller.isOverloaded {
		holdTime = controller.overloadHoldTime
	}
	holdTime = max(holdTime, time.Duration(view.HintCount/maxHintRate*float64(time.Second)))
	if controller.updateTime < controller.roomTime+holdTime {
		return 0
	}
	return candidate.ID
}

// observePrimary records a change of the primary. One that can still lead has resigned for lack of room.
func (controller *Controller) observePrimary(view View) (hasChanged bool) {
	now, previous := controller.updateTime, view.GetNode(controller.primaryID)
	controller.primaryID = view.findPrimary(view.Cells[view.NodeID]).ID
	if controller.primaryID == previous.ID {
		return false
	}
	controller.regret, controller.roomTime = 0, now
	controller.isOverloaded = controller.primaryID == 0 && previous.canReceive()
	if previous.ID == 0 {
		controller.primaryTime = now
	} else if controller.isOverloaded {
		if now > controller.primaryTime+maxHoldTime {
			controller.overloadHoldTime = 0
		}
		controller.overloadHoldTime = min(max(holdFactor*controller.overloadHoldTime, overloadHoldTime), maxHoldTime)
		controller.overloadTime = now
	}
	return true
}
