package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
)

// history records the clients' calls for the checker.
type history struct {
	writes      []*checker.Write
	reads       []checker.Read
	sealChanges []*checker.SealChange
	loads       []*checker.Load
	// sessionCount is the ID of the last session.
	sessionCount   checker.SessionID
	sessionResults []checker.SessionResult
	// addCounts has the number of adds of each counter.
	addCounts map[string]int
	// counterValues has those that feeds have sent.
	counterValues map[checker.ValueHash][]byte
	retention     retentionHistory
	// purgeIDs are those of the acknowledged purges.
	purgeIDs []string
	// acknowledged are the successful writes, in order of their responses.
	acknowledged []*checker.Write
	// timestamps are the commit, cutoff and read timestamps that clients have seen.
	timestamps []uint64
	// markers maps the unique start of each value to its hash.
	markers map[marker]checker.ValueHash
	cutoffs cutoffObservations
	// shardStarts is checker.History.ShardStarts.
	shardStarts []string
	// highestTimestamp is the highest one that a response has contained.
	highestTimestamp uint64
	activeCount      int
	purgesByID       map[string]*checker.Write
}

func newHistory() history {
	return history{
		purgesByID: map[string]*checker.Write{},
		addCounts:  map[string]int{}, counterValues: map[checker.ValueHash][]byte{},
		cutoffs: newCutoffObservations(), markers: map[marker]checker.ValueHash{}, retention: retentionHistory{isRecorded: map[string]bool{}},
	}
}

func (history *history) export() checker.History {
	exported := checker.History{Reads: history.reads, ShardStarts: history.shardStarts, SessionResults: history.sessionResults}
	for _, write := range history.writes {
		exported.Writes = append(exported.Writes, *write)
	}
	for _, change := range history.sealChanges {
		exported.SealChanges = append(exported.SealChanges, *change)
	}
	for _, load := range history.loads {
		exported.Loads = append(exported.Loads, *load)
	}
	return exported
}

func (history *history) addShardStart(key []byte) {
	if index, isFound := slices.BinarySearch(history.shardStarts, string(key)); !isFound {
		history.shardStarts = slices.Insert(history.shardStarts, index, string(key))
	}
}

func convertSpan(span *pb.Span) checker.Span {
	return checker.Span{Start: string(span.Start), End: string(span.End)}
}

// cutoffSource says who chooses the cutoff of a range delete that has none.
type cutoffSource uint8

const (
	// cutoffFromClient calls GetTimestamp first, as the Go client does.
	cutoffFromClient cutoffSource = iota
	// cutoffFromPlainCaller calls GetTimestamp once, and then sends one attempt without a request ID, as a plain gRPC caller does.
	cutoffFromPlainCaller
	// cutoffFromServer sends one attempt as it is. Only a node's own callers may leave the cutoff to it.
	cutoffFromServer
)

// runWrite makes and records one write call. done gets its error, or nil.
func (client *client) runWrite(write *pb.WriteRequest, source cutoffSource, done func(*pb.Error)) {
	cluster, history := client.cluster, &client.cluster.history
	record := &checker.Write{StartTime: cluster.getTime(), Cutoff: write.Cutoff, HasDefaultCutoff: len(write.RangeDeletes) > 0 && write.Cutoff == 0}
	for _, mutation := range write.Mutations {
		if mutation.IsAdd() || mutation.HasStampedKey() {
			continue
		}
		recorded := checker.Mutation{Key: string(mutation.Key), IsDelete: mutation.Delete}
		if !mutation.Delete {
			recorded.Value = checker.HashValue(mutation.Value)
			history.markers[marker(mutation.Value)] = recorded.Value
		}
		record.Mutations = append(record.Mutations, recorded)
	}
	for _, span := range write.RangeDeletes {
		record.RangeDeletes = append(record.RangeDeletes, convertSpan(span))
	}
	if precondition := write.Precondition; precondition != nil {
		record.Precondition = &checker.Precondition{Key: string(precondition.Key), Timestamp: precondition.IfTimestamp}
	}
	history.recordExtension(record, write)
	record.AfterTimestamp, record.SessionID = write.AfterTimestamp, client.session.id
	if write.Purge.GetName() != "" { // Another client's run may get the result, so each run records its own.
		record.SessionID = 0
	}
	record.SealsSpans, record.SealName = write.Purge.GetSeal(), write.Purge.GetName()
	history.writes = append(history.writes, record)
	history.activeCount++
	finish := func(response *pb.Response) {
		record.CutoffTime = cmp.Or(record.CutoffTime, cluster.getCutoffTime(write))
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			record.HasFailedPrecondition, record.FoundTimestamp = true, response.Error.Timestamp
			cluster.recordFailedPrecondition(record, response.Error)
		}
		cluster.recordOutcome(record, response)
		if response.Error == nil && write.Id != nil && cluster.isFaultPhase() && cluster.random.IntN(8) == 0 {
			client.scheduleLateRetry(write, record.Commit)
		}
		done(response.Error)
	}
	deadline := cluster.getTime() + client.timeout
	callCount, send := cutoffCallCount, func() { client.sendWithReruns(write, deadline, finish) }
	if source != cutoffFromClient {
		callCount, send = 1, func() { client.startCall(&pb.Request{Write: write}, deadline, finish) }
	}
	if !record.HasDefaultCutoff || record.SealsSpans || source == cutoffFromServer {
		send()
		return
	}
	client.requestCutoff(write.RangeDeletes, callCount, func(response *pb.Response) {
		if response.Error != nil {
			finish(response)
			return
		}
		record.CutoffTime = min(cluster.getCutoffTime(write), record.StartTime+pb.DefaultCutoffTimeout)
		write.Cutoff, record.Cutoff = response.GetTimestamp.Timestamp, response.GetTimestamp.Timestamp
		send()
	})
}

