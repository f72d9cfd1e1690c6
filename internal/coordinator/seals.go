package coordinator

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A page of ListSeals, and each shard's part of it, ends once it reaches one of these.
const (
	maxSealPageBytes      = 64 << 10
	maxSealPageShardCount = 128
)

// WaitForPreparedPuts calls done once every put in spans that was prepared at or below through is resolved,
// with a timestamp at or above their commit timestamps.
func (coordinator *Coordinator) WaitForPreparedPuts(spans []*pb.Span, through hlc.Timestamp, done func(hlc.Timestamp, *pb.Error)) {
	(&job{coordinator: coordinator, timeout: requestTimeout}).waitForPreparedPuts(spans, through, done)
}

func (job *job) waitForPreparedPuts(spans []*pb.Span, through hlc.Timestamp, done func(hlc.Timestamp, *pb.Error)) {
	job.visitSpans(spans, func(spans []*pb.Span) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{CheckPreparedPuts: &coordinatorpb.PreparedPutQuery{Spans: spans, Through: uint64(through)}}
	}, done)
}

// visitSpans sends each shard of spans a request for those that overlap it, and then cancels job.
func (job *job) visitSpans(spans []*pb.Span, buildRequest func([]*pb.Span) *coordinatorpb.ShardRequest,
	done func(hlc.Timestamp, *pb.Error),
) {
	keys := convertSpans(spans)
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		var addressed keyspan.Span
		job.newKeyCall(key, func(segment routing.Segment) *coordinatorpb.ShardRequest {
			addressed = keyspan.Span{Start: key, End: segment.Span.End}
			var parts []*pb.Span
			for _, span := range keys.findOverlapping(addressed) {
				parts = append(parts, pb.NewSpan(span))
			}
			return buildRequest(parts)
		}, func(response *coordinatorpb.ShardResponse) {
			// The shard may be wider than its cached route.
			response.CoveredEnd = addressed.Intersect(keyspan.Span{End: response.CoveredEnd}).End
			done(response)
		}).start()
	}
	job.visitShards(keys, listAllKeys(), visit, func(highest hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(highest, failure)
	})
}

func (handler *shardHandler) checkPreparedPuts(state *shard.State) *coordinatorpb.ShardResponse {
	query := handler.request.CheckPreparedPuts
	keys := convertSpans(query.Spans)
	for _, prepared := range state.Prepared {
		isCoveredPut := func(mutation *pb.Mutation) bool {
			return !mutation.Delete && len(keys.findOverlapping(shardpb.GetMutationSpan(prepared.Part, mutation))) > 0
		}
		if prepared.Timestamp <= query.Through && slices.ContainsFunc(prepared.Part.Mutations, isCoveredPut) {
			return &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT,
				"shard %d has an unfinished cross-shard write in the span", state.Descriptor.Id)}
		}
	}
	return &coordinatorpb.ShardResponse{Timestamp: uint64(state.HighestTimestamp)}
}

// ListSeals reads the first page of the sealed keys in span from the shards' leaders.
func (coordinator *Coordinator) ListSeals(span keyspan.Span, done func(*pb.ListSealsResponse, *pb.Error)) {
	job, shardCount, byteCount := &job{coordinator: coordinator, timeout: requestTimeout}, 0, 0
	var found []*pb.NamedSeal
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{ListSeals: pb.NewSpan(span)}
	}
	var addPart func(*coordinatorpb.ShardResponse)
	addPart = func(response *coordinatorpb.ShardResponse) {
		if response.Error != nil {
			done(nil, response.Error)
			return
		}
		for _, seal := range response.Seals {
			found, byteCount = append(found, seal), byteCount+seal.SizeVT()
		}
		page := &pb.ListSealsResponse{}
		if span.Start = response.CoveredEnd; len(span.Start) > 0 && !span.IsEmpty() {
			page.RemainingSpan = pb.NewSpan(span)
		}
		if shardCount++; page.RemainingSpan != nil && shardCount < maxSealPageShardCount && byteCount < maxSealPageBytes {
			job.newKeyCall(span.Start, buildRequest, addPart).start()
			return
		}
		page.NamedSeals = pb.MergeNamedSeals(found)
		var sealed []keyspan.Span
		for _, seal := range page.NamedSeals {
			sealed = append(sealed, seal.Span.GetKeySpan())
		}
		for _, seal := range keyspan.Merge(sealed) {
			page.Seals = append(page.Seals, pb.NewSpan(seal))
		}
		done(page, nil)
	}
	job.newKeyCall(span.Start, buildRequest, addPart).start()
}

func (handler *shardHandler) listSeals(state *shard.State) *coordinatorpb.ShardResponse {
	if state.IsRestoring() {
		return &coordinatorpb.ShardResponse{Error: state.NewRestoringError()}
	}
	if state.HasSealingPart(handler.request.ListSeals.GetKeySpan()) { // It may have committed.
		return &coordinatorpb.ShardResponse{Error: state.NewSealingConflict()}
	}
	response, byteCount := &coordinatorpb.ShardResponse{}, 0
	for seal := range state.Seals.ListSeals(handler.request.ListSeals.GetKeySpan()) {
		if byteCount >= maxSealPageBytes {
			response.CoveredEnd = bytes.Clone(seal.Start)
			break
		}
		for _, name := range seal.ListNames() {
			named := &pb.NamedSeal{Name: name, Span: pb.NewSpan(seal.Span)}
			response.Seals, byteCount = append(response.Seals, named), byteCount+named.SizeVT()
		}
	}
	return response
}
