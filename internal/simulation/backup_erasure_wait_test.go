package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// When the shard serves again, the deadline of a version that was deleted at the end of the change files has passed. The purge's has not.
func TestErasureMeetsItsDeadlineAfterARepositoryFaultAndAnOutage(t *testing.T) {
	const deadline = 60 * time.Second
	for name, startOutage := range map[string]func(*backupCluster, time.Duration){
		"a quorum loss": func(source *backupCluster, outage time.Duration) { source.pauseMachines(source.machines[1:], outage) },
		"a pause":       func(source *backupCluster, outage time.Duration) { source.pauseMachines(source.machines, outage) },
		"a stop":        func(source *backupCluster, outage time.Duration) { source.killAllProcesses(outage) },
	} {
		t.Run(name, func(t *testing.T) {
			source := startSourceWithoutNewBases(t, deadline)
			source.transferLeader(firstShard, source.machines[0])
			put := source.makePut(1)
			require.Nil(t, source.tryWrite(put))
			source.failFiles("")
			source.runFor(25 * time.Second)
			source.purgeKeys(1, 2)
			endTime := source.getTime() + deadline
			require.NotZero(t, source.countNodesWithValue(put))
			source.runFor(time.Second)
			startOutage(source, 39*time.Second)
			source.runFor(endTime - source.getTime())
			assert.Zero(t, source.countNodesWithValue(put))
		})
	}
}

// The purge commits during the wait that follows an outage beyond the deadline. The rest of that wait follows the second outage.
func TestErasureMeetsItsDeadlineAfterARepositoryFaultAndTwoOutages(t *testing.T) {
	const deadline = 60 * time.Second
	source := startSourceWithoutNewBases(t, deadline)
	source.transferLeader(firstShard, source.machines[0])
	put := source.makePut(1)
	require.Nil(t, source.tryWrite(put))
	source.failFiles("")
	source.pauseMachines(source.machines[1:], 70*time.Second)
	source.runFor(73 * time.Second)
	source.purgeKeys(1, 2)
	endTime := source.getTime() + deadline
	require.NotZero(t, source.countNodesWithValue(put))
	source.pauseMachines(source.machines[1:], 45*time.Second)
	source.runFor(endTime - source.getTime())
	assert.Zero(knownbug.ExpectFailure(t, "backup-wait-misses-erasure-deadline"), source.countNodesWithValue(put))
}
