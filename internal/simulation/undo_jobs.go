package simulation

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/undo"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	undoTimeoutSeconds = 2
	undoPollInterval   = 300 * time.Millisecond
)

func (cluster *cluster) newUndoRequest(purgeIDs ...string) *pb.UndoRequest {
	return &pb.UndoRequest{Id: fmt.Sprintf("%016x", cluster.random.Uint64()), PurgeIds: purgeIDs, TimeoutSeconds: undoTimeoutSeconds}
}

func (cluster *cluster) hasUndoJobs() bool {
	return slices.ContainsFunc(cluster.listRunning(), func(running *machine) bool {
		return version.UndoJobs.IsEnabled(running.node.Directory.GetClusterVersion())
	})
}

// undoRecentPurge exports the rows just before a purge, and expects those that its write has removed to return.
func (cluster *cluster) undoRecentPurge() {
	purgeID := cluster.drawRecentPurgeID()
	if purgeID == "" {
		return
	}
	write, client := cluster.history.purgesByID[purgeID], cluster.clients[1]
	client.startCall(newFullScan(write.Commit-1), cluster.getTime()+client.timeout, func(response *pb.Response) {
		var page pb.ScanResponse
		if response.Error != nil || page.UnmarshalVT(response.Scan.EncodedRows) != nil {
			return
		}
		load := &pb.LoadRequest{AsOf: write.Commit - 1, UndonePurgeIds: []string{purgeID}}
		load.Rows = slices.DeleteFunc(slices.Clone(page.Rows), func(row *pb.Row) bool { return !removesRow(write, row) })
		// The checker has no model of a counter that an undo restores.
		if cluster.hasUndoJobs() && response.Scan.RemainingSpan == nil && !slices.ContainsFunc(load.Rows, isCounterRow) && cluster.isFaultPhase() {
			cluster.runUndoJob(cluster.newUndoRequest(purgeID), load)
		} else {
			cluster.loadWithUndo(purgeID, &pb.LoadRequest{Rows: page.Rows, AsOf: load.AsOf})
		}
	})
}

func isCounterRow(row *pb.Row) bool { return isCounterKey(row.Key) }

func removesRow(write *checker.Write, row *pb.Row) bool {
	key := string(row.Key)
	containsKey := func(span checker.Span) bool { return span.Start <= key && (span.End == "" || key < span.End) }
	return row.Timestamp <= write.Cutoff && slices.ContainsFunc(write.RangeDeletes, containsKey) ||
		slices.Contains(write.Mutations, checker.Mutation{Key: key, IsDelete: true})
}

// runUndoJob makes one attempt to commit request, as a command that is then lost, and records expected as its load.
// The job counts as an active call until it has ended, so the run fails unless the cluster finishes it.
func (cluster *cluster) runUndoJob(request *pb.UndoRequest, expected *pb.LoadRequest) {
	cluster.recordRowLoad(expected)
	record := cluster.history.loads[len(cluster.history.loads)-1]
	var observe func(*pb.Undo, *pb.Error)
	isCommitted, pollCount := false, 0
	observe = func(job *pb.Undo, failure *pb.Error) {
		for _, purgeID := range job.GetOtherUndoneIds() {
			commit, _ := shardpb.ParsePurgeID(purgeID)
			record.UndoneCommits = slices.Compact(slices.Sorted(slices.Values(append(record.UndoneCommits, uint64(commit)))))
		}
		isCommitted = isCommitted || job.GetState() == pb.UndoState_UNDO_STATE_LOADING
		if failure == nil && (job == nil || job.HasEnded()) {
			cluster.recordUndoEnd(record, job, isCommitted)
			return
		}
		// An operator ends what a recovery has left of a job. The timeout of a prepared one depends on the clocks.
		pollCount++
		cluster.printEvent("undo %s: %v, %v", request.Id, job, failure)
		isAbandoned := job != nil && !cluster.isFaultPhase() && pollCount%10 == 0 &&
			(cluster.successor.plan != nil || job.State == pb.UndoState_UNDO_STATE_PREPARED)
		cluster.world.Schedule(undoPollInterval, func() {
			callNodeOnce(cluster, func(gateway *node.Node, finish func(*pb.Undo, *pb.Error)) {
				if isAbandoned {
					gateway.Undos.End("", request.Id, finish)
				} else {
					gateway.Undos.Get("", request.Id, finish)
				}
			}, observe)
		})
	}
	callNodeOnce(cluster, func(gateway *node.Node, finish func(*pb.Undo, *pb.Error)) { gateway.Undos.Commit("", request, finish) },
		func(job *pb.Undo, failure *pb.Error) {
			cluster.countOutcome("undo job: commit", failure)
			observe(job, failure)
		})
}

