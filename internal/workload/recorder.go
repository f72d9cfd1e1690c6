package workload

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
)

const (
	checkInterval = 100 * time.Millisecond
	pruneInterval = 5 * time.Second
	// checkDelay holds back each read, so that it is also compared with writes sent soon after it.
	checkDelay = time.Second
	// maxBacklogRowCount bounds the rows that wait for the checker's goroutine.
	maxBacklogRowCount = 4 << 20
)

// recorder passes the calls on the sampled tenants to a checker, which runs on its own goroutine.
type recorder struct {
	config     *Config
	population *population
	startTime  time.Time
	// rankLimit is above the checkRank of every checked tenant. It only decreases.
	rankLimit atomic.Uint32
	// backlogRowCount counts the rows in writes and reads.
	backlogRowCount atomic.Int64

	// mutex guards the fields below.
	mutex sync.Mutex
	// startTimes holds the start time of each recorded call in flight, in increasing order.
	startTimes list.List
	writes     []*checker.Write
	reads      []*checker.Read
	report     checker.Report

	// The remaining fields belong to the checker's goroutine.
	checker        *checker.Checker
	pruneTime      time.Duration
	prunedRowCount int
	// recentRowCount counts the rows written since pruneTime.
	recentRowCount int
}

func newRecorder(config *Config, population *population, startTime time.Time) *recorder {
	result := &recorder{
		config: config, population: population, startTime: startTime,
		checker: checker.New(checker.Options{RecordsLateWrites: config.RecordsLateWrites}),
	}
	share := 1.0
	if config.Rate > config.MaxCheckedRate {
		share = config.MaxCheckedRate / config.Rate / 2
	}
	result.rankLimit.Store(max(1, uint32(share*math.MaxUint32)))
	return result
}

func (recorder *recorder) isChecked(owner *tenant) bool {
	return owner != nil && owner.checkRank < recorder.rankLimit.Load()
}

func (recorder *recorder) isKeyChecked(key string) bool {
	number, found := parseTenantNumber(key)
	return found && recorder.isChecked(&recorder.population.tenants[number])
}

// waitForBacklog delays the caller while the checker is far behind.
func (recorder *recorder) waitForBacklog() {
	for recorder.backlogRowCount.Load() > maxBacklogRowCount {
		time.Sleep(time.Millisecond)
	}
}

// recordedCall is a call in flight, with either a write or a read.
type recordedCall struct {
	element *list.Element
	write   *checker.Write
	read    *checker.Read
}

func (recorder *recorder) beginCall(startTime *time.Duration) *list.Element {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	*startTime = time.Since(recorder.startTime)
	return recorder.startTimes.PushBack(startTime)
}

func (recorder *recorder) endCall(call recordedCall) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.startTimes.Remove(call.element)
	if call.write != nil {
		recorder.writes = append(recorder.writes, call.write)
		recorder.backlogRowCount.Add(int64(len(call.write.Mutations) + 1))
	}
	if call.read != nil {
		recorder.reads = append(recorder.reads, call.read)
		recorder.backlogRowCount.Add(int64(len(call.read.Rows) + 1))
	}
}

func convertSpan(span client.Span) checker.Span {
	return checker.Span{Start: string(span.Start), End: string(span.End)}
}

// beginWrite returns a zero call if write touches no checked tenant.
func (recorder *recorder) beginWrite(request *request) recordedCall {
	if !recorder.isChecked(request.tenant) && !recorder.isChecked(request.distantTenant) {
		return recordedCall{}
	}
	record := BeginWriteRecord(&request.write)
	return recordedCall{element: recorder.beginCall(&record.StartTime), write: record}
}

func (recorder *recorder) endWrite(call recordedCall, result client.WriteResult, err error) {
	EndWriteRecord(call.write, time.Since(recorder.startTime), result, err)
	recorder.endCall(call)
}

// BeginWriteRecord describes write to the checker, except for its start time and its result.
func BeginWriteRecord(write *Write) *checker.Write {
	record := &checker.Write{
		Mutations:        make([]checker.Mutation, len(write.Mutations)),
		Cutoff:           uint64(write.Cutoff),
		HasDefaultCutoff: write.Cutoff == 0 && write.WrittenBefore.IsZero(),
	}
	for index, mutation := range write.Mutations {
		record.Mutations[index] = checker.Mutation{Key: string(mutation.Key), Value: checker.HashValue(mutation.Value), IsDelete: mutation.IsDelete}
	}
	for _, span := range write.RangeDeletes {
		record.RangeDeletes = append(record.RangeDeletes, convertSpan(span))
	}
	if write.IfTimestamp != 0 {
		record.Precondition = &checker.Precondition{Key: record.Mutations[0].Key, Timestamp: uint64(write.IfTimestamp)}
	}
	return record
}

