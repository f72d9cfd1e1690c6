package checker

import (
	"slices"
	"time"
)

// SessionID identifies a session. Zero means none.
type SessionID uint32

// SessionResult says that a session had received the state of Span at Timestamp by Time. The checker derives those of
// reads and writes. The caller adds those of receipts and feed events.
type SessionResult struct {
	SessionID SessionID
	Time      time.Duration
	Span      Span
	Timestamp uint64
	// isRemoval means instead that the version with Timestamp was no longer visible, if it was known by sentTime.
	isRemoval bool
	sentTime  time.Duration
	// highestTimestamp is the maximum over this and the session's earlier elements of Checker.sessionResults.
	highestTimestamp uint64
}

// AddSessionResult records result, as AddRead does a read.
func (checker *Checker) AddSessionResult(result SessionResult) {
	if result.SessionID == 0 {
		return
	}
	results := checker.sessionResults[result.SessionID]
	if result.highestTimestamp = result.Timestamp; len(results) > 0 {
		result.highestTimestamp = max(result.Timestamp, results[len(results)-1].highestTimestamp)
	}
	checker.sessionResults[result.SessionID] = append(results, result)
}

func (checker *Checker) addWriteResults(write *Write) {
	addResult := func(span Span, timestamp uint64) {
		checker.AddSessionResult(SessionResult{SessionID: write.SessionID, Time: write.EndTime, Span: span, Timestamp: timestamp})
	}
	switch {
	case write.SessionID == 0:
	case write.Outcome == OutcomeAcknowledged:
		for _, mutation := range write.Mutations {
			addResult(NewKeySpan(mutation.Key), write.Commit)
		}
		for _, span := range write.RangeDeletes {
			addResult(span, write.Commit)
		}
	case !write.HasFailedPrecondition || write.Precondition == nil:
	case write.FoundTimestamp != 0:
		addResult(NewKeySpan(write.Precondition.Key), write.FoundTimestamp)
	default:
		checker.AddSessionResult(SessionResult{
			SessionID: write.SessionID, Time: write.EndTime, Span: NewKeySpan(write.Precondition.Key), Timestamp: write.Precondition.Timestamp,
			isRemoval: true, sentTime: write.StartTime,
		})
	}
}

// listLaterResults returns what the session of read had received before its start, and read may lack. span is what it covers.
func (checker *Checker) listLaterResults(read *Read, span Span) (later []SessionResult) {
	for _, result := range slices.Backward(checker.sessionResults[read.SessionID]) {
		if result.highestTimestamp <= read.Timestamp && checker.options.LookAhead > 0 { // That can only miss a removal.
			break
		}
		isOverlapping := span.containsKey(result.Span.Start) || result.Span.containsKey(span.Start)
		if (result.Timestamp > read.Timestamp || result.isRemoval) && result.Time < read.StartTime && isOverlapping {
			later = append(later, result)
		}
	}
	return later
}

// isBehindSession reports whether one of results has a newer state of key than a read at readTimestamp, which has found row.
func isBehindSession(results []SessionResult, key string, history *keyHistory, readTimestamp uint64, row *Row) bool {
	return slices.ContainsFunc(results, func(result SessionResult) bool {
		count := history.countVersions(readTimestamp)
		switch {
		case !result.Span.containsKey(key):
			return false
		case result.isRemoval:
			return row != nil && row.Timestamp == result.Timestamp && history.versions[count-1].knownTime < result.sentTime
		}
		return history.countVersions(result.Timestamp) > count || row != nil && history.versions[count-1].hiddenTimestamp <= result.Timestamp
	})
}

// pruneSessionResults drops the results that no read at or above timestamp can lack.
func (checker *Checker) pruneSessionResults(timestamp uint64) {
	for id, results := range checker.sessionResults {
		if results = slices.DeleteFunc(results, func(result SessionResult) bool { return result.Timestamp <= timestamp }); len(results) == 0 {
			delete(checker.sessionResults, id)
		} else {
			checker.sessionResults[id] = results
		}
	}
}