func (cluster *cluster) recordOutcome(record *checker.Write, response *pb.Response) {
	history := &cluster.history
	history.activeCount--
	record.EndTime, record.IsRefusedBySeal = cluster.getTime(), response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_SEALED
	switch code := response.Error.GetCode(); {
	case response.Error == nil:
		record.Outcome, record.Commit = checker.OutcomeAcknowledged, response.Write.CommitTimestamp
		if record.Cutoff != 0 && record.Cutoff != response.Write.Cutoff {
			cluster.reportFailure("a range delete with cutoff %d was acknowledged with cutoff %d", record.Cutoff, response.Write.Cutoff)
		}
		record.Cutoff = response.Write.Cutoff
		history.acknowledged = append(history.acknowledged, record)
		if response.Write.PurgeId != "" {
			history.purgeIDs = append(history.purgeIDs, response.Write.PurgeId)
			history.purgesByID[response.Write.PurgeId] = record
		}
		history.timestamps = append(history.timestamps, cmp.Or(record.Cutoff, record.Commit), record.Commit)
	case record.StartTime < cluster.writeDuplicationEnd && code != pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED && !record.IsRefusedBySeal:
		// A refusal covers one delivery of an attempt, and the network may have made a second.
	case code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && code != pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:
		record.Outcome = checker.OutcomeNotApplied
	}
	cluster.countOutcome("write", response.Error)
	if record.Extension != nil {
		cluster.countOutcome("extended write", response.Error)
	}
	if cluster.log != nil {
		cluster.printEvent("write %+v, precondition %v: %v", *record, record.Precondition, response.Error)
	}
}

func (cluster *cluster) countOutcome(operation string, failure *pb.Error) {
	outcome := "succeeded"
	if failure != nil {
		outcome = strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_")
	}
	cluster.counts[operation+": "+outcome]++
}

func convertRow(row *pb.Row) checker.Row {
	return checker.Row{Key: string(row.Key), Value: checker.HashValue(restorePlaceholder(row)), Timestamp: row.Timestamp}
}

// runRead makes and records one get, or every page of one scan. done gets the first error, or nil.
func (client *client) runRead(request *pb.Request, done func(*pb.Error)) {
	cluster, history := client.cluster, &client.cluster.history
	record := checker.Read{StartTime: cluster.getTime(), SessionID: client.session.id, IsSessionRead: request.GetSession() != nil}
	if get, scan := request.Get, request.Scan; get != nil {
		record.Span, record.Timestamp, record.Replica = checker.NewKeySpan(string(get.Key)), get.ReadTimestamp, get.ReplicaNodeId
	} else {
		record.Span, record.Timestamp, record.Replica = convertSpan(scan.Span), scan.ReadTimestamp, scan.ReplicaNodeId
		record.IsReverse, record.IsStrict = scan.Reverse, scan.ReadTimestamp == 0 && !record.IsSessionRead
	}
	record.IsLatest = record.Timestamp == 0 && !record.IsSessionRead
	history.activeCount++
	deadline := cluster.getTime() + client.timeout
	var handlePage func(*pb.Response)
	handlePage = func(response *pb.Response) {
		if response.Error == nil {
			if err := addPage(&record, response); err != nil {
				cluster.reportFailure("read of %v: %v", record.Span, err)
			}
			if remaining := response.Scan.GetRemainingSpan(); remaining != nil {
				request.Scan.Span, request.Scan.ReadTimestamp, request.Scan.Session = remaining, record.Timestamp, nil
				client.startCall(request, deadline, handlePage)
				return
			}
			record.EndTime = cluster.getTime()
			history.reads, history.timestamps = append(history.reads, record), append(history.timestamps, record.Timestamp)
		}
		history.activeCount--
		cluster.countOutcome("read", response.Error)
		if cluster.log != nil {
			cluster.printEvent("read %+v: %v", record, response.Error)
		}
		done(response.Error)
	}
	client.startCall(request, deadline, handlePage)
}

func addPage(record *checker.Read, response *pb.Response) error {
	page := &pb.ScanResponse{}
	if err := page.UnmarshalVT(response.Scan.GetEncodedRows()); err != nil {
		return err
	}
	if row := response.Get.GetRow(); row != nil {
		page.Rows = append(page.Rows, row)
	}
	for _, row := range page.Rows {
		if total, since, _ := pb.DecodeCounter(row.Value); isCounterKey(row.Key) {
			record.Counters = append(record.Counters, checker.CounterRow{Key: string(row.Key), Total: total, Since: since, Timestamp: row.Timestamp})
		} else {
			record.Rows = append(record.Rows, convertRow(row))
		}
	}
	actual := cmp.Or(response.Get.GetReadTimestamp(), response.Scan.GetReadTimestamp())
	if record.Timestamp != 0 && actual != record.Timestamp {
		return fmt.Errorf("expected read timestamp %d, actual %d", record.Timestamp, actual)
	}
	record.Timestamp = actual
	return nil
}
