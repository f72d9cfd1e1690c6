package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// rowLoadSeedDivisor selects the seeds that load rows.
	rowLoadSeedDivisor = 5
	// callsPerRowLoad is the mean number of other calls between two migrations, restores or undos.
	callsPerRowLoad = 5
)

var checkerLoadResults = map[pb.LoadResult]checker.LoadResult{
	pb.LoadResult_LOAD_RESULT_LOADED:     checker.LoadStored,
	pb.LoadResult_LOAD_RESULT_SUPERSEDED: checker.LoadSuperseded,
	pb.LoadResult_LOAD_RESULT_DELETED:    checker.LoadDeleted,
	pb.LoadResult_LOAD_RESULT_PURGED:     checker.LoadPurged,
	pb.LoadResult_LOAD_RESULT_SEALED:     checker.LoadSealed,
}

// scheduleRowLoads migrates, restores and undoes during the faults.
func (cluster *cluster) scheduleRowLoads() {
	cluster.scheduleRepeated(callsPerRowLoad*cluster.callInterval, func() {
		if cluster.history.activeCount < maxActiveCount {
			drawElement(cluster.random, cluster.loadForeignRows, cluster.migrateUnderJob, cluster.restoreExport, cluster.undoRecentPurge)()
		}
	})
}

// callNodeOnce is callAnyNode for a call that ends exactly once, outside every process.
func callNodeOnce[Result any](cluster *cluster, start func(*node.Node, func(Result, *pb.Error)), done func(Result, *pb.Error)) {
	isDone := false
	finish := func(result Result, failure *pb.Error) {
		if !isDone {
			isDone = true
			cluster.world.Schedule(time.Microsecond, func() { done(result, failure) })
		}
	}
	var none Result
	process := cluster.callAnyNode(func(gateway *node.Node) { start(gateway, finish) }, func(failure *pb.Error) { finish(none, failure) })
	// A power loss closes no connection. A process that runs must answer.
	var checkProcess func()
	checkProcess = func() {
		switch {
		case isDone:
		case process.IsAlive():
			cluster.world.Schedule(time.Second, checkProcess)
		default:
			finish(none, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has lost power"))
		}
	}
	checkProcess()
}

// recordRowLoad records the start of a load. The returned function records its end.
func (cluster *cluster) recordRowLoad(request *pb.LoadRequest) func(*pb.LoadResponse, *pb.Error) {
	history := &cluster.history
	record := &checker.Load{
		StartTime: cluster.getTime(), AsOf: request.AsOf, FillsAbsentKeys: request.FillsAbsentKeys,
		AllowsLostDeletes: request.AllowLostDeletes,
	}
	for _, purgeID := range request.UndonePurgeIds {
		commit, _ := shardpb.ParsePurgeID(purgeID)
		record.UndoneCommits = append(record.UndoneCommits, uint64(commit))
	}
	// A load without an undo must not change a counter, which the checker compares with its adds and purges alone.
	var recordedIndexes []int
	for index, row := range request.Rows {
		if isCounterKey(row.Key) {
			continue
		}
		recordedIndexes = append(recordedIndexes, index)
		hash := checker.HashValue(restorePlaceholder(row))
		history.markers[marker(row.Value)] = hash
		record.Rows = append(record.Rows, checker.LoadRow{Key: string(row.Key), Value: hash, Origin: row.Timestamp})
	}
	history.loads = append(history.loads, record)
	history.activeCount++
	return func(response *pb.LoadResponse, failure *pb.Error) {
		history.activeCount--
		record.EndTime, record.Timestamp = cluster.getTime(), response.GetTimestamp()
		for index, result := range response.GetResults() {
			if recordIndex, isRecorded := slices.BinarySearch(recordedIndexes, index); isRecorded {
				record.Rows[recordIndex].Result = checkerLoadResults[result]
			} else {
				cluster.counts["load: counters"]++
			}
			cluster.counts["load: rows with "+result.String()]++
		}
		if failure == nil {
			history.timestamps = append(history.timestamps, response.Timestamp)
		}
		cluster.countOutcome("load", failure)
		cluster.printEvent("load %+v: %v", *record, failure)
	}
}

// runRowLoad makes and records one call of LoadRows.
func (cluster *cluster) runRowLoad(request *pb.LoadRequest, done func(*pb.LoadResponse, *pb.Error)) {
	failure := request.Validate()
	if failure != nil {
		cluster.reportFailure("the simulation made an invalid load %v: %v", request, failure)
	}
	recordEnd := cluster.recordRowLoad(request)
	callNodeOnce(cluster, func(gateway *node.Node, finish func(*pb.LoadResponse, *pb.Error)) {
		gateway.Coordinator.LoadRows(proto.CloneOf(request), "", finish)
	}, func(response *pb.LoadResponse, failure *pb.Error) {
		recordEnd(response, failure)
		done(response, failure)
	})
}

// runLater runs callback after a delay that is often longer than a short history, unless the faults have ended.
func (cluster *cluster) runLater(callback func()) {
	cluster.world.Schedule(drawDuration(cluster.random, 5*time.Millisecond, cluster.loadDuration), func() {
		if cluster.isFaultPhase() {
			callback()
		}
	})
}

// raceRowLoad runs a load, if it has rows, together with a write of one of its keys.
func (cluster *cluster) raceRowLoad(request *pb.LoadRequest, done func(*pb.Error)) {
	if len(request.Rows) == 0 || !cluster.isFaultPhase() {
		return
	}
	key := drawElement(cluster.random, request.Rows...).Key
	cluster.runRowLoad(request, func(_ *pb.LoadResponse, failure *pb.Error) {
		if failure == nil && cluster.isFaultPhase() {
			cluster.world.Schedule(time.Nanosecond, func() { cluster.clients[1].runRead(newFullScan(0), func(*pb.Error) {}) })
		}
		done(failure)
	})
	write := cluster.drawWrite()
	if !isCounterKey(key) && !slices.ContainsFunc(write.Mutations, func(mutation *pb.Mutation) bool { return slices.Equal(mutation.Key, key) }) {
		write.Mutations = append(write.Mutations, drawElement(cluster.random,
			&pb.Mutation{Key: key, Delete: true}, &pb.Mutation{Key: key, Value: cluster.drawValue()}))
	}
	drawElement(cluster.random, cluster.clients...).runWrite(write, cutoffFromClient, func(*pb.Error) {})
}

// drawForeignRows returns new rows in span. Their origins are missing, years old, or near timestamps that clients have seen.
func (cluster *cluster) drawForeignRows(span *pb.Span) (rows []*pb.Row) {
	for index := range cluster.keyCount {
		if key := makeKey(index); span.GetKeySpan().ContainsKey(key) && cluster.random.IntN(3) > 0 {
			origin := drawElement(cluster.random, 0, uint64(hlc.MinOrigin)+1+cluster.random.Uint64N(3), cluster.drawTimestamp())
			rows = append(rows, &pb.Row{Key: key, Value: cluster.drawValue(), Timestamp: origin})
		}
	}
	return rows
}

func (cluster *cluster) loadForeignRows() {
	cluster.raceRowLoad(&pb.LoadRequest{
		Rows: cluster.drawForeignRows(cluster.drawSpan()), AsOf: cluster.drawTimestamp(), AllowLostDeletes: cluster.random.IntN(3) == 0,
		FillsAbsentKeys: cluster.random.IntN(3) == 0, OmitsCoveredRows: cluster.random.IntN(2) == 0,
	}, func(*pb.Error) {})
}

// migrateUnderJob loads one chunk twice. The job stays open, and must neither lose a point delete nor delay an erasure.
func (cluster *cluster) migrateUnderJob() {
	request := &pb.CreateLoadJobRequest{
		Name: fmt.Sprint("job ", cluster.world.GetEventCount()), Span: cluster.drawSpan(),
		DurationSeconds: uint32(pb.MaxLoadJobDuration / time.Second),
	}
	cluster.createLoadJob(request, hold.LoadJobOwner{MayHold: true}, func(job *pb.LoadJob, failure *pb.Error) {
		if failure != nil {
			return
		}
		chunk := &pb.LoadRequest{Rows: cluster.drawForeignRows(job.Span), AsOf: job.AsOf}
		cluster.raceRowLoad(chunk, func(firstFailure *pb.Error) {
			cluster.runLater(func() {
				cluster.raceRowLoad(chunk, func(failure *pb.Error) {
					if firstFailure == nil && failure.GetCode() == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD {
						cluster.reportFailure("the open load job %v has lost point deletes: %v", job, failure)
					}
				})
			})
		})
	})
}

func (cluster *cluster) createLoadJob(request *pb.CreateLoadJobRequest, owner hold.LoadJobOwner, done func(*pb.LoadJob, *pb.Error)) {
	callNodeOnce(cluster, func(gateway *node.Node, finish func(*pb.LoadJob, *pb.Error)) {
		gateway.Purges.Holds.CreateLoadJob(request, owner, finish)
	}, func(job *pb.LoadJob, failure *pb.Error) {
		cluster.countOutcome("load job", failure)
		done(job, failure)
	})
}

// exportRows calls done with a load of the first page of all rows at readTimestamp, unless that scan fails.
func (cluster *cluster) exportRows(readTimestamp uint64, done func(*pb.LoadRequest)) {
	client := cluster.clients[1]
	client.startCall(newFullScan(readTimestamp), cluster.getTime()+client.timeout, func(response *pb.Response) {
		var page pb.ScanResponse
		if response.Error == nil && page.UnmarshalVT(response.Scan.EncodedRows) == nil {
			done(&pb.LoadRequest{Rows: page.Rows, AsOf: max(response.Scan.ReadTimestamp, uint64(hlc.MinValidTimestamp))})
		}
	})
}

// restoreExport loads an export some time later, in half of the cases with an undo of a purge.
func (cluster *cluster) restoreExport() {
	cluster.exportRows(0, func(request *pb.LoadRequest) {
		request.AllowLostDeletes = cluster.random.IntN(2) == 0
		cluster.runLater(func() {
			if purgeID := cluster.drawRecentPurgeID(); purgeID != "" && cluster.random.IntN(2) == 0 {
				cluster.loadWithUndo(purgeID, request)
			} else {
				cluster.raceRowLoad(request, func(*pb.Error) {})
			}
		})
	})
}

// drawRecentPurgeID returns an empty string before the first acknowledged purge.
func (cluster *cluster) drawRecentPurgeID() string {
	purgeIDs := cluster.history.purgeIDs
	if len(purgeIDs) == 0 {
		return ""
	}
	return drawElement(cluster.random, purgeIDs[max(len(purgeIDs)-3, 0):]...)
}

func (cluster *cluster) loadWithUndo(purgeID string, request *pb.LoadRequest) {
	cluster.markForClientRows(purgeID, func(undoneIDs []string, endJob func(), failure *pb.Error) {
		cluster.countOutcome("undo", failure)
		if failure == nil {
			// The checker has no model of a counter that an undo restores.
			request.Rows = slices.DeleteFunc(request.Rows, isCounterRow)
			request.UndonePurgeIds = undoneIDs
			cluster.raceRowLoad(request, func(*pb.Error) { endJob() })
		}
	})
}

// markUndone fails with UNAVAILABLE until the receipt is published.
func (cluster *cluster) markUndone(purgeID string, done func(undoneIDs []string, failure *pb.Error)) {
	callNodeOnce(cluster, func(gateway *node.Node, finish func([]string, *pb.Error)) {
		gateway.Purges.Receipts.FindReceipt(purgeID, func(receipt *shardpb.Receipt, failure *pb.Error) {
			if receipt == nil {
				finish(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "purge %s has no receipt: %v", purgeID, failure))
			} else {
				gateway.Purges.Receipts.MarkUndone(receipt.ToPurge(), receipt.PolicyId, nil, finish)
			}
		})
	}, done)
}

