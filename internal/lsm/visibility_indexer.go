package lsm

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/membudget"
	"github.com/wilvane/tidemark/internal/tombstone"
	"github.com/wilvane/tidemark/internal/visibility"
)

// Tombstones and the excess work of scans earn credit, which the indexer spends. Its cost is therefore
// proportional to those, and zero for a tree that has neither. The unit is a step of a merge.
const (
	creditPerTombstone, creditPerExcessWork = 512, 8
	// Updates and searches recur with every few tombstones, so each of their steps costs recurringWorkFactor.
	recurringWorkFactor = 8
	// eagerWorkPerTombstone bounds the new regions of a pass that delays a promotion, split or snapshot.
	eagerWorkPerTombstone = 16
)

// These divide Options.PageWorkLimit, so that a low limit makes small trees use the index.
const (
	// regionDivisor gives the number of tombstones from which a span is indexed before any scan has asked for that.
	regionDivisor = 128
	// updateDivisor gives the number of new tombstones that starts an update of the regions, and searchDivisor that of
	// the ones outside all regions that starts a search for new regions.
	updateDivisor, searchDivisor = 2048, 256
	// eagerDivisor gives the number of tombstones from which reads do not rely on the background alone: the tree
	// is indexed when it opens or splits, and its writer helps once the number that backlogDivisor gives is not indexed.
	eagerDivisor, backlogDivisor = 8, 64
	// requestDivisor gives the excess work of scans after which the last one's span is indexed.
	requestDivisor = 8
)

const (
	// maxRequestCount bounds the spans that wait for a pass.
	maxRequestCount = 1024
	// Up to maxSearchBackoff searches that find nothing each double the tombstones until the next one.
	maxSearchBackoff = 3
	// maxPassWork bounds the new regions of a pass in the background, for which the writer may have to wait.
	maxPassWork = 1 << 17
)

// visibilityIndexer keeps View.regions correct, and decides when a pass extends them. Tree.mutex guards the fields that are not atomic.
type visibilityIndexer struct {
	// watchedThrough is at least the ValidThrough of every region, published or not. A write above it invalidates none.
	watchedThrough atomic.Uint64
	tree           *Tree
	account        membudget.Account

	// emptySearchCount counts the searches since the last one that found a span.
	emptySearchCount atomic.Uint64
	hasBacklog       atomic.Bool
	// passMutex is held during a pass. It is taken before Tree.mutex.
	passMutex sync.Mutex

	isSubmitted bool
	// The results of the running pass are valid through passLimit. It is zero without one.
	passLimit hlc.Timestamp
	credit    int

	// Passes have seen the tombstones through examinedThrough. unindexedCount of them were outside all regions, since the last search.
	// indexedThrough was examinedThrough at the end of the last pass that finished, or did as much as IndexBacklog would.
	examinedThrough, indexedThrough hlc.Timestamp
	unindexedCount                  int
	// The spans that were mostly deleted at a timestamp through searchedThrough have been indexed.
	searchedThrough hlc.Timestamp

	// excessWork is that of the scans since the last request.
	excessWork     int
	requestedSpans []keyspan.Span
	// probeKeys are deleted keys from which the next task scans.
	probeKeys [][]byte
}

// attachTree runs before tree is shared. It may read tables. regions are valid for the tree.
func (indexer *visibilityIndexer) attachTree(tree *Tree, regions visibility.Index) {
	indexer.tree, indexer.credit = tree, creditPerTombstone*tree.view.tombstones.GetCount()
	indexer.addTableProbes(tree.view)
	indexer.account.JoinBudget(tree.engine.visibilityBudget, indexer.removeOldestHistory, func() {
		tree.updateView(func(next *View) { indexer.setRegionsLocked(next, nil) })
	})
	tree.updateView(func(next *View) { indexer.setRegionsLocked(next, regions) })
	tree.IndexDeletedSpans()
}

