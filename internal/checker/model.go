package checker

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tidwall/btree"
)

// version is a put or point delete with a known commit timestamp.
type version struct {
	timestamp uint64
	value     ValueHash
	// hiddenTimestamp is the lowest commit timestamp of the range deletes that cover the version.
	hiddenTimestamp uint64
	sentTime        time.Duration
	// knownTime is when a client first learned of the version, from an acknowledgement or a read.
	knownTime time.Duration
	// hiddenKnownTime is when a client first learned that the version is hidden.
	hiddenKnownTime time.Duration
	isDelete        bool
	// isObserved means that a read found it to be the newest version.
	isObserved bool
	isTie      bool
}

func (entry *version) isVisible(readTimestamp uint64) bool {
	return entry != nil && !entry.isDelete && readTimestamp < entry.hiddenTimestamp
}

// keyHistory is everything that was written to one key.
type keyHistory struct {
	// versions is sorted by timestamp.
	versions []version
	// initial is the first backing array of versions. It saves a cache miss for most keys.
	initial   [1]version
	uncertain []uncertainMutation
}

// countVersions returns the number of versions at or below timestamp.
func (history *keyHistory) countVersions(timestamp uint64) int {
	count := len(history.versions)
	for count > 0 && history.versions[count-1].timestamp > timestamp {
		count--
	}
	return count
}

// pruneVersions drops the versions that were superseded at timestamp and known to be so before knownTime.
func (history *keyHistory) pruneVersions(timestamp uint64, knownTime time.Duration) {
	for index := history.countVersions(timestamp) - 1; index >= 0; index-- {
		entry := &history.versions[index]
		isTied := (index > 0 && history.versions[index-1].timestamp == entry.timestamp) ||
			(index+1 < len(history.versions) && history.versions[index+1].timestamp == entry.timestamp)
		if entry.knownTime >= knownTime || isTied {
			continue
		}
		if entry.isDelete || (entry.hiddenTimestamp <= timestamp && entry.hiddenKnownTime < knownTime) {
			index++
		}
		history.versions = slices.Delete(history.versions, 0, index)
		return
	}
}

// String lists the key's newest versions.
func (history *keyHistory) String() string {
	var parts []string
	for _, entry := range history.versions[max(0, len(history.versions)-8):] {
		text := fmt.Sprintf("put %016x at %d", entry.value, entry.timestamp)
		if entry.isDelete {
			text = fmt.Sprintf("delete at %d", entry.timestamp)
		}
		if entry.hiddenTimestamp != infiniteTimestamp {
			text += fmt.Sprintf(" hidden from %d", entry.hiddenTimestamp)
		}
		parts = append(parts, text)
	}
	return fmt.Sprintf("versions [%s], %d of unknown outcome", strings.Join(parts, "; "), len(history.uncertain))
}

// rangeDelete is the range deletes of a write with a known commit timestamp and cutoff.
type rangeDelete struct {
	write            *Write
	commit           uint64
	acknowledgedTime time.Duration
	lateWriteWindow  time.Duration
}

func (write *Write) deletesRangeOver(key string) bool {
	return slices.ContainsFunc(write.RangeDeletes, func(span Span) bool { return span.containsKey(key) })
}

func ascendSpan(keys *btree.Map[string, *keyHistory], span Span) iter.Seq2[string, *keyHistory] {
	return func(yield func(string, *keyHistory) bool) {
		keys.Ascend(span.Start, func(key string, history *keyHistory) bool {
			return (span.End == "" || key < span.End) && yield(key, history)
		})
	}
}

func (checker *Checker) getOrCreateKey(key string) *keyHistory {
	history, exists := checker.keys.Get(key)
	if !exists {
		history = &keyHistory{}
		history.versions = history.initial[:0]
		checker.keys.Set(key, history)
	}
	return history
}

func (checker *Checker) applyWrite(write *Write) {
	checker.report.WriteCount++
	switch write.Outcome {
	case OutcomeNotApplied:
	case OutcomeUnknown:
		checker.report.UnknownWriteCount++
		checker.addUncertainWrite(write)
	case OutcomeAcknowledged:
		checker.commitWrite(write, write.Commit, write.EndTime)
		checker.queuePrecondition(write, write.Commit, write.EndTime)
	}
}

