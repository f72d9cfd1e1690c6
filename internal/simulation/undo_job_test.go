package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/undo"
)

const undoKeyCount = 10

func startUndoCluster(t *testing.T) *backupCluster {
	cluster := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 1, 15*time.Second, time.Minute
	})
	cluster.splitAt(3)
	cluster.splitAt(6)
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	for index := range undoKeyCount {
		cluster.putKeys(index)
	}
	cluster.waitForCoverage(cluster.putKeys(0))
	return cluster
}

func (cluster *backupCluster) purgeUndoKeys() *pb.Purge {
	write := cluster.makePurge("")
	write.RangeDeletes = []*pb.Span{makeKeySpan(0, undoKeyCount)}
	return cluster.commitWrite(write)
}

func (cluster *backupCluster) tryUndoCall(method func(*undo.Service, string, *pb.UndoRequest, func(*pb.Undo, *pb.Error)), request *pb.UndoRequest,
) (*pb.Undo, *pb.Error) {
	return tryCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Undo, *pb.Error)) { method(gateway.Undos, "", request, done) })
}

func (cluster *backupCluster) commitUndo(request *pb.UndoRequest) *pb.Undo {
	job, refusal := cluster.tryUndoCall((*undo.Service).Commit, request)
	require.Nil(cluster.t, refusal)
	return job
}

func (cluster *backupCluster) getUndo(id string) *pb.Undo {
	return requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Undo, *pb.Error)) { gateway.Undos.Get("", id, done) })
}

func (cluster *backupCluster) endUndo(id string) *pb.Undo {
	return requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Undo, *pb.Error)) { gateway.Undos.End("", id, done) })
}

func (cluster *backupCluster) listUndoHolds() []*pb.Hold {
	return requireCall(cluster.scenario, func(gateway *node.Node, done func([]*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.SyncPolicy(func(failure *pb.Error) {
			done(slices.DeleteFunc(gateway.Purges.Holds.ListHolds(), func(hold *pb.Hold) bool { return hold.UndoId == "" }), failure)
		})
	})
}

// waitForUndoEnd returns nil if the cluster has no trace of the job.
func (cluster *backupCluster) waitForUndoEnd(id string) *pb.Undo {
	for range 120 {
		if len(cluster.listUndoHolds()) == 0 {
			return cluster.getUndo(id)
		}
		cluster.runFor(500 * time.Millisecond)
	}
	require.FailNow(cluster.t, "the undo keeps its holds", "%v", cluster.getUndo(id))
	return nil
}

func (cluster *backupCluster) isUndone(purgeID string) bool {
	return cluster.getPurgeState(cluster.listRunning()[0], purgeID) == pb.PurgeState_PURGE_STATE_UNDONE
}

func (cluster *backupCluster) findDirectoryLeader() *machine {
	var leader *machine
	require.True(cluster.t, cluster.waitUntil(func() bool {
		running := cluster.listRunning()
		if index := slices.IndexFunc(running, func(candidate *machine) bool { return candidate.node.Directory.IsLeader() }); index >= 0 {
			leader = running[index]
		}
		return leader != nil
	}, time.Minute))
	return leader
}

// prepareUndoSource removes all rows, and returns the undo of that and one of its purges.
func (cluster *backupCluster) prepareUndoSource(isPolicy, isRepository bool) (request *pb.UndoRequest, purgeID string) {
	timestamp := cluster.putKeys(undoKeyCount + 1)
	cluster.waitForCoverage(timestamp)
	request = cluster.newUndoRequest()
	if isPolicy {
		request.PolicyIds = []string{cluster.setRetention(0, undoKeyCount, time.Second)}
		for len(cluster.scanAllRows()) > 1 {
			cluster.runFor(time.Second)
		}
		cluster.runFor(time.Second)
		cluster.waitForLedger()
		purgeID = cluster.readRepository(cluster.store.Files).receipts[0].GetPurgeID()
	} else {
		purgeID = cluster.purgeUndoKeys().Id
		cluster.runFor(time.Second)
	}
	if request.PurgeIds = []string{purgeID}; isRepository {
		references := slices.Concat(request.PolicyIds, request.PurgeIds)[:1]
		request.Repository = &pb.RestoreSource{Url: repositoryURL, Span: makeKeySpan(0, undoKeyCount), Timestamp: timestamp, UndonePurges: references}
		request.PurgeIds, request.PolicyIds = nil, nil
	}
	return request, purgeID
}

// The command makes one call. Its node and the directory's leader then stop at each step, and the history passes meanwhile.
func TestUndoSurvivesTheLossOfItsCommandAndOfItsNodes(t *testing.T) {
	t.Parallel()
	for _, source := range []struct{ isPolicy, isRepository bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", source), func(t *testing.T) {
			t.Parallel()
			outcomes := map[bool]int{}
			for delay := 5 * time.Millisecond; delay < 3*time.Second; delay *= 2 {
				cluster := startUndoCluster(t)
				expected := cluster.scanAllRows()
				request, purgeID := cluster.prepareUndoSource(source.isPolicy, source.isRepository)
				gateway := cluster.listRunning()[0]
				gateway.process.Post(func() { gateway.node.Undos.Commit("", request, func(*pb.Undo, *pb.Error) {}) })
				cluster.runFor(delay)
				if leader := cluster.findDirectoryLeader(); leader != gateway {
					leader.powerOff(20 * time.Second)
				}
				gateway.powerOff(20 * time.Second)
				cluster.runFor(25 * time.Second)

				job, isUndone := cluster.waitForUndoEnd(request.Id), cluster.isUndone(purgeID)
				outcomes[isUndone]++
				require.Equal(t, isUndone, job.GetState() == pb.UndoState_UNDO_STATE_DONE, "after %v: %v", delay, job)
				if !isUndone {
					expected = expected[:0]
				}
				actual := cluster.scanAllRows()
				require.Equal(t, expected, actual[:len(actual)-1], "after %v", delay)
				require.NoError(t, cluster.failure)
			}
			require.Len(t, outcomes, 2, "the losses must precede and follow the commit")
		})
	}
}

