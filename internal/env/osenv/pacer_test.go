package osenv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pacerModel drives a pacer with one cycle per millisecond.
type pacerModel struct {
	pacer  pacer
	now    time.Time
	random *rand.Rand
}

func newPacerModel() *pacerModel {
	return &pacerModel{now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(1, 2))}
}

// measurePacedShare offers Poisson arrivals at one of two rates per second, by the pacer's choice.
func (model *pacerModel) measurePacedShare(duration time.Duration, pacedRate, unpacedRate float64) float64 {
	pacedCount, cycleCount := 0, int(duration.Milliseconds())
	for range cycleCount {
		rate := unpacedRate
		if model.pacer.finishCycle(model.now) {
			rate = pacedRate
			pacedCount++
		}
		for elapsed := model.random.ExpFloat64() / rate; elapsed < 0.001; elapsed += model.random.ExpFloat64() / rate {
			model.pacer.countRequests(1)
		}
		model.now = model.now.Add(time.Millisecond)
	}
	return float64(pacedCount) / float64(cycleCount)
}

func TestPacerFollowsTheKindOfLoad(t *testing.T) {
	model := newPacerModel()
	for _, step := range []struct {
		name                   string
		pacedRate, unpacedRate float64
		minShare, maxShare     float64
	}{
		{"independent callers", 4000, 4000, 0.98, 0.996},
		{"callers that wait for responses", 3000, 9000, 0, 0.011},
		{"independent callers again", 4000, 4000, 0.98, 0.996},
		{"light load", 500, 500, 0, 0},
	} {
		model.measurePacedShare(20*time.Second, step.pacedRate, step.unpacedRate)
		actual := model.measurePacedShare(time.Minute, step.pacedRate, step.unpacedRate)
		require.GreaterOrEqual(t, actual, step.minShare, step.name)
		require.LessOrEqual(t, actual, step.maxShare, step.name)
	}
}

func TestSlowRequestsArePacedWithoutProbes(t *testing.T) {
	model := newPacerModel()
	model.pacer.hasSlowRequests = true
	model.measurePacedShare(2*time.Second, 3000, 9000)
	require.Equal(t, 1.0, model.measurePacedShare(time.Minute, 3000, 9000))

	model.pacer.hasSlowRequests = false
	model.measurePacedShare(2*time.Second, 3000, 9000)
	require.Less(t, model.measurePacedShare(time.Minute, 3000, 9000), 0.02)
}

func TestSequentialClientIsNeverDelayed(t *testing.T) {
	model := newPacerModel()
	for range 100_000 {
		model.pacer.countRequests(1)
		require.False(t, model.pacer.finishCycle(model.now))
		model.now = model.now.Add(100 * time.Microsecond)
	}
}

func TestIntervalStretchesOnlyWhileTheLoopIsBusyAndRequestsAreSlow(t *testing.T) {
	var stretcher stretcher
	interval := time.Millisecond
	// A request waits for three intervals, and for otherDelay.
	runCycles := func(count int, cycleTime, otherDelay time.Duration) time.Duration {
		for range count {
			stretcher.recordCycle(cycleTime)
			stretcher.recordLatency(3*interval + otherDelay)
			interval = stretcher.stretchInterval(time.Millisecond)
		}
		return interval
	}
	require.Equal(t, time.Millisecond, runCycles(5000, 200*time.Microsecond, 50*time.Millisecond), "a slow network")
	require.Equal(t, maxStretchedInterval, runCycles(5000, 10*time.Millisecond, 50*time.Millisecond), "a saturated machine")
	require.Equal(t, time.Millisecond, runCycles(5000, 900*time.Microsecond, 2*time.Millisecond), "a busy loop on a fast machine")
	require.Equal(t, time.Millisecond, runCycles(1, time.Minute, time.Minute), "one pause")
}

func TestLoopServesPostsAndTimersInBothModes(t *testing.T) {
	loop := startLoop(t)
	require.NoError(t, loop.Call(func() { loop.SetCycleInterval(time.Millisecond) }))
	for _, requestCount := range []int{minPacedRequestCount, 0} {
		require.Eventually(t, func() bool {
			fired := make(chan struct{})
			loop.PostRequests(requestCount, func() {
				loop.Schedule(time.Microsecond, func() { close(fired) })
			})
			<-fired
			return (loop.GetPacedInterval() > 0) == (requestCount > 0)
		}, 30*time.Second, time.Millisecond)
	}
}

func TestProcessorCountFollowsDemand(t *testing.T) {
	planner, count := processorPlanner{maxCount: 32}, 32
	runSamples := func(sampleCount int, demandedCores, runningTasks float64) int {
		for range sampleCount {
			count = planner.planCount(min(demandedCores, float64(count)), runningTasks, count)
		}
		return count
	}
	require.Equal(t, minProcessorCount, runSamples(1, 0.1, 0))
	require.Equal(t, 17, runSamples(4, 12, 0))
	require.Equal(t, 17, runSamples(usageSampleCount-1, 0.1, 0))
	require.Equal(t, minProcessorCount, runSamples(1, 0.1, 0))
	require.Equal(t, 11, runSamples(1, 0.5, 10))
	require.Equal(t, 32, runSamples(4, 100, 0))
}
