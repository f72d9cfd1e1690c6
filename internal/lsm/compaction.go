package lsm

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	defaultFanIn = 4
	// maxMergeEntryBytes bounds a merge of tables with large values, which holds one entry of each in memory.
	maxMergeEntryBytes = 32 << 20
	// Tables are rewritten for space once this fraction of their bytes is garbage.
	maxGarbageFraction, maxToleratedGarbageFraction = 0.3, 0.5

	// A table lives for about as long as its entries took to arrive. From this duration on, its size
	// matters more than the CPU time to compress it.
	longLivedDuration = 30 * time.Minute

	// An erasure compaction precedes the merging of up to this many tables.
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
	// HasSpaceLimit applies MaxReclamationBytes to all plans except erasures.
	HasSpaceLimit bool
	// IsDiskFull puts the rewrites of single tables first. Otherwise they come last.
	IsDiskFull bool
	// FanIn is the number of tables of one size that are merged into one, or zero for the default.
	// A higher one writes less, and makes cold reads slower. Only benchmarks set it: see journal/cold-reads.md.
	FanIn int
	// MaxRunCount replaces defaultMaxRunCount unless it is zero. Only benchmarks set it.
	MaxRunCount int
}

// Compaction is a plan to merge some of a tree's tables. It pins nothing, and may be discarded.
type Compaction struct {
	// Priority is higher for the plans that should run first.
	Priority float64
	// InputBytes estimates the table bytes to read.
	InputBytes int64
	// IsErasure is set if the plan serves PlanOptions.EraseThrough.
	IsErasure bool
	// ReclamationBytes estimates the output of a plan that PlanOptions.MinReclaimedFraction has caused.
	ReclamationBytes int64

	tree       *Tree
	splitCount int64
	inputs     []liveTable
	// An erasure selects its inputs again when it runs. cleanTables then are the other tables that reach the GC threshold.
	cleanTables []liveTable
	// readThreshold is zero unless the plan applies PlanOptions.ReadThreshold.
	readThreshold hlc.Timestamp
}

// PlanCompaction returns nil if no compaction is needed or one is running. It does no I/O.
func (tree *Tree) PlanCompaction(options PlanOptions) *Compaction {
	splitCount := tree.splitCount.Load()
	view := tree.peekView()
	if view == nil || len(view.tables) == 0 || tree.isCompacting.Load() {
		return nil
	}
	inputs, priority := view.selectInputs(options)
	var readThreshold hlc.Timestamp
	if unreadable := view.selectAboveGCThreshold(options); len(unreadable) > 0 {
		inputs, priority, readThreshold = unreadable, erasurePriority, options.ReadThreshold
	}
	var reclamationBytes int64
	if reclaimed, outputBytes := view.selectReclamation(options); reclaimed != nil && options.IsDiskFull {
		inputs, priority, reclamationBytes, readThreshold = reclaimed, fullDiskPriority, outputBytes, 0
	} else if len(inputs) == 0 && !options.IsErasureImminent {
		inputs, priority, reclamationBytes = reclaimed, 0, outputBytes
	}
	if len(inputs) == 0 {
		return nil
	}
	compaction := &Compaction{Priority: priority, ReclamationBytes: reclamationBytes, tree: tree, splitCount: splitCount, inputs: inputs}
	compaction.IsErasure, compaction.readThreshold = priority != fullDiskPriority && view.needsErasure(options), readThreshold
	for _, live := range inputs {
		compaction.InputBytes += live.spanBytes
	}
	return compaction
}

func (current *version) needsErasure(options PlanOptions) bool {
	return current.getErasedThrough() < min(options.EraseThrough, current.gcThreshold)
}

// selectAboveGCThreshold returns the inputs of an erasure at options.ReadThreshold, if one is due. It follows that at the GC threshold.
func (view *View) selectAboveGCThreshold(options PlanOptions) []liveTable {
	if view.GetGCThreshold() >= min(options.EraseThrough, options.ReadThreshold) || view.needsErasure(options) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool { return live.file.MinTimestamp > options.ReadThreshold })
}

