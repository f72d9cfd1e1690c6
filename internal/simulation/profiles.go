package simulation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// profile is one distribution of faults and load. A bug that needs several rare events shows only
// in a distribution that makes those events frequent, and omits the faults that would mask them.
type profile struct {
	name string
	// weight is the profile's share of the seeds. Costly profiles have less.
	weight int
	// configure changes the parameters that drawParameters has drawn.
	configure func(*parameters, *rand.Rand)
}

var profiles = []profile{
	{"mixed", 16, func(*parameters, *rand.Rand) {}},
	{"commit-order", 2, configureCommitOrder},
	{"dense", 7, configureDenseFaults},
	{"final-damage", 12, configureFinalDamage},
	{"lost-leaders", 2, configureLostLeaders},
	{"late-restores", 1, configureLateRestores},
	{"rollbacks", 8, configureRollbacks},
	{"repeated-recovery", 1, configureRepeatedRecovery},
	{"elections", 10, configureElections},
	{"splits", 7, configureSplits},
	{"lagging-splits", 5, configureLaggingSplits},
	{"merges", 6, configureMerges},
	{"paused-leaders", 1, configurePausedLeaders},
	{"damage", 6, configureDamage},
	{"forgotten-removals", 1, configureForgottenRemovals},
	{"io-errors", 6, configureIOErrors},
	{"clocks", 5, configureClocks},
	{"commits", 4, configureCommits},
	{"shards-ahead", 2, configureShardsAhead},
	{"expiry", 3, configureExpiry},
	{"factors", 3, configureReplicationFactor},
	{"large", 1, configureLargeValues},
	{"rounds", 1, configureRounds},
	{"minority", 1, configureMinority},
	{"long", 1, configureLongFaults},
}

// ListProfiles returns the names of the fault distributions.
func ListProfiles() (names []string) {
	for _, profile := range profiles {
		names = append(names, profile.name)
	}
	return names
}

// drawProfile returns the profile called name, or a random one if there is none.
func drawProfile(random *rand.Rand, name string) profile {
	var weighted []int
	for index, profile := range profiles {
		weighted = append(weighted, slices.Repeat([]int{index}, profile.weight)...)
	}
	drawn := drawElement(random, weighted...)
	if index := slices.Index(ListProfiles(), name); index >= 0 {
		drawn = index
	}
	return profiles[drawn]
}

// drawIntervals sets a load duration between lowest and highest, with 6 to 40 faults and up to 24 actions in it.
func (drawn *parameters) drawIntervals(random *rand.Rand, lowest, highest time.Duration) {
	drawn.loadDuration = drawDuration(random, lowest, highest)
	drawn.callInterval = drawDuration(random, drawn.loadDuration/120, drawn.loadDuration/25)
	drawn.faultInterval = drawDuration(random, drawn.loadDuration/40, drawn.loadDuration/6)
	drawn.actionInterval = drawDuration(random, drawn.loadDuration/24, drawn.loadDuration/4)
}

func (drawn *parameters) addFaults(faults ...Fault) { drawn.faults = append(drawn.faults, faults...) }

func (drawn *parameters) removeFaults(isRemoved func(Fault) bool) {
	drawn.faults = slices.DeleteFunc(drawn.faults, isRemoved)
}

// configureDenseFaults injects many faults of one to four kinds. The other profiles start from it.
func configureDenseFaults(drawn *parameters, random *rand.Rand) {
	kinds := append(ListFaults(), FaultDroppedMessages, FaultDroppedMessages, FaultDelayedMessages, FaultDelayedMessages,
		FaultPartition, FaultIsolation, FaultClusterOutage, FaultStalledTasks)
	drawn.faults = nil
	for range 1 + random.IntN(4) {
		drawn.addFaults(drawElement(random, kinds...))
	}
	drawn.machineCount = drawElement(random, 5, 6, 6, 7, 9)
	drawn.actions = drawElement(random, allActions, []action{actionSplit, actionMove}, []action{actionMove, actionMove, actionTransfer},
		[]action{actionSplit, actionTransfer})
	drawn.maxFaultDuration = drawElement(random, 100*time.Millisecond, 700*time.Millisecond, 3*time.Second)
	drawn.drawIntervals(random, 300*time.Millisecond, 2*time.Second)
}

