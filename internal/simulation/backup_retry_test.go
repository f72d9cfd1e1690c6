package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func setBackupLatency(latency time.Duration, machines ...*machine) {
	for _, running := range machines {
		running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: latency, Max: latency})
	}
}

func TestRefusedFileIsRepeatedBeforeTheNextRound(t *testing.T) {
	const roundInterval = 400 * time.Millisecond
	source := startScheduledSource(t, time.Minute, 0, 0)
	stores := source.restartWithSeparateStores()
	setBackupLatency(time.Millisecond, source.machines...)
	source.runFor(time.Second)
	leader := source.findLeadingMachine(firstShard)
	var attemptTimes []time.Duration
	stores[leader].refusesWrite = func(name string) bool {
		if !strings.Contains(name, "-changes/") {
			return false
		}
		attemptTimes = append(attemptTimes, source.getTime())
		return len(attemptTimes) == 1
	}
	source.runFor(5 * roundInterval)
	require.Less(t, attemptTimes[1]-attemptTimes[0], roundInterval/2)
	require.Same(t, leader, source.findLeadingMachine(firstShard))
}

// Each call stands for 3 s, so a probe is late, and none of its calls is conclusive.
func TestSlowProbeAfterAnOutageRestrictsNoNode(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	setBackupLatency(time.Millisecond, source.machines...)
	source.runFor(time.Second)
	source.failFiles("")
	source.runFor(2 * time.Second)
	slow := source.findLeadingMachine(firstShard)
	setBackupLatency(150*time.Millisecond, slow)
	source.runFor(200 * time.Millisecond)
	source.store.InjectError = nil
	for range 200 {
		source.runFor(10 * time.Millisecond)
		require.False(t, slow.hasWriteFault())
	}
}

// The peers' probes finish first, so the first repetition of the append precedes the node's own probe and proves no fault.
func TestRefusedSegmentCausesAHandoverWithoutLoadingTheLedger(t *testing.T) {
	const roundInterval = 400 * time.Millisecond
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		stores := source.restartWithSeparateStores()
		leader := source.findLeadingMachine(identity.DirectoryShardID)
		setBackupLatency(time.Millisecond, source.machines...)
		setBackupLatency(20*time.Millisecond, leader)
		source.runFor(time.Second)
		isRefused := false
		stores[leader].refusesWrite = func(name string) bool {
			isRefused = isRefused || strings.Contains(name, "segments/")
			return strings.Contains(name, "segments/")
		}
		stores[leader].hidesDirectory = func(string) bool { return isRefused } // No load succeeds, as during a slow call.
		require.True(t, source.runUntil(func() bool { return isRefused }, time.Second))
		require.True(t, source.runUntil(func() bool { return leader.hasWriteFault() }, roundInterval))
	})
}

// The segment after a call of 10 s has the survey from before it, so no idle period may follow.
func TestLedgerCatchesUpAfterASlowCall(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	leader := source.findLeadingMachine(identity.DirectoryShardID)
	setBackupLatency(time.Millisecond, source.machines...)
	for range 5 {
		source.runFor(1100 * time.Millisecond)
		setBackupLatency(500*time.Millisecond, leader)
		source.runFor(300 * time.Millisecond)
		setBackupLatency(time.Millisecond, leader)
		source.runFor(700 * time.Millisecond)
		for range 20 {
			require.Less(t, source.getLedgerLag(), maxBackupLag*2/3)
			source.runFor(50 * time.Millisecond)
		}
	}
}

// The successor's first two calls stand for 7 s each.
func TestHandoverLeavesTheLedgerTimeForTwoSlowCalls(t *testing.T) {
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		require.Less(t, measureLedgerLagOfHandover(t, source, 350*time.Millisecond), maxBackupLag)
	})
}

// The successor's first two calls stand for 9 s each.
func TestLedgerKeepsItsBoundIfSlowCallsFollowAHandover(t *testing.T) {
	highestLag := measureLedgerLagOfHandover(t, startScheduledSource(t, time.Minute, 0, 0), 450*time.Millisecond)
	assert.Less(knownbug.ExpectFailure(t, "slow-calls-delay-ledger"), highestLag, maxBackupLag)
}

// measureLedgerLagOfHandover refuses the writer's segments, and returns the highest lag if the successor's first two calls take latency.
func measureLedgerLagOfHandover(t *testing.T, source *backupCluster, latency time.Duration) (highestLag time.Duration) {
	const stepDuration = 50 * time.Millisecond
	stores := source.restartWithSeparateStores()
	leader := source.findLeadingMachine(identity.DirectoryShardID)
	setBackupLatency(time.Millisecond, source.machines...)
	source.runFor(time.Second)
	stores[leader].refusesWrite = func(name string) bool { return strings.Contains(name, "segments/") }
	require.True(t, source.runUntil(func() bool { return leader.hasWriteFault() }, time.Second))
	setBackupLatency(latency, source.machines...)
	for index := range 40 {
		if index == int(2*latency/stepDuration)-1 {
			setBackupLatency(time.Millisecond, source.machines...)
		}
		source.runFor(stepDuration)
		highestLag = max(highestLag, source.getLedgerLag())
	}
	require.Less(t, source.getLedgerLag(), maxBackupLag)
	return highestLag
}