// IndexDeletedSpans searches all tombstones again. If they are many, it indexes the spans that they have mostly deleted
// before it returns, within eagerWorkPerTombstone, so that the first scan is fast. It may read tables.
func (tree *Tree) IndexDeletedSpans() {
	indexer, tombstoneCount := &tree.indexer, 0
	tree.updateView(func(next *View) {
		tombstoneCount = next.tombstones.GetCount()
		indexer.examinedThrough, indexer.credit = 0, max(indexer.credit, creditPerTombstone*tombstoneCount)
	})
	if tombstoneCount >= indexer.getThreshold(eagerDivisor) {
		indexer.runPass(eagerWorkPerTombstone * tombstoneCount)
	}
	indexer.startPassIfDue()
}

// finishIndexing does what IndexDeletedSpans has left to the background. It runs before the node serves.
func (indexer *visibilityIndexer) finishIndexing() {
	if indexer.tree.GetStats().TombstoneCount >= indexer.getThreshold(eagerDivisor) && indexer.hasWork() {
		indexer.runPass(math.MaxInt)
	}
}

// removeOldestHistory shrinks the regions, and reports whether any had history. Reads do not wait for it.
func (indexer *visibilityIndexer) removeOldestHistory() (hasHistory bool) {
	view := indexer.tree.peekView()
	if view == nil {
		return false
	}
	replacements := map[*visibility.Region]*visibility.Region{}
	for _, region := range view.regions {
		if shrunk := region.RemoveOldestHistory(); shrunk != nil {
			replacements[region] = shrunk
		}
	}
	if len(replacements) == 0 {
		return false
	}
	indexer.tree.updateView(func(next *View) {
		regions := slices.Clone(next.regions)
		for position, region := range regions { // A region that has changed meanwhile has another address.
			regions[position] = cmp.Or(replacements[region], region)
		}
		indexer.setRegionsLocked(next, regions)
	})
	return true
}

func (indexer *visibilityIndexer) getThreshold(divisor int) int {
	return max(indexer.tree.engine.options.PageWorkLimit/divisor, 1)
}

func (indexer *visibilityIndexer) setRegionsLocked(next *View, regions visibility.Index) {
	next.regions = regions
	indexer.accountRegionsLocked(regions)
}

func (indexer *visibilityIndexer) accountRegionsLocked(regions visibility.Index) {
	watchedThrough, memoryBytes := indexer.passLimit, int64(0)
	for _, region := range regions {
		watchedThrough, memoryBytes = max(watchedThrough, region.ValidThrough), memoryBytes+region.GetMemoryBytes()
	}
	indexer.watchedThrough.Store(uint64(watchedThrough))
	indexer.tree.engine.ReserveCacheBytes(indexer.account.SetBytes(memoryBytes))
}

// observeLateVersion follows the addition of a version at or below watchedThrough, such as that of a cross-shard write.
func (indexer *visibilityIndexer) observeLateVersion(key []byte, timestamp hlc.Timestamp) {
	span := keyspan.FromKey(slices.Clone(key)) // The copy keeps the key of every put from escaping.
	indexer.tree.updateView(func(next *View) { indexer.limitValidityLocked(next, span, timestamp.Add(-1)) })
}

func (indexer *visibilityIndexer) observeTombstoneLocked(next *View, added *tombstone.Tombstone) {
	indexer.credit += creditPerTombstone
	indexer.examinedThrough = min(indexer.examinedThrough, added.Commit.Add(-1))
	if uint64(added.Commit) <= indexer.watchedThrough.Load() {
		indexer.limitValidityLocked(next, added.Span, added.Commit.Add(-1))
	}
}

func (indexer *visibilityIndexer) limitValidityLocked(next *View, span keyspan.Span, timestamp hlc.Timestamp) {
	regions, isChanged := next.regions.LimitValidity(span, timestamp)
	if isChanged || timestamp < indexer.passLimit {
		indexer.passLimit, indexer.examinedThrough = min(indexer.passLimit, timestamp), min(indexer.examinedThrough, timestamp)
		indexer.setRegionsLocked(next, regions)
	}
}

