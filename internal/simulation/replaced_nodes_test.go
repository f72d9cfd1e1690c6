package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recovery"
)

// startPartitionedQuorum returns a cluster with a schedule. The data shard has moved to missing, which is partitioned from members.
// Those run on disks from before the move. With movesDirectory, the directory has moved too.
func startPartitionedQuorum(t *testing.T, movesDirectory bool) (_ *backupCluster, members, missing []*machine) {
	cluster := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: 1, Log: getEventWriter()})}}
	cluster.store = cluster.useRepository(map[string][]byte{})
	cluster.parameters = getScenarioParameters()
	configureSevenMachinesThatGiveUpEntries(&cluster.parameters)
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	cluster.runFor(time.Second)
	cluster.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	cluster.assignVoters(firstShard, 0, 1, 2)
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	cluster.runFor(5 * time.Second)
	members, missing = cluster.machines[:3], cluster.machines[3:]
	oldDisks := copyDisks(members)
	cluster.assignVoters(firstShard, 3, 4, 5)
	if movesDirectory {
		cluster.assignVoters(identity.DirectoryShardID, 3, 4, 5)
	}
	cluster.isolateMachines(missing...)
	for index, restored := range members {
		restored.powerOff(time.Millisecond)
		restored.disk, restored.isRolledBack = oldDisks[index], true
	}
	members[0].powerOff(forever) // The other two cannot prove their disks current.
	members = members[1:]
	clear(cluster.observed.descriptors)
	cluster.runFor(time.Second)
	cluster.servePut(missing[0], 1)
	return cluster, members, missing
}

func TestRecoveryIsRefusedWhileMissingNodesWriteToTheRepository(t *testing.T) {
	for name, movesDirectory := range map[string]bool{"without the directory": false, "with the directory": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, members, missing := startPartitionedQuorum(t, movesDirectory)
			operator := cluster.newOperator(members, func(delay time.Duration) bool {
				cluster.runFor(delay)
				return true
			})
			survey, err := operator.SurveyCluster()
			require.NoError(t, err)
			require.NoError(t, survey.Refusal)
			_, err = operator.FoundSuccessor(survey, 7)
			require.ErrorIs(t, err, recovery.ErrPredecessorRunning)
			cluster.servePut(missing[0], 2)

			for _, stopped := range missing {
				stopped.powerOff(forever)
			}
			cluster.recoverAmong(members)
		})
	}
}

// The missing nodes cannot reach the repository during the recovery, so it succeeds.
func TestExcludedNodesFreezeOnceTheySeeTheSuccessorInTheRepository(t *testing.T) {
	for name, movesDirectory := range map[string]bool{"without the directory": false, "with the directory": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, members, missing := startPartitionedQuorum(t, movesDirectory)
			for _, paused := range missing {
				paused.process.Pause()
			}
			cluster.recoverAmong(members)
			cluster.runFor(5 * time.Second)
			require.Equal(t, cluster.successor.plan.SuccessorId, cluster.readRepository(cluster.store.Files).State.Summary.WriterClusterId)
			for _, paused := range missing {
				paused.process.Resume()
			}
			isServing := func(excluded *machine) bool { return excluded.recovery.FreezeToken == 0 || excluded.node != nil }
			require.True(t, cluster.waitUntil(func() bool { return !slices.ContainsFunc(missing, isServing) }, 2*time.Second), cluster.failure)
			missing[0].powerOff(time.Millisecond)
			cluster.runFor(time.Second)
			require.False(t, isServing(missing[0]))
			require.False(t, slices.ContainsFunc(members, func(member *machine) bool { return member.node == nil }))

			if movesDirectory {
				operator := cluster.newOperator(missing, func(delay time.Duration) bool {
					cluster.runFor(delay)
					return true
				})
				survey, err := operator.SurveyCluster()
				require.NoError(t, err)
				require.NoError(t, survey.Refusal)
				_, err = operator.FoundSuccessor(survey, 7)
				require.ErrorContains(t, err, "has already succeeded")
			}
		})
	}
}

func TestTakeOverOfARestoreFreezesNoNode(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.startNextCluster().completeRestore(nil, true)
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.IsFenced })
	source.runFor(5 * time.Second)
	require.Len(t, source.listRunning(), len(source.machines))
	source.putKeys(1)
}
