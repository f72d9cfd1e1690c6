package checker

import (
	"slices"
	"time"
)

// maxSurvivors bounds the evidence kept about one unknown cutoff. Dropping evidence can only hide
// a violation, never invent one.
const maxSurvivors = 256

// interval is the timestamps from low to high, inclusive.
type interval struct{ low, high uint64 }

// survivor records that a version in a range delete's span was visible at readTimestamp.
type survivor struct{ timestamp, readTimestamp uint64 }

// uncertainWrite is a write of unknown outcome. Each read removes the commit timestamps that
// contradict it, and the history is illegal once none remains. A read that returns one of its
// puts reveals the commit timestamp, and the write then joins the model.
type uncertainWrite struct {
	write *Write
	// commits is sorted. It includes infiniteTimestamp while the write may never apply.
	commits []interval
	// minCutoff is the cutoff if that is known, and otherwise a lower bound.
	minCutoff uint64
	// survivors are above minCutoff, and contradict the write only if the cutoff proves to be higher.
	survivors []survivor
}

// uncertainMutation is one mutation of an uncertainWrite.
type uncertainMutation struct {
	*uncertainWrite
	Mutation
}

func (uncertain *uncertainWrite) canCommitIn(low, high uint64) bool {
	return slices.ContainsFunc(uncertain.commits, func(commits interval) bool { return max(low, commits.low) <= min(high, commits.high) })
}

// canAffectRead reports whether read can have seen the write with a commit timestamp of at least minCommit.
func (uncertain *uncertainWrite) canAffectRead(read *Read, minCommit uint64) bool {
	return uncertain.write.StartTime <= read.EndTime && uncertain.canCommitIn(minCommit, read.Timestamp)
}

// hasUncertainPutAt reports whether a put of unknown outcome that was sent by endTime can have timestamp.
func (history *keyHistory) hasUncertainPutAt(timestamp uint64, endTime time.Duration) bool {
	return slices.ContainsFunc(history.uncertain, func(put uncertainMutation) bool {
		return !put.IsDelete && put.write.StartTime <= endTime && put.canCommitIn(timestamp, timestamp)
	})
}

// excludeCommits removes low to high, inclusive, and reports whether any possibility remains.
// After a contradiction the write is unconstrained again, so that it is reported once.
func (uncertain *uncertainWrite) excludeCommits(low, high uint64) bool {
	if !uncertain.canCommitIn(low, high) {
		return true
	}
	var remaining []interval
	for _, commits := range uncertain.commits {
		if commits.low < low {
			remaining = append(remaining, interval{commits.low, min(commits.high, low-1)})
		}
		if commits.high > high {
			remaining = append(remaining, interval{max(commits.low, high+1), commits.high})
		}
	}
	uncertain.commits = remaining
	if len(remaining) == 0 {
		uncertain.commits = []interval{{0, infiniteTimestamp}}
	}
	return len(remaining) > 0
}

// requireCommitIn keeps only low to high, inclusive, where low is positive and high is finite.
func (uncertain *uncertainWrite) requireCommitIn(low, high uint64) bool {
	return uncertain.excludeCommits(0, low-1) && uncertain.excludeCommits(high+1, infiniteTimestamp)
}

// findEarliestRemoval returns the lowest commit timestamp at which the write's range deletes can
// have removed a version with timestamp, or infiniteTimestamp.
func (uncertain *uncertainWrite) findEarliestRemoval(timestamp uint64) uint64 {
	if uncertain.write.Cutoff != 0 && timestamp > uncertain.write.Cutoff {
		return infiniteTimestamp
	}
	earliest := timestamp + 1
	for _, other := range uncertain.survivors {
		if other.timestamp <= timestamp {
			earliest = max(earliest, other.readTimestamp+1)
		}
	}
	return earliest
}

func (uncertain *uncertainWrite) addSurvivor(added survivor) bool {
	if added.timestamp <= uncertain.minCutoff {
		return uncertain.excludeCommits(0, added.readTimestamp)
	}
	implies := func(strong, weak survivor) bool {
		return strong.timestamp <= weak.timestamp && strong.readTimestamp >= weak.readTimestamp
	}
	if uncertain.write.Cutoff != 0 || slices.ContainsFunc(uncertain.survivors, func(other survivor) bool { return implies(other, added) }) {
		return true
	}
	uncertain.survivors = slices.DeleteFunc(uncertain.survivors, func(other survivor) bool { return implies(added, other) })
	if len(uncertain.survivors) == maxSurvivors {
		uncertain.survivors = uncertain.survivors[:maxSurvivors-1]
	}
	uncertain.survivors = append(uncertain.survivors, added)
	return true
}

