package repository

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// MaxLag is how far the coverage of a span may end before that of another, and the span not be stale.
const MaxLag = 30 * time.Second

// Coverage describes the times at which a span can be restored.
type Coverage struct {
	// Periods are disjoint for each writer, and oldest first.
	Periods []*pb.RestorablePeriod
	// Ends divides the span, and has the newest covered time of each part. Highest is their maximum.
	Ends    []*pb.StaleSpan
	Highest uint64
	// ChangeEnd is the highest timestamp of a change file, even one that continues no base.
	ChangeEnd uint64
}

// ComputeCoverage returns the coverage of span.
func ComputeCoverage(catalog *backuppb.Catalog, span keyspan.Span) (coverage Coverage) {
	for region := range ListRegions(catalog, span) {
		periods, end := region.mergePeriods(), uint64(0)
		for _, period := range periods {
			end = max(end, period.EndTimestamp)
		}
		if coverage.Ends != nil {
			periods = intersectPeriods(coverage.Periods, periods)
		}
		coverage = Coverage{
			periods, appendStaleSpan(coverage.Ends, region.Span, end), max(coverage.Highest, end), max(coverage.ChangeEnd, region.GetChangeEnd()),
		}
	}
	return coverage
}

// ListStaleSpans returns the parts whose coverage ends over MaxLag before that of another.
func (coverage Coverage) ListStaleSpans() []*pb.StaleSpan {
	return slices.DeleteFunc(slices.Clone(coverage.Ends), func(end *pb.StaleSpan) bool { return end.Timestamp+uint64(MaxLag) >= coverage.Highest })
}

func appendStaleSpan(spans []*pb.StaleSpan, span keyspan.Span, timestamp uint64) []*pb.StaleSpan {
	if last := len(spans) - 1; last >= 0 && spans[last].Timestamp == timestamp && bytes.Equal(spans[last].Span.End, span.Start) {
		spans, span.Start = spans[:last], spans[last].Span.Start
	}
	return append(spans, &pb.StaleSpan{Span: pb.NewSpan(span), Timestamp: timestamp})
}

func (region *Region) mergePeriods() (merged []*pb.RestorablePeriod) {
	var last *pb.RestorablePeriod
	for _, period := range region.Periods {
		if last.GetWriterClusterId() != period.GetWriterID() || last.GetEndTimestamp() < period.Base.EndTimestamp {
			last = &pb.RestorablePeriod{WriterClusterId: period.GetWriterID(), StartTimestamp: period.Base.EndTimestamp}
			merged = append(merged, last)
		}
		last.EndTimestamp = max(last.EndTimestamp, period.EndTimestamp)
	}
	return merged
}

