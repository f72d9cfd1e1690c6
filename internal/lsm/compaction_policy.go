package lsm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	// At the default deadline, a row takes one merge of defaultFanIn runs before its first erasure.
	defaultFanIn = 12
	// minFanIn is the number of runs that one merge takes however large their values are.
	minFanIn = 4
	// maxMergeEntryBytes bounds a merge of tables with large values, which holds one entry of each in memory.
	maxMergeEntryBytes = 32 << 20
	// Tables are rewritten for space once this fraction of their bytes is garbage.
	maxGarbageFraction, maxToleratedGarbageFraction = 0.3, 0.5

	// A table lives for about as long as its entries took to arrive. From this duration on, its size
	// matters more than the CPU time to compress it.
	longLivedDuration = 30 * time.Minute

	// An erasure compaction precedes the merging of a tree with up to this many runs.
	erasurePriority  = 4 * defaultFanIn
	fullDiskPriority = math.MaxFloat64
)

// PlanOptions guides PlanCompaction.
type PlanOptions struct {
	// EraseThrough is the value that Tree.GetErasedThrough should reach.
	EraseThrough hlc.Timestamp
	// ReadThreshold is a timestamp below which nothing reads the tree, even after a restart, although late writes keep the GC
	// threshold lower. An erasure then removes the versions that are hidden or shadowed at it, but keeps every tombstone and
	// point delete that may hide a late write. GetErasedThrough does not count that. The next GC threshold must be at least ReadThreshold.
	ReadThreshold hlc.Timestamp
	// ToleratesGarbage trades space for less rewriting.
	ToleratesGarbage bool
	// IsErasureImminent omits rewrites that the erasure would repeat: it doubles FanIn, and MinReclaimedFraction needs IsDiskFull.
	IsErasureImminent bool
	// MinReclaimedFraction, unless it is zero, is the fraction of garbage at which single tables are rewritten,
	// if that writes at most MaxReclamationBytes.
	MinReclaimedFraction float64
	MaxReclamationBytes  int64
	// DividesTables permits the rewrite of a table only because it exceeds the limit on tables.
	DividesTables bool
	// HasSpaceLimit applies MaxReclamationBytes to all plans except erasures.
	HasSpaceLimit bool
	// IsDiskFull puts the rewrites of single tables first. Otherwise they come last.
	IsDiskFull bool
	// FanIn is the number of young runs of one size that are merged into one, or zero for the default.
	// A higher one writes less, and leaves more runs. Only tests and benchmarks set it: see journal/time-windows.md.
	FanIn int
	// MaxRunCount replaces defaultMaxRunCount unless it is zero. Only benchmarks set it.
	MaxRunCount int
}

// PlanCompaction returns nil if no compaction is needed or one is running. It does no I/O.
func (tree *Tree) PlanCompaction(options PlanOptions) *Compaction {
	splitCount := tree.splitCount.Load()
	view := tree.peekView()
	if view == nil || len(view.tables) == 0 || tree.isCompacting.Load() || view.hasClones() {
		return nil
	}
	compaction := view.selectCompaction(options)
	if compaction != nil {
		compaction.tree, compaction.splitCount, compaction.options, compaction.InputBytes = tree, splitCount, options, sumSpanBytes(compaction.inputs)
	}
	return compaction
}

func (view *View) selectCompaction(options PlanOptions) *Compaction {
	if options.IsDiskFull {
		if reclamation := view.selectReclamation(options); reclamation != nil {
			reclamation.Priority = fullDiskPriority
			return reclamation
		}
	}
	if compaction := view.selectErasure(options); compaction != nil {
		compaction.Priority = erasurePriority
		return compaction
	}
	if compaction := view.selectGarbageRewrite(options); compaction != nil {
		return compaction
	}
	if compaction := view.selectMerge(options); compaction != nil || options.IsErasureImminent || options.IsDiskFull {
		return compaction
	}
	if compaction := view.selectReclamation(options); compaction != nil {
		return compaction
	}
	return view.selectDivision(options)
}

// selectErasure returns the work that options.EraseThrough needs. An erasure at options.ReadThreshold follows that at the GC threshold.
func (view *View) selectErasure(options PlanOptions) *Compaction {
	if oldTables := view.listOldTables(); view.getErasedThrough() < min(options.EraseThrough, view.gcThreshold) && len(oldTables) > 0 {
		return &Compaction{kind: erasesGarbage, inputs: oldTables, IsErasure: true}
	}
	if max(view.gcThreshold, view.mergedThreshold) < min(options.EraseThrough, options.ReadThreshold) {
		if inputs := filterTables(view.tables, func(live liveTable) bool { return live.file.MinTimestamp <= options.ReadThreshold }); len(inputs) > 0 {
			return &Compaction{kind: rewritesRuns, inputs: inputs, readThreshold: options.ReadThreshold}
		}
	}
	// A tree whose threshold has stopped must not keep the rows of others in a table that a split has shared.
	isShared := func(live liveTable) bool { return !view.span.ContainsSpan(live.file.Span) }
	if index := slices.IndexFunc(view.tables, isShared); index >= 0 && view.gcThreshold < options.EraseThrough {
		return &Compaction{kind: rewritesTable, inputs: view.tables[index : index+1]}
	}
	return nil
}