// observeVersionLocked follows the replacement of previous by the version of next.
func (indexer *visibilityIndexer) observeVersionLocked(next *View, previous *version) {
	if len(next.listRewrittenTables(previous)) > 0 || !next.span.Equal(previous.span) {
		indexer.passLimit, indexer.examinedThrough = 0, 0
		indexer.credit = max(indexer.credit, creditPerTombstone*next.tombstones.GetCount())
	}
	indexer.setRegionsLocked(next, next.inheritRegions(previous, next.regions))
}

// listIndexedSpans returns the sorted spans of the regions.
func (tree *Tree) listIndexedSpans() (spans []keyspan.Span) {
	if view := tree.peekView(); view != nil {
		for _, region := range view.regions {
			spans = append(spans, region.Span)
		}
	}
	return keyspan.Merge(spans)
}

// listRewrittenTables returns the tables that previous lacks, and that have a loaded version that was moved to its origin.
func (current *version) listRewrittenTables(previous *version) (tables []liveTable) {
	for _, live := range current.tables {
		if live.file.hasRewrittenVersions && !containsFile(previous.tables, live.file) {
			tables = append(tables, live)
		}
	}
	return tables
}

// inheritRegions returns the parts of the regions of previous that remain valid in current, which derives from it.
// It releases the unmovedSpans of the new tables, whose keys may be erased before those are.
func (current *version) inheritRegions(previous *version, regions visibility.Index) visibility.Index {
	for _, live := range current.listRewrittenTables(previous) { // A group finds its versions by their commit timestamps.
		var kept visibility.Index
		for _, span := range live.file.unmovedSpans {
			kept = append(kept, regions.Clip(span)...)
		}
		regions, live.file.unmovedSpans = kept, nil
	}
	isErased := func(region *visibility.Region) bool { return region.ValidThrough <= current.getErasedThrough() }
	return slices.DeleteFunc(regions.Clip(current.span), isErased)
}

// requestRegion reports that a scan has spent excessWork in span. It does not retain span.
func (indexer *visibilityIndexer) requestRegion(span keyspan.Span, excessWork int) {
	indexer.tree.mutex.Lock()
	indexer.credit += creditPerExcessWork * excessWork
	indexer.excessWork += excessWork
	if indexer.excessWork >= indexer.getThreshold(requestDivisor) && len(indexer.requestedSpans) < maxRequestCount {
		indexer.excessWork, indexer.requestedSpans = 0, append(indexer.requestedSpans, cloneSpan(span))
	}
	indexer.tree.mutex.Unlock()
	indexer.startPassIfDue()
}

func (indexer *visibilityIndexer) startPassIfDue() {
	tree := indexer.tree
	tree.mutex.Lock()
	mayRun := tree.view != nil && indexer.credit > 0
	isDue := mayRun && !indexer.isSubmitted && (len(indexer.probeKeys) > 0 || indexer.hasWorkLocked(tree.view))
	indexer.isSubmitted = indexer.isSubmitted || isDue
	indexer.hasBacklog.Store(mayRun && indexer.getBacklogLocked(tree.view) > 0)
	tree.mutex.Unlock()
	if isDue {
		tree.engine.options.SubmitTask(func() {
			if !indexer.runProbes() {
				indexer.runPass(maxPassWork)
			}
			tree.mutex.Lock()
			indexer.isSubmitted = false
			tree.mutex.Unlock()
			indexer.startPassIfDue()
		})
	}
}

// getBacklogLocked returns the number of tombstones that are not indexed, or zero if they are too few to matter.
func (indexer *visibilityIndexer) getBacklogLocked(view *View) int {
	count := view.tombstones.CountAfter(min(indexer.indexedThrough, indexer.examinedThrough))
	if count < indexer.getThreshold(backlogDivisor) || view.tombstones.GetCount() < indexer.getThreshold(eagerDivisor) {
		return 0
	}
	return count
}

// HasIndexingBacklog reports whether tombstones arrive faster than the background indexes them. It is one atomic load.
func (tree *Tree) HasIndexingBacklog() bool { return tree.indexer.hasBacklog.Load() }