// configureFinalDamage damages two disks at the last instant of dense faults, before anything is repaired.
func configureFinalDamage(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.removeFaults(Fault.damagesDisk)
	drawn.addFaults(drawElement(random, FaultDelayedMessages, FaultLossyNetwork), drawElement(random, FaultKill, FaultClusterOutage))
	drawn.damagesFinalDisks = true
	if random.IntN(2) == 0 { // Restarted replicas miss a move, and then lose their leader.
		drawn.faults = drawSubset(random,
			[]Fault{FaultLaggingReplicas, FaultDroppedMessages, FaultDelayedMessages, FaultKill, FaultPowerLoss})
		drawn.warmUpDuration = time.Second
		drawn.machineCount, drawn.actions, drawn.loggedChangeFaultProbability = drawElement(random, 6, 7), []action{actionMove}, 0.2
	}
}

// configureLostLeaders makes a shard depend on a restarted voter that has missed a move, and still hears its lost leader.
func configureLostLeaders(drawn *parameters, random *rand.Rand) {
	drawn.drawIntervals(random, time.Second, 2*time.Second)
	drawn.faults = drawElement(random, nil, nil, []Fault{FaultDelayedMessages}, []Fault{FaultKill})
	drawn.machineCount, drawn.actions, drawn.warmUpDuration = drawElement(random, 6, 7), []action{actionMove}, time.Second
	drawn.damagesFinalDisks, drawn.hasVoterWithoutEntries = true, true
}

// configureLateRestores ends every run with an erasure, and then a disk from before it.
func configureLateRestores(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.removeFaults(Fault.damagesDisk)
	drawn.historyDuration, drawn.waitsForErasure = 100*time.Millisecond, true
}

// configureRollbacks returns disks to recent copies during elections, while old messages are in flight.
func configureRollbacks(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.faults = append(drawSubset(random, []Fault{FaultLossyNetwork, FaultMovedDisk, FaultIsolation, FaultDroppedMessages}),
		FaultClusterOutage, FaultOldDisk, FaultOldDisk, FaultDelayedMessages, FaultDelayedMessages)
	drawn.machineCount, drawn.actions, drawn.maxFaultDuration = founderCount, nil, 700*time.Millisecond
	drawn.electionFaultProbability = drawElement(random, 0.02, 0.1)
}

// configureRepeatedRecovery makes the winners of recovery elections forget them, and receive their messages again.
func configureRepeatedRecovery(drawn *parameters, random *rand.Rand) {
	drawn.drawIntervals(random, time.Second, 2*time.Second)
	drawn.faults = drawSubset(random, []Fault{FaultLossyNetwork, FaultDelayedMessages, FaultDroppedMessages})
	drawn.warmUpDuration, drawn.actions, drawn.repeatsRecovery = 300*time.Millisecond, nil, true
}

// configureElections changes leaders often, under reads and with uncommitted entries.
func configureElections(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.faults = append(drawSubset(random,
		[]Fault{FaultPause, FaultIsolation, FaultPartition, FaultReset, FaultDroppedMessages, FaultPowerLoss}),
		FaultDelayedMessages)
	drawn.machineCount, drawn.shardCount, drawn.warmUpDuration = drawElement(random, 5, 5, 6), 1, 300*time.Millisecond
	drawn.actions = []action{actionTransfer, actionTransfer, actionTransfer, actionMove}
	drawn.readBurstInterval, drawn.electionFaultProbability = drawn.loadDuration/50, drawElement(random, 0, 0.05)
}

