package checker

import (
	"fmt"
	"slices"
)

func (checker *Checker) checkRead(read *Read) {
	if !read.IsLatest && !read.isPrecondition && read.Timestamp < checker.prunedTimestamp {
		checker.report.SkippedReadCount++
		return
	}
	if !read.isPrecondition {
		checker.report.ReadCount++
		checker.report.ReadRowCount += len(read.Rows)
	}
	rows, span, err := normalizeRead(read)
	if err != nil {
		checker.reportViolation(KindMalformedScan, "scan of %q at %d: %v", read.Span, read.Timestamp, err)
		return
	}
	if checker.laterResults = nil; read.IsSessionRead {
		checker.report.SessionReadCount++
		checker.laterResults = checker.listLaterResults(read, span)
	}
	checker.AddSessionResult(SessionResult{SessionID: read.SessionID, Time: read.EndTime, Span: span, Timestamp: read.Timestamp})
	if checker.uncertainKeys.Len() > 0 {
		for index := range rows {
			checker.resolveUncertainPut(read, &rows[index])
		}
	}
	for key, history := range ascendSpan(&checker.keys, span) {
		for ; len(rows) > 0 && rows[0].Key < key; rows = rows[1:] {
			checker.checkKey(read, rows[0].Key, &keyHistory{}, &rows[0])
		}
		var row *Row
		if len(rows) > 0 && rows[0].Key == key {
			row, rows = &rows[0], rows[1:]
		}
		checker.checkKey(read, key, history, row)
	}
	for index := range rows {
		checker.checkKey(read, rows[index].Key, &keyHistory{}, &rows[index])
	}
}

// normalizeRead returns the rows in ascending order, and the span of which they claim to be all the rows.
func normalizeRead(read *Read) ([]Row, Span, error) {
	rows, span := read.Rows, read.Span
	if read.Limit > 0 && len(rows) > read.Limit {
		return nil, span, fmt.Errorf("%d rows exceed the limit of %d", len(rows), read.Limit)
	}
	if len(rows) == 0 {
		return nil, span, nil
	}
	if read.IsReverse {
		rows = slices.Clone(rows)
		slices.Reverse(rows)
	}
	for index := 1; index < len(rows); index++ {
		if rows[index-1].Key >= rows[index].Key {
			return nil, span, fmt.Errorf("keys %q and %q are out of order", rows[index-1].Key, rows[index].Key)
		}
	}
	lowest, highest := rows[0].Key, rows[len(rows)-1].Key
	if !span.containsKey(lowest) || !span.containsKey(highest) {
		return nil, span, fmt.Errorf("keys %q to %q are not all in the span", lowest, highest)
	}
	if len(rows) == read.Limit && read.IsReverse {
		span.Start = lowest
	} else if len(rows) == read.Limit {
		span.End = NewKeySpan(highest).End
	}
	return rows, span, nil
}

// matchesVersion reports whether row, which is nil for an absent key, is the result of entry.
func (read *Read) matchesVersion(row *Row, entry *version) bool {
	if row == nil {
		return entry.isDelete
	}
	return !entry.isDelete && row.Timestamp == entry.timestamp && (row.Value == entry.value || read.isPrecondition)
}

// findNewestVersion returns the version that decides the read, or nil. A cross-shard write can
// share its timestamp with another write of the key. Either may win, but every read must agree.
func (read *Read) findNewestVersion(versions []version, row *Row) *version {
	if len(versions) == 0 {
		return nil
	}
	newest := &versions[len(versions)-1]
	if !newest.isObserved && read.Timestamp < newest.hiddenTimestamp {
		for index := len(versions) - 2; index >= 0 && versions[index].timestamp == newest.timestamp; index-- {
			if read.matchesVersion(row, &versions[index]) {
				versions[index], *newest = *newest, versions[index]
			}
		}
	}
	return newest
}

// checkKey compares the read's result for one key with the model. row is nil if the key was absent.
func (checker *Checker) checkKey(read *Read, key string, history *keyHistory, row *Row) {
	if row != nil && row.Value == PreexistingValue && !read.isPrecondition {
		row = nil
	}
	if checker.loads.deferRead(read, key, row) {
		return
	}
	count := history.countVersions(read.Timestamp)
	newest := read.findNewestVersion(history.versions[:count], row)
	kind := checker.compareRow(read, key, history, newest, row)
	if kind == "" && read.IsLatest {
		isKnown := func(entry version) bool { return entry.knownTime < read.StartTime }
		if slices.ContainsFunc(history.versions[count:], isKnown) || (row != nil && newest.hiddenKnownTime < read.StartTime) {
			kind = KindStaleRead
		}
	}
	if kind == "" && read.IsSessionRead && isBehindSession(checker.laterResults, key, history, read.Timestamp, row) {
		kind = KindStaleSessionRead
	}
	if kind != "" {
		if read.isPrecondition {
			kind = KindPrecondition
		}
		actual := "no row"
		if row != nil {
			actual = fmt.Sprintf("%016x at %d", row.Value, row.Timestamp)
		}
		checker.reportViolation(kind, "key %q: read at %d (latest %t, replica %d, from %v to %v) found %s; %v",
			key, read.Timestamp, read.IsLatest, read.Replica, read.StartTime, read.EndTime, actual, history)
		return
	}
	if newest == nil {
		return
	}
	newest.knownTime = min(newest.knownTime, read.EndTime)
	if read.Timestamp >= newest.hiddenTimestamp {
		newest.hiddenKnownTime = min(newest.hiddenKnownTime, read.EndTime)
	} else if row != nil && !read.isPrecondition || row == nil && len(history.uncertain)+len(checker.uncertainRangeDeletes) == 0 {
		// A precondition names no value, so it does not say which of two tied puts won.
		newest.isObserved = true
	}
}

// compareRow returns the kind of violation, or an empty string if row is a legal result.
func (checker *Checker) compareRow(read *Read, key string, history *keyHistory, newest *version, row *Row) ViolationKind {
	hasUncertainty := len(history.uncertain)+len(checker.uncertainRangeDeletes) > 0
	switch {
	case row == nil && !newest.isVisible(read.Timestamp):
		if hasUncertainty && !checker.excludeUncertainPuts(key, history, newest, read) {
			return KindPartialWrite
		}
		return ""
	case row == nil:
		return checker.requireUncertainDelete(key, history, newest.timestamp, read)
	case newest.isVisible(read.Timestamp) && read.matchesVersion(row, newest):
		if hasUncertainty && !checker.excludeUncertainChanges(key, history, row.Timestamp, read.Timestamp) {
			return KindPartialWrite
		}
		return ""
	case read.isPrecondition && history.hasUncertainPutAt(row.Timestamp, read.EndTime):
		return "" // Without a value, the timestamp may belong to that put of unknown outcome.
	}
	for index := range history.versions {
		entry := &history.versions[index]
		switch {
		case entry.isDelete || entry.value != row.Value:
		case entry.timestamp != row.Timestamp:
			return KindDuplicateWrite
		case entry.timestamp > read.Timestamp:
			return KindUnexpectedRow
		case newest.isVisible(read.Timestamp):
			return KindLostRow
		default:
			return KindResurrectedRow
		}
	}
	return KindUnexpectedRow
}
