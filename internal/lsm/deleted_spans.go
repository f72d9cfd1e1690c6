package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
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
	// samplesPerWork is the number of sorted samples that one step classifies again, at another timestamp.
	samplesPerWork = 2
)

// historySample is a sampled version, or one bound of a sampled tombstone.
type historySample struct {
	key    []byte
	weight float64
	// hidingCommit is hlc.MaxTimestamp unless a tombstone hides the version.
	commit, hidingCommit hlc.Timestamp
	isTombstone          bool
}

func (sample *historySample) classifyAt(timestamp hlc.Timestamp) densitySample {
	classified := densitySample{key: sample.key}
	switch {
	case sample.isTombstone && sample.commit <= timestamp:
		classified.tombstoneCount = sample.weight
	case sample.isTombstone:
	case sample.commit > timestamp: // A read at timestamp skips it too.
		classified.laterCount = sample.weight
	case sample.hidingCommit <= timestamp:
		classified.hiddenCount = sample.weight
	default:
		classified.visibleCount = sample.weight
	}
	return classified
}

// densitySample estimates the versions and tombstones near a key, at one timestamp.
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

// deletionSearch finds the spans that were mostly deleted at some timestamp, by at least minTombstoneCount tombstones whose
// credit suffices to index them. Where a few samples may be hidden by chance, a short scan decides.
type deletionSearch struct {
	view              *View
	minTombstoneCount int

	// spans are sorted and disjoint.
	spans []keyspan.Span
	work  int
}

// searchHistory examines the state after the last tombstone. New rows may have refilled a span by then, so it also
// examines up to earlierCount earlier states, evenly spread over the tombstones above searchedThrough.
func (search *deletionSearch) searchHistory(searchedThrough hlc.Timestamp, earlierCount int) {
	history := search.view.sampleHistory()
	timestamps, commits := []hlc.Timestamp{search.view.tombstones.GetLastCommit()}, []hlc.Timestamp(nil)
	for _, sample := range history {
		if sample.isTombstone && sample.commit > max(searchedThrough, search.view.gcThreshold) {
			commits = append(commits, sample.commit)
		}
	}
	slices.Sort(commits)
	earlierCount = min(earlierCount, len(commits))
	for index := earlierCount; index > 0; index-- {
		timestamps = append(timestamps, commits[index*len(commits)/(earlierCount+1)])
	}
	timestamps = slices.Compact(timestamps)
	search.work += workPerSample*len(history) + (len(timestamps)-1)*len(history)/samplesPerWork
	samples := make([]densitySample, len(history))
	for _, timestamp := range timestamps {
		for index := range history {
			samples[index] = history[index].classifyAt(timestamp)
		}
		search.searchState(samples, timestamp)
	}
}

// searchState adds the spans that are mostly deleted at timestamp, which samples describe.
func (search *deletionSearch) searchState(samples []densitySample, timestamp hlc.Timestamp) {
	view, maxWeight, failedCount := search.view, 0.0, 0
	for _, sample := range samples {
		maxWeight = max(maxWeight, sample.visibleCount+sample.hiddenCount+sample.laterCount)
	}
	candidates := listDeletionCandidates(samples, view.span)
	slices.SortStableFunc(candidates, func(left, right deletionCandidate) int {
		return cmp.Compare(right.total.tombstoneCount, left.total.tombstoneCount)
	})
	for _, candidate := range candidates {
		total := &candidate.total
		isFound := func(span keyspan.Span) bool { return span.ContainsSpan(candidate.span) }
		if !total.isWorthIndexing(search.minTombstoneCount) || slices.ContainsFunc(search.spans, isFound) {
			continue
		}
		isDeleted := total.hiddenCount >= 2*minHiddenRatio*(total.visibleCount+maxWeight)
		if !isDeleted && failedCount < maxFailedProbeCount {
			var probeWork int
			isDeleted, probeWork = view.probeScan(keyspan.Span{Start: total.key, End: candidate.span.End}, timestamp)
			search.work += probeWork
		}
		if isDeleted {
			search.spans = append(search.spans, candidate.span)
		} else {
			failedCount++
		}
	}
	search.spans = keyspan.Merge(search.spans)
}

// probeScan reports whether the first rows of span are expensive to read at timestamp without an index.
func (view *View) probeScan(span keyspan.Span, timestamp hlc.Timestamp) (isExpensive bool, work int) {
	input := view.makeScanInput(span, timestamp, false)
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

// sampleHistory returns samples in key order.
func (view *View) sampleHistory() (samples []historySample) {
	addVersion := func(key []byte, origin, commit hlc.Timestamp, weight float64) {
		if view.span.ContainsKey(key) {
			hidingCommit := cmp.Or(view.tombstones.FindHidingCommit(key, origin, commit, hlc.MaxTimestamp), hlc.MaxTimestamp)
			samples = append(samples, historySample{key: key, weight: weight, commit: commit, hidingCommit: hidingCommit})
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
	view.tombstones.SampleTombstones(tombstoneSampleCount, func(sampled tombstone.Tombstone, weight int) {
		span := sampled.Span
		if span.IsUnbounded() {
			span.End = span.Start
		}
		for _, key := range [][]byte{span.Start, span.End} {
			samples = append(samples, historySample{key: key, weight: float64(weight) / 2, commit: sampled.Commit, isTombstone: true})
		}
	})
	slices.SortFunc(samples, func(left, right historySample) int { return bytes.Compare(left.key, right.key) })
	return samples
}
