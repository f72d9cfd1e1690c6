package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

const (
	tombstoneSampleCount = 256
	// maxVisiblePerTombstone is how many visible versions a span may have for each tombstone, beyond those that its hidden ones justify.
	maxVisiblePerTombstone = 16
	// workPerSample is the cost of classifying and sorting a densitySample.
	workPerSample = 6
)

// densitySample estimates the versions and tombstones near a key.
type densitySample struct {
	key                                       []byte
	visibleCount, hiddenCount, tombstoneCount float64
	// isDeleted is set if the sample is at one end of a sequence with no more visible versions than hidden ones and tombstones.
	isDeleted bool
}

// findDeletedSpans returns the spans that are mostly deleted, by at least minTombstoneCount tombstones whose credit suffices
// to index them. It does no I/O.
func (view *View) findDeletedSpans(minTombstoneCount int) (spans []keyspan.Span, work int) {
	samples := view.sampleDensity()
	for _, ordered := range []func(func(int, densitySample) bool){slices.All(samples), slices.Backward(samples)} {
		balance := 0.0
		for index, sample := range ordered {
			// The samples of tables may miss small rows, so each tombstone counts as hiding one.
			balance = max(balance, 0) + sample.hiddenCount + sample.tombstoneCount - sample.visibleCount
			samples[index].isDeleted = sample.isDeleted || balance >= 0
		}
	}
	for start := 0; start < len(samples); start++ {
		if !samples[start].isDeleted {
			continue
		}
		span, end := view.span, start
		for end < len(samples) && samples[end].isDeleted {
			end++
		}
		if start > 0 {
			span.Start = samples[start-1].key
		}
		if end < len(samples) {
			span.End = keyspan.GetSuccessor(samples[end].key)
		}
		if isWorthIndexing(samples[max(start-1, 0):min(end+1, len(samples))], minTombstoneCount) {
			spans = append(spans, span)
		}
		start = end
	}
	return spans, workPerSample * len(samples)
}

func isWorthIndexing(samples []densitySample, minTombstoneCount int) bool {
	var visibleCount, hiddenCount, tombstoneCount float64
	for _, sample := range samples {
		visibleCount += sample.visibleCount
		hiddenCount += sample.hiddenCount
		tombstoneCount += sample.tombstoneCount
	}
	return tombstoneCount >= float64(minTombstoneCount) && visibleCount <= 2*hiddenCount+maxVisiblePerTombstone*tombstoneCount &&
		visibleCount+hiddenCount/2 <= creditPerTombstone*tombstoneCount
}

// sampleDensity returns samples in key order.
func (view *View) sampleDensity() (samples []densitySample) {
	tombstones := view.tombstones.NewCursor(hlc.MaxTimestamp)
	addVersion := func(key []byte, origin, commit hlc.Timestamp, weight float64) {
		switch {
		case !view.span.ContainsKey(key):
		case tombstones.IsHidden(key, origin, commit):
			samples = append(samples, densitySample{key: key, hiddenCount: weight})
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