// intersectPeriods relies on a new writer's timestamps being above its predecessor's.
func intersectPeriods(left, right []*pb.RestorablePeriod) (common []*pb.RestorablePeriod) {
	for len(left) > 0 && len(right) > 0 {
		start, end := max(left[0].StartTimestamp, right[0].StartTimestamp), min(left[0].EndTimestamp, right[0].EndTimestamp)
		if start <= end && left[0].WriterClusterId == right[0].WriterClusterId {
			common = append(common, &pb.RestorablePeriod{WriterClusterId: left[0].WriterClusterId, StartTimestamp: start, EndTimestamp: end})
		}
		if left[0].EndTimestamp == end {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return common
}

// Plan lists the files of one writer that a restore reads.
type Plan struct {
	WriterID, Timestamp uint64
	// Parts divide the restored span, in key order.
	Parts      []*backuppb.RestorePart
	StaleSpans []*pb.StaleSpan
}

func formatTimestamp(timestamp uint64) string {
	return hlc.Timestamp(timestamp).ToTime().UTC().Format(time.RFC3339Nano)
}

// MakePlan selects the files for source, or explains why the catalog does not cover it.
func MakePlan(catalog *backuppb.Catalog, source *pb.RestoreSource) (plan *Plan, failure *pb.Error) {
	span, timestamp := source.Span.GetKeySpan(), source.Timestamp
	if timestamp == 0 {
		timestamp, failure = selectTimestamp(ComputeCoverage(catalog, span), source.AllowStale)
		if failure != nil {
			return nil, failure
		}
	}
	for _, writerID := range listWriters(catalog, timestamp) {
		plan, writerFailure := MakeWriterPlan(catalog, span, writerID, timestamp, source.AllowStale)
		if writerFailure == nil {
			return plan, nil
		}
		failure = cmp.Or(failure, writerFailure)
	}
	return nil, cmp.Or(failure, pb.NewInvalidError("the repository has no base at or before %s", formatTimestamp(timestamp)))
}

func selectTimestamp(coverage Coverage, allowsStale bool) (uint64, *pb.Error) {
	switch {
	case coverage.Highest == 0:
		return 0, pb.NewInvalidError("the repository has no base")
	case allowsStale || len(coverage.Periods) == 0: // Without allowsStale, the plan then names a span that is not covered.
		return coverage.Highest, nil
	}
	newest := coverage.Periods[len(coverage.Periods)-1].EndTimestamp
	if newest+uint64(MaxLag) < coverage.Highest {
		return 0, pb.NewInvalidError("all keys are covered through %s, but some through %s; choose a time with --at, or use --allow-stale",
			formatTimestamp(newest), formatTimestamp(coverage.Highest))
	} else if newest+uint64(MaxLag) < coverage.ChangeEnd {
		return 0, pb.NewInvalidError("all keys are covered through %s, but change files without a base reach %s; "+
			"choose a time with --at, or use --allow-stale", formatTimestamp(newest), formatTimestamp(coverage.ChangeEnd))
	}
	return newest, nil
}

// listWriters returns the clusters that have a base at or below timestamp, newest first.
func listWriters(catalog *backuppb.Catalog, timestamp uint64) (writerIDs []uint64) {
	for _, run := range slices.Backward(catalog.Runs) {
		if stream := Stream(run.Stream); stream.IsBase() && run.EndTimestamp <= timestamp && !slices.Contains(writerIDs, stream.GetWriterID()) {
			writerIDs = append(writerIDs, stream.GetWriterID())
		}
	}
	return writerIDs
}

// MakeWriterPlan is MakePlan for a known writer and timestamp.
func MakeWriterPlan(catalog *backuppb.Catalog, span keyspan.Span, writerID, timestamp uint64, allowsStale bool) (*Plan, *pb.Error) {
	plan := &Plan{WriterID: writerID, Timestamp: timestamp}
	var part *backuppb.RestorePart
	for region := range ListRegions(catalog, span) {
		period, isFound := region.FindPeriod(writerID, timestamp)
		reached := min(period.EndTimestamp, timestamp)
		switch {
		case !isFound:
			return nil, pb.NewInvalidError("the span %.200s has no base at or before %s", region.Span, formatTimestamp(timestamp))
		case reached < timestamp && !allowsStale:
			return nil, pb.NewInvalidError("the span %.200s is not covered at %s, but at %s; --allow-stale restores it at that time",
				region.Span, formatTimestamp(timestamp), formatTimestamp(reached))
		case reached < timestamp:
			plan.StaleSpans = appendStaleSpan(plan.StaleSpans, region.Span, reached)
		}
		if part.GetBase() != period.Base || part.Timestamp != reached {
			part = &backuppb.RestorePart{Span: pb.NewSpan(region.Span), Timestamp: reached, Base: period.Base}
			plan.Parts = append(plan.Parts, part)
		}
		part.Span = pb.NewSpan(keyspan.Span{Start: part.Span.Start, End: region.Span.End})
		covered := period.Base.EndTimestamp
		for run := range region.ListChanges(period.Base) {
			if covered < reached && !slices.Contains(part.Changes, run) {
				part.Changes = append(part.Changes, run)
			}
			covered = run.EndTimestamp
		}
	}
	return plan, nil
}
