package placement

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	fleetNodeCount, fleetShardCount = 900, 9000
	fleetRequestRate                = 475_000
	// Each round of a modelFleet takes fleetRoundDuration.
	fleetRoundDuration = 2 * time.Second
	// maxUsageDelay is how long a new directory leader waits for the last node's usages.
	maxUsageDelay = 12 * time.Second
)

// modelFleet is a pre-split modelCluster in virtual time, whose planner sees noisy usages.
type modelFleet struct {
	*modelCluster
	random  *rand.Rand
	now     time.Duration
	history *History
	// rates holds the true request rate of each shard, and usageTimes when the directory first gets its usage.
	rates      []float64
	usageTimes []time.Duration
}

// newModelFleet joins the nodes in several batches. Each shard has the same load, unless hasHotChannels
// is set: the k-th busiest shard then has 8.6%/k of the requests and at most 0.5%, as in the messaging profile.
func newModelFleet(t testing.TB, hasHotChannels bool) *modelFleet {
	fleet := &modelFleet{modelCluster: newModelCluster(t, pb.DefaultReplicationFactor, 3), random: rand.New(rand.NewPCG(1, 0))}
	for _, nodeCount := range []int{60, 522, fleetNodeCount} {
		fleet.addNodes(nodeCount-len(fleet.nodes), 3)
		fleet.runRound()
	}
	fleet.runPreSplit(fleetShardCount)
	fleet.rates = make([]float64, len(fleet.shards))
	for index, rank := range fleet.random.Perm(fleetShardCount) {
		share := 1.0 / fleetShardCount
		if hasHotChannels {
			share = max(0.65*share, min(0.005, 0.086/float64(rank+1)))
		}
		fleet.rates[index+1] = share * fleetRequestRate
		shard := &fleet.shards[index+1]
		shard.Leader = GetVoters(shard.Descriptor)[index%pb.DefaultReplicationFactor]
	}
	fleet.replaceDirectoryLeader()
	return fleet
}

// replaceDirectoryLeader forgets everything but the copysets and the descriptors.
func (fleet *modelFleet) replaceDirectoryLeader() {
	fleet.history, fleet.usageTimes = NewHistory(), nil
	delays := make([]time.Duration, len(fleet.nodes)+1)
	for index := range delays {
		delays[index] = time.Duration(fleet.random.Int64N(int64(maxUsageDelay)))
	}
	for index := range fleet.shards {
		fleet.shards[index].Target = nil
		fleet.usageTimes = append(fleet.usageTimes, fleet.now+delays[fleet.shards[index].Leader])
	}
}

// measureUsages adds a sampling error to the rates. Sizes rise and fall by 20% with the flushes of
// the leader's node, in cycles of a minute.
func (fleet *modelFleet) measureUsages() {
	const sampleSeconds, bytesPerRequestRate = 9, 30 << 10
	for index, rate := range fleet.rates {
		shard := &fleet.shards[index]
		_, phase := math.Modf(fleet.now.Minutes() + float64(shard.Leader)*math.Phi)
		shard.Bytes = uint64(rate * bytesPerRequestRate * (0.8 + 0.4*phase))
		shard.RequestRate = max(0, rate+fleet.random.NormFloat64()*math.Sqrt(rate/sampleSeconds))
		if shard.IsUnmeasured = fleet.now < fleet.usageTimes[index]; shard.IsUnmeasured {
			shard.Bytes, shard.RequestRate = 0, 0
		}
	}
}

// runFor returns the number of replicas that the started moves copy. In each round, one node misses its reports.
func (fleet *modelFleet) runFor(duration time.Duration) (copyCount int) {
	for endTime := fleet.now + duration; fleet.now < endTime; fleet.now += fleetRoundDuration {
		fleet.measureUsages()
		silentIndex := fleet.random.IntN(len(fleet.nodes))
		for index := range fleet.nodes {
			node := &fleet.nodes[index]
			node.IsLive, node.IsLastingOutlier = index != silentIndex, fleet.history.IsLastingOutlier(node.ID, fleet.now)
		}
		layout := fleet.layout
		plan, _ := fleet.runRound()
		require.True(fleet.t, layout.Equal(plan.Layout), "the layout changed at %v", fleet.now)
		fleet.history.RecordPlan(plan, len(fleet.nodes), fleet.now)
		for _, move := range plan.Moves {
			if move.Target != nil {
				copyCount += move.Target.countMissing(GetVoters(move.Descriptor))
			}
		}
	}
	return copyCount
}

func TestBalancedFleetMovesNothing(t *testing.T) {
	t.Parallel()
	fleet := newModelFleet(t, false)
	require.Less(t, fleet.getImbalance(getUnit), 1+highLoadThreshold)
	for range 2 {
		require.Zero(t, fleet.runFor(80*time.Second))
		fleet.replaceDirectoryLeader()
	}
}

// A hot channel cannot be split, so its nodes remain outliers whatever moves.
func TestFleetWithHotChannelsConverges(t *testing.T) {
	t.Parallel()
	fleet := newModelFleet(t, true)
	getTrueRate := func(shard Shard) float64 { return fleet.rates[shard.Descriptor.Id-1] }
	initialImbalance := fleet.getImbalance(getTrueRate)
	t.Log("copies until the load is balanced:", fleet.runFor(3*time.Minute+30*time.Second))
	t.Logf("highest request rate to the mean: %.2f, then %.2f", initialImbalance, fleet.getImbalance(getTrueRate))
	require.Less(t, fleet.getImbalance(getTrueRate), 1.6)
	require.Less(t, fleet.runFor(time.Minute), 15*pb.DefaultReplicationFactor)
	fleet.replaceDirectoryLeader()
	require.Less(t, fleet.runFor(time.Minute), 30*pb.DefaultReplicationFactor)
}

var fleetMinuteCount = flag.Int("minutes", 0, "the virtual duration of TestFleetMovesPerMinute, which is skipped if zero")

// TestFleetMovesPerMinute replaces the directory's leader once a minute in the last third.
func TestFleetMovesPerMinute(t *testing.T) {
	if *fleetMinuteCount == 0 {
		t.Skip("a measurement; run it with -v -minutes 30")
	}
	fleet := newModelFleet(t, true)
	var copyCounts []int
	for minute := range *fleetMinuteCount {
		if 3*minute >= 2**fleetMinuteCount {
			fleet.replaceDirectoryLeader()
		}
		copyCounts = append(copyCounts, fleet.runFor(time.Minute))
	}
	t.Log(copyCounts)
	require.Less(t, copyCounts[len(copyCounts)-1], copyCounts[0]/10)
}

// BenchmarkMakeFleetPlan times a plan without a search, and one with the most searches.
func BenchmarkMakeFleetPlan(b *testing.B) {
	fleet := newModelFleet(b, true)
	fleet.now = maxUsageDelay
	fleet.measureUsages()
	for _, canBalance := range []bool{false, true} {
		b.Run(fmt.Sprint("balance=", canBalance), func(b *testing.B) {
			for b.Loop() {
				MakePlan(Input{Topology: fleet.getTopology(), Shards: fleet.shards, Layout: fleet.layout, CanBalance: canBalance})
			}
		})
	}
}