// EndWriteRecord adds the call's result to record.
func EndWriteRecord(record *checker.Write, endTime time.Duration, result client.WriteResult, err error) {
	record.EndTime, record.Commit = endTime, uint64(result.CommitTimestamp)
	if record.Cutoff == 0 {
		record.Cutoff = uint64(result.Cutoff)
	}
	switch {
	case err == nil:
		record.Outcome = checker.OutcomeAcknowledged
	case !errors.Is(err, client.ErrOutcomeUnknown):
		record.Outcome = checker.OutcomeNotApplied
	}
}

// beginRead returns a zero call if owner, which holds span, is not checked.
func (recorder *recorder) beginRead(owner *tenant, span client.Span, options client.ScanOptions) recordedCall {
	if !recorder.isChecked(owner) {
		return recordedCall{}
	}
	read := &checker.Read{
		Span: convertSpan(span), IsReverse: options.Reverse, Limit: options.Limit,
		IsLatest: options.Timestamp == 0, Timestamp: uint64(options.Timestamp), Replica: options.ReplicaNodeID,
	}
	return recordedCall{element: recorder.beginCall(&read.StartTime), read: read}
}

func (recorder *recorder) endRead(call recordedCall, page client.Page, err error) {
	if err != nil {
		recorder.endCall(recordedCall{element: call.element})
		return
	}
	read := call.read
	read.EndTime = time.Since(recorder.startTime)
	if read.IsLatest {
		read.Timestamp = uint64(page.ReadTimestamp)
	}
	if page.HasMore && read.IsReverse {
		read.Span.Start = string(page.Remaining.End)
	} else if page.HasMore {
		read.Span.End = string(page.Remaining.Start)
	}
	var keys strings.Builder
	if len(page.Rows) > 0 {
		keys.Grow(len(page.Rows) * (len(page.Rows[0].Key) + 1))
	}
	var firstWriteID [writeIDBytes]byte
	binary.BigEndian.PutUint64(firstWriteID[:], uint64(recorder.startTime.UnixNano()))
	read.Rows = make([]checker.Row, len(page.Rows))
	for index, row := range page.Rows {
		keys.Write(row.Key)
		read.Rows[index] = checker.Row{Key: keys.String()[keys.Len()-len(row.Key):], Timestamp: uint64(row.Timestamp)}
		if bytes.Compare(row.Value, firstWriteID[:]) >= 0 {
			read.Rows[index].Value = checker.HashValue(row.Value)
		}
	}
	recorder.endCall(call)
}

// runChecker checks the recorded calls until stop is closed, which happens after the last has ended.
func (recorder *recorder) runChecker(stop <-chan struct{}) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			recorder.checkCompletedCalls()
			recorder.publishReport(recorder.checker.Finish())
			return
		case <-ticker.C:
			recorder.checkCompletedCalls()
			recorder.limitModel()
			recorder.publishReport(recorder.checker.GetReport())
		}
	}
}

func (recorder *recorder) publishReport(report checker.Report) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.report = report
}

func (recorder *recorder) getReport() checker.Report {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return recorder.report
}

func (recorder *recorder) checkCompletedCalls() {
	recorder.mutex.Lock()
	completeTime := time.Since(recorder.startTime)
	if oldest := recorder.startTimes.Front(); oldest != nil {
		completeTime = *oldest.Value.(*time.Duration)
	}
	writes, reads := recorder.writes, recorder.reads
	recorder.writes, recorder.reads = nil, nil
	recorder.backlogRowCount.Store(0)
	recorder.mutex.Unlock()

	for _, write := range writes {
		if write.Precondition != nil && !recorder.isKeyChecked(write.Precondition.Key) {
			write.Precondition = nil
		}
		recorder.recentRowCount += len(write.Mutations)
		recorder.checker.AddWrite(write)
	}
	for _, read := range reads {
		if recorder.isKeyChecked(read.Span.Start) {
			recorder.checker.AddRead(read)
		}
	}
	recorder.checker.Advance(completeTime - checkDelay)
}

// limitModel prunes the model periodically, and checks fewer tenants if it grows too fast or too large.
func (recorder *recorder) limitModel() {
	elapsed := time.Since(recorder.startTime) - recorder.pruneTime
	excess := float64(recorder.recentRowCount) / max(elapsed, time.Second).Seconds() / recorder.config.MaxCheckedRate
	limit := recorder.rankLimit.Load()
	if elapsed < pruneInterval && (excess < 2 || limit == 1) {
		return
	}
	if excess > 1.1 || recorder.prunedRowCount > recorder.config.MaxCheckedRowCount {
		recorder.rankLimit.Store(max(1, uint32(float64(limit)/max(2, excess))))
	}
	// The margin covers the time between an audit's choice of timestamp and its check.
	const margin = checkDelay + 3*time.Second
	horizon := client.NewTimestamp(time.Now().Add(-recorder.config.AuditHistory - margin))
	recorder.checker.Prune(uint64(horizon), recorder.isKeyChecked)
	recorder.pruneTime, recorder.recentRowCount = time.Since(recorder.startTime), 0
	recorder.prunedRowCount = recorder.checker.GetKeyCount()
}
