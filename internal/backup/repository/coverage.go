package repository

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Region is a span whose keys are in the same runs.
type Region struct {
	Span keyspan.Span
	// Periods has one element for each base, and for each take-over that continues an earlier period, oldest first.
	Periods []Period
	// branches has the periods that begin with a recovery, even those whose change files have yet to reach their start.
	branches []Period
	// changes are ordered by getRunStart.
	changes []*backuppb.Run
	// LostGapEnd is the newest time from which the region's shard has served without writes that the runs have, or zero.
	LostGapEnd uint64
	// lostGapEnds has that time for each run that reaches such a gap.
	lostGapEnds map[*backuppb.Run]uint64
}

// Period says that a region is covered from StartTimestamp through EndTimestamp, by a start state and the changes of one writer.
type Period struct {
	// Base is the start state, unless that is restored. It is then the base from which the restore began.
	Base                                   *backuppb.Run
	WriterID, StartTimestamp, EndTimestamp uint64
	// If the start state is restored, it is that of previous at the start of rollback, less the purges in rollback.
	previous *Period
	rollback *backuppb.Rollback
	// After a recovery it is instead that of previous at branchTimestamp, with the writer's own changes since then.
	branchTimestamp uint64
}

// getChangeStart returns the timestamp after which the changes of the period's writer count.
func (period Period) getChangeStart() uint64 {
	return cmp.Or(period.branchTimestamp, period.StartTimestamp)
}

// IsRestored reports whether the period's writer has not written Base.
func (period Period) IsRestored() bool { return period.previous != nil }

// ListRegions yields the regions that divide span, in key order.
func ListRegions(catalog *backuppb.Catalog, span keyspan.Span) iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		waiting := slices.DeleteFunc(slices.Clone(catalog.Runs), func(run *backuppb.Run) bool { return !run.Span.GetKeySpan().Overlaps(span) })
		slices.SortStableFunc(waiting, func(left, right *backuppb.Run) int { return bytes.Compare(left.Span.GetStart(), right.Span.GetStart()) })
		var active []*backuppb.Run
		terms := listTerms(catalog)
		for start := span.Start; ; {
			active = slices.DeleteFunc(active, func(run *backuppb.Run) bool { return !run.Span.GetKeySpan().EndsAfter(start) })
			for len(waiting) > 0 && bytes.Compare(waiting[0].Span.GetStart(), start) <= 0 {
				active, waiting = append(active, waiting[0]), waiting[1:]
			}
			region := &Region{Span: keyspan.Span{Start: start, End: span.End}}
			if len(waiting) > 0 {
				region.Span.End = waiting[0].Span.Start
			}
			region.addRuns(active, terms)
			start = region.Span.End
			if !yield(region) || bytes.Equal(start, span.End) {
				return
			}
		}
	}
}

// addRuns reorders runs, and ends the region with the first of them.
func (region *Region) addRuns(runs []*backuppb.Run, terms terms) {
	region.findLostGaps(runs)
	slices.SortStableFunc(runs, func(left, right *backuppb.Run) int {
		return cmp.Compare(region.getRunStart(left), region.getRunStart(right))
	})
	var bases []*backuppb.Run
	for _, run := range runs {
		region.Span = region.Span.Intersect(run.Span.GetKeySpan())
		if !Stream(run.Stream).IsBase() {
			region.changes = append(region.changes, run)
		} else if region.getRunStart(run) <= run.EndTimestamp {
			bases = append(bases, run)
		}
	}
	slices.SortStableFunc(bases, func(left, right *backuppb.Run) int { return cmp.Compare(left.EndTimestamp, right.EndTimestamp) })
	for _, term := range terms {
		if restored := term.takeOver.GetRestored(); restored != nil {
			region.addRestoredPeriod(restored, term, terms)
		} else if term.takeOver.GetRecovered() != nil {
			region.addRecoveredPeriod(term, terms)
		}
		for _, base := range bases {
			if Stream(base.Stream).GetWriterID() == term.writerID && base.EndTimestamp > term.start {
				region.addPeriod(Period{Base: base, StartTimestamp: base.EndTimestamp}, term)
			}
		}
	}
}