// recordUndoEnd takes a nil job if the cluster has neither its row nor a hold of it.
func (cluster *cluster) recordUndoEnd(record *checker.Load, job *pb.Undo, wasCommitted bool) {
	cluster.history.activeCount--
	record.EndTime = cluster.getTime()
	cluster.counts["undo job: "+job.GetState().String()]++
	cluster.printEvent("undo %v: %+v", job, *record)
	switch state, counts := job.GetState(), job.GetResultCounts(); {
	case state == pb.UndoState_UNDO_STATE_DONE:
		var offeredCount uint64
		for _, count := range counts {
			offeredCount += count
		}
		if offeredCount < uint64(len(record.Rows)) && cluster.successor.plan == nil { // A new leader may offer a row again.
			cluster.reportFailure("the undo %v has offered %d rows, expected those of %+v", job, offeredCount, *record)
		}
		cluster.counts["undo job: rows"] += uint64(len(record.Rows))
		cluster.world.Schedule(time.Nanosecond, func() { cluster.clients[1].runRead(newFullScan(0), func(*pb.Error) {}) })
		for index := 0; index < len(record.Rows) && (len(counts) == 0 || counts[pb.LoadResult_LOAD_RESULT_SEALED] == 0); index++ {
			record.Rows[index].Result = checker.LoadSuperseded // It stands for any result but a seal.
		}
	case cluster.successor.plan != nil || state == pb.UndoState_UNDO_STATE_REPLACED:
	case wasCommitted || state == pb.UndoState_UNDO_STATE_CANCELLED:
		cluster.reportFailure("a committed undo has ended as %v", job)
	default:
		record.Rows = nil
	}
}

// markForClientRows calls done with the purges that the caller's loads may exempt, and with the function that ends their job.
func (cluster *cluster) markForClientRows(purgeID string, done func(undoneIDs []string, endJob func(), failure *pb.Error)) {
	if !cluster.hasUndoJobs() {
		cluster.markUndone(purgeID, func(undoneIDs []string, failure *pb.Error) { done(undoneIDs, func() {}, failure) })
		return
	}
	request := cluster.newUndoRequest(purgeID)
	request.ClientRows = &pb.ClientRows{Spans: []*pb.Span{pb.NewSpan(keyspan.Span{})}}
	callNodeOnce(cluster, func(gateway *node.Node, finish func(*pb.Undo, *pb.Error)) { gateway.Undos.Commit("", request, finish) },
		func(job *pb.Undo, failure *pb.Error) {
			done(slices.Concat(job.GetPurgeIds(), job.GetOtherUndoneIds()), func() {
				cluster.callAnyNode(func(gateway *node.Node) { gateway.Undos.End("", request.Id, func(*pb.Undo, *pb.Error) {}) }, func(*pb.Error) {})
			}, failure)
		})
}

// trackUndos adds the service of a new process. It forgets those of the stopped ones, which would keep their nodes in memory.
func (cluster *cluster) trackUndos(started *undo.Service) {
	cluster.undoServices = append(slices.DeleteFunc(cluster.undoServices, func(service *undo.Service) bool {
		isStopped := !slices.ContainsFunc(cluster.machines, func(machine *machine) bool { return machine.node != nil && machine.node.Undos == service })
		if isStopped {
			service.Close()
		}
		return isStopped
	}), started)
}

// closeUndos releases the goroutines of the undos' tasks.
func (cluster *cluster) closeUndos() {
	for _, service := range cluster.undoServices {
		service.Close()
	}
}