// IndexBacklog indexes those tombstones, so that a scan directly after them is fast. It may read tables.
func (tree *Tree) IndexBacklog() {
	if !tree.HasIndexingBacklog() {
		return
	}
	tombstoneCount := 0
	tree.mutex.Lock()
	if tree.view != nil {
		tombstoneCount = tree.indexer.getBacklogLocked(tree.view)
	}
	tree.mutex.Unlock()
	tree.indexer.runPass(eagerWorkPerTombstone * tombstoneCount)
	tree.indexer.startPassIfDue()
}

func (indexer *visibilityIndexer) hasWorkLocked(view *View) bool {
	newCount := view.tombstones.CountAfter(indexer.examinedThrough)
	return len(indexer.requestedSpans) > 0 || len(view.regions) > 0 && newCount >= indexer.getThreshold(updateDivisor) ||
		indexer.needsSearch(view, indexer.unindexedCount+newCount)
}

func (indexer *visibilityIndexer) needsSearch(view *View, unindexedCount int) bool {
	// Fewer tombstones than one sample represents would change no result.
	minCount := indexer.getThreshold(searchDivisor) << min(indexer.emptySearchCount.Load(), maxSearchBackoff)
	tombstoneCount := view.tombstones.GetCount()
	return unindexedCount >= max(minCount, tombstoneCount/tombstoneSampleCount) &&
		tombstoneCount >= indexer.getThreshold(regionDivisor)
}

// runPass spends about the credit, but at most maxWork, on new regions. An update of existing ones may overdraw both.
func (indexer *visibilityIndexer) runPass(maxWork int) {
	indexer.passMutex.Lock()
	defer indexer.passMutex.Unlock()
	pass := indexer.beginPass(maxWork)
	if pass == nil {
		return
	}
	defer pass.view.Release()
	engine := indexer.tree.engine
	pass.indexSpans()
	if pass.err != nil { // The reads and the scrub report it.
		engine.options.Logger.Debug("cannot update the visibility index", "shard", indexer.tree.shardID, "error", pass.err)
	}
	engine.indexingWork.Add(int64(pass.getWork()))
	indexer.tree.updateView(func(next *View) { indexer.endPassLocked(next, pass) })
	engine.visibilityBudget.EvictExcess()
}

// beginPass returns nil if the tree is closed.
func (indexer *visibilityIndexer) beginPass(maxWork int) *indexingPass {
	indexer.tree.mutex.Lock()
	defer indexer.tree.mutex.Unlock()
	view := indexer.tree.view
	if view == nil {
		return nil
	}
	view.acquireVersion()
	pass := newIndexingPass(view, min(max(indexer.credit, view.engine.options.PageWorkLimit), maxWork))
	pass.examinedThrough, pass.unindexedCount, pass.spans = indexer.examinedThrough, indexer.unindexedCount, indexer.requestedSpans
	pass.backlogCount, pass.searchedThrough = indexer.getBacklogLocked(view), min(indexer.searchedThrough, indexer.examinedThrough)
	indexer.indexedThrough = min(indexer.indexedThrough, indexer.examinedThrough)
	indexer.passLimit, indexer.examinedThrough, indexer.requestedSpans = pass.builder.ValidThrough, pass.builder.ValidThrough, nil
	// A version either precedes this store of watchedThrough, and is in the view, or its writer observes the store.
	indexer.accountRegionsLocked(view.regions)
	return pass
}

func (indexer *visibilityIndexer) endPassLocked(next *View, pass *indexingPass) {
	regions := next.regions
	if indexer.passLimit == 0 { // No result is valid, but the regions that a split has kept are.
		pass.results = nil
	}
	for _, result := range pass.results {
		added, _ := result.regions.LimitValidity(result.span, indexer.passLimit)
		regions = regions.ReplaceRegions(result.span, added)
	}
	if !pass.isAtWorkLimit() || pass.workLimit >= eagerWorkPerTombstone*pass.backlogCount {
		indexer.indexedThrough = indexer.examinedThrough
	}
	indexer.passLimit, indexer.unindexedCount, indexer.searchedThrough = 0, pass.unindexedCount, pass.searchedThrough
	indexer.credit -= pass.getWork() + (recurringWorkFactor-1)*(pass.updateWork+pass.selectionWork)
	indexer.setRegionsLocked(next, regions)
}
