package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func (shard *fixture) loadKeys(origin, commit hlc.Timestamp, keys ...string) {
	for _, key := range keys {
		shard.PutLoaded([]byte(key), []byte(makeValue(key, origin)), origin, commit)
	}
}

func (shard *fixture) purgeAll(cutoff, commit hlc.Timestamp) {
	shard.AddTombstones([]tombstone.Tombstone{makeTombstone("", "", cutoff, commit)})
}

func (shard *fixture) lookUpKey(key string, deletesAfter, readTimestamp hlc.Timestamp) KeyState {
	states, err := shard.peekView().LookUpKeys([][]byte{[]byte(key)}, deletesAfter, readTimestamp)
	require.NoError(shard.t, err)
	return states[0]
}

func (shard *fixture) hasLoadedVersion() bool {
	return shard.peekView().minLoadedOrigin != hlc.MaxTimestamp
}

// raiseWatermark publishes threshold, and runs the compaction that the erasure needs.
func (shard *fixture) raiseWatermark(threshold hlc.Timestamp) {
	shard.publishCheckpoint(threshold)
	if compaction := shard.PlanCompaction(PlanOptions{EraseThrough: threshold}); compaction != nil {
		require.NoError(shard.t, compaction.Run())
	}
	require.Equal(shard.t, threshold, shard.GetErasedThrough())
}

func TestCutoffComparesWithTheOrigin(t *testing.T) {
	shard := newFixture(t)
	shard.loadKeys(2, 5, "a")
	shard.loadKeys(3, 5, "b")
	shard.publishCheckpoint(0)
	shard.purgeAll(2, 6)
	shard.requireValues(5, "a@2", "b@3")
	shard.requireValues(6, "b@3")
	shard.raiseWatermark(6)
	require.False(t, shard.isOnDisk("a@2"))
	shard.requireStableValues(6, "b@3")
}

func TestReadComparesWithTheCommitAndReturnsTheOrigin(t *testing.T) {
	shard := newFixture(t)
	shard.loadKeys(1, 3, "a")
	shard.requireStableValues(2)
	rows, err := scanRows(shard.peekView(), keyspan.Span{}, 3, false, 0)
	require.NoError(t, err)
	require.Equal(t, []row{{"a", "a@1", 1}}, rows)
}

func TestEarlierTombstoneDoesNotHideALoadedVersion(t *testing.T) {
	shard := newFixture(t)
	shard.purgeAll(3, 4)
	shard.loadKeys(1, 5, "a")
	shard.loadKeys(2, 5, "b")
	shard.requireValues(5, "a@1", "b@2")
	shard.purgeAll(1, 6) // It does not raise the cutoff.
	shard.requireStableValues(6, "b@2")
}

func TestLoadedVersionKeepsThePointDeleteBelowIt(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(3, "a")
	shard.publishCheckpoint(0)
	shard.Delete([]byte("a"), 4, tombstone.RequestID{})
	shard.loadKeys(1, 5, "a")
	shard.purgeAll(2, 6)
	shard.publishCheckpoint(5)
	shard.compactTables(1)
	shard.requireValues(5, "a@1")
	shard.requireStableValues(6)
}

func TestLoadedVersionIsNotRewrittenAboveAnOlderVersion(t *testing.T) {
	shard := newFixture(t)
	shard.Delete([]byte("a"), 3, tombstone.RequestID{})
	shard.publishCheckpoint(0)
	shard.loadKeys(1, 4, "a")
	shard.publishCheckpoint(4)
	shard.compactTables(1)
	shard.requireValues(4, "a@1")
	shard.requireStableValues(4, "a@1")
	require.False(t, shard.hasLoadedVersion())
}

func TestLoadedVersionIsRewrittenOnlyAfterAnEarlierTombstoneIsDropped(t *testing.T) {
	shard := newFixture(t)
	// The index drops tombstones once enough whole batches are dropped.
	shard.deleteRange("x", "y", 1)
	shard.publishCheckpoint(0)
	// This batch stays in the manifest for its second tombstone.
	shard.purgeAll(2, 3)
	shard.loadKeys(1, 4, "a")
	shard.deleteRange("x", "y", 8)
	shard.publishCheckpoint(4)
	require.True(t, shard.hasLoadedVersion())
	shard.compactTables()
	require.False(t, shard.hasLoadedVersion())
	shard.requireStableValues(4, "a@1")
}

func TestCompactionRewritesEveryBlockOfLoadedVersions(t *testing.T) {
	shard := newFixture(t)
	shard.loadKeys(1, 4, makeNumberedKeys(5000)...)
	shard.publishCheckpoint(0)
	shard.compactTables()
	require.Positive(t, shard.engine.GetStats().CopiedBlockCount)
	shard.publishCheckpoint(4)
	shard.compactTables()
	require.False(t, shard.hasLoadedVersion())
}

