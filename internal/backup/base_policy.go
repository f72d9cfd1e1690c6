package backup

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

const maxListedPeriodCount, maxListedStaleBytes, maxListedStaleCount = 1000, 32 << 10, 20

// basePolicy decides which spans need a base. It does no I/O.
type basePolicy struct {
	writerID uint64
	// Every span needs a base at or above requested, unless that is zero.
	requested uint64
	holds     []*pb.Hold
	now       hlc.Timestamp
	losses    []repository.LostChanges
	// every is the age at which a base is due, or zero without a schedule.
	every, history, uploadTimeout time.Duration
}

// baseSurvey is the result of a basePolicy.
type baseSurvey struct {
	dueSpans []keyspan.Span
	// dueRegions divides dueSpans by the timestamp of the newest base, which is zero without one. It is in key order.
	dueRegions []watermark.Span
	// expiringBounds has the ends of the dueSpans that are due by age, if the next region has had no base since they became due.
	expiringBounds [][]byte
	// baseTimestamp is that of BackupStatus, and coveredThrough the newest time at which all keys are covered.
	baseTimestamp, coveredThrough uint64

	coverage  repository.Coverage
	described *pb.Repository
	// hasRepeatedGap is set under a schedule if change files have continued neither a requested base of a span nor its replacement.
	hasRepeatedGap bool
	// loss is the error of a lost change file that the newest period of a span needs, or nil.
	loss error
}

func (policy *basePolicy) surveyCatalog(catalog *backuppb.Catalog) *baseSurvey {
	survey, held := &baseSurvey{coverage: repository.ComputeCoverage(catalog, keyspan.Span{})}, mapHolds(policy.holds)
	survey.described = describeCatalog(catalog, survey.coverage)
	if periods := survey.coverage.Periods; len(periods) > 0 {
		survey.coveredThrough = periods[len(periods)-1].EndTimestamp
	}
	survey.baseTimestamp = survey.coveredThrough
	var previousDueTime hlc.Timestamp // Zero unless the previous region has a base that is due by age.
	for region := range repository.ListRegions(catalog, keyspan.Span{}) {
		period, _ := region.FindPeriod(policy.writerID, uint64(hlc.MaxTimestamp))
		if period.IsRestored() { // Its base is another writer's, which may expire at any time.
			period = repository.Period{}
		}
		survey.baseTimestamp = min(survey.baseTimestamp, period.Base.GetEndTimestamp())
		loss := policy.findLoss(region, period)
		survey.loss = cmp.Or(survey.loss, loss)
		if period.Base.GetEndTimestamp() < policy.requested ||
			policy.every > 0 && (loss != nil || policy.isScheduled(region, period, held.GetLowestIn(region.Span))) {
			survey.dueSpans = append(survey.dueSpans, region.Span)
			survey.dueRegions = append(survey.dueRegions, watermark.Span{Span: region.Span, Timestamp: hlc.Timestamp(period.Base.GetEndTimestamp())})
			survey.hasRepeatedGap = survey.hasRepeatedGap || policy.every > 0 && policy.isRepeatedGap(region, period)
		} else if period.Base.GetEndTimestamp() < uint64(previousDueTime) {
			survey.expiringBounds = append(survey.expiringBounds, region.Span.Start)
		}
		previousDueTime = hlc.Timestamp(period.Base.GetEndTimestamp()).Add(policy.every)
		if policy.every == 0 || period.Base == nil || previousDueTime > policy.now {
			previousDueTime = 0
		}
	}
	survey.dueSpans = keyspan.Merge(survey.dueSpans)
	return survey
}

// findLoss returns the error of a lost change file that follows the base of period, or nil.
func (policy *basePolicy) findLoss(region *repository.Region, period repository.Period) error {
	for _, lost := range policy.losses {
		if lost.EndTimestamp > period.Base.GetEndTimestamp() && lost.Span.Overlaps(region.Span) {
			return lost.Err
		}
	}
	return nil
}

