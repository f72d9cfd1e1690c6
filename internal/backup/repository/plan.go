package repository

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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
	// highestStart is the highest start of a part's last period.
	highestStart uint64
	// lostGapEnd is the highest Region.LostGapEnd.
	lostGapEnd uint64
}

// ComputeCoverage returns the coverage of span.
func ComputeCoverage(catalog *backuppb.Catalog, span keyspan.Span) (coverage Coverage) {
	for region := range ListRegions(catalog, span) {
		periods, start, end := region.mergePeriods(), uint64(0), uint64(0)
		for _, period := range periods {
			start, end = period.StartTimestamp, max(end, period.EndTimestamp)
		}
		if coverage.Ends != nil {
			periods = intersectPeriods(coverage.Periods, periods)
		}
		coverage = Coverage{
			periods, appendStaleSpan(coverage.Ends, region.Span, end), max(coverage.Highest, end), max(coverage.ChangeEnd, region.GetChangeEnd()),
			max(coverage.highestStart, start), max(coverage.lostGapEnd, region.LostGapEnd),
		}
	}
	return coverage
}

// ListStaleSpans returns the parts whose coverage ends over MaxLag before that of another.
func (coverage Coverage) ListStaleSpans() []*pb.StaleSpan {
	return slices.DeleteFunc(slices.Clone(coverage.Ends), func(end *pb.StaleSpan) bool { return end.Timestamp+uint64(MaxLag) >= coverage.Highest })
}

