package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	tombstoneSampleCount = 256
	// Below minHiddenRatio hidden versions and tombstones for each visible version, a scan needs no index.
	minHiddenRatio = 8
	// maxVisiblePerTombstone is how many visible versions a span may have for each tombstone, beyond those that its hidden ones justify.
	maxVisiblePerTombstone = 64
	// A search ends after maxFailedProbeCount scans of probedRowCount rows that were cheap.
	maxFailedProbeCount, probedRowCount = 2, 16
	// workPerSample is the cost of classifying and sorting a densitySample.
	workPerSample = 6
)

// densitySample estimates the versions and tombstones near a key.
type densitySample struct {
	key                                                   []byte
	visibleCount, hiddenCount, laterCount, tombstoneCount float64
	// isDeleted is set if the sample is at one end of a sequence that reaches minHiddenRatio.
	isDeleted bool
}

// deletionCandidate is a span that the samples show as mostly deleted, with their sums.
type deletionCandidate struct {
	span keyspan.Span
	// The key of total is that of the median tombstone.
	total densitySample
}

// findDeletedSpans returns the spans that are mostly deleted, by at least minTombstoneCount tombstones whose credit suffices
// to index them. Where a few samples may be hidden by chance, a short scan decides.
func (view *View) findDeletedSpans(minTombstoneCount int) (spans []keyspan.Span, work int) {
	samples, maxWeight, failedCount := view.sampleDensity(), 0.0, 0
	for _, sample := range samples {
		maxWeight = max(maxWeight, sample.visibleCount+sample.hiddenCount+sample.laterCount)
	}
	candidates := listDeletionCandidates(samples, view.span)
	slices.SortStableFunc(candidates, func(left, right deletionCandidate) int {
		return cmp.Compare(right.total.tombstoneCount, left.total.tombstoneCount)
	})
	for _, candidate := range candidates {
		total := &candidate.total
		if !total.isWorthIndexing(minTombstoneCount) {
			continue
		}
		isDeleted := total.hiddenCount >= 2*minHiddenRatio*(total.visibleCount+maxWeight)
		if !isDeleted && failedCount < maxFailedProbeCount {
			var probeWork int
			isDeleted, probeWork = view.probeScan(keyspan.Span{Start: total.key, End: candidate.span.End})
			work += probeWork
		}
		if isDeleted {
			spans = append(spans, candidate.span)
		} else {
			failedCount++
		}
	}
	return spans, work + workPerSample*len(samples)
}

// probeScan reports whether the first rows of span are expensive to read without an index, just after the last tombstone.
func (view *View) probeScan(span keyspan.Span) (isExpensive bool, work int) {
	input := view.makeScanInput(span, view.tombstones.GetLastCommit(), false)
	merger := openMerger(&input)
	workLimit := view.engine.options.PageWorkLimit / expensiveDivisor / 2
	_, reason := merger.visitRows(rowSelection{}, workLimit, func(_, _ []byte, _ hlc.Timestamp) bool {
		return merger.filter.RowCount < probedRowCount
	})
	work = merger.filter.ExcessWork + workPerPart
	return merger.close() == nil && (reason == stopAtWorkLimit || reason == stopAtVersionLimit), work
}

func listDeletionCandidates(samples []densitySample, treeSpan keyspan.Span) (candidates []deletionCandidate) {
	for _, ordered := range []func(func(int, densitySample) bool){slices.All(samples), slices.Backward(samples)} {
		balance := 0.0
		for index, sample := range ordered {
			// The samples of tables may miss small rows, so each tombstone counts as hiding one.
			balance = max(balance, 0) + sample.hiddenCount + sample.tombstoneCount - minHiddenRatio*sample.visibleCount
			samples[index].isDeleted = sample.isDeleted || balance >= 0
		}
	}
	for start := 0; start < len(samples); start++ {
		if !samples[start].isDeleted {
			continue
		}
		span, end := treeSpan, start
		for end < len(samples) && samples[end].isDeleted {
			end++
		}
		if start > 0 {
			span.Start = samples[start-1].key
		}
		if end < len(samples) {
			span.End = keyspan.GetSuccessor(samples[end].key)
		}
		candidates = append(candidates, deletionCandidate{span, sumSamples(samples[max(start-1, 0):min(end+1, len(samples))])})
		start = end
	}
	return candidates
}

func sumSamples(samples []densitySample) (total densitySample) {
	for _, sample := range samples {
		total.visibleCount += sample.visibleCount
		total.hiddenCount += sample.hiddenCount
		total.laterCount += sample.laterCount
		total.tombstoneCount += sample.tombstoneCount
	}
	for index, remaining := 0, total.tombstoneCount/2; remaining > 0; index++ {
		total.key, remaining = samples[index].key, remaining-samples[index].tombstoneCount
	}
	return total
}

func (total *densitySample) isWorthIndexing(minTombstoneCount int) bool {
	rowCount := total.visibleCount + total.laterCount
	return total.tombstoneCount >= float64(minTombstoneCount) && rowCount+total.hiddenCount/2 <= creditPerTombstone*total.tombstoneCount &&
		rowCount <= total.hiddenCount+maxVisiblePerTombstone*total.tombstoneCount
}

// sampleDensity returns samples in key order.
func (view *View) sampleDensity() (samples []densitySample) {
	tombstones, lastCommit := view.tombstones.NewCursor(hlc.MaxTimestamp), view.tombstones.GetLastCommit()
	addVersion := func(key []byte, origin, commit hlc.Timestamp, weight float64) {
		switch {
		case !view.span.ContainsKey(key):
		case tombstones.IsHidden(key, origin, commit):
			samples = append(samples, densitySample{key: key, hiddenCount: weight})
		case commit > lastCommit: // A read just after the deletes skips it too.
			samples = append(samples, densitySample{key: key, laterCount: weight})
		default:
			samples = append(samples, densitySample{key: key, visibleCount: weight})
		}
	}
	for _, live := range view.tables {
		for _, sample := range live.file.Samples {
			addVersion(sample.Key, sample.Origin, sample.Timestamp, float64(live.file.EntryCount)/float64(len(live.file.Samples)))
		}
	}
	for _, buffer := range view.buffers {
		buffer.sampleEntries(bufferSampleCount, func(entry *table.Entry, weight float64) bool {
			addVersion(entry.Key, entry.GetOrigin(), entry.Timestamp, weight)
			return true
		})
	}
	view.tombstones.SampleSpans(tombstoneSampleCount, func(span keyspan.Span, weight int) {
		if span.IsUnbounded() {
			span.End = span.Start
		}
		half := float64(weight) / 2
		samples = append(samples, densitySample{key: span.Start, tombstoneCount: half}, densitySample{key: span.End, tombstoneCount: half})
	})
	slices.SortFunc(samples, func(left, right densitySample) int { return bytes.Compare(left.key, right.key) })
	return samples
}
