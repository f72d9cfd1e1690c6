package main

import (
	"cmp"
	"slices"
)

// checker compares a finished record with the promises.
type checker struct {
	*report
	*model
	record *record
}

func checkRecord(record *record, report *report) {
	inferOutcomes(record, report)
	checker := checker{report, buildModel(record), record}
	for _, read := range record.reads {
		checker.checkRows(read)
	}
	for _, history := range checker.histories {
		history.observed.finishPoints()
	}
	for _, read := range record.reads {
		if read.requestedTimestamp == 0 {
			checker.checkFreshness(read)
		}
	}
	for _, write := range record.writes {
		checker.checkRepetitions(write)
		checker.checkPrecondition(write)
		if write.commit != 0 {
			checker.checkWriteOrder(write)
		}
		if write.commit != 0 && (len(write.rangeDeletes) > 0 || write.name != "") {
			checker.checkPurge(write)
		}
	}
	for _, requested := range record.cutoffs {
		checker.checkCutoffTime(requested)
	}
	for _, events := range record.sessions {
		checker.checkSession(*events)
	}
	checker.checkSeals()
	checker.checkLeaders()
	checker.checkBursts()
	checker.countRaces()
}

// inferOutcomes gives an abandoned write the timestamp of its marker row, if any read returned
// that. Every other part of the write must then be present, and otherwise absent.
func inferOutcomes(record *record, report *report) {
	abandoned := map[string]*writeRecord{}
	for _, write := range record.writes {
		if write.outcome == outcomeUnknown && write.markerKey != "" {
			abandoned[write.markerKey] = write
		}
	}
	for _, read := range record.reads {
		for _, returned := range read.rows {
			if write := abandoned[returned.key]; write != nil {
				write.commit, write.cutoff = returned.timestamp, write.sentCutoff
				delete(abandoned, returned.key)
				report.countEvents("unacknowledged writes, applied", 1)
			}
		}
	}
	report.countEvents("unacknowledged writes, absent", len(abandoned))
}

func (checker checker) checkRows(read *readRecord) {
	checked, timestamp := promiseRule, read.pageTimestamps[0]
	if read.followsMove {
		checked = promiseSnapshots
	} else if read.replicaNode != 0 {
		checked = promiseReplicas
	}
	expected := checker.listRows(read)
	index := 0
	for index < min(len(expected), len(read.rows)) && expected[index] == read.rows[index] {
		index++
	}
	hasOneTimestamp := slices.Min(read.pageTimestamps) == slices.Max(read.pageTimestamps) && cmp.Or(read.requestedTimestamp, timestamp) == timestamp
	checker.checkPromise(checked, hasOneTimestamp && index == len(expected) && index == len(read.rows),
		"read of %q at %v (requested %d, node %d, time %v): from row %d, expected %v, actual %v", read.span, read.pageTimestamps,
		read.requestedTimestamp, read.replicaNode, read.endTime, index, expected[index:min(index+2, len(expected))], read.rows[index:min(index+2, len(read.rows))])
	checker.countEvents("rows compared", len(read.rows))
	if read.limit == 0 {
		for _, key := range checker.listKeys(read.span) {
			history := checker.histories[key]
			_, changeTimestamp := history.findRow(timestamp)
			history.observed = append(history.observed, point{uint64(read.endTime), changeTimestamp})
		}
	}
}

// checkFreshness requires that a latest read is not older than an earlier response about its keys. A session read may be.
func (checker checker) checkFreshness(read *readRecord) {
	var required uint64
	for _, key := range checker.listKeys(read.span) {
		history := checker.histories[key]
		required = max(required, history.getAcknowledgedBefore(read.startTime), history.observed.findBelow(uint64(read.startTime)))
	}
	if read.session != nil {
		if read.pageTimestamps[0] < required {
			checker.countEvents("session reads that a latest read would have exceeded", 1)
		}
		return
	}
	checker.checkPromise(promiseFreshness, read.pageTimestamps[0] >= required,
		"latest read of %q at time %v has timestamp %d, expected at least %d", read.span, read.startTime, read.pageTimestamps[0], required)
}

