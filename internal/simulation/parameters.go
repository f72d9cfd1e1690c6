package simulation

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/store"
)

const (
	founderCount   = 5
	maxClockOffset = 500 * time.Millisecond
	// longHistory outlasts every run, so nothing is collected.
	longHistory = 4 * time.Hour
)

// parameters are one run's settings. Each seed enables only some of the faults and features, so
// that the enabled ones occur often enough to interact.
type parameters struct {
	// requestCost is the CPU time that a successful write takes on the node that answers it.
	requestCost time.Duration
	// capacities has one element for each machine, or is nil.
	capacities []float64

	profile string
	// warmUpDuration is the time for which the cluster forms without load or faults.
	warmUpDuration, loadDuration, callInterval time.Duration
	// faultInterval and actionInterval are the mean times between faults and between operator actions.
	faultInterval, actionInterval time.Duration
	faults                        []Fault
	actions                       []action

	machineCount, shardCount, keyCount int
	budgets                            store.Budgets
	historyDuration, erasureDeadline   time.Duration
	// recoversDuringFaults is set only if no disk is damaged, because `tidemark recover` is unsafe otherwise.
	recoversDuringFaults bool
	repairDelay          time.Duration
	isBalancing          bool
	// clockResolution above a nanosecond makes different leaders choose equal timestamps.
	clockResolution time.Duration
	// clockSkew bounds the permanent offset of each machine's clock.
	clockSkew time.Duration
	// shardLead is how far one shard's timestamps start ahead of every clock.
	shardLead time.Duration
	// isSlow widens the latencies of the network, the loop and the tasks.
	isSlow bool
	// batchInterval delays proposals as on a loaded node.
	batchInterval time.Duration
	// responseLoss is the probability that a client's response is lost, so that it retries.
	responseLoss float64
	// waitsForErasure extends the run until a purge of every key is reported erased.
	waitsForErasure bool

	minFaultDuration, maxFaultDuration, readBurstInterval time.Duration
	// These are the probabilities of a fault right after a new descriptor, and after a replica's change of term or verification.
	descriptorFaultProbability, electionFaultProbability float64
	// loggedChangeFaultProbability is that of a fault on a replica that has logged a split or membership change.
	loggedChangeFaultProbability float64
	// silencesNewShards drops the messages of every shard that a split creates, until the faults end.
	silencesNewShards bool
	// These select withholdEntries and repeatRecovery.
	hasVoterWithoutEntries, repeatsRecovery bool
	// givesUpEntries omits the checks of the replicas' logs, which assume that a committed entry stays committed.
	givesUpEntries bool
	// clockRate and timerSalt choose the timeouts; see scaleTimeouts. Zero keeps those of production.
	clockRate int
	timerSalt uint64
	// requestLifetime is how long a write can be retried, unless it is zero. The clients' clocks are late by the rest.
	requestLifetime time.Duration
	// exitDelay is how long a node keeps running after a fatal error.
	exitDelay time.Duration
	// mergeInterval is the mean time between an operator's merges and the splits that balance them, or zero.
	mergeInterval       time.Duration
	mergesAutomatically bool
	// splitBytes replaces the default, unless it is zero.
	splitBytes uint64
	// replicationFactor replaces founderCount, unless it is zero.
	replicationFactor int

	maxSplitCount, largeWriteCount, extraRoundCount                                          int
	damagesFinalDisks, hasFaultyMinority, hasLargeClockErrors, hasWideWrites, followsCommits bool
}

func (drawn *parameters) getReplicationFactor() int {
	return cmp.Or(drawn.replicationFactor, founderCount)
}

// getMaxDamagedCount returns the fault model's limit on disks that are lost, corrupted or rolled back.
func (drawn *parameters) getMaxDamagedCount() int { return (drawn.getReplicationFactor() - 1) / 2 }