// commitWrite adds write to the model. Range deletes with an unknown cutoff are left out.
func (checker *Checker) commitWrite(write *Write, commit uint64, acknowledgedTime time.Duration) {
	if len(write.RangeDeletes) > 0 && (write.Cutoff != 0 || write.Outcome == OutcomeAcknowledged) {
		checker.addRangeDelete(&rangeDelete{write: write, commit: commit, acknowledgedTime: acknowledgedTime})
	}
	for _, mutation := range write.Mutations {
		checker.addVersion(mutation.Key, version{
			timestamp: commit, value: mutation.Value, isDelete: mutation.IsDelete, hiddenTimestamp: infiniteTimestamp,
			sentTime: write.StartTime, knownTime: acknowledgedTime, hiddenKnownTime: infiniteTime,
		})
	}
}

// findRangeDeletes returns the index of the first range delete that commits above timestamp.
func (checker *Checker) findRangeDeletes(timestamp uint64) int {
	return sort.Search(len(checker.rangeDeletes), func(index int) bool { return checker.rangeDeletes[index].commit > timestamp })
}

func (checker *Checker) addVersion(key string, entry version) {
	history := checker.getOrCreateKey(key)
	for _, other := range history.versions[history.countVersions(entry.timestamp-1):] {
		if other.knownTime < entry.sentTime {
			checker.reportViolation(KindTimestampOrder, "key %q: a write sent at %v has timestamp %d, not above %d, which was known at %v",
				key, entry.sentTime, entry.timestamp, other.timestamp, other.knownTime)
		}
	}
	for _, deletion := range checker.rangeDeletes[checker.findRangeDeletes(entry.timestamp):] {
		if deletion.write.deletesRangeOver(key) {
			checker.applyRule(deletion, key, &entry)
		}
	}
	history.versions = slices.Insert(history.versions, history.countVersions(entry.timestamp), entry)
}

func (checker *Checker) addRangeDelete(deletion *rangeDelete) {
	write := deletion.write
	checker.report.RangeDeleteCount++
	if write.Cutoff == 0 || write.Cutoff >= deletion.commit {
		checker.reportViolation(KindTimestampOrder, "range delete of %q: cutoff %d is not between zero and commit timestamp %d",
			write.RangeDeletes, write.Cutoff, deletion.commit)
	}
	for _, span := range write.RangeDeletes {
		for key, history := range ascendSpan(&checker.keys, span) {
			for index := range history.versions {
				checker.applyRule(deletion, key, &history.versions[index])
			}
		}
	}
	checker.rangeDeletes = slices.Insert(checker.rangeDeletes, checker.findRangeDeletes(deletion.commit), deletion)
}

// applyRule applies deletion to a version of a key in one of its spans.
func (checker *Checker) applyRule(deletion *rangeDelete, key string, entry *version) {
	write := deletion.write
	if entry.timestamp > write.Cutoff {
		if write.HasDefaultCutoff && entry.knownTime < write.StartTime {
			checker.reportViolation(KindTimestampOrder, "key %q: version %d was known at %v, but a range delete begun at %v has the lower cutoff %d",
				key, entry.timestamp, entry.knownTime, write.StartTime, write.Cutoff)
		}
		return
	}
	if deletion.acknowledgedTime < entry.sentTime {
		checker.reportViolation(KindTimestampOrder, "key %q: a write sent at %v has timestamp %d, within cutoff %d of a range delete acknowledged at %v",
			key, entry.sentTime, entry.timestamp, write.Cutoff, deletion.acknowledgedTime)
	}
	if write.HasDefaultCutoff && write.CutoffTime != 0 && write.CutoffTime < entry.sentTime {
		checker.reportViolation(KindLateCutoff,
			"key %q: a write sent at %v has timestamp %d, within cutoff %d, requested at %v and due at %v",
			key, entry.sentTime, entry.timestamp, write.Cutoff, write.StartTime, write.CutoffTime)
	}
	if !entry.isDelete && entry.hiddenTimestamp == infiniteTimestamp {
		checker.report.RemovedRowCount++
	}
	if !entry.isDelete && !entry.isTie && entry.timestamp == write.Cutoff {
		entry.isTie = true
		checker.report.TieCount++
	}
	entry.hiddenTimestamp = min(entry.hiddenTimestamp, deletion.commit)
	entry.hiddenKnownTime = min(entry.hiddenKnownTime, deletion.acknowledgedTime)
	deletion.lateWriteWindow = max(deletion.lateWriteWindow, entry.sentTime-write.StartTime)
}
