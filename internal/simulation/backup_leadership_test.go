package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/version"
)

// restartWithSeparateStores gives each node its own connection to the repository.
func (cluster *backupCluster) restartWithSeparateStores() map[*machine]*restrictedStore {
	stores := map[*machine]*restrictedStore{}
	for _, restarted := range cluster.machines {
		store := &restrictedStore{Memory: &objectstore.Memory{Files: cluster.store.Files}}
		stores[restarted] = store
		cluster.backupTuning.OpenStore = func(context.Context, string) (objectstore.Store, error) { return store, nil }
		restarted.kill(time.Millisecond)
		cluster.runFor(time.Second)
		cluster.requireProgress(cluster.findProblem)
	}
	cluster.putAndWaitForCoverage()
	return stores
}

func (cluster *backupCluster) findLeadingMachine(shardID identity.ShardID) *machine {
	for _, running := range cluster.listRunning() {
		if local := running.node.Store.FindReplica(shardID); local != nil && local.IsLeader() {
			return running
		}
	}
	return nil
}

func TestBackupsContinueWhileOneLeaderCannotWriteToTheRepository(t *testing.T) {
	t.Parallel()
	for faultName, setFault := range map[string]func(affected *machine, store *restrictedStore, isSet bool){
		"refused writes": func(_ *machine, store *restrictedStore, isSet bool) {
			store.refusesWrite = func(string) bool { return isSet }
		},
		"unanswered calls": func(affected *machine, _ *restrictedStore, isSet bool) {
			latency := simenv.Latency{Max: time.Millisecond}
			if isSet {
				latency = simenv.Latency{Min: 10 * time.Second, Max: 10 * time.Second}
			}
			affected.process.SetTaskLatency(env.TaskBackup, latency)
		},
	} {
		for _, shardID := range []identity.ShardID{identity.DirectoryShardID, firstShard} {
			t.Run(fmt.Sprintf("%s of the leader of shard %d", faultName, shardID), func(t *testing.T) {
				runWithEachFaultResponse(t, func(t *testing.T, source *backupCluster) {
					stores := source.restartWithSeparateStores()
					affected := source.findLeadingMachine(shardID)
					setFault(affected, stores[affected], true)
					source.requireCoverageFor(2*time.Second, keyspan.Span{})
					receipt := source.commitWrite(source.makePurge("", 9))
					source.requireCoverageFor(3*time.Second, keyspan.Span{})
					require.Greater(t, source.readRepository(source.store.Files).State.Summary.LedgerTimestamp, receipt.CommitTimestamp)
					source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
						return strings.Contains(status.Error, fmt.Sprintf("node %d cannot write to the repository: %s", affected.id, repositoryURL))
					})

					setFault(affected, stores[affected], false)
					source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Error == "" })
					require.False(t, affected.hasWriteFault())
					source.runFor(10 * time.Second)
					require.Zero(t, source.countFiles("probe"))
					source.requireExactFiles()
				})
			})
		}
	}
}

func TestOutageOfTheWholeRepositoryRestrictsNoNode(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.failFiles("")
	for round := range 400 {
		if round == 200 {
			source.store.InjectError = nil
		}
		source.runFor(10 * time.Millisecond)
		for _, running := range source.machines {
			require.False(t, running.hasWriteFault())
		}
	}
}

func TestDrainingLeaderHandsOverAlthoughOnlyItCanWriteToTheRepository(t *testing.T) {
	t.Run("without substitutes", func(t *testing.T) { checkHandoverOfTheOnlyWriter(t, uint32(version.SubstituteWriters)-1) })
	t.Run("with substitutes", func(t *testing.T) { checkHandoverOfTheOnlyWriter(t, uint32(version.SubstituteWriters)) })
}

func checkHandoverOfTheOnlyWriter(t *testing.T, clusterVersion uint32) {
	source := startScheduledSourceAtVersion(t, clusterVersion, time.Minute, 0, 0)
	stores := source.restartWithSeparateStores()
	source.requireProgress(source.findProblem)
	leader := source.findLeadingMachine(firstShard)
	for _, affected := range source.machines {
		if affected != leader {
			stores[affected].refusesWrite = func(string) bool { return true }
		}
	}
	source.runFor(10 * time.Second)
	require.Same(t, leader, source.findLeadingMachine(firstShard))
	source.requireCoverageFor(time.Second, keyspan.Span{})
	for _, running := range source.machines { // A node that has led nothing has not noticed its fault.
		running.process.Post(func() {
			running.node.Liveness.SetNoRepository(running != leader)
			running.node.Liveness.SetDraining(running == leader)
		})
	}
	require.True(t, source.runUntil(func() bool {
		successor := source.findLeadingMachine(firstShard)
		return successor != nil && successor != leader
	}, time.Second))
}
