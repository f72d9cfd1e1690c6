package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// startSourceWithoutNewBases returns a cluster with a history of 30 s, which only its change files can cover from now on.
func startSourceWithoutNewBases(t *testing.T, erasureDeadline time.Duration) *backupCluster {
	t.Parallel()
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 30*time.Second, erasureDeadline
	})
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putRow())
	source.runFor(2 * source.historyDuration)
	source.failFiles("bases/")
	return source
}

func (cluster *backupCluster) pauseMachines(machines []*machine, duration time.Duration) {
	for _, paused := range machines {
		paused.process.Pause()
		cluster.world.Schedule(duration, paused.process.Resume)
	}
}

func TestChangeFilesContinueAfterAnOutageThatOutlastsTheErasureDeadline(t *testing.T) {
	const outage = 90 * time.Second
	for name, startOutage := range map[string]func(*backupCluster){
		"a quorum loss": func(source *backupCluster) { source.pauseMachines(source.machines[1:], outage) },
		"a stop":        func(source *backupCluster) { source.killAllProcesses(outage) },
		"a power loss":  func(source *backupCluster) { source.rebootAllMachines(outage) },
		"a pause":       func(source *backupCluster) { source.pauseMachines(source.machines, outage) },
	} {
		t.Run(name, func(t *testing.T) {
			source := startSourceWithoutNewBases(t, 45*time.Second)
			source.transferLeader(firstShard, source.machines[0])
			commit := source.putKeys(1, 8)
			source.failFiles("")
			startOutage(source)
			source.runFor(outage + 10*time.Second)
			source.failFiles("bases/")
			source.runFor(5 * time.Second)
			_, refusal := source.scanRows(keyspan.Span{}, commit)
			require.NotNil(t, refusal, "the GC threshold has not followed the change files")
			source.putKeys(2, 9)
			source.requireRestorableRows()
		})
	}
}

func TestErasureMeetsItsDeadlineWhileNoChangeFileCanBeWritten(t *testing.T) {
	for _, test := range []struct{ deadline, outage, transferInterval time.Duration }{
		{deadline: 45 * time.Second},
		{deadline: 45 * time.Second, transferInterval: time.Second},
		{deadline: 150 * time.Second, transferInterval: time.Second},
		{deadline: 150 * time.Second, outage: 125 * time.Second},
	} {
		t.Run(fmt.Sprint(test.deadline, test.outage, test.transferInterval), func(t *testing.T) {
			source := startSourceWithoutNewBases(t, test.deadline)
			source.transferLeader(firstShard, source.machines[0])
			source.failFiles("")
			put := source.makePut(1)
			require.Nil(t, source.tryWrite(put))
			source.purgeKeys(1, 2)
			require.NotZero(t, source.countNodesWithValue(put))
			endTime := source.getTime() + test.deadline
			if test.outage > 0 {
				source.pauseMachines(source.machines[1:], test.outage)
			}
			for index := 0; test.transferInterval > 0 && source.getTime()+2*test.transferInterval < endTime; index++ {
				source.transferLeader(firstShard, source.machines[index%len(source.machines)])
				source.runFor(test.transferInterval)
			}
			source.runFor(endTime - source.getTime())
			require.Zero(t, source.countNodesWithValue(put))
		})
	}
}
