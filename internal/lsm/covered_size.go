package lsm

import (
	"errors"
	"math"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// These bound the work of an estimate for each table and write buffer. See journal/purge-size-estimates.md.
const (
	// blocksPerLimit is how many sampled blocks represent SizeQuery.LimitBytes, within the bounds below.
	blocksPerLimit                             = 128
	minSampledBlockCount, maxSampledBlockCount = 16, 256
	// maxSampledBytes lowers the block count of a table with large values.
	maxSampledBytes      = 16 << 20
	exactSizeLookupCount = 16 << 10
)

// ErrCancelled is the error of an estimate whose caller has stopped waiting.
var ErrCancelled = errors.New("the estimate was cancelled")

// SizeQuery describes the range deletes of one write.
type SizeQuery struct {
	// Spans are sorted and disjoint.
	Spans  []keyspan.Span
	Cutoff hlc.Timestamp
	// LimitBytes is the size that the result is compared with. It sets the precision, and the estimate ends above it.
	LimitBytes uint64
	// IsCancelled is polled before each table and write buffer.
	IsCancelled func() bool
}

// EstimateCoveredBytes estimates the keys and values of the current rows that the range deletes would remove.
// It passes over the write buffers, and reads a bounded sample of each table. It is exact if the spans hold few blocks, or no covered row.
func (view *View) EstimateCoveredBytes(query SizeQuery) (uint64, error) {
	estimate := sizeEstimate{SizeQuery: query, view: view, tombstones: view.tombstones.NewCursor(hlc.MaxTimestamp)}
	for _, buffer := range view.buffers {
		if estimate.beginSource() {
			buffer.sampleEntries(math.MaxInt, estimate.addEntry)
		}
	}
	for _, live := range view.tables {
		source := live.file.Table
		if !tombstone.CoversVersion(query.Cutoff, source.GetMinOrigin()) || !estimate.beginSource() {
			continue
		}
		entryBytes := max(source.RawBytes/source.EntryCount, 1)
		blockCount := min(source.RawBytes*blocksPerLimit/query.LimitBytes, maxSampledBytes/entryBytes, maxSampledBlockCount)
		if err := source.SampleEntries(query.Spans, max(int(blockCount), minSampledBlockCount), estimate.addEntry); err != nil {
			return 0, err
		}
	}
	return uint64(math.Round(estimate.byteCount)), estimate.err
}

type sizeEstimate struct {
	SizeQuery
	view       *View
	tombstones tombstone.Cursor
	lookups    lookupSampler
	byteCount  float64
	err        error
}

func (estimate *sizeEstimate) isUndecided() bool {
	return estimate.err == nil && math.Round(estimate.byteCount) <= float64(estimate.LimitBytes)
}

func (estimate *sizeEstimate) beginSource() bool {
	estimate.lookups.beginSource(exactSizeLookupCount)
	if estimate.isUndecided() && estimate.IsCancelled() {
		estimate.err = ErrCancelled
	}
	return estimate.isUndecided()
}

func (estimate *sizeEstimate) addEntry(entry *table.Entry, weight float64) bool {
	if !tombstone.CoversVersion(estimate.Cutoff, entry.GetOrigin()) || entry.IsDelete {
		return true
	}
	spans := estimate.Spans
	index := sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(entry.Key) })
	if index == len(spans) || !spans[index].ContainsKey(entry.Key) || estimate.tombstones.IsHidden(entry.Key, entry.GetOrigin(), entry.Timestamp) {
		return true
	}
	entryBytes := len(entry.Key) + len(entry.Value)
	interval := estimate.lookups.chooseEntry(entryBytes)
	if interval == 0 {
		return true
	}
	var newest table.Entry
	if newest, estimate.err = estimate.view.findVersion(entry.Key, hlc.MaxTimestamp); entry.CompareVersions(&newest) == 0 {
		estimate.byteCount += weight * float64(interval) * float64(entryBytes)
	}
	return estimate.isUndecided()
}
