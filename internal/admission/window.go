package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// targetDelay is the mean time for which the started requests of a saturated node wait for cores. A cutoff waits about as long.
	targetDelay = 40 * time.Millisecond
	// A limit is updated at most once per updateInterval. It follows the throughput within about smoothingTime, and doubles within growthTime.
	updateInterval, smoothingTime, growthTime = 10 * time.Millisecond, 200 * time.Millisecond, 50 * time.Millisecond
	// sharingTime is how long policy.sharedLimit outlasts the last small request.
	sharingTime                        = time.Second
	doublingInterval, maxDoublingCount = 2 * time.Second, 5
	generationCount                    = 4
)

// window bounds the cost of the running requests of one class. It counts them by the generation in which they started, and
// only the last two generations count.
type window struct {
	// allowance is the cost that may start before the window is examined again.
	allowance  int64
	generation uint8
	// The sums of a generation begin with the finished cost of the last one that had its index.
	startedCosts [generationCount]int64

	policy
	limit, lastFinishedCost int64
	// throughput is the moving mean of the cost that finishes in a second.
	throughput                 float64
	generationTime, updateTime time.Duration
	// backlogTime grows while requests wait, and shrinks as fast otherwise.
	backlogTime time.Duration

	// Workers write these, so they have their own cache line.
	_             [64]byte
	finishedCosts [generationCount]atomic.Int64
	_             [64]byte
}

// getRunningCost also begins a generation if one is due.
func (window *window) getRunningCost(now, baseDelay time.Duration) (cost int64) {
	if now-window.generationTime >= window.lifetime+baseDelay {
		window.generationTime, window.generation = now, (window.generation+1)%generationCount
		window.startedCosts[window.generation] = window.finishedCosts[window.generation].Load()
	}
	for _, generation := range [...]uint8{window.generation, (window.generation + generationCount - 1) % generationCount} {
		cost += max(window.startedCosts[generation]-window.finishedCosts[generation].Load(), 0)
	}
	return cost
}

func (window *window) getFinishedCost() (cost int64) {
	for generation := range window.finishedCosts {
		cost += window.finishedCosts[generation].Load()
	}
	return cost
}

// conditions is what a window needs to know of its node.
type conditions struct {
	hasWaiters, isShared bool
	// baseDelay is the time that a request spends on links and disks.
	baseDelay time.Duration
	// isSaturated reports whether more running requests would only wait for a core.
	isSaturated func() bool
}

// updateLimit applies Little's law to a saturated node: the limit is the cost that finishes within targetDelay and the base delay.
// On any other node, a lower limit would only leave cores idle, so the limit grows while requests wait.
func (window *window) updateLimit(now time.Duration, runningCost int64, node conditions) {
	elapsed, finishedCost := now-window.updateTime, window.getFinishedCost()
	window.throughput = (window.throughput*smoothingTime.Seconds() + float64(finishedCost-window.lastFinishedCost)) / (smoothingTime + elapsed).Seconds()
	sustainableLimit := int64(window.throughput * (targetDelay + node.baseDelay).Seconds())
	window.updateTime, window.lastFinishedCost = now, finishedCost
	moveLimit := func(target int64, duration time.Duration) {
		window.limit += int64(math.Round(float64(target-window.limit) * min(float64(elapsed)/float64(duration), 1)))
	}
	switch {
	case (node.hasWaiters || runningCost > max(sustainableLimit, window.minLimit)) && node.isSaturated():
		moveLimit(sustainableLimit, growthTime)
	case node.hasWaiters:
		window.limit++
		moveLimit(2*window.limit, growthTime)
	default:
		moveLimit(max(window.initialLimit, 2*runningCost, sustainableLimit), smoothingTime)
	}

	if !node.hasWaiters {
		elapsed = -elapsed
	}
	window.backlogTime = min(max(window.backlogTime+elapsed, 0), window.maxBurst+maxDoublingCount*doublingInterval)
	maxLimit := window.maxLimit
	if node.isShared && window.sharedLimit > 0 {
		if maxLimit = window.sharedLimit * int64(1+node.baseDelay/targetDelay); window.maxBurst > 0 {
			maxLimit <<= max(window.backlogTime-window.maxBurst, 0) / doublingInterval
		}
	}
	window.limit = max(min(window.limit, maxLimit, window.maxLimit), window.minLimit)
}
