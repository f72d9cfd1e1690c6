package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/identity"
)

// newSettledModel returns a model that has been idle, and then under loadFactor for a minute.
func newSettledModel(nodeCount, shardsPerNode int, stolenShares [][]float64, loadFactor float64) *model {
	model := newModel(nodeCount, shardsPerNode, stolenShares)
	model.measure(0, 20*time.Second)
	model.measure(loadFactor, time.Minute)
	return model
}

func TestFleetWithRecordedStealIsStableFromIdleToOverload(t *testing.T) {
	for _, test := range []struct{ loadFactor, maxTransferRate, minConcentratedShare float64 }{
		{0, 0, 0}, {0.1, 5, 0.99}, {0.2, 5, 0.85}, {1, 5, 0}, {2.1, 10, 0}, {5, 30, 0}, {10, 0, 0},
	} {
		t.Run(fmt.Sprint(test.loadFactor), func(t *testing.T) {
			t.Parallel()
			result := newSettledModel(120, 8, readStolenShares(t), test.loadFactor).measure(test.loadFactor, 450*time.Second)
			t.Logf("%+.3f", result)
			assert.LessOrEqual(t, result.transferRate, test.maxTransferRate)
			assert.GreaterOrEqual(t, result.concentratedShare, test.minConcentratedShare)
			if test.minConcentratedShare > 0 { // Even leaders would serve 9% of the requests on machines that lose over 30%.
				assert.Less(t, result.starvedShare, 0.04)
			}
		})
	}
}

// getHighestShare returns the highest share of its cell's requests that a node serves.
func (model *model) getHighestShare() (highest float64) {
	for _, node := range model.nodes {
		cellRate := 0.0
		for _, id := range model.cells[node.ID] {
			cellRate += model.getRequestRate(model.getNode(id))
		}
		highest = max(highest, model.getRequestRate(node)/cellRate)
	}
	return highest
}

func (model *model) getPrimary(cellMember identity.NodeID) *modelNode {
	return model.getNode(model.getNode(cellMember).controller.GetPrimary())
}

func TestBurstSpreadsEachCellWithinASecond(t *testing.T) {
	for _, shardsPerNode := range []int{8, 75} {
		model := newSettledModel(30, shardsPerNode, nil, 1)
		assert.Equal(t, 1.0, model.getHighestShare())
		assert.InDelta(t, 0, model.measure(5, time.Second).saturatedShare, 0.201, "a primary resigns after two samples of 100 ms")
		assert.Less(t, model.getHighestShare(), 0.45)
		assert.Zero(t, model.measure(5, 10*time.Second).saturatedShare)
		model.measure(1, time.Minute)
		assert.Equal(t, 1.0, model.getHighestShare())
	}
}

func TestBurstUpToTheNormalLoadFillsNoLoop(t *testing.T) {
	model := newSettledModel(30, 8, nil, 0.2)
	assert.Zero(t, model.measure(1, time.Minute).saturatedShare)
}

func TestBusyCellIsSpreadWhileItsHostsStealTime(t *testing.T) {
	model := newSettledModel(30, 8, nil, 1)
	for _, test := range []struct{ stolenShare, expectedShare float64 }{{0.01, 1}, {0.06, 0}, {0, 1}} {
		for _, node := range model.nodes {
			node.stolenShares = []float64{test.stolenShare}
		}
		model.measure(1, 10*time.Minute)
		result := model.measure(1, time.Minute)
		assert.InDelta(t, test.expectedShare, result.concentratedShare, 0.001, "stolen share %v", test.stolenShare)
		assert.Zero(t, result.transferRate)
	}
}

func TestBusyCellsOnSharedHostsSpreadAtOnceAndStaySpread(t *testing.T) {
	model := newModel(120, 8, readStolenShares(t))
	model.measure(0.1, time.Minute)
	model.measure(1, 10*time.Second)
	assert.Zero(t, model.measure(1, 5*time.Minute).concentratedShare)
}

func TestLargeClusterWaitsForTheTimeOfItsHintsBeforeItConcentrates(t *testing.T) {
	model := newModel(30, 8, nil)
	model.hintCount = 100 * maxHintRate
	assert.Zero(t, model.measure(1, 90*time.Second).concentratedShare)
	model.measure(1, time.Minute)
	assert.Equal(t, 1.0, model.getHighestShare())
}

func TestRecurringBurstsKeepTheCellsSpread(t *testing.T) {
	model := newSettledModel(30, 8, nil, 1)
	for index := range 10 {
		burst := model.measure(5, 5*time.Second)
		model.measure(1, 55*time.Second)
		assert.Equal(t, index < 3, burst.concentratedShare > 0, "burst %d", index)
	}
}

func TestMuchSlowerPrimaryIsReplacedSoonerThanASlightlySlowerOne(t *testing.T) {
	for stolenShare, expected := range map[float64][2]bool{0.08: {false, false}, 0.2: {false, true}, 0.5: {true, true}} {
		model := newSettledModel(30, 8, nil, 0.2)
		primary := model.getPrimary(1)
		primary.stolenShares = []float64{stolenShare}
		for index, duration := range []time.Duration{20 * time.Second, 2 * time.Minute} {
			model.measure(0.2, duration)
			assert.Equal(t, expected[index], len(primary.shards) == 0, "stolen share %v, period %d", stolenShare, index)
		}
	}
}

