package lsm

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/visibility"
)

// indexingPass makes regions from one view, in the background. It is the visibility.Source of its builder.
type indexingPass struct {
	view    *View
	builder visibility.Builder
	// No new keys are indexed once the work of reading and grouping has reached workLimit.
	workLimit, readingWork, selectionWork int
	// updateWork is the part of getBuildingWork that existing regions took.
	updateWork int
	// backlogCount is the result of getBacklogLocked before the pass.
	backlogCount int

	// These start as the indexer's examinedThrough, searchedThrough, unindexedCount and requestedSpans.
	examinedThrough, searchedThrough hlc.Timestamp
	unindexedCount                   int
	spans                            []keyspan.Span

	results []indexedSpan
	err     error
}

// indexedSpan holds the regions that replace all others in span.
type indexedSpan struct {
	span    keyspan.Span
	regions visibility.Index
}

func newIndexingPass(view *View, workLimit int) *indexingPass {
	pass := &indexingPass{view: view, workLimit: workLimit}
	highest := max(view.gcThreshold, view.tombstones.GetLastCommit(), 1)
	for _, buffer := range view.buffers {
		_, bufferHighest := buffer.getTimestampRange()
		highest = max(highest, bufferHighest)
	}
	for _, live := range view.tables {
		highest = max(highest, live.file.MaxTimestamp)
	}
	pass.builder = visibility.Builder{
		Source: pass, Tombstones: view.tombstones, ValidFrom: view.gcThreshold, ValidThrough: min(highest, hlc.MaxTimestamp-1),
		MaxBytes: pass.getMaxRegionBytes() / 2,
	}
	return pass
}

func (pass *indexingPass) getMaxRegionBytes() int64 {
	return pass.view.engine.options.VisibilityBytes / 4 * 3
}

// getBuildingWork discounts the versions that are no longer visible, because no update reads them again.
func (pass *indexingPass) getBuildingWork() int {
	builder := &pass.builder
	return pass.readingWork + builder.VisibleCount + (builder.VersionCount-builder.VisibleCount)/4 + builder.GroupCount/2
}

func (pass *indexingPass) getWork() int {
	return workPerPart + pass.selectionWork + pass.getBuildingWork()
}

func (pass *indexingPass) isAtWorkLimit() bool { return pass.getBuildingWork() > pass.workLimit }

// indexSpans sets results. After an error they lack the remaining spans.
func (pass *indexingPass) indexSpans() {
	view := pass.view
	pass.selectOutdatedRegions()
	searchedCount := 0
	if view.indexer.needsSearch(view, pass.unindexedCount) {
		search := deletionSearch{view: view, minTombstoneCount: view.indexer.getThreshold(regionDivisor)}
		// This replaces the searches that would have run, at their longest interval, if the tombstones had arrived slowly.
		search.searchHistory(pass.searchedThrough, pass.unindexedCount/(view.indexer.getThreshold(searchDivisor)<<maxSearchBackoff)-1)
		pass.spans, pass.selectionWork = append(pass.spans, search.spans...), pass.selectionWork+search.work
		searchedCount, pass.unindexedCount = pass.unindexedCount, 0
		view.indexer.emptySearchCount.Add(1)
		if len(search.spans) > 0 {
			view.indexer.emptySearchCount.Store(0)
		}
	}
	for _, span := range pass.widenSpans() {
		result := pass.indexSpan(cloneSpan(span))
		if pass.err != nil {
			return
		}
		pass.results = append(pass.results, result)
	}
	if pass.isAtWorkLimit() { // A later pass continues the search's spans.
		pass.unindexedCount += searchedCount
	} else if searchedCount > 0 {
		pass.searchedThrough = pass.builder.ValidThrough
	}
}

// selectOutdatedRegions adds the sparse regions that new tombstones overlap to spans, and counts the tombstones that none contains.
func (pass *indexingPass) selectOutdatedRegions() {
	view := pass.view
	if len(view.regions) == 0 {
		pass.unindexedCount += view.tombstones.CountAfter(pass.examinedThrough)
		return
	}
	isSelected := map[*visibility.Region]bool{}
	for _, added := range view.tombstones.ListOverlapping(view.span, pass.examinedThrough, hlc.MaxTimestamp) {
		overlapping := view.regions.ListOverlapping(added.Span)
		if len(overlapping) != 1 || !overlapping[0].Span.ContainsSpan(added.Span) || !overlapping[0].IsSparse() {
			pass.unindexedCount++
		}
		pass.selectionWork += 1 + len(overlapping)
		for _, region := range overlapping {
			if region.IsSparse() && !isSelected[region] {
				isSelected[region], pass.spans = true, append(pass.spans, region.Span)
			}
		}
	}
}