// checkWriteOrder also covers "sent after the delete was acknowledged", since cutoff < commit.
func (checker checker) checkWriteOrder(write *writeRecord) {
	var previous uint64
	for _, key := range checker.listWrittenKeys(write) {
		previous = max(previous, checker.histories[key].getAcknowledgedBefore(write.startTime))
	}
	checker.checkPromise(promiseWriteOrder, write.commit > previous,
		"write %d has commit timestamp %d, expected one above %d, which was acknowledged before it began", write.id, write.commit, previous)
}

func (checker checker) checkPurge(write *writeRecord) {
	var required uint64
	if write.hasDefaultCutoff {
		for _, key := range checker.listKeys(write.rangeDeletes...) {
			required = max(required, checker.histories[key].getAcknowledgedBefore(write.startTime))
		}
	}
	checker.checkPromise(promiseCutoff, required <= write.cutoff && write.cutoff < write.commit && cmp.Or(write.sentCutoff, write.cutoff) == write.cutoff,
		"purge %d has cutoff %d and commit timestamp %d; it sent cutoff %d, and %d was acknowledged before it began",
		write.id, write.cutoff, write.commit, write.sentCutoff, required)
	if write.outcome == outcomeAcknowledged {
		expected, actual := receipt{write.commit, write.cutoff}, checker.record.receipts[write.purgeID]
		checker.checkPromise(promiseReceipts, expected == actual, "receipt %q: expected %v, actual %v", write.purgeID, expected, actual)
	}
}

func (checker checker) checkRepetitions(write *writeRecord) {
	checked := promiseRetries
	if write.name != "" {
		checked = promiseNames
	}
	for _, repeated := range write.repeatedResults {
		checker.checkPromise(checked, repeated == write.writeResult, "repetition of write %d: expected %+v, actual %+v", write.id, write.writeResult, repeated)
	}
}

func (checker checker) checkPrecondition(write *writeRecord) {
	condition := write.precondition
	if condition == nil {
		return
	}
	history := cmp.Or(checker.histories[condition.key], &keyHistory{})
	if write.commit != 0 {
		visible, _ := history.findRow(write.commit - 1)
		checker.checkPromise(promisePreconditions, visible.timestamp == condition.timestamp,
			"write %d committed at %d and required %+v, but the key had timestamp %d", write.id, write.commit, *condition, visible.timestamp)
	} else if write.outcome == outcomePreconditionFailed {
		actual := write.actualTimestamp
		visible, _ := history.findRow(max(actual, history.getAcknowledgedBefore(write.startTime)))
		checker.checkPromise(promisePreconditions, actual != condition.timestamp && (actual == 0 || visible.timestamp == actual),
			"write %d required %+v and failed with timestamp %d; the key had %d", write.id, *condition, actual, visible.timestamp)
	}
}

// countRaces counts the puts that tie with a cutoff, and those that were sent while a purge with
// the default cutoff ran.
func (checker checker) countRaces() {
	puts := map[string][]*writeRecord{}
	for _, write := range checker.record.writes {
		for _, key := range write.puts {
			if write.commit != 0 {
				puts[key] = append(puts[key], write)
			}
		}
	}
	var tieCount, removedCount, survivorCount int
	for _, purge := range checker.record.writes {
		if purge.outcome != outcomeAcknowledged {
			continue
		}
		for _, key := range checker.listKeys(purge.rangeDeletes...) {
			for _, put := range puts[key] {
				if put.commit == purge.cutoff {
					tieCount++
				}
				switch isConcurrent := purge.hasDefaultCutoff && purge.startTime < put.startTime && put.startTime < purge.endTime; {
				case isConcurrent && put.commit <= purge.cutoff:
					removedCount++
				case isConcurrent:
					survivorCount++
				}
			}
		}
	}
	checker.countEvents("puts at a cutoff (ties)", tieCount)
	checker.countEvents("puts sent during a purge, removed", removedCount)
	checker.countEvents("puts sent during a purge, kept", survivorCount)
}