// IsCoveragePending reports whether a part of span is covered before timestamp but not at it, and the next change files may cover it.
// A later base covers no earlier time. A gap counts as final once the part's change files are over MaxLag beyond timestamp.
func IsCoveragePending(catalog *backuppb.Catalog, span keyspan.Span, timestamp uint64) bool {
	for region := range ListRegions(catalog, span) {
		var end uint64
		for _, period := range region.Periods {
			if period.StartTimestamp <= timestamp {
				end = max(end, period.EndTimestamp)
			}
		}
		if end != 0 && end < timestamp && region.GetChangeEnd() <= timestamp+uint64(MaxLag) {
			return true
		}
	}
	return false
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
		if last.GetWriterClusterId() != period.WriterID || last.GetEndTimestamp() < period.StartTimestamp {
			last = &pb.RestorablePeriod{WriterClusterId: period.WriterID, StartTimestamp: period.StartTimestamp}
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

// Plan lists the files that a restore reads.
type Plan struct {
	// WriterID is the cluster to which Timestamp belongs.
	WriterID, Timestamp uint64
	// Parts divide the restored span, in key order. They omit the StaleSpans whose timestamp is zero.
	Parts      []*backuppb.RestorePart
	StaleSpans []*pb.StaleSpan
}

func formatTimestamp(timestamp uint64) string {
	return hlc.Timestamp(timestamp).ToTime().UTC().Format(time.RFC3339Nano)
}

// MakePlan selects the files for source, or explains why the catalog does not cover it. Ledger.CheckDefaultPlan checks a time that it chooses.
func MakePlan(catalog *backuppb.Catalog, source *pb.RestoreSource) (_ *Plan, failure *pb.Error) {
	span, timestamp := source.Span.GetKeySpan(), source.Timestamp
	if timestamp == 0 {
		timestamp, failure = selectTimestamp(ComputeCoverage(catalog, span), source.AllowStale)
		if failure != nil {
			return nil, failure
		}
	}
	return makePlan(catalog, span, timestamp, nil, source.AllowStale, source.AllowMissing)
}

// RepeatPlan returns the plan that had timestamp and staleSpans, even if the catalog has more coverage by now.
func RepeatPlan(catalog *backuppb.Catalog, span keyspan.Span, timestamp uint64, staleSpans []*pb.StaleSpan) (*Plan, *pb.Error) {
	return makePlan(catalog, span, timestamp, staleSpans, false, false)
}

func selectTimestamp(coverage Coverage, allowsStale bool) (uint64, *pb.Error) {
	var newest uint64
	if len(coverage.Periods) > 0 {
		newest = coverage.Periods[len(coverage.Periods)-1].EndTimestamp
	}
	switch {
	case coverage.Highest == 0:
		return 0, pb.NewInvalidError("the repository has no base")
	case newest == 0 || allowsStale && newest+uint64(MaxLag) < coverage.Highest: // Without allowsStale, the plan names a span that is not covered.
		return coverage.findRecentCommonTime(), nil
	case allowsStale:
		return newest, nil
	}
	if newest < coverage.lostGapEnd {
		return 0, pb.NewInvalidError("all keys are covered through %s, but a shard has lost writes from before %s, and served without them; "+
			"choose a time with --at, or use --allow-stale", formatTimestamp(newest), formatTimestamp(coverage.lostGapEnd))
	} else if newest+uint64(MaxLag) < coverage.Highest {
		return 0, pb.NewInvalidError("all keys are covered through %s, but some through %s; choose a time with --at, or use --allow-stale",
			formatTimestamp(newest), formatTimestamp(coverage.Highest))
	} else if newest+uint64(MaxLag) < coverage.ChangeEnd {
		return 0, pb.NewInvalidError("all keys are covered through %s, but change files without a base reach %s; "+
			"choose a time with --at, or use --allow-stale", formatTimestamp(newest), formatTimestamp(coverage.ChangeEnd))
	}
	return newest, nil
}

// findRecentCommonTime returns the newest time at which all parts that are not stale are covered, so that their batches stay whole.
// It is later only if a part would otherwise return to the period before a gap.
func (coverage Coverage) findRecentCommonTime() uint64 {
	lowest := coverage.Highest
	for _, end := range coverage.Ends {
		if end.Timestamp != 0 && end.Timestamp+uint64(MaxLag) >= coverage.Highest {
			lowest = min(lowest, end.Timestamp)
		}
	}
	return max(lowest, coverage.highestStart)
}

// makePlan restores staleSpans at their own times. With allowsStale, any key may get an earlier one, and with allowsMissing the time zero, which leaves it out.
func makePlan(catalog *backuppb.Catalog, span keyspan.Span, timestamp uint64, staleSpans []*pb.StaleSpan, allowsStale, allowsMissing bool,
) (*Plan, *pb.Error) {
	terms := listTerms(catalog)
	plan := &Plan{WriterID: terms.findWriter(timestamp), Timestamp: timestamp}
	if plan.WriterID == 0 {
		return nil, pb.NewInvalidError("the repository has no base at or before %s", formatTimestamp(timestamp))
	}
	for region := range ListRegions(catalog, span) {
		for remaining, isComplete := region.Span, false; !isComplete; {
			first, requested := findFirstTime(remaining, timestamp, staleSpans)
			part, failure := region.selectPart(first, terms.listLineage(terms.findWriter(requested)), requested, allowsStale)
			switch {
			case failure != nil:
				return nil, failure
			case part != nil:
				plan.appendPart(part)
			case requested == 0 || allowsMissing:
				plan.StaleSpans = appendStaleSpan(plan.StaleSpans, first, 0)
			default:
				return nil, pb.NewInvalidError("the span %.200s has no base of cluster %d at or before %s; "+
					"--allow-stale with --allow-missing restores a cluster without it", first, terms.findWriter(requested), formatTimestamp(requested))
			}
			remaining.Start, isComplete = first.End, bytes.Equal(first.End, remaining.End)
		}
	}
	if len(plan.Parts) == 0 {
		return nil, pb.NewInvalidError("no key of the span %.200s has a base of cluster %d at or before %s", span, plan.WriterID, formatTimestamp(timestamp))
	}
	return plan, nil
}

// selectPart uses the first writer of lineage that has a period of the region at or before timestamp. Without one, both results are nil.
func (region *Region) selectPart(span keyspan.Span, lineage []uint64, timestamp uint64, allowsStale bool) (*backuppb.RestorePart, *pb.Error) {
	for _, writerID := range lineage {
		period, isFound := region.FindPeriod(writerID, timestamp)
		if !isFound {
			continue
		} else if period.EndTimestamp < timestamp && !allowsStale {
			return nil, pb.NewInvalidError("the span %.200s is not covered at %s, but at %s; --allow-stale restores it at that time",
				span, formatTimestamp(timestamp), formatTimestamp(period.EndTimestamp))
		}
		return region.makePart(span, period, min(period.EndTimestamp, timestamp)), nil
	}
	return nil, nil
}

// appendPart extends the last part if that is adjacent, and has the same base and times.
func (plan *Plan) appendPart(part *backuppb.RestorePart) {
	if part.Timestamp < plan.Timestamp {
		plan.StaleSpans = appendStaleSpan(plan.StaleSpans, part.Span.GetKeySpan(), part.Timestamp)
	}
	var last *backuppb.RestorePart
	if len(plan.Parts) > 0 {
		last = plan.Parts[len(plan.Parts)-1]
	}
	if last.GetBase() != part.Base || last.Timestamp != part.Timestamp || !slices.EqualFunc(last.Rollbacks, part.Rollbacks, hasSameTimes) ||
		!slices.EqualFunc(last.WriterEnds, part.WriterEnds, isSameWriterEnd) || !bytes.Equal(last.Span.End, part.Span.Start) {
		plan.Parts = append(plan.Parts, part)
		return
	}
	last.Span = pb.NewSpan(keyspan.Span{Start: last.Span.Start, End: part.Span.End})
	for _, run := range part.Changes {
		if !slices.Contains(last.Changes, run) {
			last.Changes = append(last.Changes, run)
		}
	}
}

func hasSameTimes(left, right *backuppb.Rollback) bool {
	return left.StartTimestamp == right.StartTimestamp && left.EndTimestamp == right.EndTimestamp
}

func isSameWriterEnd(left, right *backuppb.WriterEnd) bool { return proto.Equal(left, right) }

// getWriterEnd returns the highest commit timestamp of the changes of writerID that part has.
func getWriterEnd(part *backuppb.RestorePart, writerID uint64) uint64 {
	for _, end := range part.WriterEnds {
		if end.WriterClusterId == writerID {
			return end.Timestamp
		}
	}
	return part.Timestamp
}

// FindRollback returns the rollback of part that has commit, or nil.
func FindRollback(part *backuppb.RestorePart, commit uint64) *backuppb.Rollback {
	for _, rollback := range part.Rollbacks {
		if rollback.StartTimestamp < commit && commit <= rollback.EndTimestamp {
			return rollback
		}
	}
	return nil
}
