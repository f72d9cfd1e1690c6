package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// tableMerge rewrites whole runs, or one table, in key order. Each step writes one table and commits it, which removes
// the inputs that it has passed, and raises the start of those that it is within:
//
//	older run   [output][output][ |    input    ][  input  ]
//	newer run                [    | input ][     input     ]
//	                              ^ the end of the last step
//
// So the merge needs the space of one table for each run, and one more. Each commit leaves a tree that reads the same, and
// that no later step has to complete. See journal/bounded-tables.md.
type tableMerge struct {
	compaction *Compaction
	// base has the thresholds and tombstones of all steps. It is not pinned.
	base *version
	// inputs are the tables that remain to be rewritten. kept holds those that overlap no input, and only join the run runID.
	inputs, kept []liveTable
	runID        uint64
	// witnesses are read without being rewritten, so that the merge drops the versions that they shadow.
	witnesses []liveTable
	// others are the tables that may hold an older version of a key in inputs. Those in deleteHolders may hold only a point delete.
	others, deleteHolders []liveTable
	// If revises is set, the only input is replaced within its file.
	revises bool
	// If commitsOnce is set, one step writes all tables.
	commitsOnce bool
	// If shrinkingBytes is not zero, shrinkInput runs whenever unfreedBytes, the output since its last run, has reached it.
	shrinkingBytes, unfreedBytes int64
	// includesAllOldTables is set if no table outside inputs has a version at or below the GC threshold.
	includesAllOldTables bool

	// failureKey identifies the merge in version.failedOutputBytes.
	failureKey reclamationKey

	outputs []liveTable
}

// newRunMerge merges runs into the largest of them. If keepsTable is not nil, it may leave a table that overlaps no other as it is.
func (compaction *Compaction) newRunMerge(base *version, runs []liveTable, keepsTable func(liveTable) bool) *tableMerge {
	merge, largestBytes := &tableMerge{compaction: compaction, base: base, failureKey: makeReclamationKey(runs)}, int64(-1)
	for run := range listRuns(runs) {
		if byteCount := sumSpanBytes(run); byteCount > largestBytes {
			merge.runID, largestBytes = run[0].runID, byteCount
		}
	}
	// A small table is rewritten with its neighbors. Before EnableBoundedTables, all are small.
	minKeptBytes := base.engine.getMaxTableBytes() / 2
	for _, live := range runs {
		if keepsTable != nil && live.file.FileBytes >= minKeptBytes && base.ownsAllKeys(live) && keepsTable(live) && len(listOverlapping(runs, live.span)) == 1 {
			merge.kept = append(merge.kept, live)
		} else {
			merge.inputs = append(merge.inputs, live)
		}
	}
	return merge
}

// newTableRewrite rewrites one table within its run.
func (compaction *Compaction) newTableRewrite(base *version, input liveTable) *tableMerge {
	inputs := []liveTable{input}
	return &tableMerge{compaction: compaction, base: base, inputs: inputs, runID: input.runID, failureKey: makeReclamationKey(inputs)}
}

// selectWitnesses returns those of candidates that may shadow a version in inputs, which is not empty and has none of them.
func (current *version) selectWitnesses(candidates, inputs []liveTable) []liveTable {
	minTimestamp := getMinTimestamp(inputs)
	return filterTables(listOverlapping(candidates, getHull(inputs)), func(live liveTable) bool {
		return live.file.MinTimestamp <= current.gcThreshold && live.file.MaxTimestamp >= minTimestamp &&
			live.file.MaxTimestamp > current.getCheckedThrough(live)
	})
}

// getCheckedThrough returns a timestamp at and below which no version in live shadows one in another table. It is below
// each point delete that a merge may drop, so that a wrong watermark cannot bring a row back.
func (current *version) getCheckedThrough(live liveTable) hlc.Timestamp {
	return min(current.getErasedThrough(), live.file.GetGarbageTimestamp(current.deleteThreshold).Add(-1))
}

// runSteps returns ErrClosed if the compaction is cancelled.
func (merge *tableMerge) runSteps() error {
	for len(merge.inputs)+len(merge.kept) > 0 {
		if merge.shrinkingBytes > 0 && merge.unfreedBytes >= merge.shrinkingBytes && !merge.base.ownsAllKeys(merge.inputs[0]) {
			if err := merge.shrinkInput(); err != nil {
				return err
			}
			merge.base.engine.tryRemoveObsoleteFiles()
		}
		if err := merge.runStep(); err != nil {
			return err
		}
		merge.base.engine.tryRemoveObsoleteFiles()
		merge.base.engine.paceTrims()
	}
	return nil
}

func (merge *tableMerge) runStep() error {
	compaction, base := merge.compaction, merge.base
	pinned, err := compaction.pinTables(slices.Concat(merge.inputs, merge.kept, merge.witnesses))
	if err != nil {
		return err
	}
	defer pinned.releaseVersion()
	step := mergeStep{consumed: merge.inputs, moved: merge.kept}
	sources := filterTables(merge.inputs, func(live liveTable) bool { return !live.isWhollyHidden(base.span, base.published, base.gcThreshold) })
	if len(sources) > 0 {
		builder := merge.newBuilder(sources)
		defer builder.releaseTables()
		if step.outputs, err = merge.writeTable(builder, sources); err != nil {
			if builder.writer != nil && builder.revised == nil {
				pinned.failedOutputBytes.Store(merge.failureKey, sumFileBytes(builder.tables)+builder.writer.GetWrittenBytes())
			}
			return err
		}
		end := builder.span.End
		if builder.nextKey != nil {
			end = builder.nextKey
		}
		if step.remaining, err = clipTables(sources, base.span.Intersect(keyspan.Span{Start: end})); err != nil {
			return err
		}
		if len(step.remaining) > 0 {
			step.moved = filterTables(merge.kept, func(live liveTable) bool { return bytes.Compare(live.span.Start, end) < 0 })
		}
	}
	if err := merge.commitStep(step); err != nil {
		return err
	}
	_, merge.kept = partitionTables(merge.kept, step.moved)
	merge.unfreedBytes += sumFileBytes(step.outputs)
	merge.inputs, merge.outputs = step.remaining, append(merge.outputs, step.outputs...)
	return nil
}