// isScheduled reports whether the base of period, the region's newest, is old, lacks held history, or cannot be continued.
func (policy *basePolicy) isScheduled(region *repository.Region, period repository.Period, heldFrom hlc.Timestamp) bool {
	covered := hlc.Timestamp(period.EndTimestamp).Add(policy.uploadTimeout)
	return hlc.Timestamp(period.Base.GetEndTimestamp()).Add(policy.every) <= policy.now || uint64(heldFrom) < period.Base.StartTimestamp ||
		policy.isFollowedByGap(region, period) || covered < min(heldFrom, policy.now.Add(-policy.history))
}

// isFollowedByGap reports whether the region has later change files that no upload is expected to connect to period.
func (policy *basePolicy) isFollowedByGap(region *repository.Region, period repository.Period) bool {
	return period.EndTimestamp < region.LostGapEnd || uint64(hlc.Timestamp(period.EndTimestamp).Add(policy.uploadTimeout)) < region.GetChangeEnd()
}

// isRepeatedGap reports whether a gap follows period, the region's newest, and another precedes it since the request.
func (policy *basePolicy) isRepeatedGap(region *repository.Region, period repository.Period) bool {
	previous, isFound := region.FindPeriod(policy.writerID, period.Base.GetEndTimestamp()-1)
	return isFound && previous.Base.EndTimestamp >= policy.requested && previous.EndTimestamp < period.Base.EndTimestamp &&
		policy.isFollowedByGap(region, period)
}

// hasGap reports whether a gap follows the newest period of any region.
func (policy *basePolicy) hasGap(catalog *backuppb.Catalog) bool {
	for region := range repository.ListRegions(catalog, keyspan.Span{}) {
		if period, isFound := region.FindPeriod(policy.writerID, uint64(hlc.MaxTimestamp)); isFound && policy.isFollowedByGap(region, period) {
			return true
		}
	}
	return false
}

func findNewestBase(catalog *backuppb.Catalog, writerID uint64) (timestamp uint64) {
	for _, run := range catalog.Runs {
		if stream := repository.Stream(run.Stream); stream.IsBase() && stream.GetWriterID() == writerID {
			timestamp = max(timestamp, run.EndTimestamp)
		}
	}
	return timestamp
}

func describeCatalog(catalog *backuppb.Catalog, coverage repository.Coverage) *pb.Repository {
	described := &pb.Repository{
		Periods: coverage.Periods[max(0, len(coverage.Periods)-maxListedPeriodCount):], StaleSpans: limitStaleSpans(coverage.ListStaleSpans()),
	}
	firstSequences := map[string]uint64{}
	for _, run := range slices.Backward(catalog.Runs) {
		described.BaseRowCount, described.BaseRowBytes = described.BaseRowCount+run.RowCount, described.BaseRowBytes+run.RowBytes
		described.BaseFileBytes, firstSequences[run.Stream] = described.BaseFileBytes+run.FileBytes, run.FirstSequence
	}
	for _, stream := range catalog.ChangeStreams {
		described.ChangeFileCount += stream.LastSequence + 1 - max(firstSequences[stream.Name], 1)
	}
	return described
}

// limitStaleSpans returns the first of spans, which fit in a setting. The last is extended over the others, with their lowest timestamp.
func limitStaleSpans(spans []*pb.StaleSpan) (limited []*pb.StaleSpan) {
	byteCount := 0
	for _, next := range spans {
		if len(limited) < maxListedStaleCount && byteCount < maxListedStaleBytes {
			limited, byteCount = append(limited, next), byteCount+next.SizeVT()
			continue
		}
		last := &limited[len(limited)-1]
		hull := keyspan.Span{Start: (*last).Span.Start, End: next.Span.End}
		*last = &pb.StaleSpan{Span: pb.NewSpan(hull), Timestamp: min((*last).Timestamp, next.Timestamp)}
	}
	return limited
}
