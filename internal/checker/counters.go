package checker

import (
	"cmp"
	"maps"
	"slices"
)

// counterHistory has the writes that may have changed one counter.
type counterHistory struct {
	// adds are in commit order, after those of unknown outcome.
	adds   []counterAdd
	purges []*Write
}

type counterAdd struct {
	*Write
	delta int64
}

// checkCounters compares each read with the counters in its span. A total shows which adds it includes.
func (checker *Checker) checkCounters(history History) {
	addsByKey := map[string][]counterAdd{}
	for index := range history.Writes {
		for _, add := range history.Writes[index].getExtension().Adds {
			addsByKey[add.Key] = append(addsByKey[add.Key], counterAdd{&history.Writes[index], add.Delta})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(addsByKey)) {
		counter := counterHistory{adds: slices.DeleteFunc(addsByKey[key], func(add counterAdd) bool { return add.Outcome == OutcomeNotApplied })}
		slices.SortStableFunc(counter.adds, func(left, right counterAdd) int { return cmp.Compare(left.Commit, right.Commit) })
		for index := range history.Writes {
			if write := &history.Writes[index]; write.Outcome != OutcomeNotApplied && write.deletesRangeOver(key) {
				counter.purges = append(counter.purges, write)
			}
		}
		for _, read := range history.Reads {
			if !read.Span.containsKey(key) {
				continue
			}
			var row CounterRow
			if index := slices.IndexFunc(read.Counters, func(row CounterRow) bool { return row.Key == key }); index >= 0 {
				row = read.Counters[index]
			}
			if problem := counter.findProblem(&read, row); problem != "" {
				checker.reportViolation(KindCounter, "counter %q: read at %d found %+v, %s", key, read.Timestamp, row, problem)
			}
		}
	}
}

// isPurged reports whether a purge that commits at or below timestamp removes version. Unless isCertain is set, it may have
// an unknown outcome.
func (counter *counterHistory) isPurged(version, timestamp uint64, isCertain bool) bool {
	return slices.ContainsFunc(counter.purges, func(purge *Write) bool {
		if purge.Outcome == OutcomeUnknown {
			return !isCertain && (purge.Cutoff == 0 || purge.Cutoff >= version)
		}
		return purge.Cutoff >= version && purge.Commit <= timestamp
	})
}

// findProblem returns why read cannot have found row, which is zero for an absent key, or nothing.
func (counter *counterHistory) findProblem(read *Read, row CounterRow) string {
	remainder, since := row.Total, cmp.Or(row.Since, infiniteTimestamp)
	var previous uint64 // It is the commit timestamp of the last acknowledged add in the total.
	hasUnknownAdd := false
	for _, add := range counter.adds {
		isIncluded := remainder&add.delta != 0
		remainder &^= add.delta
		switch {
		case add.Outcome == OutcomeUnknown:
			hasUnknownAdd = hasUnknownAdd || isIncluded
		case read.IsLatest && add.EndTime < read.StartTime && add.Commit > read.Timestamp:
			return "but a later add was acknowledged before it"
		case isIncluded != (since <= add.Commit && add.Commit <= read.Timestamp):
			return "whose total does not have exactly the adds from since on"
		case isIncluded && !hasUnknownAdd && (previous == 0 && add.Commit != since || previous != 0 && counter.isPurged(previous, add.Commit-1, true)):
			return "whose total does not begin with the add that found the key absent"
		case isIncluded:
			previous = add.Commit
		case add.Commit <= read.Timestamp && !counter.isPurged(add.Commit, min(since, read.Timestamp), false):
			return "but no purge has removed an earlier add"
		}
	}
	switch {
	case remainder != 0:
		return "whose total has an add twice, or one that was not applied"
	case row.Timestamp > read.Timestamp || !hasUnknownAdd && row.Timestamp != previous:
		return "whose timestamp is not that of its last add"
	case row.Timestamp != 0 && counter.isPurged(row.Timestamp, read.Timestamp, true):
		return "which a purge has removed"
	}
	return ""
}
