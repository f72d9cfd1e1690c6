package lsm

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestRandomOperationsWithLoadsMatchReferenceMap(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		model := newModel(t, seed)
		model.loads = &modelLoads{}
		for range 400 {
			name, err := model.runOperation()
			require.NoError(t, err, name)
		}
		model.finishRun()
	})
}

// modelJob keeps the point deletes above asOf, until the GC threshold has passed endThreshold.
type modelJob struct{ asOf, endThreshold hlc.Timestamp }

// modelLoads is the state of a model's loads. Its methods accept nil.
type modelLoads struct {
	lastCommit hlc.Timestamp
	// Only the last job may be open. Its endThreshold then is hlc.MaxTimestamp.
	jobs []modelJob
}

func (loads *modelLoads) getLastCommit() hlc.Timestamp {
	if loads == nil {
		return 0
	}
	return loads.lastCommit
}

func (loads *modelLoads) getOpenJob() *modelJob {
	if loads == nil || len(loads.jobs) == 0 || loads.jobs[len(loads.jobs)-1].endThreshold != hlc.MaxTimestamp {
		return nil
	}
	return &loads.jobs[len(loads.jobs)-1]
}

func (loads *modelLoads) getDeleteThreshold() hlc.Timestamp {
	if job := loads.getOpenJob(); job != nil {
		return job.asOf
	}
	return hlc.MaxTimestamp
}

func (model *model) stepLoads(shard *modelShard) {
	switch draw := model.random.IntN(100); {
	case draw < 15:
		model.loadRows()
	case draw < 25:
		model.checkKeyLookups(shard)
	case draw < 35:
		model.checkChanges(shard)
	case draw < 37 && model.loads.getOpenJob() != nil:
		model.loads.getOpenJob().endThreshold = model.gcThreshold
	case draw < 36:
		model.loads.jobs = append(model.loads.jobs, modelJob{model.drawTimestamp(model.gcThreshold), hlc.MaxTimestamp})
	}
}

func (model *model) finishLoads() {
	if job := model.loads.getOpenJob(); job != nil {
		job.endThreshold = model.gcThreshold
	}
	model.clock++
	for _, shard := range model.shards {
		shard.tree.SetDeleteThreshold(hlc.MaxTimestamp)
	}
}

