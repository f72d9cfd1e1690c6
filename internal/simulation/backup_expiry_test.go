package simulation

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/node"
)

// restrictedStore refuses the calls that its functions select. They may be nil.
type restrictedStore struct {
	*objectstore.Memory
	refusesWrite, refusesRemoval, hidesDirectory, hasConflict func(name string) bool
}

var errRefusedByStore = errors.New("the store refuses the call")

func (store *restrictedStore) CreateFile(name string, data []byte) error {
	if store.refusesWrite != nil && store.refusesWrite(name) {
		return errRefusedByStore
	} else if store.hasConflict != nil && store.hasConflict(name) {
		return fs.ErrExist
	}
	return store.Memory.CreateFile(name, data)
}

func (store *restrictedStore) ReplaceFile(name string, data []byte) error {
	if store.refusesWrite != nil && store.refusesWrite(name) {
		return errRefusedByStore
	}
	return store.Memory.ReplaceFile(name, data)
}

func (store *restrictedStore) RemoveFile(name string) error {
	if store.refusesRemoval != nil && store.refusesRemoval(name) {
		return errRefusedByStore
	}
	return store.Memory.RemoveFile(name)
}

func (store *restrictedStore) RemoveDirectory(directory string) (err error) {
	names, err := store.ListDirectory(directory, "", objectstore.Unlimited)
	for _, name := range names {
		err = errors.Join(err, store.RemoveFile(directory+"/"+name))
	}
	return err
}

func (store *restrictedStore) ListDirectory(directory, after string, maxCount int) ([]string, error) {
	if store.hidesDirectory != nil && store.hidesDirectory(directory) {
		return nil, nil
	}
	return store.Memory.ListDirectory(directory, after, maxCount)
}

// restartWithRestrictedStore also ends the streams of change files.
func (cluster *backupCluster) restartWithRestrictedStore() *restrictedStore {
	store := &restrictedStore{Memory: cluster.store}
	cluster.backupTuning.OpenStore = func(context.Context, string) (objectstore.Store, error) { return store, nil }
	cluster.powerOffAll()
	cluster.requireProgress(cluster.findProblem)
	return store
}

func (cluster *backupCluster) listDataFiles() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(cluster.store.Files)), func(name string) bool {
		return !strings.HasPrefix(name, "bases/") && !strings.HasPrefix(name, "changes/")
	})
}

func (cluster *backupCluster) selectExistingFiles(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return cluster.store.Files[name] == nil })
}

func (cluster *backupCluster) readBackupStatus() *pb.BackupStatus {
	return cluster.waitForBackupStatus(func(*pb.BackupStatus) bool { return true })
}

func (cluster *backupCluster) trySchedule(everySeconds, keepSeconds uint64) *pb.Error {
	_, refusal := tryCall(cluster.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
		requestSchedule(gateway, everySeconds, keepSeconds, done)
	})
	return refusal
}

// tryVerify sends the pages to the nodes in turn, from the machine with firstIndex on.
func (cluster *backupCluster) tryVerify(firstIndex int) (fileCount uint64, _ *pb.Error) {
	for request, index := (&pb.VerifyBackupsRequest{Url: repositoryURL}), firstIndex; ; index++ {
		page, refusal := tryCall(cluster.scenario, func(_ *node.Node, done func(*pb.VerifyBackupsResponse, *pb.Error)) {
			gateway := cluster.machines[index%len(cluster.machines)].node
			gateway.Backups.Loop.Post(func() { gateway.Backups.VerifyBackups(request, done) })
		})
		fileCount, request.PageToken = fileCount+page.GetVerifiedFileCount(), page.GetNextPageToken()
		if refusal != nil || request.PageToken == "" {
			return fileCount, refusal
		}
	}
}

func (cluster *backupCluster) requireIntactRepository() {
	cluster.t.Helper()
	_, refusal := cluster.tryVerify(0)
	require.Nil(cluster.t, refusal)
}

// requireRestorablePeriodFor checks during duration that one period reaches from minAge ago to the present.
func (cluster *backupCluster) requireRestorablePeriodFor(duration, minAge time.Duration) {
	cluster.t.Helper()
	for end := cluster.getTime() + duration; cluster.getTime() < end; cluster.runFor(50 * time.Millisecond) {
		periods, now := cluster.readRepository(cluster.store.Files).periods, cluster.world.GetWallTime()
		require.True(cluster.t, slices.ContainsFunc(periods, func(period *pb.RestorablePeriod) bool {
			return now.Sub(hlc.Timestamp(period.StartTimestamp).ToTime()) >= minAge && now.Sub(hlc.Timestamp(period.EndTimestamp).ToTime()) < maxBackupLag
		}), "periods at %d: %v", now.UnixNano(), periods)
	}
}

