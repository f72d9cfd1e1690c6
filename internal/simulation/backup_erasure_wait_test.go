package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// shardOutages maps a name to a function that makes the shards unavailable for a duration.
var shardOutages = map[string]func(*backupCluster, time.Duration){
	"a quorum loss": func(source *backupCluster, outage time.Duration) { source.pauseMachines(source.machines[1:], outage) },
	"a pause":       func(source *backupCluster, outage time.Duration) { source.pauseMachines(source.machines, outage) },
	"a stop":        func(source *backupCluster, outage time.Duration) { source.killAllProcesses(outage) },
}

// When the shard serves again, the deadline of a version that was deleted at the end of the change files has passed. The purge's has not.
func TestErasureMeetsItsDeadlineAfterARepositoryFaultAndAnOutage(t *testing.T) {
	const deadline = 60 * time.Second
	for name, startOutage := range shardOutages {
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
	for name, startOutage := range shardOutages {
		for _, availableDuration := range []time.Duration{0, 15 * time.Second} {
			t.Run(fmt.Sprintf("%s %s after the purge", name, availableDuration), func(t *testing.T) {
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
				source.runFor(availableDuration)
				startOutage(source, 45*time.Second-availableDuration)
				source.runFor(endTime - source.getTime())
				assert.Zero(t, source.countNodesWithValue(put))
			})
		}
	}
}

// The deadlines of both outages' versions are lost, so the rest of the wait applies.
func TestChangeFilesContinueAfterAQuorumReturnsBrieflyBetweenTwoOutages(t *testing.T) {
	const outage = 90 * time.Second
	for name, startOutage := range shardOutages {
		t.Run(name, func(t *testing.T) {
			source := startSourceWithoutNewBases(t, 45*time.Second)
			source.transferLeader(firstShard, source.machines[0])
			source.putKeys(1, 8)
			source.failFiles("")
			source.pauseMachines(source.machines[1:], outage)
			source.runFor(outage + 3*time.Second)
			source.putKeys(2, 9)
			startOutage(source, outage)
			source.runFor(outage + 10*time.Second)
			source.failFiles("bases/")
			source.runFor(5 * time.Second)
			source.putKeys(3)
			source.requireRestorableRows()
		})
	}
}
