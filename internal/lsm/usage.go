package lsm

import (
	"cmp"
	"math"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// These bound the work of EstimateUsage for each run and write buffer. See journal/multi-get-and-usage.md.
const (
	minUsageBlockCount, maxUsageBlockCount = 256, 2048
	minTableBlockCount                     = 16
	exactLookupCount                       = 512
	// maxUsageIntervalCount bounds the tombstones that are compared with one table.
	maxUsageIntervalCount = 1024
)

// EstimateUsage estimates the number of current rows in span, and the size of their keys and values.
// It reads a bounded sample of each table, and is exact if span holds few versions.
func (view *View) EstimateUsage(span keyspan.Span) (rowCount, byteCount uint64, err error) {
	sample, err := view.sampleUsage(span, minUsageBlockCount)
	// If most versions are dead, the same precision needs a larger sample.
	if err == nil && sample.hasSkippedBlocks && sample.rowCount < sample.entryCount/2 {
		sample, err = view.sampleUsage(span, int(min(minUsageBlockCount*sample.entryCount/max(sample.rowCount, 1), maxUsageBlockCount)))
	}
	return uint64(math.Round(sample.rowCount)), uint64(math.Round(sample.byteCount)), err
}

type usageSample struct {
	view                            *View
	span                            keyspan.Span
	tombstones                      tombstone.Cursor
	lookups                         lookupSampler
	entryCount, rowCount, byteCount float64
	hasSkippedBlocks                bool
	err                             error
}

func (view *View) sampleUsage(span keyspan.Span, blockCount int) (*usageSample, error) {
	sample := &usageSample{view: view, span: span, tombstones: view.tombstones.NewCursor(hlc.MaxTimestamp)}
	for _, buffer := range view.buffers {
		sample.lookups.beginSource(exactLookupCount)
		if buffer.sampleEntries(math.MaxInt, sample.addEntry); sample.err != nil {
			return sample, sample.err
		}
	}
	for run := range listRuns(view.tables) {
		if span.IsEmpty() {
			break
		}
		sample.lookups.beginSource(exactLookupCount)
		run = clipRun(run, span)
		for _, live := range run {
			sample.span = span.Intersect(live.span)
			spans := []keyspan.Span{sample.span}
			if blockCount > minUsageBlockCount {
				spans = sample.listUnhiddenSpans(live.file.MaxTimestamp)
			}
			err := live.file.Table.SampleEntries(spans, max(blockCount/len(run), minTableBlockCount), sample.addEntry)
			if err = cmp.Or(err, sample.err); err != nil {
				return sample, err
			}
		}
	}
	return sample, nil
}

// listUnhiddenSpans returns sample.span without the first parts in which tombstones hide every version through maxTimestamp.
func (sample *usageSample) listUnhiddenSpans(maxTimestamp hlc.Timestamp) (spans []keyspan.Span) {
	rest := sample.span
	for count := 0; count < maxUsageIntervalCount && !rest.IsEmpty(); count++ {
		isHidden := tombstone.CoversVersion(sample.tombstones.Seek(rest.Start), maxTimestamp)
		part := sample.tombstones.GetInterval().Intersect(rest)
		if !isHidden {
			spans = append(spans, part)
		}
		if part.IsUnbounded() {
			return spans
		}
		rest.Start = part.End
	}
	if rest.IsEmpty() {
		return spans
	}
	return append(spans, rest)
}

func (sample *usageSample) addEntry(entry *table.Entry, weight float64) bool {
	sample.hasSkippedBlocks = sample.hasSkippedBlocks || weight > 1
	if !sample.span.ContainsKey(entry.Key) {
		return true
	}
	if sample.entryCount += weight; entry.IsDelete || sample.tombstones.IsHidden(entry.Key, entry.GetOrigin(), entry.Timestamp) {
		return true
	}
	entryBytes := len(entry.Key) + len(entry.Value)
	interval := sample.lookups.chooseEntry(entryBytes, math.MaxInt)
	if interval == 0 {
		return true
	}
	var newest table.Entry
	if newest, sample.err = sample.view.findVersion(entry.Key, hlc.MaxTimestamp); entry.CompareVersions(&newest) == 0 {
		sample.rowCount += weight * float64(interval)
		sample.byteCount += weight * float64(interval) * float64(entryBytes)
	}
	return sample.err == nil
}