func TestShorterKeepIsRefusedUntilEverySpanHasARecentBase(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.runFor(12 * time.Second)
	expected := source.readBackupStatus().Repository.Schedule
	require.Contains(t, source.trySchedule(0, 10).GetMessage(), "backup create")
	require.Equal(t, expected.String(), source.readBackupStatus().Repository.Schedule.String())
	oldFiles := source.listDataFiles()
	source.createBackup()
	require.Nil(t, source.trySchedule(0, 10))
	source.requireRestorablePeriodFor(12*time.Second, 0)
	require.Empty(t, source.selectExistingFiles(oldFiles))
}

func TestKeepMinusEveryIsRestorable(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 8, 16)
	source.runFor(9 * time.Second)
	source.requireRestorablePeriodFor(30*time.Second, 8*time.Second)
}

// startSourceWithSlowBases returns a cluster in which a base of one shard outlasts the history.
func startSourceWithSlowBases(t *testing.T) *backupCluster {
	t.Parallel()
	source := startClusterWithHistory(t, 1, map[string][]byte{}, time.Second)
	source.backupTuning.PageBytes, source.backupTuning.BytesPerSecond, source.backupTuning.WorkTimeout = 1, 2, time.Minute // A row takes 0.5 s.
	source.restartWithRestrictedStore()
	for index := range source.keyCount {
		source.putKey(index, 1)
	}
	return source
}

func TestRequestedBaseFinishesAlthoughTheChangeFilesKeepLeavingGaps(t *testing.T) {
	source := startSourceWithSlowBases(t)
	source.store.InjectError = func(name string) error {
		if strings.Contains(name, "-changes/") && source.store.Files[name] == nil && source.getTime()%(3*time.Second) > 600*time.Millisecond {
			return errRefusedByStore
		}
		return nil
	}
	require.Nil(t, source.trySchedule(0, 0))
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp >= status.RequestedTimestamp })
	source.runFor(time.Second)
	require.Empty(t, source.machines[0].node.Purges.Holds.ListHolds())
	source.requireExactFiles()
}

func TestScheduledBaseThatOutlastsTheHistoryFinishesWithoutAHold(t *testing.T) {
	source := startSourceWithSlowBases(t)
	require.Nil(t, source.trySchedule(0, 0))
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		require.Empty(t, source.machines[0].node.Purges.Holds.ListHolds())
		source.putKey(source.random.IntN(source.keyCount), 1)
		source.runFor(200 * time.Millisecond)
		return len(status.Repository.Periods) > 0
	})
	source.putAndWaitForCoverage()
	source.requireExactFiles()
}

func TestFileThatCannotBeRemovedDelaysNoOtherAndIsNoDamage(t *testing.T) {
	for _, directory := range []string{"bases/", "changes/"} {
		t.Run(directory, func(t *testing.T) {
			source := startScheduledSource(t, time.Second, 4, 10)
			receipt, store := source.purgeRow(), source.restartWithRestrictedStore()
			oldFiles := source.listDataFiles()
			locked := oldFiles[slices.IndexFunc(oldFiles, func(name string) bool { return strings.HasPrefix(name, directory) })]
			store.refusesRemoval = func(name string) bool { return name == locked }
			source.runFor(15 * time.Second)
			require.Equal(t, []string{locked}, source.selectExistingFiles(oldFiles))
			require.NotEmpty(t, source.describeErasure(receipt).Backups)
			require.Contains(t, source.readBackupStatus().Error, errRefusedByStore.Error())
			source.requireIntactRepository()

			store.refusesRemoval = nil
			source.runFor(3 * time.Second)
			require.Empty(t, source.describeErasure(receipt).Backups)
			source.requireIntactRepository()
		})
	}
}