func (current *version) selectInputs(options PlanOptions) (inputs []liveTable, priority float64) {
	// Both erasure and space need the tables that hold a version at or below the threshold.
	var oldTables []liveTable
	var totalBytes, garbageBytes int64
	for _, live := range current.tables {
		totalBytes += live.file.FileBytes
		if live.file.MinTimestamp <= current.gcThreshold {
			oldTables = append(oldTables, live)
			garbageBytes += live.garbageBytes
		}
	}
	if current.needsErasure(options) {
		return oldTables, erasurePriority
	}
	// A tree whose threshold has stopped must not keep the rows of others in a table that a split has shared.
	if current.gcThreshold < options.EraseThrough {
		isOwn := func(live liveTable) bool { return current.span.ContainsSpan(live.file.Span) }
		if shared := slices.DeleteFunc(slices.Clone(current.tables), isOwn); len(shared) > 0 {
			return shared, erasurePriority
		}
	}
	// A full disk may have room only for the output of single tables.
	if fraction := float64(garbageBytes) / float64(totalBytes); !options.IsDiskFull &&
		(fraction >= maxToleratedGarbageFraction || fraction >= maxGarbageFraction && !options.ToleratesGarbage) &&
		current.mayMergeFit(oldTables, options) {
		return oldTables, defaultFanIn * fraction / maxGarbageFraction
	}
	fanIn := cmp.Or(options.FanIn, defaultFanIn)
	if options.IsErasureImminent {
		fanIn *= 2
	}
	// Merge from the oldest table that the newer ones outweigh fanIn-1 times, and with which the output fits.
	var newerBytes int64
	var candidates [][]liveTable
	for index, live := range slices.Backward(current.tables) {
		if len(current.tables)-index >= fanIn && int64(fanIn-1)*live.spanBytes <= newerBytes+newerBytes/4 {
			candidates = append(candidates, current.tables[index:])
		}
		newerBytes += live.spanBytes
	}
	if candidates == nil {
		if excess := current.selectExcessRuns(options); excess != nil {
			candidates = append(candidates, excess)
		} else if index := slices.IndexFunc(current.tables, liveTable.lacksID); index >= 0 && !options.IsDiskFull {
			candidates = append(candidates, current.tables[index:index+1])
		}
	}
	for _, candidate := range slices.Backward(candidates) {
		if inputs = limitMergeInputs(candidate, fanIn); current.mayMergeFit(inputs, options) {
			return inputs, float64(len(current.tables))
		}
	}
	return nil, 0
}

// mayMergeFit is mayOutputFit for all live bytes of inputs, if options.HasSpaceLimit.
func (current *version) mayMergeFit(inputs []liveTable, options PlanOptions) bool {
	var liveBytes int64
	for _, live := range inputs {
		liveBytes += live.file.FileBytes - live.garbageBytes
	}
	return !options.HasSpaceLimit || current.mayOutputFit(inputs, liveBytes, options)
}

// limitMergeInputs returns as many adjacent tables as maxMergeEntryBytes permits, and at least fanIn. Of
// the choices, it takes that with the fewest bytes.
func limitMergeInputs(tables []liveTable, fanIn int) (selected []liveTable) {
	var entryBytes uint64
	for _, live := range tables {
		entryBytes = max(entryBytes, live.file.RawBytes/max(live.file.EntryCount, 1))
	}
	count := max(int(maxMergeEntryBytes/max(entryBytes, 1)), fanIn)
	if count >= len(tables) {
		return tables
	}
	lowestBytes := int64(math.MaxInt64)
	for start := range len(tables) - count + 1 {
		var totalBytes int64
		for _, live := range tables[start : start+count] {
			totalBytes += live.spanBytes
		}
		if totalBytes < lowestBytes {
			selected, lowestBytes = tables[start:start+count], totalBytes
		}
	}
	return selected
}

func containsFile(tables []liveTable, file *tableFile) bool {
	return slices.ContainsFunc(tables, func(live liveTable) bool { return live.file == file })
}

// findNumber returns the index of the table in the file number, or -1.
func findNumber(tables []liveTable, number table.Number) int {
	return slices.IndexFunc(tables, func(live liveTable) bool { return live.file.number == number })
}

