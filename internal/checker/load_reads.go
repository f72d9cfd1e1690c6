package checker

import (
	"fmt"
	"slices"
	"time"
)

// removal says whether a deletion hides a candidate from a read.
type removal uint8

const (
	notRemoved removal = iota
	possiblyRemoved
	removed
)

// checkLoadedKeys checks the deferred reads. The model must hold all of the history.
func (checker *Checker) checkLoadedKeys() {
	for key, loaded := range checker.loads.keys {
		for _, put := range checker.getOrCreateKey(key).versions {
			if !put.isDelete {
				loaded.candidates = append(loaded.candidates, &candidate{
					value: put.value, origin: put.timestamp, asOf: put.timestamp, minCommit: put.timestamp, maxCommit: put.timestamp,
					sentTime: put.sentTime, knownTime: put.knownTime,
				})
			}
		}
	}
	// A row that only one load explains shows that this load has committed, also if its outcome is unknown.
	for _, read := range checker.loads.reads {
		if sources, _ := checker.findSources(read); len(sources) == 1 && !read.isPrecondition {
			sources[0].maxCommit, sources[0].knownTime = min(sources[0].maxCommit, read.Timestamp), min(sources[0].knownTime, read.EndTime)
		}
	}
	for _, read := range checker.loads.reads {
		if kind := checker.compareLoadedRow(read); kind != "" {
			actual := "no row"
			if read.row != nil {
				actual = fmt.Sprintf("%016x at %d", read.row.Value, read.row.Timestamp)
			}
			checker.reportViolation(kind, "loaded key %q: read at %d (latest %t, replica %d, from %v to %v) found %s; %v; %v", read.key,
				read.Timestamp, read.IsLatest, read.Replica, read.StartTime, read.EndTime, actual,
				checker.loads.keys[read.key].candidates, checker.getOrCreateKey(read.key))
		}
	}
}

// compareLoadedRow returns the kind of violation, or an empty string if the read's result is legal.
func (checker *Checker) compareLoadedRow(read keyRead) ViolationKind {
	loaded := checker.loads.keys[read.key]
	var origin uint64
	if read.row != nil {
		origin = read.row.Timestamp
		isUncertainPut := read.isPrecondition && checker.getOrCreateKey(read.key).hasUncertainPutAt(origin, read.EndTime)
		if sources, kind := checker.findSources(read); len(sources) == 0 && !isUncertainPut {
			return kind
		}
	}
	for _, row := range loaded.candidates {
		if row.origin > origin && read.mustInclude(row.maxCommit, row.knownTime) && checker.findRemoval(row, read) == notRemoved {
			return KindLostRow
		}
	}
	if read.isPrecondition {
		return ""
	}
	first, isRepeated := loaded.rowByTimestamp[read.Timestamp]
	if isRepeated && ((first == nil) != (read.row == nil) || first != nil && *first != *read.row) {
		return KindUnexpectedRow
	}
	loaded.rowByTimestamp[read.Timestamp] = read.row
	return ""
}

// mustInclude reports whether the read must reflect an operation with commit that a client knew of at knownTime.
func (read *Read) mustInclude(commit uint64, knownTime time.Duration) bool {
	return commit <= read.Timestamp || read.IsLatest && knownTime < read.StartTime
}

// findSources returns the candidates that can be the read's row, and the kind of violation if there is none.
func (checker *Checker) findSources(read keyRead) (sources []*candidate, kind ViolationKind) {
	kind = KindUnexpectedRow
	for _, row := range checker.loads.keys[read.key].candidates {
		switch {
		case read.row == nil || row.origin != read.row.Timestamp || row.value != read.row.Value && !read.isPrecondition:
		case read.Timestamp < row.minCommit || read.EndTime < row.sentTime:
		case checker.findRemoval(row, read) == removed:
			kind = KindResurrectedRow
		case checker.isBlockedByStoredRow(row, read):
			kind = KindLostRow
		default:
			sources = append(sources, row)
		}
	}
	return sources, kind
}

// isBlockedByStoredRow reports whether the key has had a row since before the load of row, which that load must keep:
// one with the same origin, or any if the load fills only absent keys.
func (checker *Checker) isBlockedByStoredRow(row *candidate, read keyRead) bool {
	return row.load != nil && slices.ContainsFunc(checker.loads.keys[read.key].candidates, func(stored *candidate) bool {
		return stored.knownTime < row.sentTime && (stored.origin == row.origin || row.load.FillsAbsentKeys) &&
			checker.findRemoval(stored, read) == notRemoved && stored.maxCommit <= read.Timestamp
	})
}

// findRemoval applies to row the point deletes after its as-of time, and the later purges with a cutoff at or above its origin.
func (checker *Checker) findRemoval(row *candidate, read keyRead) (result removal) {
	history := checker.getOrCreateKey(read.key)
	for _, deletion := range history.versions {
		if deletion.isDelete && deletion.timestamp > row.asOf && read.mustInclude(deletion.timestamp, deletion.knownTime) {
			effect := checker.loads.getEffect(row, deletion.timestamp, deletion.sentTime)
			if row.load != nil && row.load.AllowsLostDeletes && (row.load.Timestamp == 0 || deletion.timestamp <= row.load.Timestamp) {
				effect = min(effect, possiblyRemoved)
			}
			result = max(result, effect)
		}
	}
	for _, purge := range checker.rangeDeletes[checker.findRangeDeletes(row.asOf):] {
		if row.origin <= purge.write.Cutoff && read.mustInclude(purge.commit, purge.acknowledgedTime) && purge.write.deletesRangeOver(read.key) {
			result = max(result, checker.loads.getEffect(row, purge.commit, purge.write.StartTime))
		}
	}
	for _, mutation := range history.uncertain {
		if mutation.IsDelete && mutation.canAffectRead(read.Read, row.asOf+1) {
			result = max(result, possiblyRemoved)
		}
	}
	for _, purge := range checker.uncertainRangeDeletes {
		isCovered := purge.write.deletesRangeOver(read.key) && (purge.write.Cutoff == 0 || row.origin <= purge.write.Cutoff)
		if isCovered && purge.canAffectRead(read.Read, row.asOf+1) {
			result = max(result, possiblyRemoved)
		}
	}
	return result
}

// getEffect returns what a deletion that covers row does to it. Its write was sent at sentTime, and has the timestamp commit.
func (model *loadModel) getEffect(row *candidate, commit uint64, sentTime time.Duration) removal {
	writes := model.deletionsByCommit[commit]
	switch {
	case row.load == nil || !slices.Contains(row.load.UndoneCommits, commit):
		return removed
	case !slices.ContainsFunc(writes, func(write *Write) bool { return write.StartTime == sentTime }):
		return removed
	case len(writes) > 1: // Purges of different shards share the timestamp, and it does not say which is undone.
		return possiblyRemoved
	}
	return notRemoved
}