// widenSpans returns the union of spans within the view, and of the regions that overlap or touch them.
func (pass *indexingPass) widenSpans() []keyspan.Span {
	for index, span := range pass.spans {
		pass.spans[index] = span.Intersect(pass.view.span)
	}
	selected := keyspan.Merge(slices.DeleteFunc(pass.spans, keyspan.Span.IsEmpty))
	all := slices.Clone(selected)
	for _, region := range pass.view.regions {
		all = append(all, region.Span)
	}
	pass.selectionWork += len(all)
	var widened []keyspan.Span
	for _, span := range keyspan.Merge(all) {
		remainingCount := len(selected)
		for len(selected) > 0 && span.ContainsSpan(selected[0]) {
			selected = selected[1:]
		}
		if len(selected) < remainingCount {
			widened = append(widened, span)
		}
	}
	return widened
}

// indexSpan updates the regions in span, indexes the keys between them, and joins the results.
func (pass *indexingPass) indexSpan(span keyspan.Span) indexedSpan {
	result := indexedSpan{span: span}
	for remaining := span; pass.err == nil; {
		part, previous := pass.view.regions.FindFirstPart(remaining, false)
		region := pass.indexPart(part, previous)
		if region != nil {
			part = region.Span
			if !result.appendRegion(region, pass.getMaxRegionBytes()) {
				break
			}
		}
		remaining.Start = part.End
		if part.IsUnbounded() || remaining.IsEmpty() {
			break
		}
	}
	return result
}

// indexPart returns a region that starts with part, or nil. previous is nil, or has the span part.
func (pass *indexingPass) indexPart(part keyspan.Span, previous *visibility.Region) (region *visibility.Region) {
	if previous != nil && previous.ValidThrough >= pass.view.gcThreshold {
		previousWork := pass.getBuildingWork()
		region = pass.builder.UpdateRegion(previous, pass.view.getMinLoadedOrigin())
		pass.updateWork += pass.getBuildingWork() - previousWork
	}
	if region == nil && !pass.isAtWorkLimit() {
		region = pass.builder.BuildRegion(part, pass.isAtWorkLimit)
	}
	return region
}

// appendRegion joins added with the last region if they touch. It returns false if the result cannot fit in maxBytes.
func (result *indexedSpan) appendRegion(added *visibility.Region, maxBytes int64) bool {
	regions := result.regions
	if last := len(regions) - 1; last >= 0 && string(regions[last].Span.End) == string(added.Span.Start) {
		regions, added = regions[:last], visibility.JoinRegions(regions[last], added)
	}
	added = added.LimitMemory(maxBytes)
	if added != nil {
		result.regions = append(regions, added)
	}
	return added != nil
}

// OpenVersions implements visibility.Source. It reads through the caches, because scans will need some of the same blocks.
func (pass *indexingPass) OpenVersions(span keyspan.Span, after, through hlc.Timestamp) visibility.VersionCursor {
	pass.readingWork += emptyGroupWork
	input := mergeInput{buffers: pass.view.buffers, tables: pass.view.tables, span: span, since: after, timestamp: through}
	return &passCursor{pass, openMerger(&input)}
}

// passCursor reports its work and its error to pass.
type passCursor struct {
	pass   *indexingPass
	merger *merger
}

// Next implements visibility.VersionCursor.
func (cursor *passCursor) Next() *table.Entry {
	pass, filter := cursor.pass, &cursor.merger.filter
	for pass.err == nil {
		if pass.view.indexer.tree.isClosed.Load() {
			pass.err = ErrClosed
		}
		entry := cursor.merger.nextEntry()
		pass.readingWork, filter.ExcessWork = pass.readingWork+filter.ExcessWork, 0
		if entry == nil || !entry.IsPlaceholder() {
			return entry
		}
	}
	return nil
}

// Close implements visibility.VersionCursor.
func (cursor *passCursor) Close() { cursor.pass.err = cmp.Or(cursor.merger.close(), cursor.pass.err) }