func (checker *Checker) addUncertainWrite(write *Write) {
	uncertain := &uncertainWrite{write: write, commits: []interval{{write.Cutoff + 1, infiniteTimestamp}}, minCutoff: write.Cutoff}
	for _, mutation := range write.Mutations {
		history := checker.getOrCreateKey(mutation.Key)
		history.uncertain = append(history.uncertain, uncertainMutation{uncertain, mutation})
		checker.uncertainKeys.Set(mutation.Key, history)
	}
	if len(write.RangeDeletes) == 0 {
		return
	}
	checker.uncertainRangeDeletes = append(checker.uncertainRangeDeletes, uncertain)
	if write.Cutoff != 0 || !write.HasDefaultCutoff {
		return
	}
	for _, span := range write.RangeDeletes {
		for _, history := range ascendSpan(&checker.keys, span) {
			for _, entry := range history.versions {
				if entry.knownTime < write.StartTime {
					uncertain.minCutoff = max(uncertain.minCutoff, entry.timestamp)
				}
			}
		}
	}
}

// resolveUncertainPut commits the write of unknown outcome that stored row, if there is one.
func (checker *Checker) resolveUncertainPut(read *Read, row *Row) {
	history, exists := checker.uncertainKeys.Get(row.Key)
	if !exists || read.isPrecondition {
		return
	}
	index := slices.IndexFunc(history.uncertain, func(put uncertainMutation) bool { return !put.IsDelete && put.Value == row.Value })
	if index < 0 {
		return
	}
	resolved := history.uncertain[index].uncertainWrite
	if !resolved.requireCommitIn(row.Timestamp, row.Timestamp) {
		checker.reportViolation(KindPartialWrite, "key %q: read at %d found a write of unknown outcome at %d, but earlier reads exclude that timestamp; %v",
			row.Key, read.Timestamp, row.Timestamp, history)
	}
	for _, mutation := range resolved.write.Mutations {
		other := checker.getOrCreateKey(mutation.Key)
		other.uncertain = slices.DeleteFunc(other.uncertain, func(entry uncertainMutation) bool { return entry.uncertainWrite == resolved })
		if len(other.uncertain) == 0 {
			checker.uncertainKeys.Delete(mutation.Key)
		}
	}
	if resolved.write.Cutoff != 0 {
		checker.uncertainRangeDeletes = slices.DeleteFunc(checker.uncertainRangeDeletes, func(other *uncertainWrite) bool { return other == resolved })
	}
	checker.commitWrite(resolved.write, row.Timestamp, infiniteTime)
}

// excludeUncertainChanges records that key's version at timestamp was still visible at readTimestamp.
func (checker *Checker) excludeUncertainChanges(key string, history *keyHistory, timestamp, readTimestamp uint64) bool {
	isConsistent := true
	for _, mutation := range history.uncertain {
		isConsistent = mutation.excludeCommits(timestamp+1, readTimestamp) && isConsistent
	}
	for _, uncertain := range checker.uncertainRangeDeletes {
		if uncertain.write.deletesRangeOver(key) {
			isConsistent = uncertain.addSurvivor(survivor{timestamp, readTimestamp}) && isConsistent
		}
	}
	return isConsistent
}

// excludeUncertainPuts records that key, whose newest known version is not visible, was absent at readTimestamp.
func (checker *Checker) excludeUncertainPuts(key string, history *keyHistory, newest *version, read *Read) bool {
	if len(history.uncertain) == 0 {
		return true
	}
	readTimestamp := read.Timestamp
	// A put at or below removedTimestamp may have been deleted since.
	var removedTimestamp uint64
	if newest != nil {
		removedTimestamp = newest.timestamp
	}
	for _, deletion := range checker.rangeDeletes[:checker.findRangeDeletes(readTimestamp)] {
		if deletion.write.Cutoff > removedTimestamp && deletion.write.deletesRangeOver(key) {
			removedTimestamp = deletion.write.Cutoff
		}
	}
	for _, uncertain := range checker.uncertainRangeDeletes {
		if uncertain.write.deletesRangeOver(key) && uncertain.canAffectRead(read, 0) {
			if uncertain.write.Cutoff == 0 {
				return true
			}
			removedTimestamp = max(removedTimestamp, uncertain.write.Cutoff)
		}
	}
	canDelete := func(mutation uncertainMutation) bool {
		return mutation.IsDelete && mutation.canAffectRead(read, removedTimestamp)
	}
	if slices.ContainsFunc(history.uncertain, canDelete) {
		return true
	}
	isConsistent := true
	for _, put := range history.uncertain {
		if !put.IsDelete {
			isConsistent = put.excludeCommits(removedTimestamp+1, readTimestamp) && isConsistent
		}
	}
	return isConsistent
}
