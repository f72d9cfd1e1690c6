package liveness

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
)

// stealCPU pauses node for the fraction of the time that getStolenShare returns, as a contended host does.
func stealCPU(world *simenv.World, node *testNode, getStolenShare func() float64) {
	const meanRunTime, usedCores = 20 * time.Millisecond, 0.35
	share, random := getStolenShare(), world.GetRandom()
	pauseTime := time.Duration(min(random.ExpFloat64(), 4) * float64(meanRunTime) * share / (1 - share))
	period := pauseTime + time.Duration(random.ExpFloat64()*float64(meanRunTime)) + time.Microsecond
	// The guest's kernel charges stolen time to the running process.
	node.process.AddCPUTime(time.Duration(usedCores / (1 - share) * float64(period)))
	node.process.Pause()
	world.Schedule(pauseTime, node.process.Resume)
	world.Schedule(period, func() { stealCPU(world, node, getStolenShare) })
}

// drawStolenShares returns a log-normal series with a median of 6% and one value per second. Half of its variance is constant for a host.
func drawStolenShares(world *simenv.World, count int) (shares []float64) {
	const medianShare, maxShare, sigma, correlation = 0.06, 0.64, 0.75, 0.9
	random := world.GetRandom()
	constant, varying := random.NormFloat64(), random.NormFloat64()
	for range count {
		varying = correlation*varying + math.Sqrt(1-correlation*correlation)*random.NormFloat64()
		shares = append(shares, min(medianShare*math.Exp(sigma*(constant+varying)), maxShare))
	}
	return shares
}

func TestStarvedNodeWithAnOrdinaryLoadIsSlow(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[2:] {
			stealCPU(world, node, func() float64 { return 0.06 })
		}
		stealCPU(world, nodes[1], func() float64 { return 0.59 })
		world.RunFor(10 * time.Second)
		require.True(t, nodes[3].IsSlow(1))
	})
}

func TestWorstOfNoisyHostsAreSlow(t *testing.T) {
	const seedCount, nodeCount, warmUpSeconds, measuredSeconds = 3, 18, 30, 120
	var variation, totalShare, stolenShare, starvedShare float64
	for seed := range uint64(seedCount) {
		world := simenv.NewWorld(seed)
		world.SetConditions(simenv.Conditions{Latency: simenv.Latency{Min: time.Millisecond, Max: 2 * time.Millisecond}})
		var nodes [nodeCount]*testNode
		var stolenShares [nodeCount][]float64
		for index := range nodes {
			stolenShares[index] = drawStolenShares(world, warmUpSeconds+measuredSeconds)
		}
		second := 0
		for index := range nodes {
			nodes[index] = startNode(world, identity.NodeID(index+1), nodeCount)
			stealCPU(world, nodes[index], func() float64 { return stolenShares[index][second] })
		}
		var previousShares [nodeCount]float64
		for ; second < warmUpSeconds+measuredSeconds; second++ {
			world.RunFor(time.Second)
			for index, node := range nodes {
				share := 0.0
				if node.ShouldLead(node.GetNodeID()) {
					share = 1
				}
				if second >= warmUpSeconds {
					variation += math.Abs(share - previousShares[index])
					totalShare, stolenShare = totalShare+share, stolenShare+share*stolenShares[index][second]
					if stolenShares[index][second] > 0.3 {
						starvedShare += share
					}
				}
				previousShares[index] = share
			}
		}
	}
	const sampleCount = seedCount * nodeCount * measuredSeconds
	t.Logf("a share changes by %.2f per minute, around %.2f; leaders lose %.1f%% of their time, and %.1f%% of them over 30%%",
		60*variation/sampleCount, totalShare/sampleCount, 100*stolenShare/totalShare, 100*starvedShare/totalShare)
	require.Less(t, starvedShare/totalShare, 0.025)
	require.Greater(t, totalShare/sampleCount, 0.65)
	require.Less(t, 60*variation/sampleCount, 1.1)
}