// configureSplits follows each descriptor change with a fault, while short logs force snapshots.
func configureSplits(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.faults = append(drawSubset(random,
		[]Fault{FaultStalledTasks, FaultClusterOutage, FaultKill, FaultIsolation, FaultExpiredTimeouts}),
		FaultDroppedMessages, FaultDroppedMessages)
	drawn.machineCount, drawn.shardCount, drawn.warmUpDuration = drawElement(random, 6, 7), 1, 300*time.Millisecond
	drawn.actions, drawn.budgets.LogBytes, drawn.budgets.SegmentBytes = []action{actionSplit, actionMove}, 2<<10, 1<<10
	drawn.descriptorFaultProbability, drawn.damagesFinalDisks = 0.7, random.IntN(4) == 0
	if random.IntN(16) == 0 {
		drawn.keyCount, drawn.maxSplitCount, drawn.actions = 40, 20, []action{actionSplit, actionSplit, actionSplit, actionMove}
		drawn.historyDuration = max(drawn.historyDuration, 1500*time.Millisecond) // A scan of all shards must end within it.
	}
}

// configureLaggingSplits splits with a bare majority, which alone holds the split-off rows. Its members
// then lag until they need a snapshot or are moved.
func configureLaggingSplits(drawn *parameters, random *rand.Rand) {
	configureSplits(drawn, random)
	drawn.drawIntervals(random, 1500*time.Millisecond, 3*time.Second)
	drawn.faults = append(slices.Repeat([]Fault{FaultLaggingReplicas}, 5), drawSubset(random, []Fault{FaultKill})...)
	drawn.actions = []action{actionSplit}
	drawn.minFaultDuration, drawn.maxFaultDuration = 200*time.Millisecond, 2*time.Second
	drawn.faultInterval, drawn.clockRate = drawDuration(random, 200*time.Millisecond, 600*time.Millisecond), drawElement(random, 2, 8)
	drawn.historyDuration, drawn.silencesNewShards, drawn.isSlow = 1500*time.Millisecond, true, false
	drawn.descriptorFaultProbability, drawn.loggedChangeFaultProbability = 0, drawElement(random, 0.3, 0.7)
}

// configurePausedLeaders makes busy leaders receive the messages of their own term and of later ones in one cycle.
func configurePausedLeaders(drawn *parameters, random *rand.Rand) {
	configureElections(drawn, random)
	drawn.faults, drawn.actions = []Fault{FaultPause, FaultPause, FaultLossyNetwork, FaultDelayedMessages, FaultDroppedMessages}, nil
	drawn.minFaultDuration, drawn.maxFaultDuration, drawn.faultInterval = 80*time.Millisecond, 250*time.Millisecond, 70*time.Millisecond
	drawn.loadDuration, drawn.callInterval, drawn.readBurstInterval, drawn.clockRate = time.Second, 5*time.Millisecond, time.Second, 8
}

func configureDamage(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.addFaults(drawElement(random, slices.DeleteFunc(ListFaults(), func(fault Fault) bool { return !fault.damagesDisk() })...))
}

// configureForgottenRemovals leaves enough time for a move, a repair and a stale voter's snapshot.
func configureForgottenRemovals(drawn *parameters, random *rand.Rand) {
	drawn.drawIntervals(random, 5*time.Second, 6*time.Second)
	drawn.faults, drawn.faultInterval, drawn.actions = []Fault{FaultForgottenRemoval}, 2*time.Second, nil
	drawn.machineCount, drawn.warmUpDuration = drawElement(random, 6, 7), time.Second
}

func configureIOErrors(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.addFaults(FaultIOError, FaultFailingDisk, drawElement(random, FaultFailingDisk, FaultFullDisk, FaultPowerLoss))
	drawn.budgets.BlockCacheBytes, drawn.budgets.LogBytes = 1<<10, 2<<10
}

