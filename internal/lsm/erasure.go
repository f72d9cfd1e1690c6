package lsm

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// erasure removes all garbage at the GC threshold of base, one table or one group of runs at a time, from the oldest to
// the newest. A point delete therefore stays until the versions that it shadows are gone. See journal/bounded-tables.md.
type erasure struct {
	compaction *Compaction
	// base is not pinned.
	base *version
	// pending holds the tables that may have garbage, and rewritten their replacements so far. No other table has garbage at
	// the threshold, or a version that shadows one there.
	pending, rewritten []liveTable
	// deleteHolders is the part of rewritten that has kept point deletes, because a pending table had an earlier timestamp.
	deleteHolders []liveTable
}

// eraseGarbage raises the watermark to the GC threshold of base, which it releases.
func (compaction *Compaction) eraseGarbage(base *version) error {
	search := garbageSearch{base: base, isCancelled: compaction.isCancelled, pacer: readPacer{pace: base.engine.options.PaceCompaction}}
	dirty, clean, err := search.findGarbage()
	if base.releaseVersion(); err != nil {
		return err
	}
	job := erasure{compaction: compaction, base: base, pending: dirty}
	group := base.selectMergedRuns(dirty, compaction.options)
	for len(job.pending) > 0 && err == nil {
		if next := job.pending[0]; len(group) > 0 && next.runID >= group[0].runID {
			isClean := func(live liveTable) bool { return !containsFile(dirty, live.file) }
			err, group = job.runMerge(compaction.newRunMerge(base, group, isClean)), nil
		} else {
			merge := compaction.newTableRewrite(base, next)
			// A table from before EnableBoundedTables may not fit twice. Steps that free nothing would then keep the space.
			if merge.revises = base.isWorthRevising(next); !base.mayMergeFit(merge.inputs, compaction.options) {
				merge.shrinkingBytes = base.getShrinkingBytes(next, compaction.options)
				merge.commitsOnce, merge.unfreedBytes = merge.shrinkingBytes == 0, merge.shrinkingBytes
				merge.revises = merge.commitsOnce && base.canRevise(next)
			}
			err = job.runMerge(merge)
		}
	}
	for len(job.deleteHolders) > 0 && err == nil {
		merge := compaction.newTableRewrite(base, job.deleteHolders[0])
		merge.deleteHolders, job.deleteHolders = job.deleteHolders[1:], job.deleteHolders[1:]
		err = merge.runSteps()
	}
	if err != nil {
		return err
	}
	return job.commitWatermark(clean)
}

// runMerge moves the inputs of merge from pending to rewritten.
func (job *erasure) runMerge(merge *tableMerge) error {
	_, job.pending = partitionTables(job.pending, merge.inputs)
	merge.others, merge.deleteHolders = job.pending, job.deleteHolders
	candidates := slices.Concat(job.pending, job.rewritten)
	sortTables(candidates)
	merge.witnesses = job.base.selectWitnesses(candidates, merge.inputs)
	if err := merge.runSteps(); err != nil {
		return err
	}
	for _, live := range merge.outputs {
		if job.rewritten = append(job.rewritten, live); live.file.GetGarbageTimestamp(job.base.deleteThreshold) <= job.base.gcThreshold {
			job.deleteHolders = append(job.deleteHolders, live)
		}
	}
	sortTables(job.deleteHolders)
	return nil
}

// commitWatermark also records that the tombstones hide nothing in clean.
func (job *erasure) commitWatermark(clean []liveTable) error {
	threshold := job.base.gcThreshold
	return job.compaction.commitTables(func(current *version, update *manifestpb.Checkpoint) []liveTable {
		checked, tables := partitionTables(current.tables, clean)
		for _, live := range checked {
			live.gcThreshold = max(live.gcThreshold, threshold)
			tables = append(tables, live)
		}
		sortTables(tables)
		update.ErasedThrough, update.ShadowedFrom = uint64(threshold), current.raiseShadowedFrom(update.ShadowedFrom, threshold)
		return tables
	})
}

// selectMergedRuns returns the runs that an erasure merges, because it would rewrite most of each anyway. The others keep their tables.
func (current *version) selectMergedRuns(dirty []liveTable, options PlanOptions) []liveTable {
	rewrittenBytes := map[uint64]int64{}
	for _, live := range dirty {
		if !current.isWorthRevising(live) {
			rewrittenBytes[live.runID] += live.file.FileBytes
		}
	}
	compareSizes := func(left, right []liveTable) int { return cmp.Compare(sumFileBytes(left), sumFileBytes(right)) }
	var group []liveTable
	var smallBytes int64
	treeBytes, dirtyBytes := sumFileBytes(current.tables), sumFileBytes(dirty)
	// The windows of a small tree have few rows per channel, so their revisions would write most blocks after much garbage.
	mergesAll := treeBytes <= smallTreeTableCount*current.engine.options.MaxTableBytes &&
		float64(dirtyBytes-sumLiveBytes(dirty)) >= maxRevisedGarbageFraction*float64(treeBytes)
	for _, run := range slices.SortedStableFunc(listRuns(selectWholeRuns(current.tables, dirty)), compareSizes) {
		runBytes := sumFileBytes(run)
		smallBytes += runBytes
		isSmall := smallBytes <= treeBytes/mergedShareDivisor || runBytes < current.engine.options.MinRevisedBytes
		// Merging the rest of a mostly expired run costs less than reading its witnesses.
		isExpired := sumLiveBytes(run) < min(runBytes/2, treeBytes/expiredShareDivisor)
		if mergesAll || isSmall || isExpired || 2*rewrittenBytes[run[0].runID] > runBytes && !current.isWindow(run) {
			group = append(group, run...)
		}
	}
	if sortTables(group); len(group) == 0 || !current.mayMergeFit(group, options) {
		return nil
	}
	return group
}
