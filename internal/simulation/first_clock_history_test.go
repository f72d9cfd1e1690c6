package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The outage precedes the first periodic write of the clock history.
func TestFirstPolicySurvivesAnImmediateOutageWithAClockStep(t *testing.T) {
	t.Parallel()
	const keep = time.Minute
	cluster := newCluster(Options{Seed: 1, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	scenario := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}
	writeTime := scenario.getTime()
	scenario.putKey(1, 1)
	scenario.setRetention(1, 9, keep)
	scenario.rebootAllMachines(time.Second)
	scenario.stepAllClocks(24 * time.Hour)
	scenario.runFor(writeTime + keep - scenario.getTime())
	require.Empty(t, scenario.history.retention.purges)
	scenario.runFor(3 * maxRetentionLag)
	require.Len(t, scenario.history.retention.purges, 1)
}
