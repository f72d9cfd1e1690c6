package lsm

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Checkpoint is a tree's state at one moment, not yet durable.
type Checkpoint struct {
	tree        *Tree
	metadata    []byte
	segments    []*MetadataSegment
	gcThreshold hlc.Timestamp
	// deleteThreshold is at most gcThreshold.
	deleteThreshold hlc.Timestamp
	// The checkpoint has no keys outside spanLimit.
	spanLimit keyspan.Span
	// buffers and added hold what the published checkpoint lacks.
	buffers     []*writeBuffer
	added       []tombstone.Tombstone
	tombstones  *tombstone.Index
	isPublished bool
	// adopted is nil except in AdoptStagedTable.
	adopted      *liveTable
	mayExtendRun bool
}

// BeginCheckpoint freezes the tree's state, without I/O, and retains metadata. No other checkpoint
// may be in flight; one whose Publish failed may be abandoned. highestTimestamp is the highest that
// the writer has applied: a threshold above it is lowered, because later writes may be below that.
func (tree *Tree) BeginCheckpoint(metadata []byte, gcThreshold, highestTimestamp hlc.Timestamp) *Checkpoint {
	checkpoint := &Checkpoint{tree: tree, metadata: metadata, segments: tree.metadataSegments, spanLimit: tree.spanLimit}
	tree.isFlushUrgent.Store(false)
	tree.thresholdLimit.Store(0)
	tree.tombstoneMutex.Lock()
	defer tree.tombstoneMutex.Unlock()
	checkpoint.added = slices.Clip(tree.unpublished)
	tree.updateView(func(next *View) {
		if !tree.active.isEmpty() {
			tree.active = &writeBuffer{}
			next.buffers = append(slices.Clip(next.buffers), tree.active)
		}
		checkpoint.buffers, checkpoint.tombstones = next.buffers[:len(next.buffers)-1], next.tombstones
		checkpoint.gcThreshold = max(next.gcThreshold, min(gcThreshold, highestTimestamp))
	})
	checkpoint.deleteThreshold = min(tree.deleteThreshold, checkpoint.gcThreshold)
	return checkpoint
}

// Publish writes the checkpoint and makes it the one that Open recovers. It may run concurrently
// with the writer, readers and a compaction, and may be called again after syscall.ENOSPC.
func (checkpoint *Checkpoint) Publish() (err error) {
	if checkpoint.isPublished {
		return nil
	}
	tree := checkpoint.tree
	defer func() {
		if err != nil { // Otherwise the next flush would wait for the removal of other trees' tables, which can take seconds.
			tree.engine.tryRemoveObsoleteFiles()
		}
	}()
	view := tree.peekView()
	if view == nil {
		return ErrClosed
	}
	builder, flushed, err := checkpoint.flushBuffers(view.version, checkpoint.spanLimit)
	defer builder.releaseTables()
	if err != nil {
		return err
	}
	if err := checkpoint.commitTables(flushed); err != nil {
		return err
	}
	*checkpoint = Checkpoint{isPublished: true}
	tree.engine.checkpointCount.Add(1)
	return nil
}

// ExpediteCheckpoint ends the pacing of the checkpoint in flight, for which something waits.
func (tree *Tree) ExpediteCheckpoint() { tree.isFlushUrgent.Store(true) }

func (tree *Tree) paceFlush(byteCount int) {
	if pace := tree.engine.options.PaceFlush; pace != nil && !tree.isFlushUrgent.Load() {
		pace(byteCount)
	}
}

// flushBuffers writes the checkpoint's entries in span. The caller releases the builder.
func (checkpoint *Checkpoint) flushBuffers(base *version, span keyspan.Span) (*tableBuilder, []liveTable, error) {
	engine := checkpoint.tree.engine
	builder := &tableBuilder{ // The unfinished table lowers the watermarks of its span.
		engine: engine, span: span.Intersect(base.span), gcThreshold: checkpoint.gcThreshold, erasedThrough: base.gcThreshold,
		pace: checkpoint.tree.paceFlush, isFlush: true, indexedSpans: checkpoint.tree.listIndexedSpans(),
	}
	for _, buffer := range checkpoint.buffers {
		builder.expectedBytes += buffer.rawBytes / 2
	}
	input := mergeInput{buffers: checkpoint.buffers, tombstones: checkpoint.tombstones, span: span, timestamp: checkpoint.gcThreshold}
	flushed, err := builder.buildTables(openGarbageFilter(input, checkpoint.deleteThreshold, base.tables), checkpoint.tree.isClosed.Load)
	for _, live := range flushed {
		engine.flushedBytes.Add(live.file.FileBytes)
	}
	return builder, flushed, err
}

