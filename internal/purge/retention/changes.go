// Package retention changes the retention policies, which the shards store, and removes the rows that they make due.
// journal/retention.md has the design.
package retention

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/clockhistory"
	"github.com/wilvane/tidemark/internal/purge/limit"
	"github.com/wilvane/tidemark/internal/purge/seal"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
)

// Service changes policies for the calls that its node receives. It belongs to the node's loop.
type Service struct {
	Clock       *hlc.Clock
	Clocks      *clockhistory.Tracker
	Coordinator *coordinator.Coordinator
	Seals       *seal.Service
	Limits      *limit.Checker
}

// Change is one call that sets or removes a policy.
type Change struct {
	User string
	// Request is valid.
	Request   *pb.ChangeRetentionRequest
	IsRemoval bool
	// Keep is that of Request, or zero.
	Keep time.Duration
}

// ChangePolicy applies call to all shards of its span or to none.
func (service *Service) ChangePolicy(call Change, done func(*pb.ChangeRetentionResponse, *pb.Error)) {
	request := call.Request
	if refusal := pb.RequireFence(request); refusal != nil {
		done(nil, refusal)
		return
	}
	spans := service.Coordinator.SkipLostSpans(request.Span) // The first of them has the home shard.
	change := &pb.SealChange{
		Span: &pb.Span{Start: spans[0].GetStart(), End: spans[len(spans)-1].GetEnd()}, IsRemoval: call.IsRemoval, Fence: request.Fence.Token,
		Retention: &pb.RetentionChange{Span: request.Span, KeepNanoseconds: uint64(call.Keep)},
	}
	if request.IsDryRun {
		service.admitChange(request, change, done)
		return
	}
	admit := func(done func(*pb.Error)) {
		service.admitChange(request, change, func(_ *pb.ChangeRetentionResponse, failure *pb.Error) {
			if failure != nil || !change.Retention.IsShortening {
				done(failure)
				return
			}
			service.Clocks.EnsureStored(done)
		})
	}
	service.Seals.CommitChange(call.User, request.Id, change, request.AllowLarge, admit, func(committed *pb.SealResponse, failure *pb.Error) {
		response := new(pb.ChangeRetentionResponse)
		if failure == nil && !call.IsRemoval {
			response.Policy = retentionset.Policy{Span: request.Span.GetKeySpan(), Keep: call.Keep, Timestamp: hlc.Timestamp(committed.Timestamp)}.ToProto()
		}
		done(response, failure)
	})
}

// admitChange checks change against the stored policies and the limits of a purge, and sets its is_shortening.
func (service *Service) admitChange(request *pb.ChangeRetentionRequest, change *pb.SealChange, done func(*pb.ChangeRetentionResponse, *pb.Error)) {
	service.Coordinator.CheckRetentionChange(change, func(effect *coordinatorpb.RetentionEffect, failure *pb.Error) {
		response := &pb.ChangeRetentionResponse{HasPolicy: effect.GetPolicyId() != ""}
		change.Retention.IsShortening = effect.GetIsShortening()
		switch {
		case failure != nil:
			done(nil, failure)
		case !change.IsRemoval && !response.HasPolicy && !change.Span.GetKeySpan().Equal(request.Span.GetKeySpan()):
			// Every policy that partly overlaps the span has its first or its last key, and only a lost shard may know of it.
			done(nil, pb.NewInvalidError("the span of a new policy may not begin or end in a shard that a recovery has lost"))
		case request.IfPolicyId != "" && request.IfPolicyId != effect.PolicyId:
			done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the span has the policy %q, expected %q", effect.PolicyId, request.IfPolicyId))
		case !effect.IsShortening:
			done(response, nil)
		case request.RefusesShortening:
			done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "the change shortens the retention of the span, and refuses_shortening is set"))
		default:
			cutoff := subtractAge(service.getLatestTime(), time.Duration(effect.KeepNanoseconds))
			response.Cutoff = uint64(cutoff)
			if request.AllowLarge {
				done(response, nil)
			} else {
				service.checkLimits(request.Span, cutoff, func(failure *pb.Error) { done(response, failure) })
			}
		}
	})
}

// getLatestTime returns the physical time or, after a recent step backwards of most clocks, the time without that step.
// It is unknown which side was right, and a policy removes the rows that are due by either.
func (service *Service) getLatestTime() hlc.Timestamp {
	now := service.Clock.GetPhysicalTime()
	if service.Clock.HasReference() {
		if _, latest := service.Clock.GetRecentRange(); latest > now.Add(service.Clock.GetMaxOffset()) {
			return latest
		}
	}
	return now
}

// checkLimits applies the limits of a purge to the keys of span that no inner policy governs.
func (service *Service) checkLimits(span *pb.Span, cutoff hlc.Timestamp, done func(*pb.Error)) {
	parts := service.Coordinator.SkipLostSpans(span)
	var policySpans []keyspan.Span
	var addPage func([]*pb.RetentionPolicy, *coordinator.RetentionCursor, *pb.Error)
	addPage = func(policies []*pb.RetentionPolicy, next *coordinator.RetentionCursor, failure *pb.Error) {
		for _, policy := range policies {
			policySpans = append(policySpans, policy.Span.GetKeySpan())
		}
		if next == nil && failure == nil && len(parts) > 1 {
			parts = parts[1:]
			next = &coordinator.RetentionCursor{Span: parts[0].GetKeySpan()}
		}
		if next != nil {
			service.Coordinator.ListRetention(*next, addPage)
			return
		}
		var governed []*pb.Span
		for _, part := range span.GetKeySpan().SubtractInnerSpans(policySpans) {
			governed = append(governed, pb.NewSpan(part))
		}
		if failure != nil || len(governed) == 0 {
			done(failure)
			return
		}
		service.Limits.CheckPolicyLimits(service.Coordinator.SkipLostSpans(governed...), cutoff, done)
	}
	service.Coordinator.ListRetention(coordinator.RetentionCursor{Span: parts[0].GetKeySpan()}, addPage)
}

// subtractAge returns the timestamp that is age old at now, or the lowest valid cutoff.
func subtractAge(now hlc.Timestamp, age time.Duration) hlc.Timestamp {
	return max(now-min(now, hlc.Timestamp(age)), hlc.MinOrigin)
}