// addRestoredPeriod adds nothing once the files of the restored time have expired. It ends the region with the keys that have that time.
func (region *Region) addRestoredPeriod(restored *backuppb.RestoredState, term term, terms terms) {
	var timestamp uint64
	region.Span, timestamp = findFirstTime(region.Span, restored.Timestamp, restored.StaleSpans)
	if previous, isFound := region.FindPeriod(terms.findWriter(timestamp), timestamp); isFound && previous.EndTimestamp >= timestamp {
		rollback := &backuppb.Rollback{StartTimestamp: timestamp, EndTimestamp: restored.RowsTimestamp, UndonePurges: restored.UndonePurges}
		region.addPeriod(Period{Base: previous.Base, StartTimestamp: restored.RowsTimestamp, previous: &previous, rollback: rollback}, term)
	}
}

// addRecoveredPeriod branches from the newest covered time through which the successor has the writes of a predecessor.
// It ends the region with the keys that have that time.
func (region *Region) addRecoveredPeriod(successor term, terms terms) {
	limit := uint64(hlc.MaxTimestamp)
	for _, writerID := range terms.listLineage(successor.writerID) {
		takeOver := terms.findTakeOver(writerID)
		var common uint64
		region.Span, common = findFirstTime(region.Span, 0, takeOver.GetRecovered().GetCommonSpans())
		limit = min(limit, common)
		if previous, isFound := region.FindPeriod(takeOver.GetPreviousWriterClusterId(), limit); isFound {
			period := Period{
				Base: previous.Base, WriterID: successor.writerID, StartTimestamp: successor.takeOver.Recovered.StartTimestamp,
				previous: &previous, branchTimestamp: min(limit, previous.EndTimestamp),
			}
			region.branches = append(region.branches, period)
			region.addPeriod(period, successor)
			return
		}
	}
}

// GetBranchTimestamp returns the timestamp from which the change files of the successor writerID continue a predecessor's, or zero.
func (region *Region) GetBranchTimestamp(writerID uint64) uint64 {
	for _, period := range region.branches {
		if period.WriterID == writerID {
			return period.branchTimestamp
		}
	}
	return 0
}

// addPeriod continues period as far as the changes of term reach.
func (region *Region) addPeriod(period Period, term term) {
	period.WriterID, period.EndTimestamp = term.writerID, period.getChangeStart()
	for run := range region.listChanges(period) {
		period.EndTimestamp = run.EndTimestamp
	}
	period.EndTimestamp = min(period.EndTimestamp, term.end)
	if period.StartTimestamp <= period.EndTimestamp {
		region.Periods = append(region.Periods, period)
	}
}

// listChanges yields runs of the period's writer that continue its start without a gap. They may overlap in time.
func (region *Region) listChanges(period Period) iter.Seq[*backuppb.Run] {
	return func(yield func(*backuppb.Run) bool) {
		reached := period.getChangeStart()
		for _, run := range region.changes {
			if region.getRunStart(run) <= reached && reached < run.EndTimestamp && Stream(run.Stream).GetWriterID() == period.WriterID {
				reached = run.EndTimestamp
				if !yield(run) {
					return
				}
			}
		}
	}
}

// makePart returns the files for the keys span of the region, at a timestamp that period covers.
func (region *Region) makePart(span keyspan.Span, period Period, timestamp uint64) *backuppb.RestorePart {
	part := &backuppb.RestorePart{Span: pb.NewSpan(span), Base: period.Base}
	if period.branchTimestamp != 0 {
		part = region.makePart(span, *period.previous, period.branchTimestamp)
		part.WriterEnds = append(part.WriterEnds, &backuppb.WriterEnd{WriterClusterId: period.previous.WriterID, Timestamp: period.branchTimestamp})
	} else if period.IsRestored() {
		part = region.makePart(span, *period.previous, period.rollback.StartTimestamp)
		part.Rollbacks = append(part.Rollbacks, period.rollback)
	}
	part.Timestamp = timestamp
	covered := period.getChangeStart()
	for run := range region.listChanges(period) {
		if covered < timestamp {
			part.Changes = append(part.Changes, run)
		}
		covered = run.EndTimestamp
	}
	return part
}

// FindPeriod returns the writer's period that covers timestamp or else the newest earlier time, with its newest base.
func (region *Region) FindPeriod(writerID, timestamp uint64) (_ Period, isFound bool) {
	for _, period := range slices.Backward(region.Periods) {
		if period.StartTimestamp <= timestamp && period.WriterID == writerID {
			return period, true
		}
	}
	return Period{}, false
}

// GetChangeEnd returns the highest timestamp of the region's change files, or zero.
func (region *Region) GetChangeEnd() (end uint64) {
	for _, run := range region.changes {
		end = max(end, run.EndTimestamp)
	}
	return end
}