// selectGarbageRewrite returns a rewrite of the table with the largest part of garbage, if the tree has too much of it.
func (current *version) selectGarbageRewrite(options PlanOptions) *Compaction {
	oldTables, maxFraction := current.listOldTables(), maxGarbageFraction
	if options.ToleratesGarbage {
		maxFraction = maxToleratedGarbageFraction
	}
	fraction := float64(sumFileBytes(oldTables)-sumLiveBytes(oldTables)) / float64(sumFileBytes(current.tables))
	if fraction < maxFraction || options.IsDiskFull {
		return nil
	}
	getFraction := func(live liveTable) float64 { return float64(live.garbageBytes) / float64(live.file.FileBytes) }
	inputs := []liveTable{slices.MaxFunc(oldTables, func(left, right liveTable) int { return cmp.Compare(getFraction(left), getFraction(right)) })}
	if !current.mayMergeFit(inputs, options) {
		return nil
	}
	return &Compaction{kind: rewritesTable, inputs: inputs, Priority: defaultFanIn * fraction / maxGarbageFraction}
}

// selectMerge returns a compaction that reduces the number of runs, or that converts a table of format version 1.
func (current *version) selectMerge(options PlanOptions) *Compaction {
	runs := slices.Collect(listRuns(current.tables))
	candidates := append(current.listMergeableTiers(runs, options), findInterruptedMerge(runs, options), selectExcessRuns(runs, options))
	for _, candidate := range candidates {
		if inputs := slices.Concat(limitMergeInputs(candidate)...); len(inputs) > 0 && current.mayMergeFit(inputs, options) {
			return &Compaction{kind: mergesRuns, inputs: inputs, Priority: float64(len(runs))}
		}
	}
	index := slices.IndexFunc(current.tables, liveTable.lacksID)
	if index >= 0 && !options.IsDiskFull && current.mayMergeFit(current.tables[index:index+1], options) {
		return &Compaction{kind: rewritesTable, inputs: current.tables[index : index+1], Priority: float64(len(runs))}
	}
	return nil
}

// findInterruptedMerge returns the runs from the first to the last that has a partly merged table. Such a table
// wastes space. The merge keeps the tables that it has written, because they overlap no other.
func findInterruptedMerge(runs [][]liveTable, options PlanOptions) [][]liveTable {
	first, last := len(runs), -1
	for index, run := range runs {
		if slices.ContainsFunc(run, func(live liveTable) bool { return live.isPartlyMerged() }) {
			first, last = min(first, index), index
		}
	}
	if last < 0 || options.IsDiskFull {
		return nil
	}
	return runs[first : last+1]
}

// listTiers returns the suffixes of runs whose first run the others outweigh fanIn-1 times, the longest first.
func listTiers(runs [][]liveTable, fanIn int) (tiers [][][]liveTable) {
	var newerBytes int64
	for index, run := range slices.Backward(runs) {
		runBytes := sumSpanBytes(run)
		if len(runs)-index >= fanIn && int64(fanIn-1)*runBytes <= newerBytes+newerBytes/4 {
			tiers = append(tiers, runs[index:])
		}
		newerBytes += runBytes
	}
	slices.Reverse(tiers)
	return tiers
}

// mayMergeFit is mayOutputFit for the space that a tableMerge of inputs needs, if options.HasSpaceLimit.
func (current *version) mayMergeFit(inputs []liveTable, options PlanOptions) bool {
	if !options.HasSpaceLimit {
		return true
	}
	liveBytes := sumLiveBytes(inputs)
	peakBytes := min(current.engine.getMaxTableBytes(), liveBytes)
	for run := range listRuns(inputs) {
		peakBytes += slices.MaxFunc(run, func(left, right liveTable) int { return cmp.Compare(left.spanBytes, right.spanBytes) }).spanBytes
	}
	return current.mayOutputFit(inputs, min(peakBytes, liveBytes), options)
}

// limitMergeInputs returns as many adjacent runs as maxMergeEntryBytes permits, and at least minFanIn. Of
// the choices, it takes that with the fewest bytes.
func limitMergeInputs(runs [][]liveTable) (selected [][]liveTable) {
	var entryBytes uint64
	for _, live := range slices.Concat(runs...) {
		entryBytes = max(entryBytes, live.file.RawBytes/max(live.file.EntryCount, 1))
	}
	count := max(int(maxMergeEntryBytes/max(entryBytes, 1)), minFanIn)
	if count >= len(runs) {
		return runs
	}
	lowestBytes := int64(math.MaxInt64)
	for start := range len(runs) - count + 1 {
		if totalBytes := sumSpanBytes(slices.Concat(runs[start : start+count]...)); totalBytes < lowestBytes {
			selected, lowestBytes = runs[start:start+count], totalBytes
		}
	}
	return selected
}
