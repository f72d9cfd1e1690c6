package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

// A replica that starts after the outage has ended does not know that its shard served at the time of the purge.
func TestErasureMeetsItsDeadlineIfAReplicaStartsDuringTheWaitForChangeFiles(t *testing.T) {
	const history, deadline = 120 * time.Second, 160 * time.Second
	for name, startReplicas := range map[string]func(*backupCluster){
		"control": nil,
		"a split": func(source *backupCluster) { source.splitAt(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				parameters.historyDuration, parameters.erasureDeadline = history, deadline
			})
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putRow())
			source.runFor(2 * history)
			source.transferLeader(firstShard, source.machines[0])
			put := source.makePut(1)
			require.Nil(t, source.tryWrite(put))
			source.failFiles("")
			source.runFor(50 * time.Second)
			source.purgeKeys(1, 2)
			endTime := source.getTime() + deadline
			source.runFor(time.Second)
			source.pauseMachines(source.machines[1:], 110*time.Second)
			source.runFor(110*time.Second + 500*time.Millisecond)
			require.NotZero(t, source.countNodesWithValue(put))
			var reporter assert.TestingT = t
			if startReplicas != nil {
				startReplicas(source)
				reporter = knownbug.ExpectFailure(t, "new-replica-repeats-backup-wait")
			}
			source.runFor(endTime - source.getTime())
			assert.Zero(reporter, source.countNodesWithValue(put))
		})
	}
}
