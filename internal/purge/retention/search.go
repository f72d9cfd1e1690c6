package retention

import (
	"bytes"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/purge/clockhistory"
	"github.com/wilvane/tidemark/internal/shard"
)

// One step of a search ends at either limit, so that a pass with an earlier deadline waits only briefly.
const (
	maxStepRowCount    = 1 << 15
	maxStepDeleteCount = 256
)

// dueRegion is a span that one policy governs, and that has a row at or below cutoff.
type dueRegion struct {
	span     keyspan.Span
	cutoff   hlc.Timestamp
	policyID string
	// dueSearchCount is 1 if this search is the first for which a row is due, 2 if an earlier one has left it, and 0 if that is unknown.
	dueSearchCount int
}

// search finds the due regions of one lag class in one shard, in steps.
type search struct {
	class int
	// time is that from which the ages are measured.
	time  hlc.Timestamp
	steps clockhistory.Steps
	// backlogPeriod is the time since the previous search if another leader has made that, and otherwise zero.
	backlogPeriod time.Duration
	// changedAfter excludes the policies with a timestamp at or below it.
	changedAfter hlc.Timestamp
	// The regions below regionStart are finished, and no row from there to nextKey is due.
	regionStart, nextKey []byte
	isFinished           bool
}

// getCutoff returns the highest timestamp that is keep old in elapsed time. It never rises with keep.
func (search *search) getCutoff(keep time.Duration) hlc.Timestamp {
	return subtractAge(search.time.Add(-search.steps.GetForwardStep(keep)), keep)
}

// runStep continues the search in a view that has every write of state. It may block.
func (search *search) runStep(view *lsm.View, state *shard.State) (due []dueRegion, _ error) {
	remaining := keyspan.Span{Start: search.regionStart}.Intersect(state.Descriptor.GetKeySpan())
	if remaining.IsEmpty() {
		search.isFinished = true
		return nil, nil
	}
	maxCutoff, rowBudget := search.getCutoff(state.Retention.GetClassSummary(search.class).ShortestKeep), maxStepRowCount
	finder := view.NewOldRowFinder(maxCutoff, max(state.HighestTimestamp, view.GetGCThreshold()))
	for region, policy := range state.Retention.ListRegions(remaining) {
		cutoff := search.getCutoff(policy.Keep)
		isSelected := policy.Keep != 0 && policy.GetClass() == search.class && policy.Timestamp > search.changedAfter
		if !isSelected || !region.EndsAfter(search.nextKey) || cutoff == hlc.MinOrigin {
			continue
		}
		search.regionStart = region.Start
		for isFound := false; !isFound && region.EndsAfter(search.nextKey); {
			if rowBudget <= 0 || len(due) == maxStepDeleteCount {
				return due, nil
			}
			var resumeKey []byte
			var err error
			isFound, resumeKey, err = finder.SearchSpan(keyspan.Span{Start: search.nextKey}.Intersect(region), cutoff, &rowBudget)
			switch {
			case err != nil:
				return nil, err
			case isFound:
				found := dueRegion{span: keyspan.Span{Start: bytes.Clone(region.Start), End: bytes.Clone(region.End)}, cutoff: cutoff, policyID: policy.GetID()}
				if search.backlogPeriod != 0 && policy.Timestamp <= search.time.Add(-search.backlogPeriod) {
					isFound, _, err := finder.SearchSpan(region, subtractAge(cutoff, search.backlogPeriod), &rowBudget)
					if err != nil {
						return nil, err
					} else if found.dueSearchCount = 1; isFound {
						found.dueSearchCount = 2
					}
				}
				due = append(due, found)
			case resumeKey == nil:
				search.isFinished = true
				return due, nil
			default:
				search.nextKey = resumeKey
			}
		}
	}
	search.isFinished = true
	return due, nil
}
