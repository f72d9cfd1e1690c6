package lsm

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	bufferSampleCount = 128
	// A split key lies between these fractions of a tree's bytes.
	minSplitFraction, maxSplitFraction = 0.4, 0.6
)

// Split checkpoints the tree as specs[0] and creates trees for the other specs, in one durable
// commit. The specs partition the tree's span, and the trees share at most one table of each run. The result starts
// with the tree itself. No checkpoint may be in flight. After syscall.ENOSPC it may be called again.
func (tree *Tree) Split(specs []TreeSpec, gcThreshold, highestTimestamp hlc.Timestamp) ([]*Tree, error) {
	view := tree.peekView()
	for _, spec := range specs {
		if view != nil && !view.span.ContainsSpan(spec.Span) {
			return nil, fmt.Errorf("split shard %d: span %v is outside %v", tree.shardID, spec.Span, view.span)
		}
	}
	trees, err := tree.replaceSpans(specs, gcThreshold, highestTimestamp)
	if err == nil {
		tree.IndexDeletedSpans()
		tree.engine.visibilityBudget.EvictExcess()
	}
	return trees, err
}

func (tree *Tree) replaceSpans(specs []TreeSpec, gcThreshold, highestTimestamp hlc.Timestamp) ([]*Tree, error) {
	engine := tree.engine
	if len(specs) == 0 || specs[0].ShardID != tree.shardID {
		return nil, fmt.Errorf("split shard %d: the first of %d specs must name it", tree.shardID, len(specs))
	}
	if err := engine.checkShardsAreNew(specs[1:]); err != nil {
		return nil, err
	}
	checkpoint := tree.BeginCheckpoint(nil, gcThreshold, highestTimestamp)
	tree.ExpediteCheckpoint()
	tree.commitMutex.Lock()
	defer tree.commitMutex.Unlock()
	view := tree.AcquireView()
	if view == nil {
		return nil, ErrClosed
	}
	defer view.Release()

	flushed := make([][]liveTable, len(specs))
	for index, spec := range specs {
		builder, tables, err := checkpoint.flushBuffers(view.version, spec.Span)
		defer builder.releaseTables()
		if err != nil {
			return nil, err
		}
		flushed[index] = tables
	}
	staged := make([]stagedVersion, len(specs))
	for index, spec := range specs {
		staged[index] = checkpoint.stageChild(view.version, spec, flushed[index])
	}
	if err := engine.commitVersions(staged...); err != nil {
		return nil, err
	}

	tree.splitCount.Add(1)
	tree.tombstoneMutex.Lock()
	defer tree.tombstoneMutex.Unlock()
	tree.unpublished, tree.spanLimit = nil, keyspan.Span{}
	tree.installVersion(staged[0].version, len(checkpoint.buffers), &staged[0].version.published)
	trees := []*Tree{tree}
	for _, child := range staged[1:] {
		trees = append(trees, engine.addIndexedTree(child.version, child.version.inheritRegions(view.version, view.regions)))
	}
	return trees, nil
}

func (checkpoint *Checkpoint) stageChild(parent *version, spec TreeSpec, flushed []liveTable) stagedVersion {
	tables := slices.DeleteFunc(checkpoint.addAdoptedTable(slices.Concat(parent.tables, flushed)), func(live liveTable) bool {
		return !live.span.Overlaps(spec.Span)
	})
	index := checkpoint.tombstones.Clip(spec.Span)
	change := checkpoint.makeChange(manifestpb.ChangeKind_CHANGE_KIND_REPLACE, parent, spec)
	change.Checkpoint.TombstoneBatches = encodeTombstones(listTombstonesAbove(index, hlc.Timestamp(parent.record.TombstonesDroppedThrough)))
	return parent.engine.stageVersion(parent.record, change, tables, index)
}

// listTombstonesAbove returns the tombstones that committed above timestamp, without the bounds that merges have removed.
func listTombstonesAbove(index *tombstone.Index, timestamp hlc.Timestamp) []tombstone.Tombstone {
	var tombstones []tombstone.Tombstone
	for candidate := range index.All() {
		if candidate.Commit > timestamp {
			tombstones = append(tombstones, candidate)
		}
	}
	return tombstone.JoinFragments(tombstones)
}

// FindSplitKey returns the shortest key near the middle of the tree's bytes, strictly inside its
// span, or nil if there is none. It does no I/O.
func (tree *Tree) FindSplitKey() []byte {
	view := tree.peekView()
	if view == nil {
		return nil
	}
	type weightedKey struct {
		key    []byte
		weight float64
	}
	var samples []weightedKey
	totalWeight := 0.0
	addSample := func(key []byte, weight float64) {
		if view.span.ContainsKey(key) {
			samples, totalWeight = append(samples, weightedKey{key, weight}), totalWeight+weight
		}
	}
	for _, live := range view.tables {
		for _, sample := range live.file.Samples {
			if live.span.ContainsKey(sample.Key) {
				addSample(sample.Key, float64(live.file.RawBytes)/float64(len(live.file.Samples)))
			}
		}
	}
	for _, buffer := range view.buffers {
		buffer.sampleEntries(bufferSampleCount, func(entry *table.Entry, weight float64) bool {
			addSample(entry.Key, weight*float64(len(entry.Key)+len(entry.Value)))
			return true
		})
	}
	slices.SortFunc(samples, func(left, right weightedKey) int { return bytes.Compare(left.key, right.key) })

	// Among the gaps between samples, prefer those near the middle, then short separators.
	var best []byte
	var bestCost [3]float64
	weight := 0.0
	for index := 1; index < len(samples); index++ {
		weight += samples[index-1].weight
		lower, upper := samples[index-1].key, samples[index].key
		if bytes.Equal(lower, upper) {
			continue
		}
		separator, fraction := upper[:table.GetCommonPrefixLength(lower, upper)+1], weight/totalWeight
		cost := [3]float64{max(0, minSplitFraction-fraction, fraction-maxSplitFraction), float64(len(separator)), max(0.5-fraction, fraction-0.5)}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = separator, cost
		}
	}
	return bytes.Clone(best)
}
