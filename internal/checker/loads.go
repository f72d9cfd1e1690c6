package checker

import (
	"fmt"
	"slices"
	"time"
)

// LoadResult is what the client was told about one row of a load.
type LoadResult uint8

// The results. An earlier attempt of the call can have stored the row, whatever its result.
const (
	LoadUnknown LoadResult = iota
	LoadStored
	LoadSuperseded
	LoadDeleted
	LoadPurged
	LoadSealed
)

// LoadRow is one row of a Load. It may repeat the value and timestamp of a put.
type LoadRow struct {
	Key   string
	Value ValueHash
	// Origin is the one that was sent. Zero, or one above the as-of time, stands for the as-of time.
	Origin uint64
	Result LoadResult
}

// Load is the call that loads one chunk, including its retries.
type Load struct {
	StartTime, EndTime                 time.Duration
	AsOf                               uint64
	FillsAbsentKeys, AllowsLostDeletes bool
	// UndoneCommits are the commit timestamps of the acknowledged purges that remove none of Rows.
	UndoneCommits []uint64
	// Timestamp, if not zero, is one at and above which reads reflect the chunk.
	Timestamp uint64
	Rows      []LoadRow
}

// loadModel checks each read that can have seen a load of its key. It does not model when a chunk commits, or what the
// filter omits: the read must return the highest origin among the puts and loaded rows that no deletion removes.
type loadModel struct {
	keys map[string]*loadedKey
	// reads wait until the checker knows the whole history.
	reads []keyRead
	// deletionsByCommit has the acknowledged writes that delete something.
	deletionsByCommit map[uint64][]*Write
}

// loadedKey is a key that occurs in a load.
type loadedKey struct {
	firstLoadTime time.Duration
	// candidates are the loaded rows, followed by the puts once the history is complete.
	candidates []*candidate
	// rowByTimestamp has the result of the first read at each timestamp.
	rowByTimestamp map[uint64]*Row
}

// keyRead is the result of a read for one key. row is nil if the key was absent.
type keyRead struct {
	*Read
	key string
	row *Row
}

// candidate is a put or a loaded row.
type candidate struct {
	value ValueHash
	// Deletions that commit above asOf apply to the row. For a put, both timestamps are its commit timestamp.
	origin, asOf uint64
	// Reads below minCommit cannot see the row. Those at or above maxCommit, and latest reads after knownTime, must.
	minCommit, maxCommit uint64
	sentTime, knownTime  time.Duration
	// load is nil for a put.
	load *Load
}

// String describes the candidate in a violation.
func (row *candidate) String() string {
	if row.load == nil {
		return fmt.Sprintf("(put %016x at %d)", row.value, row.origin)
	}
	return fmt.Sprintf("(load %016x with origin %d as of %d, committed in [%d, %d], undoing %v)",
		row.value, row.origin, row.asOf, row.minCommit, row.maxCommit, row.load.UndoneCommits)
}

func newLoadModel(history History) loadModel {
	model := loadModel{keys: map[string]*loadedKey{}, deletionsByCommit: map[uint64][]*Write{}}
	for index := range history.Loads {
		for _, row := range history.Loads[index].Rows {
			model.addRow(&history.Loads[index], row)
		}
	}
	for index := range history.Writes {
		write := &history.Writes[index]
		hasPointDelete := slices.ContainsFunc(write.Mutations, func(mutation Mutation) bool { return mutation.IsDelete })
		if write.Outcome == OutcomeAcknowledged && (hasPointDelete || len(write.RangeDeletes) > 0) {
			model.deletionsByCommit[write.Commit] = append(model.deletionsByCommit[write.Commit], write)
		}
	}
	return model
}

func (model *loadModel) addRow(load *Load, row LoadRow) {
	added := &candidate{
		value: row.Value, origin: row.Origin, asOf: load.AsOf, minCommit: load.AsOf + 1, maxCommit: infiniteTimestamp,
		sentTime: load.StartTime, knownTime: infiniteTime, load: load,
	}
	if row.Origin == 0 || row.Origin > load.AsOf {
		added.origin = load.AsOf
	}
	if row.Result == LoadStored || row.Result != LoadUnknown && row.Result != LoadSealed && !load.FillsAbsentKeys {
		added.knownTime = load.EndTime
		if load.Timestamp != 0 {
			added.maxCommit = load.Timestamp
		}
	}
	key := model.keys[row.Key]
	if key == nil {
		key = &loadedKey{firstLoadTime: infiniteTime, rowByTimestamp: map[uint64]*Row{}}
		model.keys[row.Key] = key
	}
	key.firstLoadTime, key.candidates = min(key.firstLoadTime, load.StartTime), append(key.candidates, added)
}

// deferRead reports whether the read can have seen a load of key, in which case checkLoadedKeys checks it.
func (model *loadModel) deferRead(read *Read, key string, row *Row) bool {
	loaded := model.keys[key]
	if loaded == nil {
		return false
	}
	for _, later := range loaded.candidates {
		if read.EndTime < later.sentTime { // No served read changes.
			later.minCommit = max(later.minCommit, read.Timestamp+1)
		}
	}
	if read.EndTime < loaded.firstLoadTime {
		return false
	}
	model.reads = append(model.reads, keyRead{read, key, row})
	return true
}

// hasOrigin reports whether a load that began by endTime has a row of key with origin.
func (model *loadModel) hasOrigin(key string, origin uint64, endTime time.Duration) bool {
	loaded := model.keys[key]
	return loaded != nil && slices.ContainsFunc(loaded.candidates, func(row *candidate) bool {
		return row.load != nil && row.origin == origin && row.sentTime <= endTime
	})
}

// convertLoadsToPuts returns a put for each stored or sealed row of loads, which seals must treat alike.
func convertLoadsToPuts(loads []Load) (puts []Write) {
	for _, load := range loads {
		for _, row := range load.Rows {
			put := Write{StartTime: load.StartTime, EndTime: load.EndTime, Mutations: []Mutation{{Key: row.Key, Value: row.Value}}}
			put.Outcome, put.IsRefusedBySeal = OutcomeNotApplied, row.Result == LoadSealed
			if row.Result == LoadStored {
				put.Outcome, put.Commit = OutcomeAcknowledged, load.AsOf+1
			}
			puts = append(puts, put)
		}
	}
	return puts
}
