package checker

import (
	"slices"
	"time"
)

// observation is the first read that returned a put.
type observation struct {
	endTime time.Duration
	commit  uint64
}

func findObservations(reads []Read) map[Mutation]observation {
	observations := map[Mutation]observation{}
	for _, read := range reads {
		for _, row := range read.Rows {
			put := Mutation{Key: row.Key, Value: row.Value}
			if first, isFound := observations[put]; !isFound || read.EndTime < first.endTime {
				observations[put] = observation{read.EndTime, row.Timestamp}
			}
		}
	}
	return observations
}

// findFirstObservation returns the earliest of the observations of write's puts. Without one, its endTime is infiniteTime.
func findFirstObservation(observations map[Mutation]observation, write *Write) observation {
	first := observation{endTime: infiniteTime}
	for _, mutation := range write.Mutations {
		if observed, isFound := observations[mutation]; isFound && observed.endTime < first.endTime {
			first = observed
		}
	}
	return first
}

// checkObservedOrder requires that once a read has returned one put of a write, later calls are ordered
// after all of that write. The model checks this only from the write's acknowledgement on.
// Such a read also proves that the precondition of a write of unknown outcome held.
func (checker *Checker) checkObservedOrder(history History) {
	observations := findObservations(history.Reads)
	for _, write := range history.Writes {
		first := findFirstObservation(observations, &write)
		if first.endTime == infiniteTime || write.Outcome == OutcomeAcknowledged && write.EndTime <= first.endTime {
			continue
		}
		if write.Outcome == OutcomeUnknown {
			checker.queuePrecondition(&write, first.commit, first.endTime)
		}
		for _, later := range history.Writes {
			if later.Outcome == OutcomeAcknowledged && later.StartTime > first.endTime {
				checker.checkOrderedAfter(&later, write.Mutations, first)
			}
		}
	}
}

func (checker *Checker) checkOrderedAfter(later *Write, mutations []Mutation, observed observation) {
	for _, mutation := range mutations {
		isOverwritten := slices.ContainsFunc(later.Mutations, func(other Mutation) bool { return other.Key == mutation.Key })
		isPurged := later.HasDefaultCutoff && later.deletesRangeOver(mutation.Key)
		if isOverwritten && later.Commit <= observed.commit || isPurged && later.Cutoff < observed.commit {
			checker.reportViolation(KindTimestampOrder,
				"key %q: a read returned part of the write at %d at %v, but a call begun at %v has timestamp %d and cutoff %d",
				mutation.Key, observed.commit, observed.endTime, later.StartTime, later.Commit, later.Cutoff)
		}
	}
}
