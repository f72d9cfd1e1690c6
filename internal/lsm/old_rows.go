package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// OldRowFinder finds the rows of a view that have an old origin. It scans only the tables and buffers that can have one.
type OldRowFinder struct {
	view, oldSources *View
	readTimestamp    hlc.Timestamp
}

// NewOldRowFinder returns a finder for cutoffs up to maxCutoff. It is valid until view is released.
func (view *View) NewOldRowFinder(maxCutoff, readTimestamp hlc.Timestamp) OldRowFinder {
	oldSources := View{version: &version{engine: view.engine, span: view.span}, tombstones: view.tombstones}
	oldSources.tables = slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool {
		return live.file.Table.GetMinOrigin() > maxCutoff
	})
	oldSources.buffers = slices.DeleteFunc(slices.Clone(view.buffers), func(buffer *writeBuffer) bool {
		lowest, _ := buffer.getTimestampRange()
		return lowest == 0 || min(lowest, buffer.getMinLoadedOrigin()) > maxCutoff
	})
	return OldRowFinder{view, &oldSources, readTimestamp}
}

// SearchSpan reports whether span has a row with an origin at or below cutoff. It visits up to *rowBudget rows, at least one,
// and subtracts them. Without a find, resumeKey is the first key that may have an old row: above span.Start, and perhaps past
// the span. It is nil if the view has none from span.Start on.
func (finder OldRowFinder) SearchSpan(span keyspan.Span, cutoff hlc.Timestamp, rowBudget *int) (isFound bool, resumeKey []byte, _ error) {
	remaining := keyspan.Span{Start: span.Start}.Intersect(finder.view.span)
	if remaining.IsEmpty() {
		return false, nil, nil
	}
	scan := scanner{view: *finder.oldSources, readTimestamp: finder.readTimestamp, remaining: remaining}
	var lookupErr error
	err := scan.readPart(func(key, _ []byte, origin hlc.Timestamp) bool {
		if !span.EndsAfter(key) {
			resumeKey = bytes.Clone(key)
			return false
		}
		*rowBudget--
		if origin <= cutoff { // A source that the scan omits may have a later version.
			row, isVisible, err := finder.view.findRow(key, finder.readTimestamp)
			isFound, lookupErr = isVisible && row.GetOrigin() <= cutoff, err
		}
		if *rowBudget <= 0 {
			resumeKey = keyspan.GetSuccessor(key)
		}
		return !isFound && lookupErr == nil && resumeKey == nil
	})
	*rowBudget -= scan.excessWork
	if !scan.isStopped && !scan.remaining.IsEmpty() {
		resumeKey = bytes.Clone(scan.remaining.Start)
	}
	return isFound, resumeKey, cmp.Or(err, lookupErr)
}