func TestIdleShardsLeaveOnlyANodeWithoutCapacity(t *testing.T) {
	model := newSettledModel(30, 8, nil, 0)
	primary := model.getPrimary(1)
	primary.stolenShares, primary.IsSlow = []float64{0.6}, true
	assert.Zero(t, model.measure(0, time.Minute).transferRate)
	primary.Capacity = 0
	model.measure(0, 2*time.Second)
	assert.Empty(t, primary.shards)
}

func TestDrainedPrimaryKeepsItsShardsInTheCellAndGetsNoneBack(t *testing.T) {
	model := newSettledModel(30, 8, nil, 1)
	primary := model.getPrimary(1)
	shardCount := len(primary.shards)
	primary.Capacity = 0
	model.measure(1, 15*time.Second)
	assert.Len(t, model.getPrimary(1).shards, shardCount)
	primary.Capacity = 4
	assert.Zero(t, model.measure(1, time.Minute).transferRate)
}

func TestNodeGetsNoLeadershipWhileItCatchesUp(t *testing.T) {
	model := newSettledModel(30, 8, nil, 3)
	node := model.getNode(1)
	node.Capacity = 0
	model.measure(3, 5*time.Second)
	node.Capacity = 4
	node.controller.SetCatchingUp(true)
	model.measure(3, 20*time.Second)
	assert.Empty(t, node.shards)
	node.controller.SetCatchingUp(false)
	model.measure(3, 10*time.Second)
	assert.InEpsilon(t, 3*normalRequestRate, model.getRequestRate(node), 0.2)
}

func TestSlowNodeShedsOnlyToPeersWithRoom(t *testing.T) {
	for loadFactor, expected := range map[float64]bool{3: true, 10: false} {
		model := newSettledModel(30, 8, nil, loadFactor)
		model.getNode(1).IsSlow = true
		result := model.measure(loadFactor, 5*time.Second)
		assert.Equal(t, expected, len(model.getNode(1).shards) == 0, "load factor %v", loadFactor)
		assert.Equal(t, expected, result.transferRate > 0, "load factor %v", loadFactor)
	}
}

func TestCellOfALostNodeIsSpreadUntilItsRepairEnds(t *testing.T) {
	model := newSettledModel(30, 8, nil, 0)
	setRepairShare := func(share float64) {
		for _, id := range model.cells[1] {
			model.getNode(id).controller.SetRepairShare(share)
		}
		model.measure(0, time.Minute)
	}
	setRepairShare(0.2)
	assert.Empty(t, model.getNode(2).shards)
	setRepairShare(0.8)
	setRepairShare(0.1)
	assert.Len(t, model.getNode(2).shards, 8)
	setRepairShare(0)
	assert.NotZero(t, model.getNode(1).controller.GetPrimary())
}

func TestClusterWithoutPrimariesEvensOutItsLoadAndItsIdleShards(t *testing.T) {
	for _, loadFactor := range []float64{0, 1} {
		model := newModel(30, 75, nil)
		model.hasPrimaries = false
		model.measure(loadFactor, time.Minute)
		assert.Less(t, model.measure(loadFactor, time.Minute).transferRate, 0.5)
		for _, node := range model.nodes {
			assert.Less(t, node.GetWeight(), 1.2*(loadFactor*normalRequestRate+2*75))
		}
	}
}

func TestStarvedNodeOfASpreadCellLeadsOnlyWhileItsMatesLackRoom(t *testing.T) {
	model := newSettledModel(30, 8, nil, 2)
	node := model.getNode(1)
	node.stolenShares = []float64{0.35}
	model.measure(2, time.Minute)
	assert.Less(t, model.getRequestRate(node), 0.2*2*normalRequestRate)
	model.measure(5, 10*time.Second)
	assert.Greater(t, model.getRequestRate(node), 0.4*5*normalRequestRate)
	node.stolenShares = []float64{0}
	model.measure(2, 2*time.Minute)
	assert.InEpsilon(t, 2*normalRequestRate, model.getRequestRate(node), 0.2)
}

func TestSlowPrimaryShedsShardsThatAreOnlyBusyTogether(t *testing.T) {
	const loadFactor = 0.3 * 75 / normalRequestRate
	model := newSettledModel(30, 75, nil, loadFactor)
	primary := model.getPrimary(1)
	initialRate := model.getRequestRate(primary)
	primary.IsSlow = true
	model.measure(loadFactor, 15*time.Second)
	assert.Less(t, model.getRequestRate(primary), initialRate/30)
}

func TestPrimaryWithFullWorkersSpreadsItsCellForLongerAndLonger(t *testing.T) {
	model := newSettledModel(30, 8, nil, 0.3)
	for _, node := range model.nodes {
		node.workerCost = 1.1
	}
	model.measure(0.3, 4*time.Second)
	assert.Less(t, model.getHighestShare(), 0.5)
	assert.Less(t, model.measure(0.3, 10*time.Minute).concentratedShare, 0.05)
}
