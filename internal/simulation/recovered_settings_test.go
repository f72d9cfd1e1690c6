package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// No log has the revocation, and the cluster has no repository. The nodes' copies of the directory have it.
func TestRecoveryKeepsARevocationThatOnlyCopiesOfTheDirectoryHave(t *testing.T) {
	t.Parallel()
	source := &backupCluster{scenario: startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.givesUpEntries = 1, true })}
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD,
		&pb.Role{Users: []string{"revoked", "kept"}, ReadSpans: []*pb.Span{pb.NewSpan(keyspan.Span{})}})
	source.checkpointAllShards()
	source.changeReaders(pb.ChangeRoleRequest_ACTION_REMOVE, &pb.Role{Users: []string{"revoked"}})
	source.runFor(2 * time.Second)
	source.loseAllLogs()
	source.runFor(3 * time.Second)
	source.recoverAmong(source.machines)
	source.runFor(5 * time.Second)
	for _, member := range source.machines {
		require.False(t, isReadPermitted(member, "revoked", 1))
		require.True(t, isReadPermitted(member, "kept", 1))
	}
}

// The directory has no checkpoint since the upgrade, and only the first shard has one with the policy.
func TestPoliciesAreComparedAfterARecoveryThatLostTheClusterVersion(t *testing.T) {
	t.Parallel()
	scenario := &scenario{t: t, cluster: newCluster(Options{Seed: 1, ClusterVersion: baselineRelease})}
	scenario.parameters = getScenarioParameters()
	scenario.shardCount, scenario.givesUpEntries = 2, true
	scenario.startMachines()
	for _, upgraded := range scenario.machines {
		scenario.requireProgress(scenario.findProblem)
		upgraded.installRelease(newRelease)
		scenario.runFor(2 * time.Second)
	}
	scenario.checkpointAllShards()
	scenario.client = scenario.newClient(true, 3*time.Second)
	gateway := scenario.machines[0]
	gateway.process.Post(func() { scenario.finalizeUpgrade(gateway.node) })
	scenario.runFor(5 * time.Second)
	scenario.setRetention(0, 9, time.Hour)
	scenario.runFor(time.Second)
	for _, holder := range scenario.machines {
		holder.process.Post(func() { holder.node.Store.FindReplica(firstShard).RequestCheckpoint() })
	}
	scenario.runFor(time.Second)
	scenario.loseAllLogs()
	scenario.runFor(3 * time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(10 * time.Second)
	require.EqualValues(t, baselineRelease, gateway.node.Directory.GetClusterVersion())
	require.Contains(t, scenario.tryFinishRecovery(gateway).GetMessage(), "only some shards")
}

func TestTakeOverSeesAClusterThatIsStillRestoring(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	first := source.startNextCluster()
	second := first.startNextCluster()
	second.runFor(12 * time.Minute) // The repository's timestamps are then too old for a running writer.
	first.store.InjectError = func(name string) error {
		if strings.HasPrefix(name, "bases/") {
			return errors.New("injected error")
		}
		return nil
	}
	require.Nil(t, first.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
	first.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Restore.GetState() >= pb.RestoreState_RESTORE_STATE_SPLITTING
	})
	isWriterRunning := func() bool {
		return requireCall(second.scenario, func(gateway *node.Node, done func(*pb.Restore, *pb.Error)) {
			request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Url: repositoryURL}, TakeOver: true, IsDryRun: true, ObservesWriter: true}
			gateway.Backups.RestoreCluster(request, done)
		}).IsWriterRunning
	}
	require.False(t, isWriterRunning(), "the first cluster does not run")
	second.store.InjectError = func(string) error {
		first.runFor(100 * time.Millisecond)
		return nil
	}
	require.True(t, isWriterRunning())
}

// The data shard's leader receives no records, but the other nodes reach its replica.
func TestRetentionWaitsForTheRecordOfARestore(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.setRetention(0, 9, 2*time.Minute)
	source.putKeys(1)
	source.waitForAllWrites()
	target := startSevenMachineTarget(source)
	target.history.retention = source.history.retention
	leader := target.machines[3]
	target.dropDirectoryCalls(leader)
	request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Url: repositoryURL}}
	require.Nil(t, target.waitForCall(func(done func(*pb.Error)) {
		gateway := target.machines[0]
		gateway.process.Post(func() {
			gateway.node.Backups.RestoreCluster(request, func(_ *pb.Restore, failure *pb.Error) { done(failure) })
		})
	}))
	require.True(t, target.waitUntil(func() bool { return leader.node.Store.FindReplica(firstShard).GetState().Restore.GetIsFinished() }, time.Minute))
	target.transferLeader(firstShard, leader)
	target.runFor(3 * time.Minute)
	require.Nil(t, leader.node.Backups.GetStatus().Restore)
	require.True(t, leader.node.Store.FindReplica(firstShard).IsLeader())
	target.world.SetFilter(nil)
	target.runFor(10 * time.Second)
	require.Len(t, target.scanAllRows(), 2)

	target.finishRestore()
	target.runFor(time.Minute)
	require.Empty(t, target.scanAllRows())
}