// Run merges the tables with the GC threshold and tombstones of the last published checkpoint.
// It does nothing if the plan is outdated, or if the tree is split or closed before it ends.
func (compaction *Compaction) Run() error {
	tree := compaction.tree
	if !tree.isCompacting.CompareAndSwap(false, true) {
		return nil
	}
	defer tree.isCompacting.Store(false)
	defer tree.engine.tryRemoveObsoleteFiles()
	if err := compaction.mergeTables(); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

func (compaction *Compaction) isCancelled() bool {
	return compaction.tree.isClosed.Load() || compaction.tree.splitCount.Load() != compaction.splitCount
}

func (compaction *Compaction) mergeTables() error {
	engine := compaction.tree.engine
	view := compaction.tree.AcquireView()
	if view == nil {
		return nil
	}
	base := view.version // Keeping the view would keep its write buffers.
	defer base.releaseVersion()
	if compaction.IsErasure {
		search := garbageSearch{base: base, isCancelled: compaction.isCancelled, pace: engine.options.PaceCompaction}
		var err error
		if compaction.inputs, compaction.cleanTables, err = search.findGarbage(); err != nil {
			return err
		}
	}
	builder := &tableBuilder{
		engine: engine, span: base.span, gcThreshold: base.gcThreshold, erasedThrough: base.getErasedThrough(),
		pace: engine.options.PaceCompaction, indexedSpans: compaction.tree.listIndexedSpans(),
	}
	defer builder.releaseTable()
	input := mergeInput{tombstones: base.published, span: base.span, timestamp: max(base.gcThreshold, compaction.readThreshold)}
	var others []liveTable
	for _, live := range base.tables {
		if containsFile(compaction.cleanTables, live.file) {
			continue // No version in it depends on one that the merge may drop.
		}
		if !containsFile(compaction.inputs, live.file) {
			others = append(others, live)
		} else if !live.isWhollyHidden(base.span, base.published, base.gcThreshold) {
			input.tables = append(input.tables, live)
			builder.isLongLived = builder.isLongLived || live.file.MaxTimestamp >= getMinTimestamp(compaction.inputs).Add(longLivedDuration)
		}
	}
	if len(others)+len(compaction.inputs)+len(compaction.cleanTables) != len(base.tables) {
		return nil
	}
	builder.bypassesPageCache = areMostlyUncached(input.tables)
	if compaction.IsErasure {
		builder.beginRevisions(base.selectRevisedTables(input.tables))
	}
	merged := slices.DeleteFunc(slices.Clone(input.tables), func(live liveTable) bool { return builder.findRevision(live.file.Table) != nil })
	for _, live := range merged {
		builder.expectedBytes += live.file.FileBytes - live.garbageBytes
	}
	outputs, err := builder.buildTable(openGarbageFilter(input, base.deleteThreshold, others), compaction.isCancelled)
	if err != nil {
		if !compaction.IsErasure && builder.writer != nil {
			base.failedOutputBytes.Store(makeReclamationKey(compaction.inputs), builder.writer.GetWrittenBytes())
		}
		return err
	}
	for _, live := range outputs {
		sources, writtenBytes := merged, live.file.Length
		if index := findNumber(input.tables, live.file.number); index >= 0 {
			sources, writtenBytes = input.tables[index:index+1], live.file.Length-input.tables[index].file.Length
			engine.revisionCount.Add(1)
		}
		engine.compactedBytes.Add(writtenBytes)
		if err := compaction.warmOutput(live.file, sources, containsFile(sources, base.tables[0].file)); err != nil {
			return err
		}
	}
	return compaction.commitTables(outputs, base.gcThreshold, others)
}

// commitTables puts each revision at the position of its source, and the merged output at that of its first input. threshold and
// others are the GC threshold and the remaining tables of the version that was merged, without cleanTables.
func (compaction *Compaction) commitTables(outputs []liveTable, threshold hlc.Timestamp, others []liveTable) error {
	tree := compaction.tree
	tree.commitMutex.Lock()
	defer tree.commitMutex.Unlock()
	view := tree.AcquireView()
	if view == nil {
		return nil
	}
	defer view.Release()
	if compaction.isCancelled() {
		return nil
	}
	var tables, revisions []liveTable
	merged := slices.DeleteFunc(slices.Clone(outputs), func(live liveTable) bool { return live.file.IsRevision() })
	for _, live := range view.tables {
		if index := findNumber(outputs, live.file.number); index >= 0 {
			outputs[index].newerRewrittenBytes = live.newerRewrittenBytes
			tables, revisions = append(tables, outputs[index]), append(revisions, outputs[index])
			continue
		}
		if containsFile(compaction.inputs, live.file) {
			tables, merged = append(tables, merged...), nil
			continue
		}
		if containsFile(compaction.cleanTables, live.file) {
			live.gcThreshold = max(live.gcThreshold, threshold)
		}
		for _, output := range merged {
			live.newerRewrittenBytes += output.file.FileBytes
		}
		tables = append(tables, live)
	}
	change := &manifestpb.Change{Kind: manifestpb.ChangeKind_CHANGE_KIND_COMPACT, Checkpoint: &manifestpb.Checkpoint{ShardId: view.record.ShardId}}
	shadowedFrom := lowerShadowedFrom(view.record, threshold, getMinTimestamp(compaction.inputs), others)
	if shadowedFrom != 0 && getMinTimestamp(others) > threshold {
		// Every version at or below the threshold was merged. Only a later flush may have dropped one.
		if shadowedFrom = max(shadowedFrom, uint64(threshold)+1); view.gcThreshold == threshold {
			shadowedFrom = 0
		}
	}
	if change.Checkpoint.ShadowedFrom = shadowedFrom; compaction.IsErasure {
		change.Checkpoint.ErasedThrough = uint64(threshold)
	}
	staged := tree.engine.stageVersion(view.record, change, tables, view.published)
	if err := tree.engine.commitVersions(staged); err != nil {
		return err
	}
	for _, live := range revisions {
		tree.engine.files.adoptRevision(live.file)
	}
	tree.updateView(func(next *View) { next.readThreshold = max(next.readThreshold, compaction.readThreshold) })
	tree.installVersion(staged.version, 0, nil)
	tree.engine.compactionCount.Add(1)
	return nil
}