// The ledger keeps the job from loading until its rows have left the history, and the whole cluster has lost power.
func TestStalledUndoKeepsItsRowsBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := startUndoCluster(t)
	expected := cluster.scanAllRows()
	request := cluster.newUndoRequest(cluster.purgeUndoKeys().Id)
	cluster.runFor(time.Second)
	cluster.commitUndo(request)
	cluster.failFiles("segments/")
	cluster.runFor(2 * cluster.historyDuration)
	cluster.restartOnDisks(func() {})
	cluster.runFor(cluster.historyDuration)
	require.Empty(t, cluster.scanAllRows())
	require.NotNil(t, cluster.getUndo(request.Id).Failure)
	_, refusal := tryCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: "undo-" + request.Id + "-1"}, "", func(*pb.Hold) *pb.Error { return nil }, done)
	})
	require.ErrorContains(t, refusal, "belongs to an undo")

	cluster.store.InjectError = nil
	job := cluster.waitForUndoEnd(request.Id)
	require.EqualValues(t, undoKeyCount, job.ResultCounts[pb.LoadResult_LOAD_RESULT_LOADED], "%v", job)
	require.Equal(t, expected, cluster.scanAllRows())
}

func TestUndoThatHasEndedWhilePreparedCannotCommit(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{false, true} {
		cluster := startUndoCluster(t)
		purge := cluster.purgeUndoKeys()
		request := cluster.newUndoRequest(purge.Id)
		cluster.runFor(time.Second)
		_, refusal := cluster.tryUndoCall((*undo.Service).Prepare, request)
		require.Nil(t, refusal)
		require.Len(t, cluster.listUndoHolds(), 1)
		require.Equal(t, cluster.listUndoHolds()[0].ExpirationTimestamp, cluster.getUndo(request.Id).ExpirationTimestamp)
		if isCancelled {
			cluster.endUndo(request.Id)
		}
		require.Equal(t, pb.UndoState_UNDO_STATE_REFUSED, cluster.waitForUndoEnd(request.Id).State)
		require.Equal(t, pb.UndoState_UNDO_STATE_REFUSED, cluster.commitUndo(request).State)
		require.False(t, cluster.isUndone(purge.Id))
		require.Empty(t, cluster.listUndoHolds())
	}
}