// drawSortedKeys returns distinct keys, of which about half have a version.
func (model *model) drawSortedKeys(maxCount int) (keys [][]byte) {
	written := slices.Sorted(maps.Keys(model.reference.versions))
	for range 1 + model.random.IntN(maxCount) {
		key := model.drawKey()
		if len(written) > 0 && model.random.IntN(2) == 0 {
			key = []byte(written[model.random.IntN(len(written))])
		}
		keys = append(keys, key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// loadRows ignores earlier deletions, as a load that undoes them does.
func (model *model) loadRows() {
	model.clock++
	model.loads.lastCommit = model.clock
	var entry logEntry
	for _, key := range model.drawSortedKeys(model.maxBatchSize) {
		origin := model.clock - hlc.Timestamp(model.random.IntN(int(model.clock))>>model.random.IntN(4))
		if live := model.reference.getVisibleVersion(string(key), model.clock); live == nil || live.GetOrigin() < origin {
			version := table.Entry{Key: key, Value: model.drawValue(), Timestamp: model.clock, LoadedOrigin: origin}
			entry.versions = append(entry.versions, version)
			model.reference.versions[string(key)] = append(model.reference.versions[string(key)], version)
		}
	}
	model.log = append(model.log, entry)
	for _, shard := range model.shards {
		shard.applyEntries([]logEntry{entry})
	}
}

func (model *model) checkKeyLookups(shard *modelShard) {
	view := shard.tree.AcquireView()
	defer view.Release()
	keys := slices.DeleteFunc(model.drawSortedKeys(40), func(key []byte) bool { return !shard.span.ContainsKey(key) })
	timestamp := model.drawTimestamp(model.gcThreshold)
	deletesAfter := min(model.gcThreshold, model.loads.getDeleteThreshold()) + hlc.Timestamp(model.random.IntN(3))
	states, err := view.LookUpKeys(keys, deletesAfter, timestamp)
	require.NoError(model.t, err)
	isChanged, err := view.FindChangedKeys(keys, timestamp)
	require.NoError(model.t, err)
	for index, key := range keys {
		var expectedOrigin hlc.Timestamp
		if live := model.reference.getVisibleVersion(string(key), timestamp); live != nil {
			expectedOrigin = live.GetOrigin()
		}
		require.Equal(model.t, expectedOrigin, states[index].RowOrigin, "row of %q at %d", key, timestamp)
		versions, actualDelete := model.reference.versions[string(key)], states[index].DeleteTimestamp
		isKnownDelete := actualDelete == 0
		for _, version := range versions {
			if version.IsDelete && deletesAfter < version.Timestamp && version.Timestamp <= timestamp {
				isKnownDelete = isKnownDelete || version.Timestamp == actualDelete
				require.True(model.t, actualDelete >= version.Timestamp || model.isDeleteGarbage(&version), "%q at %d is lost", key, version.Timestamp)
			}
		}
		require.True(model.t, isKnownDelete, "%q has no point delete at %d", key, actualDelete)
		hasVersion := slices.ContainsFunc(versions, func(version table.Entry) bool { return version.Timestamp > timestamp })
		hasTombstone := slices.ContainsFunc(model.reference.tombstones, func(deletion tombstone.Tombstone) bool {
			return deletion.Commit > timestamp && deletion.Span.ContainsKey(key)
		})
		require.Equal(model.t, hasVersion || hasTombstone, isChanged[index], "change of %q after %d", key, timestamp)
	}
}

// isDeleteGarbage reports whether a point delete is hidden at the GC threshold, or is shadowed by a version that was not loaded.
func (model *model) isDeleteGarbage(deletion *table.Entry) bool {
	return model.reference.isHidden(deletion, model.gcThreshold) ||
		slices.ContainsFunc(model.reference.versions[string(deletion.Key)], func(version table.Entry) bool {
			return !version.IsLoaded() && version.Timestamp <= model.gcThreshold && version.CompareVersions(deletion) < 0
		})
}

// checkChanges updates the rows of an earlier read with ScanChanges, as the page cache does.
func (model *model) checkChanges(shard *modelShard) {
	view := shard.tree.AcquireView()
	defer view.Release()
	timestamp := model.drawTimestamp(max(model.gcThreshold, model.clock-10))
	earlier := EarlierRead{Span: model.drawSpan().Intersect(shard.span), Timestamp: timestamp, OldestRowTimestamp: timestamp}
	expected, actual := map[string]row{}, map[string]row{}
	for _, cached := range model.reference.scanRows(earlier.Span, timestamp) {
		actual[cached.Key], earlier.OldestRowTimestamp = cached, min(earlier.OldestRowTimestamp, cached.Timestamp)
	}
	isComplete, err := view.ScanChanges(earlier, model.clock, model.random.IntN(2) == 0, func(key, value []byte, origin hlc.Timestamp) bool {
		actual[string(key)] = row{string(key), string(value), origin}
		if value == nil {
			delete(actual, string(key))
		}
		return true
	})
	require.NoError(model.t, err)
	for _, current := range model.reference.scanRows(earlier.Span, model.clock) {
		expected[current.Key] = current
	}
	if isComplete && !maps.Equal(expected, actual) {
		require.Equal(model.t, expected, actual, "changes of %v after %d", earlier.Span, timestamp)
	}
}

// isKeptByLoad reports whether stored is a point delete that a job kept when the GC threshold reached watermark, or the
// rewritten form of a loaded version that is not garbage at watermark.
func (model *model) isKeptByLoad(stored *table.Entry, watermark hlc.Timestamp) bool {
	if model.loads == nil {
		return false
	}
	if stored.IsDelete {
		return slices.ContainsFunc(model.loads.jobs, func(job modelJob) bool {
			return job.asOf < stored.Timestamp && watermark <= job.endThreshold
		})
	}
	visible := model.reference.getVisibleVersion(string(stored.Key), watermark)
	return !stored.IsLoaded() && slices.ContainsFunc(model.reference.versions[string(stored.Key)], func(version table.Entry) bool {
		return version.LoadedOrigin == stored.Timestamp && bytes.Equal(version.Value, stored.Value) &&
			(version.Timestamp > watermark || visible != nil && visible.Timestamp == version.Timestamp)
	})
}
