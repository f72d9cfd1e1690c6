package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
)

// A successor's change files continue those of its predecessor, from a time through which both have the same writes.

// failSuccessorFiles makes the successors of the cluster write no file in directories.
func (cluster *backupCluster) failSuccessorFiles(directories ...string) {
	cluster.store.InjectError = func(name string) error {
		isInDirectory := slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(name, directory) })
		if isInDirectory && strings.Contains(name, fmt.Sprintf("-%016x-", cluster.successor.plan.GetSuccessorId())) {
			return errors.New("injected error")
		}
		return nil
	}
}

func (cluster *backupCluster) requireRestorableRows() {
	cluster.waitForAllWrites()
	target := cluster.startNextCluster()
	target.requireIntactRepository()
	require.Empty(cluster.t, target.completeRestore(nil, false).StaleSpans)
	require.Equal(cluster.t, cluster.scanAllRows(), target.scanAllRows())
}

func TestChangeFilesCoverASuccessorThatHasNoBase(t *testing.T) {
	for name, outage := range map[string]time.Duration{"at once": 0, "after an outage longer than the history": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startLongHistorySource(t)
			source.failSuccessorFiles("bases/")
			source.putKeys(1, 3, 8) // No file of the predecessor has these.
			source.runFor(100 * time.Millisecond)
			for _, stopped := range source.machines {
				stopped.powerOff(outage + time.Millisecond)
			}
			source.runFor(outage + 100*time.Millisecond)
			source.giveUp(func() {}, source.machines[:2], source.machines[2:])
			source.putKeys(2)
			source.commitWrite(source.makePurge("", 3))
			source.requireRestorableRows()
		})
	}
}

func TestRestoreOfASuccessorLacksTheWritesThatItHasGivenUp(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.failSuccessorFiles("bases/")
	for range 3 { // The later entries make the logs' commit indexes pass the last round of change files.
		source.putKeys(1, 2, 3, 8, 9)
	}
	expected := source.scanAllRows()
	source.giveUp(func() {
		source.putKeys(1, 4, 8)
		source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(9), Delete: true}}})
		source.waitForCoverage(source.commitWrite(source.makePurge("", 2)).CommitTimestamp)
	}, source.machines[:2], source.machines[2:])
	require.Equal(t, expected, source.scanAllRows())
	source.putKeys(5)
	source.requireRestorableRows()

	expected = source.scanAllRows()
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
		gateway.Backups.RestoreSpan("", nil, &pb.RestoreSpanRequest{Source: &pb.RestoreSource{Url: repositoryURL, Span: makeKeySpan(4, 5)}}, done)
	})
	require.Equal(t, expected, source.scanAllRows(), "a live restore has returned a given-up row")

	next := source.takeOverWithoutBases(nil)
	next.putKeys(6)
	next.requireRestorableRows()
}

func TestChangeFilesCoverTwoSuccessorsThatHaveNoBase(t *testing.T) {
	for name, failingDirectories := range map[string][]string{"the first has files": {"bases/"}, "the first has none": {"bases/", "changes/"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startLongHistorySource(t)
			source.failSuccessorFiles(failingDirectories...)
			source.putKeys(1, 9)
			source.giveUp(func() {
				source.waitForCoverage(source.putKeys(4, 8))
				source.waitForLedger() // No change file continues a log that is newer than the ledger, if the directory is older.
			}, source.machines[:2], source.machines[2:])
			source.putKeys(2, 9)
			source.runFor(maxBackupLag)
			source.putKeys(5)
			source.recoverAmong(source.listRunning())
			source.failSuccessorFiles("bases/")
			source.runFor(5 * time.Second)
			source.putKeys(3)
			source.requireRestorableRows()
		})
	}
}

// The ledger gets no segment during the given-up writes, so the restored directory is as new as the ledger.
func TestChangeFilesCoverASuccessorWhoseDirectoryIsCurrent(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.putKeys(1, 9)
	source.failFiles("segments/")
	source.runFor(source.backupTuning.LedgerInterval / 2) // An append in progress ends.
	source.giveUp(func() {
		fileCount := source.countFiles("changes/")
		source.putKeys(4, 8)
		require.True(t, source.runUntil(func() bool { return source.countFiles("changes/") >= fileCount+2*len(source.machines) }, time.Minute))
		source.failSuccessorFiles("bases/")
	}, source.machines[:2], source.machines[2:])
	source.putKeys(2, 9)
	source.requireRestorableRows()
}
