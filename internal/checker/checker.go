package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tidwall/btree"
)

const (
	maxReportedViolations = 10
	// infiniteTime is the time of an event that has not been observed.
	infiniteTime time.Duration = math.MaxInt64
	// infiniteTimestamp is the commit timestamp of something that never commits.
	infiniteTimestamp uint64 = math.MaxUint64
)

// Options configures a Checker.
type Options struct {
	// RecordsLateWrites fills Report.LateWriteWindows.
	RecordsLateWrites bool
	// LookAhead, if positive, compares a read only with the writes sent up to that long after its end.
	// Otherwise a read of a channel's newest rows visits every later row that has been added.
	LookAhead time.Duration
}

// Checker checks a history while it is recorded. It is deterministic, and not safe for concurrent use.
type Checker struct {
	options Options
	report  Report

	queuedWrites []*Write
	queuedReads  []*Read
	// advancedTime is the highest time passed to Advance.
	advancedTime time.Duration

	keys btree.Map[string, *keyHistory]
	// uncertainKeys is the subset of keys that an unresolved write mutates.
	uncertainKeys btree.Map[string, *keyHistory]
	// rangeDeletes is sorted by commit timestamp.
	rangeDeletes []*rangeDelete
	// uncertainRangeDeletes holds the writes with range deletes whose commit timestamp or cutoff is unknown.
	uncertainRangeDeletes []*uncertainWrite
	// absences holds the missing rows that several writes of unknown outcome could explain when they were read.
	absences []*absence
	// absenceByVersion indexes absences.
	absenceByVersion map[versionID]*absence
	// prunedTimestamp is the lowest timestamp at which the model is complete.
	prunedTimestamp uint64
	// loads is empty unless Check has set it.
	loads loadModel
	// sessionResults are in the order of their addition. laterResults is the result of listLaterResults for the read that is being checked.
	sessionResults map[SessionID][]SessionResult
	laterResults   []SessionResult
}

// New returns a checker for a store that holds no rows, or only rows marked PreexistingValue.
func New(options Options) *Checker {
	return &Checker{options: options, absenceByVersion: map[versionID]*absence{}, sessionResults: map[SessionID][]SessionResult{}}
}

// Check checks a complete history.
func Check(history History) Report {
	checker := New(Options{RecordsLateWrites: true})
	history.Writes = substituteTimestamps(history)
	checker.checkCounters(history)
	checker.checkPollingReaders(history)
	checker.loads = newLoadModel(history)
	for key := range checker.loads.keys { // A scan checks the absence of known keys only.
		checker.getOrCreateKey(key)
	}
	for index := range history.Writes {
		checker.AddWrite(&history.Writes[index])
	}
	for index := range history.Reads {
		checker.AddRead(&history.Reads[index])
	}
	for _, result := range history.SessionResults {
		checker.AddSessionResult(result)
	}
	checker.checkObservedOrder(history)
	checker.checkShardOrder(history)
	checker.checkAfterTimestamps(history)
	checker.checkStrictReads(history)
	withLoadedRows := history
	withLoadedRows.Writes = slices.Concat(history.Writes, convertLoadsToPuts(history.Loads))
	checker.checkSeals(withLoadedRows)
	checker.Finish()
	checker.checkFailedPreconditions(history)
	return checker.report
}

// AddWrite records a completed call. The checker retains write and does not modify it.
func (checker *Checker) AddWrite(write *Write) {
	checker.queuedWrites = append(checker.queuedWrites, write)
	checker.addWriteResults(write)
}

// AddRead records a completed call. The checker retains read and does not modify it.
func (checker *Checker) AddRead(read *Read) {
	checker.queuedReads = append(checker.queuedReads, read)
}

// Advance checks the operations that ended before completeTime. Every operation that started
// before completeTime must have been added.
func (checker *Checker) Advance(completeTime time.Duration) {
	checker.advancedTime = max(checker.advancedTime, completeTime)
	slices.SortStableFunc(checker.queuedWrites, func(left, right *Write) int { return cmp.Compare(left.StartTime, right.StartTime) })
	if checker.options.LookAhead == 0 {
		checker.applyWrites(infiniteTime)
	}
	reads := checker.queuedReads
	checker.queuedReads = nil // Applying a write can queue the read of its precondition.
	slices.SortStableFunc(reads, func(left, right *Read) int { return cmp.Compare(left.EndTime, right.EndTime) })
	readyCount := sort.Search(len(reads), func(index int) bool { return reads[index].EndTime >= completeTime && completeTime != infiniteTime })
	for _, read := range reads[:readyCount] {
		checker.applyWrites(read.EndTime + checker.options.LookAhead)
		checker.checkRead(read)
	}
	checker.applyWrites(completeTime)
	checker.queuedReads = append(slices.Delete(reads, 0, readyCount), checker.queuedReads...)
}