// A new leader's first append can conflict with the last of the previous one. The repository then accepts segments, so the
// catalog must lose each file before the store does.
func TestConflictingAppendRemovesNoFileOfTheCatalog(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 4, 10)
	store := source.restartWithRestrictedStore()
	source.putAndWaitForCoverage()
	store.hasConflict = func(name string) bool { return strings.HasPrefix(name, "segments/") }
	source.runFor(time.Second)
	oldFiles := source.listDataFiles()
	source.runFor(13 * time.Second)
	require.Equal(t, oldFiles, source.selectExistingFiles(oldFiles))
	store.hasConflict = nil
	source.putAndWaitForCoverage()
	source.runFor(3 * time.Second)
	source.requireIntactRepository()
	require.NotEqual(t, oldFiles, source.selectExistingFiles(oldFiles))
}

func TestFullRepositoryExpiresItsFilesAndResumes(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 4, 10)
	store := source.restartWithRestrictedStore()
	source.putAndWaitForCoverage()
	oldFiles := source.listDataFiles()
	store.refusesWrite = func(string) bool { return len(source.selectExistingFiles(oldFiles)) > 0 }
	source.runFor(13 * time.Second)
	require.Empty(t, source.selectExistingFiles(oldFiles))
	source.putAndWaitForCoverage()
	source.runFor(3 * time.Second)
	source.requireIntactRepository()
	source.requireRestorablePeriodFor(time.Second, 0)
}

func TestReceiptNamesTheRepositoryWhileItsListingsAreEmpty(t *testing.T) {
	source := startSource(t)
	store := source.restartWithRestrictedStore()
	source.putRow()
	source.createBackup()
	receipt := source.waitForPurge(source.purgeRow())
	store.hidesDirectory = func(directory string) bool { return directory == "bases" }
	source.runFor(3 * time.Second)
	require.NotEmpty(t, source.describeErasure(receipt).Backups)
}

func TestVerificationReadsTheFilesThatFollowAnEarlierOne(t *testing.T) {
	source := startSource(t)
	source.backupTuning.WorkTimeout = time.Minute
	source.restartWithRestrictedStore()
	source.putRow()
	for range 4 * len(source.machines) { // The files need several pages.
		source.createBackup()
	}
	for index := range source.machines {
		fileCount, refusal := source.tryVerify(index)
		require.Nil(t, refusal)
		require.EqualValues(t, len(source.listDataFiles()), fileCount)
		source.createBackup()
	}
}

func TestRepositoryThatCannotBeRestoredFailsItsVerification(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.startStalledBackup()
	_, refusal := source.tryVerify(0)
	require.Contains(t, refusal.GetMessage(), "has no base")
}

func TestGapThatABaseHasSupersededFailsOnlyTheVerificationAndItsOwnTimes(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.failFiles("segments/") // The file is lost before the catalog has it.
	source.runFor(time.Second)
	oldFiles := source.listDataFiles()
	source.runFor(400 * time.Millisecond)
	lostFiles := slices.DeleteFunc(source.listDataFiles(), func(name string) bool { return slices.Contains(oldFiles, name) })
	source.runFor(time.Second)
	lostTime := uint64(hlc.FromTime(source.world.GetWallTime().Add(-500 * time.Millisecond)))
	delete(source.store.Files, lostFiles[0])
	source.store.InjectError = nil
	source.runFor(40 * time.Second)
	expected, last := lostFiles[0][:len(lostFiles[0])-16], source.putRow()
	source.waitForCoverage(last)
	require.Empty(t, source.readBackupStatus().Error)
	_, refusal := source.tryVerify(0)
	require.Contains(t, refusal.GetMessage(), expected)
	target := source.startTarget()
	require.Contains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: lostTime}}).GetMessage(), expected)
	require.Nil(t, target.tryRestore(new(pb.RestoreClusterRequest)))
	target.waitForRestore()
	require.Equal(t, last, target.readRow(0))
}

func TestDetachingCancelsTheCallsOfTheStore(t *testing.T) {
	source := startSource(t)
	var contexts []context.Context
	source.backupTuning.OpenStore = func(ctx context.Context, _ string) (objectstore.Store, error) {
		contexts = append(contexts, ctx)
		return source.store, nil
	}
	source.powerOffAll()
	source.requireProgress(source.findProblem)
	source.createBackup()
	attached := slices.Clone(contexts)
	require.NoError(t, attached[0].Err())
	source.detachRepository()
	source.runFor(3 * time.Second)
	for _, ctx := range attached {
		require.Error(t, ctx.Err())
	}
}
