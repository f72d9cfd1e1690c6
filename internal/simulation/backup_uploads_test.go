package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

func (cluster *backupCluster) getLedgerLag() time.Duration {
	return cluster.world.GetWallTime().Sub(hlc.Timestamp(cluster.readRepository(cluster.store.Files).State.Summary.LedgerTimestamp).ToTime())
}

func TestLeaderHandsOverIfOnlySomeOfItsFilesAreRefused(t *testing.T) {
	t.Parallel()
	for text, shardID := range map[string]identity.ShardID{"changes/": firstShard, "-changes/": firstShard, "segments/": identity.DirectoryShardID} {
		t.Run(text, func(t *testing.T) {
			runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
				stores := source.restartWithSeparateStores()
				affected := source.findLeadingMachine(shardID)
				stores[affected].refusesWrite = func(name string) bool { return strings.Contains(name, text) }
				var statusErrors string
				for range 200 { // The restriction ends several times.
					source.requireCoverageFor(time.Millisecond, keyspan.Span{})
					require.Less(t, source.getLedgerLag(), maxBackupLag)
					statusErrors += affected.node.Backups.GetStatus().Error
				}
				require.Contains(t, statusErrors, fmt.Sprintf("node %d cannot write to the repository: %s", affected.id, repositoryURL))

				stores[affected].refusesWrite = nil
				source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Error == "" })
				require.False(t, affected.hasWriteFault())
				source.requireExactFiles()
			})
		})
	}
}

func TestDirectoryLeaderWhoseChangeFilesAreRefusedHandsOverOnlyItsShards(t *testing.T) {
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		stores := source.restartWithSeparateStores()
		for _, running := range source.machines {
			running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: 10 * time.Millisecond})
		}
		affected, previous := source.findLeadingMachine(identity.DirectoryShardID), source.findLeadingMachine(firstShard)
		previous.process.Post(func() { _ = previous.node.Store.FindReplica(firstShard).TransferLeadership(affected.id) })
		require.True(t, source.runUntil(func() bool { return source.findLeadingMachine(firstShard) == affected }, time.Second))
		stores[affected].refusesWrite = func(name string) bool { return strings.Contains(name, "-changes/") }
		source.requireCoverageFor(2*time.Second, keyspan.Span{})
		require.Contains(t, source.readBackupStatus().Error, fmt.Sprintf("node %d cannot write", affected.id))
		source.requireCoverageFor(20*time.Second, keyspan.Span{})
		require.Same(t, affected, source.findLeadingMachine(identity.DirectoryShardID))
	})
}

func TestNodesThatLeadNothingNoticeTheirFaultWithTheLeader(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
				stores := source.restartWithSeparateStores()
				leader, working := source.findLeadingMachine(firstShard), source.machines[index]
				if working == leader {
					working = source.machines[len(source.machines)-1]
				}
				// While its probe is late, no node can write, and none is restricted.
				working.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: 10 * time.Millisecond})
				for _, affected := range source.machines {
					if affected != working && index == 0 {
						affected.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: 10 * time.Second, Max: 10 * time.Second})
					} else if affected != working {
						stores[affected].refusesWrite = func(string) bool { return true }
					}
				}
				source.requireCoverageFor(4*time.Second, keyspan.Span{})
				for _, running := range source.machines {
					require.Equal(t, running != working, running.hasWriteFault(), "node %d", running.id)
				}
			})
		})
	}
}

func TestChangeFileThatIsLostAfterTheCatalogHasItCausesOneNewBase(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	oldFiles := source.listDataFiles()
	source.putAndWaitForCoverage()
	lostFiles := slices.DeleteFunc(source.listDataFiles(), func(name string) bool { return slices.Contains(oldFiles, name) })
	source.runFor(20 * time.Second) // A checkpoint has the files.
	for _, name := range lostFiles {
		delete(source.store.Files, name)
	}
	lossTime := uint64(hlc.FromTime(source.world.GetWallTime()))
	source.runFor(5 * time.Second)
	status := source.readBackupStatus()
	require.Greater(t, status.BaseTimestamp, lossTime)
	require.Empty(t, status.Error)
	baseFileCount := source.countFiles("bases/")
	source.runFor(10 * time.Second)
	require.Equal(t, baseFileCount, source.countFiles("bases/"))

	source.waitForAllWrites()
	target := source.startNextCluster()
	require.Empty(t, target.completeRestore(nil, false).StaleSpans)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}

// Every few segments remove expired files. A reader compares the last one's sum with the files that it finds.
func TestLedgerCountsTheChangeFilesWhileOthersExpire(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 4, 10)
	source.runFor(15 * time.Second)
	for range 40 {
		source.runFor(50 * time.Millisecond)
		require.NotZero(t, source.readRepository(source.store.Files).State.Summary.ChangeSequenceSum)
		source.requireIntactRepository()
	}
}

func TestSuccessorKeepsFilesForTheLongerKeepInTheLedger(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 4, 10)
	var protectedFiles []string
	source.giveUp(func() {
		requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
			requestSchedule(gateway, 0, 3600, done)
		})
		source.runFor(12 * time.Second)
		protectedFiles = source.listDataFiles()
	}, source.machines[:2], source.machines[2:])
	source.runFor(20 * time.Second)
	require.Equal(t, protectedFiles, source.selectExistingFiles(protectedFiles))
	require.EqualValues(t, 3600, source.readBackupStatus().Repository.Schedule.KeepSeconds)
}

func TestSuccessorExpiresTheFilesOfAFullRepositoryAndTakesItOver(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 4, 10)
	store := source.restartWithRestrictedStore()
	source.putAndWaitForCoverage()
	oldFiles := source.listDataFiles()
	store.refusesWrite = func(string) bool { return len(source.selectExistingFiles(oldFiles)) > 0 }
	source.giveUp(func() {}, source.machines[:2], source.machines[2:])
	source.runFor(15 * time.Second)
	require.Empty(t, source.selectExistingFiles(oldFiles))
	require.Equal(t, source.successor.plan.SuccessorId, source.readBackupStatus().Repository.WriterClusterId)
	source.putAndWaitForCoverage()
	source.runFor(3 * time.Second)
	source.startNextCluster().requireIntactRepository()
}

// The peers' probes succeed only after the second missed round. Waiting for the third would leave no time for one slow call.
func TestNewLeaderWritesTheChangesOfAMissedRoundAtOnce(t *testing.T) {
	const roundInterval = 400 * time.Millisecond
	runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
		stores := source.restartWithSeparateStores()
		for _, running := range source.machines {
			running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
		}
		source.runFor(time.Second)
		leader, isOutage := source.findLeadingMachine(firstShard), true
		for _, running := range source.machines {
			stores[running].refusesWrite = func(string) bool { return isOutage || running == leader }
		}
		getLag := func() time.Duration { return source.getBackupLag(keyspan.Span{End: []byte{0}}) }
		for getLag() < 2*roundInterval {
			source.runFor(10 * time.Millisecond)
		}
		isOutage = false
		for range 50 {
			source.runFor(10 * time.Millisecond)
			require.Less(t, getLag(), 3*roundInterval)
		}
	})
}
