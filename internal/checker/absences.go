package checker

import "slices"

// maxAbsences bounds Checker.absences. Dropping one can only hide a violation.
const maxAbsences = 1 << 14

// versionID identifies a version.
type versionID struct {
	key       string
	timestamp uint64
}

// explanation is a point delete or the range deletes of a write of unknown outcome.
type explanation struct {
	*uncertainWrite
	isRangeDelete bool
}

// absence records that a put was gone at readTimestamp, so one of explanations has removed it.
type absence struct {
	versionID
	history       *keyHistory
	readTimestamp uint64
	explanations  []explanation
}

// getMinCommit returns the lowest commit timestamp at which option can have removed the version.
func (missing *absence) getMinCommit(option explanation) uint64 {
	if option.isRangeDelete {
		return option.findEarliestRemoval(missing.timestamp)
	}
	// A point delete can share the put's timestamp and win, unless a read has returned the put.
	isReturned := func(entry version) bool {
		return entry.timestamp == missing.timestamp && entry.isObserved && !entry.isDelete
	}
	if slices.ContainsFunc(missing.history.versions, isReturned) {
		return missing.timestamp + 1
	}
	return missing.timestamp
}

// narrowExplanations drops the explanations that reads have excluded. If one remains, that write must have committed.
func (missing *absence) narrowExplanations() {
	missing.explanations = slices.DeleteFunc(missing.explanations, func(option explanation) bool {
		return !option.canCommitIn(missing.getMinCommit(option), missing.readTimestamp)
	})
	if len(missing.explanations) != 1 {
		return
	}
	only := missing.explanations[0]
	only.requireCommitIn(missing.getMinCommit(only), missing.readTimestamp)
	if only.isRangeDelete {
		only.minCutoff = max(only.minCutoff, missing.timestamp)
	}
}

// requireUncertainDelete records that read found key's put at timestamp gone, which only a write of unknown
// outcome that was sent before the read ended can explain. If several can, checkAbsences decides.
func (checker *Checker) requireUncertainDelete(key string, history *keyHistory, timestamp uint64, read *Read) ViolationKind {
	missing := &absence{versionID: versionID{key, timestamp}, history: history, readTimestamp: read.Timestamp}
	for _, mutation := range history.uncertain {
		if mutation.IsDelete && mutation.write.StartTime <= read.EndTime {
			missing.explanations = append(missing.explanations, explanation{mutation.uncertainWrite, false})
		}
	}
	for _, uncertain := range checker.uncertainRangeDeletes {
		if uncertain.write.StartTime <= read.EndTime && uncertain.write.deletesRangeOver(key) &&
			uncertain.findEarliestRemoval(timestamp) != infiniteTimestamp {
			missing.explanations = append(missing.explanations, explanation{uncertain, true})
		}
	}
	if len(missing.explanations) == 0 {
		return KindLostRow
	}
	if missing.narrowExplanations(); len(missing.explanations) == 0 {
		return KindPartialWrite
	}
	// An absence implies those of the same version at higher read timestamps.
	switch earlier := checker.absenceByVersion[missing.versionID]; {
	case len(missing.explanations) == 1:
	case earlier == nil && len(checker.absences) < maxAbsences:
		checker.absences, checker.absenceByVersion[missing.versionID] = append(checker.absences, missing), missing
	case earlier != nil && missing.readTimestamp < earlier.readTimestamp:
		*earlier = *missing
	}
	return ""
}

// checkAbsences requires that each absence still has an explanation after all reads. An absence with one
// explanation constrains that write, which can exclude it from others, so this repeats until none is decided.
func (checker *Checker) checkAbsences() {
	for previousCount := 0; previousCount != len(checker.absences); {
		previousCount = len(checker.absences)
		checker.absences = slices.DeleteFunc(checker.absences, func(missing *absence) bool {
			if missing.narrowExplanations(); len(missing.explanations) == 0 {
				checker.reportViolation(KindPartialWrite,
					"key %q: version %d was absent at %d, but other reads exclude every delete of unknown outcome that can explain that",
					missing.key, missing.timestamp, missing.readTimestamp)
			}
			return len(missing.explanations) <= 1
		})
	}
}
