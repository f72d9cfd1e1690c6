package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/visibility"
)

// requireIndexWithinSpan requires that the index has no key outside the tree's span, in groups that are visible through lastTimestamp.
func (shard *fixture) requireIndexWithinSpan(lastTimestamp hlc.Timestamp) {
	view := shard.peekView()
	for _, region := range view.regions {
		require.True(shard.t, view.span.ContainsSpan(region.Span))
		for timestamp := region.ValidFrom; timestamp <= min(region.ValidThrough, lastTimestamp); timestamp++ {
			var group visibility.Group
			for groups := region.NewIterator(keyspan.Span{}, timestamp, false); groups.NextGroup(&group); {
				if !region.Span.ContainsKey(group.FirstKey) || !region.Span.ContainsKey(group.LastKey) {
					require.Failf(shard.t, "group outside its region", "%q to %q in %v", group.FirstKey, group.LastKey, region.Span)
				}
			}
		}
	}
}

// mergeRight copies right, which follows the shard, and removes it. It calls afterChunk during the copy.
func (shard *fixture) mergeRight(right *fixture, gcThreshold, highestTimestamp hlc.Timestamp, afterChunk func()) {
	require.NoError(shard.t, shard.ExtendSpan(TreeSpec{ShardID: 1, ReplicaID: 1}, gcThreshold, highestTimestamp))
	position := CopyPosition{GCThreshold: gcThreshold, DeleteThreshold: gcThreshold, Through: highestTimestamp}
	for isComplete := false; !isComplete; afterChunk() {
		chunk, isLast, err := right.peekView().ReadCopy(&position, 32<<10)
		require.NoError(shard.t, err)
		require.NoError(shard.t, shard.AddCopy(chunk))
		isComplete = isLast
	}
	require.NoError(shard.t, shard.engine.DiscardShard(right.shardID))
}

// changeShards splits the only shard. Of two, it selects one, or merges them. A pass may be in progress.
func (model *indexedModel) changeShards() {
	left := model.shards[0]
	switch {
	case model.random.IntN(3) != 0:
		model.fixture = model.shards[model.random.IntN(len(model.shards))]
		return
	case model.pass != nil && len(model.reference.tombstones) >= model.indexer.getThreshold(eagerDivisor):
		return // The pass of the split would overlap this one, which does not hold passMutex.
	case len(model.shards) == 1:
		key := string(makeSkippedKey(model.random.IntN(model.keyCount))) + []string{"", "x"}[model.random.IntN(2)]
		model.shards = append(model.shards, left.splitAt(key, model.gcThreshold))
	default:
		model.fixture = left
		left.mergeRight(model.shards[1], model.gcThreshold, model.clock, model.stepPassIfSmall)
		model.shards = model.shards[:1]
	}
	for _, model.fixture = range model.shards {
		model.requireIndexWithinSpan(model.clock)
		for range 4 {
			model.checkScan()
		}
	}
}

// stepPassIfSmall leaves no pass in progress if the end of a merge would overlap it.
func (model *indexedModel) stepPassIfSmall() {
	for model.stepPass(); model.pass != nil && len(model.reference.tombstones) >= model.indexer.getThreshold(eagerDivisor); {
		model.stepPass()
	}
}

// undoLastPurge loads the rows that were visible before the last tombstone, at their origins.
func (model *indexedModel) undoLastPurge() {
	if len(model.reference.tombstones) == 0 {
		return
	}
	undone := model.reference.tombstones[len(model.reference.tombstones)-1]
	model.clock++
	model.lastLoad = model.clock
	for _, restored := range model.reference.scanRows(undone.Span, undone.Commit-1) {
		if model.reference.getVisibleVersion(restored.Key, model.clock) == nil {
			model.applyVersion(table.Entry{Key: []byte(restored.Key), Value: []byte(restored.Value), Timestamp: model.clock, LoadedOrigin: restored.Timestamp})
		}
	}
}

func TestIndexedScansMatchReferenceMapAcrossSplitsMergesAndUndos(t *testing.T) {
	runIndexedModel(t, func(model *indexedModel) []func() { return []func(){model.changeShards, model.undoLastPurge} })
}
