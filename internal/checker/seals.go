package checker

import (
	"slices"
	"time"
)

// SealChange is one call that seals or unseals a span, including its retries.
type SealChange struct {
	StartTime, EndTime time.Duration
	Span               Span
	IsRemoval          bool
	// Name is empty in a removal of all seals, and may be empty in a creation whose name no removal has.
	Name string
	// Unless IsAcknowledged is set, the call may take effect at any later time. HasFence is set if it has ended and all
	// of its attempts had a fence, so that it reverses no later call.
	IsAcknowledged, HasFence bool
	// Timestamp is the one that a creation returned.
	Timestamp uint64
}

// sealHistory is every change of seals in a complete history.
type sealHistory []SealChange

// checkSeals checks that no put commits under a seal, and that only a seal makes a write fail as sealed.
func (checker *Checker) checkSeals(history History) {
	changes := sealHistory(slices.Clone(history.SealChanges))
	for _, write := range history.Writes {
		for _, span := range write.RangeDeletes {
			if write.SealsSpans && write.Outcome != OutcomeNotApplied {
				changes = append(changes, SealChange{
					StartTime: write.StartTime, EndTime: write.EndTime, Span: span, Name: write.SealName, Timestamp: write.Cutoff,
					IsAcknowledged: write.Outcome == OutcomeAcknowledged, HasFence: write.HasFence,
				})
			}
		}
	}
	checkPut := func(key string, commit uint64, sentTime, knownTime time.Duration) {
		for _, seal := range changes {
			if (commit > seal.Timestamp || sentTime > seal.EndTime) && changes.isInForce(seal, key, knownTime) {
				checker.reportViolation(KindSeal, "key %q: a put with timestamp %d, known at %v, follows the seal %+v",
					key, commit, knownTime, seal)
			}
		}
	}
	for _, write := range history.Writes {
		mayBeSealed := false
		for _, mutation := range write.listAllMutations() {
			if !mutation.IsDelete && write.Outcome == OutcomeAcknowledged {
				checkPut(mutation.Key, write.Commit, write.StartTime, write.EndTime)
			} else if !mutation.IsDelete && write.IsRefusedBySeal {
				mayBeSealed = mayBeSealed || changes.mayBeSealed(mutation.Key, write.StartTime, write.EndTime)
			}
		}
		if write.IsRefusedBySeal && !mayBeSealed {
			checker.reportViolation(KindSeal, "the write of %v sent at %v failed as sealed, but puts no sealed key",
				write.Mutations, write.StartTime)
		}
	}
	for _, read := range history.Reads {
		for _, row := range read.Rows {
			checkPut(row.Key, row.Timestamp, 0, read.EndTime)
		}
	}
}

// isInForce reports whether seal is an acknowledged creation over key that no removal can have ended by endTime.
func (changes sealHistory) isInForce(seal SealChange, key string, endTime time.Duration) bool {
	sealsKey := !seal.IsRemoval && seal.IsAcknowledged && seal.Span.containsKey(key)
	return sealsKey && !slices.ContainsFunc(changes, func(other SealChange) bool {
		return other.endsSeal(seal, key) && other.StartTime <= endTime && !other.endsBefore(seal.StartTime)
	})
}

// mayBeSealed reports whether key can have been sealed at some time from startTime to endTime.
func (changes sealHistory) mayBeSealed(key string, startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(changes, func(seal SealChange) bool {
		endsSeal := func(other SealChange) bool {
			return other.endsSeal(seal, key) && other.IsAcknowledged && seal.endsBefore(other.StartTime) && other.endsBefore(startTime)
		}
		return !seal.IsRemoval && seal.Span.containsKey(key) && seal.StartTime <= endTime && !slices.ContainsFunc(changes, endsSeal)
	})
}

func (change SealChange) endsBefore(startTime time.Duration) bool {
	return (change.IsAcknowledged || change.HasFence) && change.EndTime < startTime
}

func (change SealChange) endsSeal(seal SealChange, key string) bool {
	return change.IsRemoval && (change.Name == "" || change.Name == seal.Name) && change.Span.containsKey(key)
}