// applyWrites applies the queued writes, which are sorted, that started at or before startTime.
func (checker *Checker) applyWrites(startTime time.Duration) {
	for len(checker.queuedWrites) > 0 && checker.queuedWrites[0].StartTime <= startTime {
		checker.applyWrite(checker.queuedWrites[0])
		checker.queuedWrites[0], checker.queuedWrites = nil, checker.queuedWrites[1:]
	}
}

// Finish checks every remaining operation and returns the final report.
func (checker *Checker) Finish() Report {
	for len(checker.queuedWrites)+len(checker.queuedReads) > 0 {
		checker.Advance(infiniteTime)
	}
	checker.checkAbsences()
	checker.checkLoadedKeys()
	for _, deletion := range checker.rangeDeletes {
		checker.recordLateWriteWindow(deletion)
	}
	checker.rangeDeletes = nil
	return checker.report
}

// GetReport returns the results so far.
func (checker *Checker) GetReport() Report { return checker.report }

// GetKeyCount returns the number of keys in the model, which determines its memory use.
func (checker *Checker) GetKeyCount() int { return checker.keys.Len() }

// GetQueuedRowCount returns the number of rows in the reads that wait for Advance.
func (checker *Checker) GetQueuedRowCount() (rowCount int) {
	for _, read := range checker.queuedReads {
		rowCount += len(read.Rows) + 1
	}
	return rowCount
}

func (checker *Checker) reportViolation(kind ViolationKind, format string, arguments ...any) {
	checker.report.ViolationCount++
	if len(checker.report.Violations) < maxReportedViolations {
		checker.report.Violations = append(checker.report.Violations, Violation{kind, fmt.Sprintf(format, arguments...)})
	}
}

func (checker *Checker) recordLateWriteWindow(deletion *rangeDelete) {
	if checker.options.RecordsLateWrites && deletion.write.HasDefaultCutoff && deletion.write.Outcome == OutcomeAcknowledged {
		checker.report.LateWriteWindows = append(checker.report.LateWriteWindows, deletion.lateWriteWindow)
	}
}

// Prune discards the versions that no read at or above timestamp can return, and every key for
// which isRetained, if not nil, returns false. Later reads at a lower given timestamp are skipped.
// Reads of discarded keys must no longer be added; those already added are dropped, if isRetained
// returns false for the start of their span.
func (checker *Checker) Prune(timestamp uint64, isRetained func(key string) bool) {
	if isRetained == nil {
		isRetained = func(string) bool { return true }
	}
	checker.Advance(checker.advancedTime)
	checker.prunedTimestamp = max(checker.prunedTimestamp, timestamp)
	checker.pruneSessionResults(timestamp)
	checker.queuedReads = slices.DeleteFunc(checker.queuedReads, func(read *Read) bool { return !isRetained(read.Span.Start) })
	for index, write := range checker.queuedWrites {
		if write.Precondition != nil && !isRetained(write.Precondition.Key) {
			unconditional := *write
			unconditional.Precondition, checker.queuedWrites[index] = nil, &unconditional
		}
	}
	// Every operation that is still to be checked starts at or after oldestStartTime.
	oldestStartTime := checker.advancedTime
	for _, read := range checker.queuedReads {
		oldestStartTime = min(oldestStartTime, read.StartTime)
	}

	var discardedKeys []string
	for key, history := range ascendSpan(&checker.keys, Span{}) {
		if len(history.uncertain) == 0 {
			history.pruneVersions(timestamp, oldestStartTime)
		}
		if len(history.versions)+len(history.uncertain) == 0 || !isRetained(key) {
			discardedKeys = append(discardedKeys, key)
		}
	}
	for _, key := range discardedKeys {
		checker.keys.Delete(key)
		checker.uncertainKeys.Delete(key)
	}

	checker.rangeDeletes = slices.DeleteFunc(checker.rangeDeletes, func(deletion *rangeDelete) bool {
		if deletion.commit > timestamp || deletion.acknowledgedTime >= oldestStartTime {
			return false
		}
		for _, span := range deletion.write.RangeDeletes {
			for range ascendSpan(&checker.uncertainKeys, span) {
				return false // It may cover a put whose timestamp is learned later.
			}
		}
		checker.recordLateWriteWindow(deletion)
		return true
	})
}
