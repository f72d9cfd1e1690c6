package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

// hasWriteFault reports whether the node has responded to a fault of the repository. Without substitutes, only its restriction counts.
func (machine *machine) hasWriteFault() bool {
	running := machine.node
	return !running.Liveness.CanLead(machine.id) ||
		version.SubstituteWriters.IsEnabled(running.Directory.GetClusterVersion()) && running.Backups.GetStats().HasWriteFault
}

// runWithEachFaultResponse runs test on a scheduled source whose faulty nodes hand over, and on one whose nodes name substitutes.
func runWithEachFaultResponse(t *testing.T, test func(*testing.T, *backupCluster)) {
	t.Parallel()
	for name, clusterVersion := range map[string]uint32{"handover": uint32(version.SubstituteWriters) - 1, "substitutes": uint32(version.SubstituteWriters)} {
		t.Run(name, func(t *testing.T) { test(t, startScheduledSourceAtVersion(t, clusterVersion, time.Minute, 0, 0)) })
	}
}

// requireBackupsFor checks the lag of the change files and of the ledger.
func (cluster *backupCluster) requireBackupsFor(duration time.Duration) {
	cluster.t.Helper()
	for endTime := cluster.getTime() + duration; cluster.getTime() < endTime; {
		cluster.requireCoverageFor(time.Millisecond, keyspan.Span{})
		require.Less(cluster.t, cluster.getLedgerLag(), maxBackupLag)
	}
}

// startSourceWithOneLeader returns a cluster in which leader has every leadership. The test fails if it loses one.
func startSourceWithOneLeader(t *testing.T) (source *backupCluster, leader *machine, stores map[*machine]*restrictedStore) {
	source = startScheduledSource(t, time.Minute, 0, 0)
	stores = source.restartWithSeparateStores()
	setBackupLatency(time.Millisecond, source.machines...)
	leader = source.findLeadingMachine(identity.DirectoryShardID)
	for _, descriptor := range source.listDataShards() {
		source.transferLeader(descriptor.GetShardID(), leader)
	}
	source.runFor(time.Second)
	leader.node.Store.Subscribe(store.Observer{OnLeadershipLost: func(id identity.ShardID) { t.Errorf("the leader of shard %d has changed", id) }})
	return source, leader, stores
}

func refuseAllWrites(string) bool { return true }

func TestFaultOfTheRepositoryMovesNoLeader(t *testing.T) {
	t.Parallel()
	for name, setFault := range map[string]func(*machine, *restrictedStore){
		"refused writes":   func(_ *machine, store *restrictedStore) { store.refusesWrite = refuseAllWrites },
		"unanswered calls": func(affected *machine, _ *restrictedStore) { setBackupLatency(20*time.Second, affected) },
		"refused segments": func(_ *machine, store *restrictedStore) {
			store.refusesWrite = func(name string) bool { return strings.Contains(name, "segments/") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, leader, stores := startSourceWithOneLeader(t)
			setFault(leader, stores[leader])
			for range 10 {
				source.putKey(source.random.IntN(source.keyCount), 1)
				source.requireBackupsFor(time.Second)
			}
			source.createBackup()
			source.purgeKeys(1, 2)
			source.waitForLedger()

			stores[leader].refusesWrite = nil
			setBackupLatency(time.Millisecond, leader)
			source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Error == "" })
			source.requireBackupsFor(2 * time.Second)
			source.requireExactFiles()
		})
	}
}

// Each node but the last has been a substitute, or is refused before it has written anything.
func TestFaultySubstitutesAreReplaced(t *testing.T) {
	source, leader, stores := startSourceWithOneLeader(t)
	stores[leader].refusesWrite = refuseAllWrites
	healthyCount := len(source.machines) - 1
	for _, next := range source.machines {
		if source.requireBackupsFor(time.Second); next != leader && healthyCount > 1 {
			stores[next].refusesWrite, healthyCount = refuseAllWrites, healthyCount-1
		}
	}
	source.requireBackupsFor(2 * time.Second)
	source.requireExactFiles()
}

func TestStoppedSubstituteIsReplaced(t *testing.T) {
	source, leader, stores := startSourceWithOneLeader(t)
	var writer *machine
	for _, running := range source.machines {
		stores[running].refusesWrite = func(name string) bool {
			if strings.Contains(name, "segments/") && running != leader {
				writer = running
			}
			return running == leader
		}
	}
	source.requireBackupsFor(2 * time.Second)
	stopped := writer
	stopped.kill(10 * time.Second)
	source.requireBackupsFor(5 * time.Second)
	require.NotSame(t, stopped, writer)
}
