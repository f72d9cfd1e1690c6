package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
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
		require.True(t, slow.node.Liveness.CanLead(slow.id))
	}
}
