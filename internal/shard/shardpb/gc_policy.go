package shardpb

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// GetHistory returns how long overwritten and deleted versions stay readable.
func (policy *GCPolicy) GetHistory() time.Duration {
	return time.Duration(policy.GetHistoryNanoseconds())
}

// GetErasureDeadline returns how long overwritten and deleted versions may stay on disk.
func (policy *GCPolicy) GetErasureDeadline() time.Duration {
	return time.Duration(policy.GetErasureDeadlineNanoseconds())
}

// GetHeldTimestamp returns the lowest timestamp of a hold that overlaps span, or MaxTimestamp.
func (policy *GCPolicy) GetHeldTimestamp(span keyspan.Span) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, record := range policy.GetHolds() {
		if record.Hold.Span.GetKeySpan().Overlaps(span) {
			lowest = min(lowest, hlc.Timestamp(record.Hold.Timestamp))
		}
	}
	return lowest
}

// GetLowestAsOf returns the lowest as-of time of a load job that overlaps span, or MaxTimestamp.
func (policy *GCPolicy) GetLowestAsOf(span keyspan.Span) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, job := range policy.GetLoadJobs() {
		if job.Span.GetKeySpan().Overlaps(span) {
			lowest = min(lowest, hlc.Timestamp(job.AsOf))
		}
	}
	return lowest
}

// CopyWithoutHolds returns the policy of the directory shard, whose keys no hold or load job covers.
func (policy *GCPolicy) CopyWithoutHolds() *GCPolicy {
	return &GCPolicy{
		Version: policy.Version, HistoryNanoseconds: policy.HistoryNanoseconds, ErasureDeadlineNanoseconds: policy.ErasureDeadlineNanoseconds,
	}
}

// ClipTo returns the policy of a data shard with the given span. It returns nil for nil.
func (policy *GCPolicy) ClipTo(span keyspan.Span) *GCPolicy {
	if policy == nil {
		return nil
	}
	clipped := policy.CopyWithoutHolds()
	for _, record := range policy.Holds {
		if record.Hold.Span.GetKeySpan().Overlaps(span) {
			clipped.Holds = append(clipped.Holds, record)
		}
	}
	for _, job := range policy.LoadJobs {
		if job.Span.GetKeySpan().Overlaps(span) {
			clipped.LoadJobs = append(clipped.LoadJobs, job)
		}
	}
	return clipped
}

// HasSameEffect reports whether the policies keep the same versions, also in the parts of a split.
func (policy *GCPolicy) HasSameEffect(other *GCPolicy) bool {
	return policy.GetHistory() == other.GetHistory() && policy.GetErasureDeadline() == other.GetErasureDeadline() &&
		slices.EqualFunc(policy.GetHolds(), other.GetHolds(), func(left, right *HoldRecord) bool {
			return left.Hold.Timestamp == right.Hold.Timestamp && left.Hold.Span.GetKeySpan().Equal(right.Hold.Span.GetKeySpan())
		}) &&
		slices.EqualFunc(policy.GetLoadJobs(), other.GetLoadJobs(), func(left, right *pb.LoadJob) bool {
			return left.AsOf == right.AsOf && left.Span.GetKeySpan().Equal(right.Span.GetKeySpan())
		})
}

// The directory stores one of these as the HistoryStart of an expiring hold. A shard replaces it when it first logs the hold.
const (
	// HistoryStartAtCreation becomes the timestamp of that entry.
	HistoryStartAtCreation = 1
	// HistoryStartOfUndo becomes the start of the shard's history.
	HistoryStartOfUndo = 2
)