// applyLoadsToDeadValues corrects isDead, which holds the values of the puts that deletions have removed. A loaded value is
// dead only if those acknowledged writes also remove the row of each of its loads.
func (history *history) applyLoadsToDeadValues(isDead map[checker.ValueHash]bool, deletions []*checker.Write) {
	if len(history.loads) == 0 {
		return
	}
	isLive := map[checker.ValueHash]bool{}
	for _, write := range history.writes {
		for _, mutation := range write.Mutations {
			isLive[mutation.Value] = !isDead[mutation.Value]
		}
	}
	for _, load := range history.loads {
		for _, row := range load.Rows {
			isRemoved := slices.ContainsFunc(deletions, func(write *checker.Write) bool { return removesLoadedRow(write, load, row) })
			isLive[row.Value] = isLive[row.Value] || !isRemoved
			if isLive[row.Value] {
				delete(isDead, row.Value)
			} else {
				isDead[row.Value] = true
			}
		}
	}
}

func removesLoadedRow(write *checker.Write, load *checker.Load, row checker.LoadRow) bool {
	if write.Commit <= load.AsOf || slices.Contains(load.UndoneCommits, write.Commit) {
		return false
	}
	containsKey := func(span checker.Span) bool { return span.Start <= row.Key && (span.End == "" || row.Key < span.End) }
	isCovered := load.AsOf <= write.Cutoff || row.Origin != 0 && row.Origin <= write.Cutoff
	return isCovered && slices.ContainsFunc(write.RangeDeletes, containsKey) ||
		!load.AllowsLostDeletes && slices.Contains(write.Mutations, checker.Mutation{Key: row.Key, IsDelete: true})
}