func (checkpoint *Checkpoint) makeChange(kind manifestpb.ChangeKind, base *version, spec TreeSpec) *manifestpb.Change {
	minTimestamp := hlc.MaxTimestamp
	for _, buffer := range checkpoint.buffers {
		minTimestamp = min(minTimestamp, buffer.minTimestamp)
	}
	change := spec.makeChange(kind, checkpoint.gcThreshold, checkpoint.deleteThreshold)
	change.Checkpoint.MetadataSegments = checkpoint.segments
	change.Checkpoint.ShadowedFrom = lowerShadowedFrom(base.record, checkpoint.gcThreshold, minTimestamp, base.tables)
	return change
}

func (checkpoint *Checkpoint) commitTables(flushed []liveTable) error {
	tree := checkpoint.tree
	tree.commitMutex.Lock()
	defer tree.commitMutex.Unlock()
	view := tree.AcquireView()
	if view == nil {
		return ErrClosed
	}
	defer view.Release()
	checkpoint.limitThresholds()
	spec := TreeSpec{tree.shardID, tree.replicaID, view.span.Intersect(checkpoint.spanLimit), checkpoint.metadata}
	stageCheckpoint, isNarrowed := checkpoint.stageAdvance, !spec.Span.Equal(view.span)
	rewritesTombstones := isNarrowed || tree.NeedsTombstoneRewrite()
	if rewritesTombstones {
		stageCheckpoint = checkpoint.stageChild
	}
	staged := stageCheckpoint(view.version, spec, flushed)
	if err := tree.engine.commitVersions(staged); err != nil {
		return err
	}
	if rewritesTombstones { // This precedes installVersion, so it also serves a request that has arrived meanwhile.
		tree.needsTombstoneRewrite.Store(false)
	}
	if isNarrowed {
		tree.splitCount.Add(1)
	}
	isFiltered := staged.version.filterTombstones()

	tree.tombstoneMutex.Lock()
	defer tree.tombstoneMutex.Unlock()
	tree.unpublished = slices.Clone(tree.unpublished[len(checkpoint.added):])
	var replacement **tombstone.Index
	if isFiltered || isNarrowed {
		index := staged.version.published.Insert(tree.unpublished)
		replacement = &index
	}
	tree.installVersion(staged.version, len(checkpoint.buffers), replacement)
	return nil
}

func (checkpoint *Checkpoint) stageAdvance(base *version, spec TreeSpec, flushed []liveTable) stagedVersion {
	change := checkpoint.makeChange(manifestpb.ChangeKind_CHANGE_KIND_ADVANCE, base, spec)
	change.Checkpoint.TombstoneBatches = encodeTombstones(checkpoint.added)
	return base.engine.stageVersion(base.record, change, checkpoint.addAdoptedTable(slices.Concat(base.tables, flushed)), checkpoint.tombstones)
}

// filterTombstones removes the dropped tombstones from the index of a version that is not
// installed yet. It waits until a quarter are dropped, which bounds the cost per tombstone.
func (current *version) filterTombstones() bool {
	retainedCount := 0
	for _, batch := range current.record.TombstoneBatches {
		retainedCount += int(batch.Count)
	}
	if indexCount := current.published.GetCount(); indexCount == 0 || 4*retainedCount > 3*indexCount {
		return false
	}
	droppedThrough := hlc.Timestamp(current.record.TombstonesDroppedThrough)
	current.published = current.published.Filter(func(candidate tombstone.Tombstone) bool { return candidate.Commit > droppedThrough })
	return true
}