func configureClocks(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.faults = append(drawn.faults[:1], drawSubset(random, []Fault{FaultClockJump, FaultClockStep, FaultClockStep})...)
	drawn.shardCount, drawn.clockSkew = 2+random.IntN(2), drawElement(random, 0, 240*time.Millisecond, 450*time.Millisecond)
	drawn.hasLargeClockErrors = random.IntN(4) == 0
}

// configureCommits sends wide batches across shards, whose messages are delayed.
func configureCommits(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.addFaults(FaultDelayedMessages, FaultLossyNetwork)
	drawn.shardCount, drawn.hasWideWrites = 2+random.IntN(3), true
}

// configureShardsAhead keeps timestamps ahead of all clocks, so that only the protocols order the writes of different shards.
func configureShardsAhead(drawn *parameters, random *rand.Rand) {
	drawn.loadDuration, drawn.callInterval, drawn.faultInterval = 3*time.Second, 30*time.Millisecond, time.Second
	drawn.faults = append(drawSubset(random, []Fault{FaultPause, FaultKill, FaultIsolation}), FaultDelayedMessages)
	drawn.shardCount, drawn.shardLead, drawn.hasWideWrites = 2+random.IntN(2), 10*time.Second, true
	drawn.warmUpDuration = 300 * time.Millisecond
}

// configureExpiry makes shards evict the results of clients that still retry.
func configureExpiry(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.removeFaults(Fault.changesWallClock)
	drawn.historyDuration, drawn.shardLead, drawn.clockSkew, drawn.responseLoss = 100*time.Millisecond, 0, 0, 0.2
	drawn.requestLifetime, drawn.hasWideWrites = drawDuration(random, 20*time.Millisecond, time.Second), random.IntN(2) == 0
}

// configureReplicationFactor runs shards of fewer than five voters, with as many damaged disks as their fault model permits.
// Only an upgraded cluster has two or four.
func configureReplicationFactor(drawn *parameters, random *rand.Rand) {
	drawn.replicationFactor = drawElement(random, 1, 1, 2, 3, 3, 3, 3, 4)
	if drawn.getMaxDamagedCount() == 0 {
		configureDenseFaults(drawn, random)
		drawn.removeFaults(Fault.damagesDisk)
	} else {
		drawElement(random, configureDenseFaults, configureDamage, configureRollbacks, configureFinalDamage)(drawn, random)
	}
	drawn.machineCount -= founderCount - drawn.replicationFactor
	if drawn.replicationFactor == 1 {
		drawn.machineCount = 1
	}
}

// configureLargeValues sends entries and messages above the sizes at which they are split, retained or applied by a task.
func configureLargeValues(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.largeWriteCount, drawn.budgets.ProposalBytes, drawn.budgets.SnapshotBytesPerSecond = 2, 8<<20, 64<<20
	drawn.budgets.ScrubPeriod = time.Hour
}

// configureRounds repeats the faults after each recovery, and so damages more than two disks in turn.
func configureRounds(drawn *parameters, random *rand.Rand) {
	configureDamage(drawn, random)
	drawn.extraRoundCount = 2
}

// configureMinority gives two nodes one lasting fault each.
func configureMinority(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.faults, drawn.actions = nil, []action{actionSplit, actionMove, actionMove, actionTransfer}
	drawn.historyDuration, drawn.shardLead, drawn.warmUpDuration, drawn.hasFaultyMinority = longHistory, 0, time.Second, true
}

// configureLongFaults makes faults outlast the longest timeout of the protocols, 30 s, without any scaling.
func configureLongFaults(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.drawIntervals(random, 10*time.Second, 60*time.Second)
	drawn.maxFaultDuration, drawn.clockRate, drawn.budgets.ScrubPeriod = 4*drawn.loadDuration, 1, time.Hour
	drawn.historyDuration = max(drawn.historyDuration, 3*time.Second)
}