// newBuilder returns one for the keys of sources up to the next kept table.
func (merge *tableMerge) newBuilder(sources []liveTable) *tableBuilder {
	base, span := merge.base, getHull(sources).Intersect(merge.base.span)
	for _, live := range merge.kept {
		if bytes.Compare(live.span.Start, span.Start) > 0 {
			span = span.Intersect(keyspan.Span{End: live.span.Start})
		}
	}
	builder := &tableBuilder{
		engine: base.engine, span: span, gcThreshold: base.gcThreshold, erasedThrough: base.getErasedThrough(), runID: merge.runID,
		pace: base.engine.options.PaceCompaction, indexedSpans: merge.compaction.tree.listIndexedSpans(), endsAtFullTable: !merge.commitsOnce,
		expectedBytes: sumLiveBytes(sources), bypassesPageCache: areMostlyUncached(listFirstTables(sources)),
	}
	// A run that has not reached the GC threshold is merged again by its first erasure.
	minTimestamp := getMinTimestamp(merge.inputs)
	builder.isLongLived = minTimestamp <= base.gcThreshold &&
		slices.ContainsFunc(sources, func(live liveTable) bool { return live.file.MaxTimestamp >= minTimestamp.Add(longLivedDuration) })
	if merge.revises && !sources[0].isPartlyMerged() {
		builder.beginRevision(sources[0].file)
	}
	return builder
}

// listFirstTables returns the first table of each run.
func listFirstTables(tables []liveTable) (first []liveTable) {
	for run := range listRuns(tables) {
		first = append(first, run[0])
	}
	return first
}

// writeTable returns the step's output, which is empty if it keeps no entry.
func (merge *tableMerge) writeTable(builder *tableBuilder, sources []liveTable) ([]liveTable, error) {
	compaction, base, engine := merge.compaction, merge.base, merge.base.engine
	input := mergeInput{
		tables: sources, witnesses: merge.witnesses, witnessedSince: hlc.MaxTimestamp, tombstones: base.published, span: builder.span,
		timestamp: max(base.gcThreshold, compaction.readThreshold),
	}
	for _, live := range merge.witnesses {
		input.witnessedSince = min(input.witnessedSince, base.getCheckedThrough(live))
	}
	filter := openGarbageFilter(input, base.deleteThreshold, listOverlapping(merge.others, builder.span))
	filter.movableThrough = min(filter.movableThrough, getMinTimestamp(listOverlapping(merge.deleteHolders, builder.span)).Add(-1))
	outputs, err := builder.buildTables(filter, compaction.isCancelled)
	for _, live := range outputs {
		writtenBytes := live.file.Length
		if builder.revised != nil {
			writtenBytes -= builder.revised.Length
			engine.revisionCount.Add(1)
		}
		engine.compactedBytes.Add(writtenBytes)
		if err := compaction.warmOutput(live.file, listOverlapping(sources, live.span), merge.runID == base.tables[0].runID); err != nil {
			return nil, err
		}
	}
	return outputs, err
}

// clipTables returns the parts of tables that have a key in span. It reads one block of each table that starts before span.
func clipTables(tables []liveTable, span keyspan.Span) (clipped []liveTable, err error) {
	if span.IsEmpty() {
		return nil, nil
	}
	for _, live := range listOverlapping(tables, span) {
		if bytes.Compare(live.span.Start, span.Start) < 0 {
			if live.span.Start, live.start, err = live.file.FindFirstKey(span); err != nil {
				return nil, err
			} else if live.span.Start == nil {
				continue
			}
		}
		clipped = append(clipped, live)
	}
	return clipped, nil
}

// mergeStep replaces consumed with outputs and remaining, which is the unread part of consumed. moved joins the run of outputs.
type mergeStep struct{ consumed, remaining, moved, outputs []liveTable }

func (merge *tableMerge) commitStep(step mergeStep) error {
	threshold, isLast := merge.base.gcThreshold, len(step.remaining) == 0
	return merge.compaction.commitTables(func(current *version, update *manifestpb.Checkpoint) []liveTable {
		_, tables := partitionTables(current.tables, step.consumed)
		moved, tables := partitionTables(tables, step.moved)
		for _, live := range slices.Concat(moved, step.outputs) {
			live.runID = merge.runID
			tables = append(tables, live)
		}
		tables = append(tables, step.remaining...)
		sortTables(tables)
		if len(step.consumed) > 0 {
			others := listOverlapping(merge.others, getHull(step.consumed))
			update.ShadowedFrom = lowerShadowedFrom(current.record, threshold, getMinTimestamp(step.consumed), others)
		}
		if isLast && merge.includesAllOldTables {
			update.ShadowedFrom = current.raiseShadowedFrom(update.ShadowedFrom, threshold)
		}
		return tables
	})
}

// raiseShadowedFrom returns ShadowedFrom after a compaction has removed every version that is shadowed at threshold.
// Only a later flush may have dropped a version that shadows another.
func (current *version) raiseShadowedFrom(shadowedFrom uint64, threshold hlc.Timestamp) uint64 {
	if shadowedFrom == 0 || current.gcThreshold == threshold {
		return 0
	}
	return max(shadowedFrom, uint64(threshold)+1)
}
