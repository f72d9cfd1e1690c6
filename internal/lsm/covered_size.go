package lsm

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// See journal/purge-size-estimates.md.
const (
	// samplesPerLimit is how many sampled blocks or entries represent SizeQuery.LimitBytes, however large the spans are.
	samplesPerLimit      = 128
	minSampledBlockCount = 16
	exactSizeLookupCount = 16 << 10
	// A page of an estimate ends once it has read sizePageBytes of records.
	sizePageBytes = 1 << 20
)

// SizeQuery describes the range deletes of one write.
type SizeQuery struct {
	// Spans are sorted and disjoint.
	Spans  []keyspan.Span
	Cutoff hlc.Timestamp
	// LimitBytes is the positive size that the result is compared with. It sets the precision, and the estimate ends above it.
	LimitBytes uint64
}

// SizeEstimate estimates the keys and values of the current rows that range deletes would remove. It passes over the
// write buffers, and samples each table. It is exact if the spans hold few blocks, or no covered row. Its total work
// grows with the ratio of the stored bytes to the limit, so the caller bounds the number of pages.
type SizeEstimate struct {
	query      SizeQuery
	view       *View
	tombstones tombstone.Cursor
	lookups    lookupSampler
	// buffers and tables are the sources that have not been begun.
	buffers []*writeBuffer
	tables  []liveTable
	// The rest of the current source is either references or sampler.
	chunks     chunkList
	references []recordReference
	sampler    *table.Sampler
	// mergedEnd is liveTable.getMergedEnd of the table of sampler.
	mergedEnd []byte

	pageBytes int
	byteCount float64
	err       error
}

// NewSizeEstimate does no I/O. The estimate is valid until the view is released.
func (view *View) NewSizeEstimate(query SizeQuery) *SizeEstimate {
	tables := slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool {
		return !tombstone.CoversVersion(query.Cutoff, live.file.GetMinOrigin())
	})
	tombstones := view.tombstones.NewCursor(hlc.MaxTimestamp)
	return &SizeEstimate{query: query, view: view, tombstones: tombstones, buffers: view.buffers, tables: tables}
}

// GetByteCount returns the estimate for the pages so far.
func (estimate *SizeEstimate) GetByteCount() uint64 { return uint64(math.Round(estimate.byteCount)) }

// ReadPage does a bounded amount of work. isDone is set once GetByteCount is final, and with an error.
func (estimate *SizeEstimate) ReadPage() (isDone bool, _ error) {
	var entry table.Entry
	for estimate.pageBytes = 0; estimate.isUndecided(); {
		switch {
		case estimate.pageBytes >= sizePageBytes:
			return false, nil
		case len(estimate.references) > 0:
			entry.DecodeRecord(estimate.chunks.getRecord(estimate.references[0]))
			estimate.references = estimate.references[1:]
			estimate.addEntry(&entry, 1)
		case estimate.sampler != nil:
			estimate.readBlock()
		case len(estimate.buffers)+len(estimate.tables) > 0:
			estimate.beginSource()
		default:
			return true, nil
		}
	}
	return true, estimate.err
}

func (estimate *SizeEstimate) isUndecided() bool {
	return estimate.err == nil && estimate.GetByteCount() <= estimate.query.LimitBytes
}

func (estimate *SizeEstimate) beginSource() {
	estimate.lookups.beginSource(exactSizeLookupCount)
	if len(estimate.buffers) > 0 {
		estimate.chunks, estimate.references = estimate.buffers[0].listRecords()
		estimate.buffers = estimate.buffers[1:]
		return
	}
	source := estimate.tables[0].file
	estimate.mergedEnd = estimate.tables[0].getMergedEnd()
	blockCount := max(int(source.RawBytes*samplesPerLimit/estimate.query.LimitBytes), minSampledBlockCount)
	estimate.sampler, estimate.tables = source.NewSampler(estimate.query.Spans, blockCount), estimate.tables[1:]
}

func (estimate *SizeEstimate) readBlock() {
	isDone, err := estimate.sampler.ReadBlock(estimate.addEntry)
	if isDone {
		estimate.sampler, estimate.err = nil, cmp.Or(estimate.err, err)
	}
}

func (estimate *SizeEstimate) addEntry(entry *table.Entry, weight float64) bool {
	estimate.pageBytes += entry.GetRecordSize()
	origin, spans := entry.GetOrigin(), estimate.query.Spans
	if !tombstone.CoversVersion(estimate.query.Cutoff, origin) || entry.IsDelete || bytes.Compare(entry.Key, estimate.mergedEnd) < 0 {
		return true
	}
	index := sort.Search(len(spans), func(index int) bool { return spans[index].EndsAfter(entry.Key) })
	if index == len(spans) || !spans[index].ContainsKey(entry.Key) || estimate.tombstones.IsHidden(entry.Key, origin, entry.Timestamp) {
		return true
	}
	entryBytes := len(entry.Key) + len(entry.Value)
	representedBytes := weight * float64(entryBytes)
	maxInterval := max(int(float64(estimate.query.LimitBytes/samplesPerLimit)/max(representedBytes, 1)), 1)
	interval := estimate.lookups.chooseEntry(entryBytes, maxInterval)
	if interval == 0 {
		return true
	}
	var newest table.Entry
	newest, estimate.err = estimate.view.findVersion(entry.Key, hlc.MaxTimestamp)
	if entry.CompareVersions(&newest) == 0 {
		estimate.byteCount += float64(interval) * representedBytes
	}
	return estimate.isUndecided()
}