func drawParameters(random *rand.Rand, options Options) parameters {
	drawn := parameters{
		loadDuration:    drawDuration(random, 500*time.Millisecond, 2*time.Second) * drawElement[time.Duration](random, 1, 1, 1, 1, 1, 1, 1, 4),
		warmUpDuration:  drawElement(random, 0, 300*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond),
		faults:          drawSubset(random, ListFaults()),
		actions:         drawSubset(random, allActions),
		machineCount:    drawElement(random, 5, 5, 5, 6, 6, 7, 8),
		shardCount:      drawElement(random, 1, 2, 2, 3),
		keyCount:        drawElement(random, 6, 16, 40),
		budgets:         drawBudgets(random),
		historyDuration: drawElement(random, 100*time.Millisecond, 100*time.Millisecond, 1500*time.Millisecond, longHistory, longHistory),
		repairDelay:     drawElement(random, time.Second, 5*time.Minute),
		isBalancing:     random.IntN(4) == 0,
		clockResolution: drawElement(random, time.Nanosecond, 50*time.Millisecond),
		clockSkew:       drawElement(random, 0, 5*time.Millisecond, 200*time.Millisecond),
		shardLead:       drawElement(random, 0, 0, 0, 3*maxClockOffset),
		isSlow:          random.IntN(3) == 0,
		responseLoss:    drawElement(random, 0, 0, 0.05, 0.2),
		clockRate:       drawElement(random, 1, 1, 1, 1, 1, 2, 2, 6),
		timerSalt:       drawElement(random, 0, random.Uint64()),
		exitDelay:       drawElement(random, 0, 300*time.Millisecond),
		batchInterval:   drawElement(random, 0, 0, 8*time.Millisecond),

		maxFaultDuration: 1500 * time.Millisecond, descriptorFaultProbability: 0.2, maxSplitCount: 3,
	}
	drawn.callInterval = drawDuration(random, drawn.loadDuration/100, drawn.loadDuration/25)
	drawn.faultInterval = drawDuration(random, drawn.loadDuration/16, drawn.loadDuration/3)
	drawn.actionInterval = drawDuration(random, drawn.loadDuration/12, drawn.loadDuration/2)
	drawn.readBurstInterval = 200 * time.Millisecond
	profile := drawProfile(random, options.Profile)
	drawn.profile = profile.name
	profile.configure(&drawn, random)
	drawn.drawMerges(options.Seed)
	drawn.budgets.FeedBytes = []int64{1 << 10, 16 << 10, 64 << 20}[options.Seed%3]
	drawn.budgets.MaxTableBytes = []int64{64, 128, 0, 256, 1 << 10}[options.Seed%5]
	drawn.budgets.MergeFanIn = []int{2, 4, 0}[options.Seed/5%3]
	drawn.erasureDeadline = drawn.historyDuration + drawElement(random, time.Second, 4*time.Second)
	if drawn.historyDuration == longHistory {
		drawn.erasureDeadline = 6 * longHistory
	} else {
		drawn.waitsForErasure = random.IntN(8) == 0 || drawn.waitsForErasure
	}
	if options.Faults != nil {
		drawn.faults = options.Faults
	}
	if !drawn.damagesFinalDisks && !drawn.repeatsRecovery && !slices.ContainsFunc(drawn.faults, Fault.damagesDisk) {
		drawn.recoversDuringFaults = drawElement(random, false, false, true)
	}
	return drawn
}

func makeKey(index int) []byte { return fmt.Appendf(nil, "k%02d", index) }

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawSubset keeps each element with one probability, which is itself random.
func drawSubset[Element any](random *rand.Rand, elements []Element) (subset []Element) {
	probability := drawElement(random, 0.15, 0.3, 0.6, 1)
	for _, element := range elements {
		if random.Float64() < probability {
			subset = append(subset, element)
		}
	}
	return subset
}

// drawDuration is log-uniform, so that short and long durations are both common.
func drawDuration(random *rand.Rand, lowest, highest time.Duration) time.Duration {
	return time.Duration(float64(lowest) * math.Pow(float64(highest)/float64(lowest), random.Float64()))
}

// drawInterval returns the time to the next event of a Poisson process.
func drawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

func drawBudgets(random *rand.Rand) (budgets store.Budgets) {
	budgets.BlockCacheBytes = drawElement[int64](random, 1<<10, 1<<20)
	budgets.PageCacheBytes = drawElement[int64](random, 8<<10, 4<<20)
	budgets.VisibilityBytes = drawElement[int64](random, 1<<10, 1<<20)
	budgets.MinRevisedBytes = 1
	budgets.PageWorkLimit = drawElement(random, 8, 64, 64, 0)
	budgets.WriteBufferBytes = drawElement[int64](random, 16<<10, 64<<10, 64<<20)
	budgets.EntryCacheBytes = drawElement[int64](random, 1, 1<<20)
	budgets.ProposalBytes = drawElement[int64](random, 1<<10, 1<<20, 1<<20)
	budgets.LogBytes = drawElement[int64](random, 2<<10, 8<<10, 64<<20)
	budgets.SegmentBytes = drawElement[int64](random, 1<<10, 4<<10)
	budgets.ActiveClientCount = drawElement(random, 1, 2, 5, 0)
	budgets.CompactionCount = 2
	budgets.SnapshotBytesPerSecond = drawElement[int64](random, 64<<10, 64<<20)
	budgets.ScrubPeriod = time.Second
	return budgets
}
