package repository

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Region is a span whose keys are in the same runs.
type Region struct {
	Span keyspan.Span
	// Periods has one element for each base, oldest first.
	Periods []Period
	// changes are ordered by their start timestamps.
	changes []*backuppb.Run
}

// Period says that a region is covered from the end of Base through EndTimestamp.
type Period struct {
	Base         *backuppb.Run
	EndTimestamp uint64
}

// GetWriterID returns the cluster that wrote the period's files.
func (period Period) GetWriterID() uint64 { return Stream(period.Base.Stream).GetWriterID() }

// ListRegions yields the regions that divide span, in key order.
func ListRegions(catalog *backuppb.Catalog, span keyspan.Span) iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		waiting := slices.DeleteFunc(slices.Clone(catalog.Runs), func(run *backuppb.Run) bool { return !run.Span.GetKeySpan().Overlaps(span) })
		slices.SortStableFunc(waiting, func(left, right *backuppb.Run) int { return bytes.Compare(left.Span.GetStart(), right.Span.GetStart()) })
		var active []*backuppb.Run
		for start := span.Start; ; {
			active = slices.DeleteFunc(active, func(run *backuppb.Run) bool { return !run.Span.GetKeySpan().EndsAfter(start) })
			for len(waiting) > 0 && bytes.Compare(waiting[0].Span.GetStart(), start) <= 0 {
				active, waiting = append(active, waiting[0]), waiting[1:]
			}
			region := &Region{Span: keyspan.Span{Start: start, End: span.End}}
			if len(waiting) > 0 {
				region.Span.End = waiting[0].Span.Start
			}
			region.addRuns(active)
			start = region.Span.End
			if !yield(region) || bytes.Equal(start, span.End) {
				return
			}
		}
	}
}

// addRuns reorders runs, and ends the region with the first of them.
func (region *Region) addRuns(runs []*backuppb.Run) {
	slices.SortStableFunc(runs, func(left, right *backuppb.Run) int { return cmp.Compare(left.StartTimestamp, right.StartTimestamp) })
	for _, run := range runs {
		region.Span = region.Span.Intersect(run.Span.GetKeySpan())
		if Stream(run.Stream).IsBase() {
			region.Periods = append(region.Periods, Period{run, run.EndTimestamp})
		} else {
			region.changes = append(region.changes, run)
		}
	}
	slices.SortStableFunc(region.Periods, func(left, right Period) int { return cmp.Compare(left.EndTimestamp, right.EndTimestamp) })
	for index, period := range region.Periods {
		for run := range region.ListChanges(period.Base) {
			region.Periods[index].EndTimestamp = run.EndTimestamp
		}
	}
}

// ListChanges yields runs of the writer of base that continue it without a gap. They may overlap in time.
func (region *Region) ListChanges(base *backuppb.Run) iter.Seq[*backuppb.Run] {
	return func(yield func(*backuppb.Run) bool) {
		reached, writerID := base.EndTimestamp, Stream(base.Stream).GetWriterID()
		for _, run := range region.changes {
			if run.StartTimestamp <= reached && reached < run.EndTimestamp && Stream(run.Stream).GetWriterID() == writerID {
				reached = run.EndTimestamp
				if !yield(run) {
					return
				}
			}
		}
	}
}

// FindPeriod returns the writer's period that covers timestamp or else the newest earlier time, with its newest base.
func (region *Region) FindPeriod(writerID, timestamp uint64) (_ Period, isFound bool) {
	for _, period := range slices.Backward(region.Periods) {
		if period.Base.EndTimestamp <= timestamp && period.GetWriterID() == writerID {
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