// Only the middle shard has left the history. A hold of all three would let it merge with the first, and end that one's history.
func TestUndoOfAPolicyKeepsItsOldPurgeThroughMerges(t *testing.T) {
	t.Parallel()
	cluster := startUndoCluster(t)
	expected := cluster.scanAllRows()[:3]
	legalHold := &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.Span{End: makeKey(3)})}
	require.Nil(t, cluster.waitForCall(func(done func(*pb.Error)) { cluster.sendHold(legalHold, done) }))
	request, _ := cluster.prepareUndoSource(true, false)
	for _, receipt := range cluster.readRepository(cluster.store.Files).receipts {
		request.PurgeIds = append(request.PurgeIds, receipt.GetPurgeID())
	}
	cluster.runFor(cluster.historyDuration + 5*time.Second)
	job := cluster.commitUndo(request)
	require.NotEmpty(t, job.LostPurgeIds)
	cluster.failFiles("segments/")
	require.Nil(t, cluster.waitForCall(func(done func(*pb.Error)) { cluster.releaseHold("case", done) }))
	cluster.runFor(2 * time.Second)
	_ = cluster.tryMerge()
	cluster.runFor(5 * time.Second)
	cluster.store.InjectError = nil
	require.Equal(t, pb.UndoState_UNDO_STATE_DONE, cluster.waitForUndoEnd(request.Id).State)
	require.Equal(t, expected, cluster.scanAllRows()[:3])
	require.False(t, slices.ContainsFunc(job.LostPurgeIds, cluster.isUndone))
}

// A policy purges a row between the job's listing and its stop.
func TestUndoOfAPolicyMarksThePurgeThatFollowsItsCommit(t *testing.T) {
	t.Parallel()
	cluster := startUndoCluster(t)
	request, _ := cluster.prepareUndoSource(true, false)
	gateway := cluster.listRunning()[0]
	for _, running := range cluster.listRunning() { // No leader continues the job until the restart.
		running.node.Purges.Holds.OnUndoHold = func(string) {}
	}
	isCommitted := false
	var poll func()
	poll = func() { // The gateway stops before it has stopped the policy.
		gateway.node.Purges.Receipts.ServeSystem(&pb.Request{Get: &pb.GetRequest{Key: []byte("purge-undo-job/" + request.Id)}}, func(response *pb.Response) {
			if isCommitted = response.Get.GetRow() != nil; !isCommitted {
				poll()
			}
		})
	}
	gateway.process.Post(func() { gateway.node.Undos.Commit("", request, func(*pb.Undo, *pb.Error) {}); poll() })
	for !isCommitted {
		cluster.runFor(100 * time.Microsecond)
	}
	gateway.powerOff(time.Hour)
	committedCount := len(cluster.getUndo(request.Id).PurgeIds)
	cluster.putKeys(4)
	cluster.runFor(maxRetentionLag + cluster.historyDuration)
	require.Len(t, cluster.scanAllRows(), 1)
	cluster.restartOnDisks(func() {})
	job := cluster.waitForUndoEnd(request.Id)
	require.Greater(t, len(job.PurgeIds), committedCount, "%v", job)
	cluster.runFor(5 * time.Second)
	require.Len(t, cluster.scanAllRows(), undoKeyCount+1)
}

func TestUndoLoadsARowWhoseSealWasRemovedAfterItsPurge(t *testing.T) {
	t.Parallel()
	for _, isRepository := range []bool{false, true} {
		cluster := startUndoCluster(t)
		expected := cluster.scanAllRows()
		request, _ := cluster.prepareUndoSource(false, isRepository)
		for _, change := range []struct {
			start, end int
			isRemoval  bool
		}{{1, 8, false}, {2, 8, true}} {
			requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.SealResponse, *pb.Error)) {
				span := makeKeySpan(change.start, change.end)
				gateway.Purges.Seals.IssueSealFence([]*pb.Span{span}, func(fence *pb.Fence, _ *pb.Error) {
					gateway.Purges.Seals.ChangeSeal("", &pb.SealRequest{Span: span, Fence: fence, Name: "seal"}, change.isRemoval, done)
				})
			})
		}
		cluster.commitUndo(request)
		require.EqualValues(t, 1, cluster.waitForUndoEnd(request.Id).ResultCounts[pb.LoadResult_LOAD_RESULT_SEALED])
		require.Equal(t, slices.Delete(expected, 1, 2), cluster.scanAllRows()[:undoKeyCount-1])
	}
}
