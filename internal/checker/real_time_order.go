package checker

import "slices"

// checkAfterTimestamps requires that each write commits above the timestamp that its caller had received.
func (checker *Checker) checkAfterTimestamps(history History) {
	for _, write := range history.Writes {
		if write.Outcome == OutcomeAcknowledged && write.AfterTimestamp != 0 && write.Commit <= write.AfterTimestamp {
			checker.reportViolation(KindTimestampOrder, "a write begun at %v has timestamp %d, expected one above its after_timestamp %d",
				write.StartTime, write.Commit, write.AfterTimestamp)
		}
	}
}

// checkStrictReads requires that a strict read that includes a write of its span also includes those that ended before it began.
func (checker *Checker) checkStrictReads(history History) {
	for _, read := range history.Reads {
		if !read.IsStrict {
			continue
		}
		var firstOmitted, lastIncluded *Write
		for index := range history.Writes {
			write := &history.Writes[index]
			switch {
			case write.Outcome != OutcomeAcknowledged || !write.changesSpan(read.Span) && !slices.ContainsFunc(read.OtherSpans, write.changesSpan):
			case write.Commit > read.Timestamp && (firstOmitted == nil || write.EndTime < firstOmitted.EndTime):
				firstOmitted = write
			case write.Commit <= read.Timestamp && (lastIncluded == nil || write.StartTime > lastIncluded.StartTime):
				lastIncluded = write
			}
		}
		if firstOmitted != nil && lastIncluded != nil && firstOmitted.EndTime < lastIncluded.StartTime {
			checker.reportViolation(KindTimestampOrder, "a strict read at %d has the write at %d, begun at %v, but not the one at %d, ended at %v",
				read.Timestamp, lastIncluded.Commit, lastIncluded.StartTime, firstOmitted.Commit, firstOmitted.EndTime)
		}
	}
}

func (write *Write) changesSpan(span Span) bool {
	return slices.ContainsFunc(write.Mutations, func(mutation Mutation) bool { return span.containsKey(mutation.Key) }) ||
		slices.ContainsFunc(write.RangeDeletes, func(deleted Span) bool { return span.containsKey(deleted.Start) || deleted.containsKey(span.Start) })
}
