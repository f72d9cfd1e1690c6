package checker

import (
	"slices"
	"time"
)

// queuePrecondition adds the read that write's precondition implies. The write was known at knownTime to have committed at commit.
func (checker *Checker) queuePrecondition(write *Write, commit uint64, knownTime time.Duration) {
	if write.Precondition != nil {
		checker.queueCondition(write, write.Precondition, commit, knownTime)
	}
	for _, condition := range write.getExtension().Preconditions {
		checker.queueCondition(write, &condition, commit, knownTime)
	}
}

func (checker *Checker) queueCondition(write *Write, condition *Precondition, commit uint64, knownTime time.Duration) {
	read := &Read{StartTime: write.StartTime, EndTime: knownTime, Span: NewKeySpan(condition.Key), Timestamp: commit - 1, isPrecondition: true}
	if condition.Timestamp != 0 {
		read.Rows = []Row{{Key: condition.Key, Timestamp: condition.Timestamp}}
	}
	checker.AddRead(read)
}

// checkFailedPreconditions requires that each failed precondition names a state of its key that contradicts the
// precondition, and that the key can have had during the call. The model must hold all of history.
func (checker *Checker) checkFailedPreconditions(history History) {
	for index := range history.Writes {
		write := &history.Writes[index]
		if !write.HasFailedPrecondition {
			continue
		}
		if write.Precondition == nil {
			checker.reportViolation(KindPrecondition, "the write sent at %v failed a precondition, but has none", write.StartTime)
			continue
		}
		versions := checker.getOrCreateKey(write.Precondition.Key)
		isLoaded := checker.loads.hasOrigin(write.Precondition.Key, write.FoundTimestamp, write.EndTime)
		if write.FoundTimestamp == write.Precondition.Timestamp || !isLoaded && !versions.canHaveFoundState(write, history.Writes) {
			checker.reportViolation(KindPrecondition, "key %q: a write from %v to %v expected version %d, and failed with version %d (0 is absent); %v",
				write.Precondition.Key, write.StartTime, write.EndTime, write.Precondition.Timestamp, write.FoundTimestamp, versions)
		}
	}
}

// canHaveFoundState reports whether the key can have had the state failed.FoundTimestamp during that call.
func (history *keyHistory) canHaveFoundState(failed *Write, writes []Write) bool {
	// minTimestamp is that of the newest version that was known before the call.
	var minTimestamp uint64
	for _, entry := range history.versions {
		if entry.knownTime < failed.StartTime {
			minTimestamp = entry.timestamp
		}
	}
	if found := failed.FoundTimestamp; found != 0 {
		isFound := func(entry version) bool {
			return !entry.isDelete && entry.timestamp == found && entry.sentTime <= failed.EndTime && entry.hiddenKnownTime >= failed.StartTime
		}
		return found >= minTimestamp && (slices.ContainsFunc(history.versions, isFound) || history.hasUncertainPutAt(found, failed.EndTime))
	}
	key := failed.Precondition.Key
	deletesKey := func(mutation Mutation) bool { return mutation.IsDelete && mutation.Key == key }
	return minTimestamp == 0 || slices.ContainsFunc(writes, func(other Write) bool {
		if other.Outcome == OutcomeNotApplied || other.StartTime > failed.EndTime {
			return false
		}
		return other.deletesRangeOver(key) && (other.Cutoff == 0 || other.Cutoff >= minTimestamp) ||
			slices.ContainsFunc(other.Mutations, deletesKey) && (other.Outcome == OutcomeUnknown || other.Commit >= minTimestamp)
	})
}
