package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// version is a put, or a point delete if writeID is zero.
type version struct{ timestamp, writeID uint64 }

// runningMaximum answers: what is the highest value among the points below a position?
type runningMaximum []point

type point struct{ position, value uint64 }

// finishPoints must be called after the last point is added.
func (points runningMaximum) finishPoints() {
	slices.SortFunc(points, func(left, right point) int { return cmp.Compare(left.position, right.position) })
	for index := 1; index < len(points); index++ {
		points[index].value = max(points[index].value, points[index-1].value)
	}
}

func (points runningMaximum) findBelow(position uint64) uint64 {
	if count := sort.Search(len(points), func(index int) bool { return points[index].position >= position }); count > 0 {
		return points[count-1].value
	}
	return 0
}

// keyHistory is everything that happened to one key.
type keyHistory struct {
	versions []version
	// cutoffs has the cutoff of each range delete over the key, at its commit timestamp.
	cutoffs runningMaximum
	// changes has the commit timestamp of each put, point delete and range delete of the key, at that timestamp.
	changes runningMaximum
	// acknowledged has the commit timestamp of each acknowledged write, at the time of its response.
	acknowledged runningMaximum
	// observed has the timestamp of the last change that each read saw, at the time of its response.
	observed runningMaximum
	// sent has the commit timestamp of each applied write, at the time when it began. Both are complemented, which reverses their order.
	sent runningMaximum
}

// findRow is the rule of docs/semantics.md. It returns zero for an absent key, and also the commit
// timestamp of the newest put or point delete.
func (history *keyHistory) findRow(readTimestamp uint64) (visible version, changeTimestamp uint64) {
	count := sort.Search(len(history.versions), func(index int) bool { return history.versions[index].timestamp > readTimestamp })
	if count == 0 {
		return version{}, 0
	}
	newest := history.versions[count-1]
	if newest.writeID == 0 || newest.timestamp <= history.cutoffs.findBelow(readTimestamp+1) {
		return version{}, newest.timestamp
	}
	return newest, newest.timestamp
}

func (history *keyHistory) getAcknowledgedBefore(startTime time.Duration) uint64 {
	return history.acknowledged.findBelow(uint64(startTime))
}

// getLowestCommitSentAfter returns the maximum uint64 if no applied write began after startTime.
func (history *keyHistory) getLowestCommitSentAfter(startTime time.Duration) uint64 {
	return ^history.sent.findBelow(^uint64(startTime))
}

// model holds the applied writes, key by key.
type model struct {
	keys      []string
	histories map[string]*keyHistory
}

// buildModel uses the writes that have a commit timestamp. Which of two writes of a key at one
// timestamp wins depends on whether they crossed shards, which a client cannot know. So a put wins
// if a read has returned it, and otherwise a point delete; every other read must then agree.
func buildModel(record *record) *model {
	built, writes := &model{histories: map[string]*keyHistory{}}, record.writes
	isReturned := map[row]bool{}
	for _, read := range record.reads {
		for _, returned := range read.rows {
			isReturned[returned] = true
		}
	}
	for _, write := range writes {
		for _, key := range slices.Concat(write.puts, write.deletes) {
			if built.histories[key] == nil {
				built.histories[key] = &keyHistory{}
			}
		}
	}
	built.keys = slices.Sorted(maps.Keys(built.histories))
	for _, write := range writes {
		if write.commit != 0 {
			built.addWrite(write)
		}
	}
	for key, history := range built.histories {
		getRank := func(tied version) int {
			switch {
			case isReturned[row{key, tied.writeID, tied.timestamp}]:
				return 2
			case tied.writeID == 0:
				return 1
			}
			return 0
		}
		slices.SortFunc(history.versions, func(left, right version) int {
			if left.timestamp != right.timestamp {
				return cmp.Compare(left.timestamp, right.timestamp)
			}
			return getRank(left) - getRank(right)
		})
		history.cutoffs.finishPoints()
		history.changes.finishPoints()
		history.acknowledged.finishPoints()
		history.sent.finishPoints()
	}
	return built
}

func (model *model) addWrite(write *writeRecord) {
	for _, key := range write.puts {
		model.histories[key].versions = append(model.histories[key].versions, version{write.commit, write.id})
	}
	for _, key := range write.deletes {
		model.histories[key].versions = append(model.histories[key].versions, version{timestamp: write.commit})
	}
	for _, key := range model.listKeys(write.rangeDeletes...) {
		model.histories[key].cutoffs = append(model.histories[key].cutoffs, point{write.commit, write.cutoff})
	}
	for _, key := range model.listWrittenKeys(write) {
		history := model.histories[key]
		history.changes = append(history.changes, point{write.commit, write.commit})
		history.sent = append(history.sent, point{^uint64(write.startTime), ^write.commit})
		if write.outcome == outcomeAcknowledged {
			history.acknowledged = append(history.acknowledged, point{uint64(write.endTime), write.commit})
		}
	}
}

// listKeys returns the keys in spans that any write named.
func (model *model) listKeys(spans ...span) []string { return selectKeys(model.keys, spans...) }

func selectKeys(sortedKeys []string, spans ...span) (keys []string) {
	for _, bounds := range spans {
		keys = append(keys, sortedKeys[sort.SearchStrings(sortedKeys, bounds.start):sort.SearchStrings(sortedKeys, bounds.end)]...)
	}
	return keys
}

func (model *model) listWrittenKeys(write *writeRecord) []string {
	return slices.Concat(write.puts, write.deletes, model.listKeys(write.rangeDeletes...))
}

// listRows returns the expected result of read.
func (model *model) listRows(read *readRecord) (rows []row) {
	for _, key := range model.listKeys(read.span) {
		if visible, _ := model.histories[key].findRow(read.pageTimestamps[0]); visible.writeID != 0 {
			rows = append(rows, row{key, visible.writeID, visible.timestamp})
		}
	}
	if read.isReverse {
		slices.Reverse(rows)
	}
	if read.limit > 0 {
		rows = rows[:min(len(rows), read.limit)]
	}
	return rows
}