func TestErasureFindsAHiddenLoadedVersionThatNoSampleShows(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(5000)
	shard.loadKeys(3, 5, keys...)
	shard.loadKeys(1, 5, keys[1]+"-overdue")
	shard.publishCheckpoint(0)
	shard.purgeAll(2, 6)
	shard.raiseWatermark(6)
	require.EqualValues(t, len(keys), shard.peekView().tables[0].file.EntryCount)
}

func TestEstimatesCompareWithTheOrigin(t *testing.T) {
	shard := newFixture(t)
	shard.purgeAll(3, 4)
	shard.loadKeys(1, 5, "a")
	shard.loadKeys(3, 5, "b")
	shard.publishCheckpoint(0)
	shard.loadKeys(2, 6, "c")
	require.EqualValues(t, 2*len("aa@1"), shard.estimateCoveredBytes(2, 100, keyspan.Span{}))
	require.False(t, shard.FreesSpace(0, 6, 0))
	shard.purgeAll(2, 7)
	require.True(t, shard.FreesSpace(6, 7, 0))
	rowCount, _, err := shard.peekView().EstimateUsage(keyspan.Span{})
	require.NoError(t, err)
	require.EqualValues(t, 1, rowCount)
}

func TestLookupFindsAShadowedPointDelete(t *testing.T) {
	shard := newFixture(t)
	shard.Delete([]byte("a"), 3, tombstone.RequestID{})
	shard.putKeys(4, "a")
	shard.purgeAll(4, 5)
	require.Equal(t, KeyState{RowOrigin: 4, DeleteTimestamp: 3}, shard.lookUpKey("a", 2, 4))
	require.Equal(t, KeyState{DeleteTimestamp: 3}, shard.lookUpKey("a", 2, 5))
	require.Equal(t, KeyState{}, shard.lookUpKey("a", 3, 5))
}

func TestLookupsOfSparseAndDenseKeys(t *testing.T) {
	shard, names := newFixture(t), makeNumberedKeys(40_000)
	for index, name := range names {
		if index%4 != 0 {
			shard.putKeys(hlc.Timestamp(index%4), name)
		}
		if index == 30_000 {
			shard.publishCheckpoint(0)
		}
	}
	shard.AddTombstones([]tombstone.Tombstone{makeTombstone(names[100], names[200], 1, 4)})
	for _, stride := range []int{1, 3, 49, 1001} {
		var keys [][]byte
		var expectedStates []KeyState
		var expectedChanges []bool
		for index := 0; index < len(names); index += stride {
			origin, isPurged := hlc.Timestamp(index%4), 100 <= index && index < 200
			expectedChanges = append(expectedChanges, origin == 3 || isPurged)
			if isPurged && origin == 1 {
				origin = 0
			}
			keys, expectedStates = append(keys, []byte(names[index])), append(expectedStates, KeyState{RowOrigin: origin})
		}
		states, err := shard.peekView().LookUpKeys(keys, 0, 4)
		require.NoError(t, err)
		require.Equal(t, expectedStates, states, "stride %d", stride)
		isChanged, err := shard.peekView().FindChangedKeys(keys, 2)
		require.NoError(t, err)
		require.Equal(t, expectedChanges, isChanged, "stride %d", stride)
	}
}

func TestDeleteThresholdKeepsOnlyPointDeletes(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(2, "deleted", "loaded")
	shard.publishCheckpoint(0)
	shard.SetDeleteThreshold(2)
	shard.Delete([]byte("deleted"), 3, tombstone.RequestID{})
	shard.Delete([]byte("loaded"), 3, tombstone.RequestID{})
	shard.publishCheckpoint(0)
	shard.loadKeys(1, 4, "loaded")
	shard.raiseWatermark(5)
	require.False(t, shard.isOnDisk("deleted@2") || shard.isOnDisk("loaded@2"))

	compactionCount := shard.engine.GetStats().CompactionCount
	shard.raiseWatermark(6)
	require.Equal(t, compactionCount, shard.engine.GetStats().CompactionCount)
	require.Nil(t, shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.1, MaxReclamationBytes: 1 << 20, IsDiskFull: true}))

	var err error
	shard.Tree, err = copySnapshot(shard.Tree, shard.engine, 1<<10)
	require.NoError(t, err)
	shard.restartEngine()
	shard.compactTables()
	require.Equal(t, KeyState{DeleteTimestamp: 3}, shard.lookUpKey("deleted", 2, 6))
	require.Equal(t, KeyState{RowOrigin: 1, DeleteTimestamp: 3}, shard.lookUpKey("loaded", 2, 6))

	shard.SetDeleteThreshold(hlc.MaxTimestamp)
	shard.raiseWatermark(7)
	require.False(t, shard.isOnDisk("deleted"))
	shard.requireValues(7, "loaded@1")
}
