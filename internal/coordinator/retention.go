package coordinator

import (
	"bytes"
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/retentionset"
)

// CheckRetentionChange reads the effect of change from the leaders of its shards, and stores nothing. The effect is
// that of the change itself, unless its fence has become stale.
func (coordinator *Coordinator) CheckRetentionChange(change *pb.SealChange, done func(*coordinatorpb.RetentionEffect, *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	var effect *coordinatorpb.RetentionEffect
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{CheckRetention: change}
	}
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
			// Only a recovery can make the shards disagree. The span then has a policy if any of them has it.
			policyID := cmp.Or(effect.GetPolicyId(), response.RetentionEffect.GetPolicyId())
			if !effect.GetIsShortening() {
				effect = response.RetentionEffect
			}
			if effect != nil {
				effect.PolicyId = policyID
			}
			done(response)
		}).start()
	}
	job.visitShards(convertSpans(coordinator.SkipLostSpans(change.Span)), listAllKeys(), visit, func(_ hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(effect, failure)
	})
}

func (handler *shardHandler) checkRetention(state *shard.State) *coordinatorpb.ShardResponse {
	change := handler.request.CheckRetention
	effect, failure := state.CheckRetentionChange(change)
	if failure == nil {
		failure = state.CheckRetentionConflict(change.Span.GetKeySpan())
	}
	return &coordinatorpb.ShardResponse{Error: failure, RetentionEffect: &coordinatorpb.RetentionEffect{
		IsShortening: effect.IsShortening, KeepNanoseconds: uint64(effect.Keep), PolicyId: effect.Previous.GetID(),
	}}
}

// RetentionCursor is the position of a listing of policies.
type RetentionCursor struct {
	// Span holds the keys of the shards that are not completely read.
	Span keyspan.Span
	// After is the span of the last listed policy, or nil.
	After *pb.Span
}

// ListRetention reads one page of policies from the shards' leaders. next is nil after the last page.
func (coordinator *Coordinator) ListRetention(cursor RetentionCursor, done func(_ []*pb.RetentionPolicy, next *RetentionCursor, _ *pb.Error)) {
	job, shardCount, byteCount := &job{coordinator: coordinator, timeout: requestTimeout}, 0, 0
	var policies []*pb.RetentionPolicy
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{ListRetention: &coordinatorpb.RetentionQuery{Span: pb.NewSpan(cursor.Span), After: cursor.After}}
	}
	var addPart func(*coordinatorpb.ShardResponse)
	addPart = func(response *coordinatorpb.ShardResponse) {
		if response.Error != nil {
			done(nil, nil, response.Error)
			return
		}
		for _, policy := range response.Policies {
			policies, byteCount, cursor.After = append(policies, policy), byteCount+policy.SizeVT(), policy.Span
		}
		if !response.HasMorePolicies {
			cursor.Span.Start = response.CoveredEnd
		} else if bytes.Compare(cursor.After.Start, cursor.Span.Start) > 0 {
			cursor.Span.Start = cursor.After.Start
		}
		shardCount++
		switch {
		case !response.HasMorePolicies && (len(cursor.Span.Start) == 0 || cursor.Span.IsEmpty()):
			done(policies, nil, nil)
		case shardCount < maxSealPageShardCount && byteCount < maxSealPageBytes:
			job.newKeyCall(cursor.Span.Start, buildRequest, addPart).start()
		default:
			done(policies, &cursor, nil)
		}
	}
	job.newKeyCall(cursor.Span.Start, buildRequest, addPart).start()
}

func (handler *shardHandler) listRetention(state *shard.State) *coordinatorpb.ShardResponse {
	if state.IsRestoring() {
		return &coordinatorpb.ShardResponse{Error: state.NewRestoringError()}
	}
	query := handler.request.ListRetention
	response, read, byteCount := &coordinatorpb.ShardResponse{}, query.Span.GetKeySpan(), 0
	for policy := range state.Retention.ListPolicies(read) {
		if query.After != nil && retentionset.CompareSpans(policy.Span, query.After.GetKeySpan()) <= 0 {
			continue
		}
		if byteCount >= maxSealPageBytes {
			response.HasMorePolicies, read.End = true, keyspan.GetSuccessor(policy.Intersect(read).Start)
			break
		}
		listed := policy.ToProto()
		response.Policies, byteCount = append(response.Policies, listed), byteCount+listed.SizeVT()
	}
	if conflict := state.CheckRetentionConflict(read); conflict != nil { // The change may have committed.
		return &coordinatorpb.ShardResponse{Error: conflict}
	}
	return response
}

// ListAllRetention joins the pages of ListRetention for span.
func (coordinator *Coordinator) ListAllRetention(span keyspan.Span, done func([]*pb.RetentionPolicy, *pb.Error)) {
	var policies []*pb.RetentionPolicy
	var addPage func([]*pb.RetentionPolicy, *RetentionCursor, *pb.Error)
	addPage = func(page []*pb.RetentionPolicy, next *RetentionCursor, failure *pb.Error) {
		if policies = append(policies, page...); next != nil && failure == nil {
			coordinator.ListRetention(*next, addPage)
		} else {
			done(policies, failure)
		}
	}
	coordinator.ListRetention(RetentionCursor{Span: span}, addPage)
}
