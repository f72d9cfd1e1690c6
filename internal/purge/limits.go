package purge

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// sizeTimeout and estimateTimeout bound one replica's answer to the two kinds of MeasureRequest.
	sizeTimeout     = time.Second
	estimateTimeout = 5 * time.Second

	overrideAdvice = "check the spans, or set allow_large (--allow-large)"
)

var measureMethod = rpc.NewMethod[purgepb.MeasureRequest, purgepb.MeasureResponse](96)

// shardPart is what a purge covers of one shard.
type shardPart struct {
	route *pb.Route
	spans []*pb.Span
}

// CheckLimits calls done with INVALID_ARGUMENT if a purge overlaps too many shards or removes too
// many bytes. It asks the shards' leaders for their uncompressed sizes, and for an estimate of the covered
// rows only if those exceed the limit. Its time does not depend on the number of rows.
func (service *Service) CheckLimits(spans []*pb.Span, cutoff hlc.Timestamp, done func(*pb.Error)) {
	settings := service.settings
	refuse := func(format string, arguments ...any) {
		service.stats.RefusedCount++
		done(newInvalidError(format, arguments...))
	}
	parts := service.divideByShard(spans)
	switch {
	case len(parts) > int(settings.MaxShardCount):
		refuse("the purge overlaps %d shards, above the limit of %d; %s", len(parts), settings.MaxShardCount, overrideAdvice)
		return
	case slices.ContainsFunc(parts, func(part shardPart) bool { return part.route == nil }):
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d does not know the shards of the purge yet", service.options.NodeID))
		return
	}
	// The early timestamp makes no replica wait.
	service.measureParts(parts, hlc.MinValidTimestamp, 0, func(storedBytes uint64, failure *pb.Error) {
		if failure != nil || storedBytes <= settings.MaxBytes {
			done(failure)
			return
		}
		service.stats.MeasuredCount++
		service.measureParts(parts, cutoff, settings.MaxBytes, func(coveredBytes uint64, failure *pb.Error) {
			if coveredBytes > settings.MaxBytes {
				refuse("the purge removes an estimated %d bytes or more, above the limit of %d (%s); %s",
					coveredBytes, settings.MaxBytes, humanize.IBytes(settings.MaxBytes), overrideAdvice)
			} else {
				done(failure)
			}
		})
	})
}

func (service *Service) divideByShard(spans []*pb.Span) (parts []shardPart) {
	for _, span := range mergeSpans(spans) {
		for _, segment := range service.options.Routes.GetSegments(span.GetKeySpan()) {
			if len(parts) == 0 || parts[len(parts)-1].route != segment.Route {
				parts = append(parts, shardPart{route: segment.Route})
			}
			last := &parts[len(parts)-1]
			last.spans = append(last.spans, pb.NewSpan(span.GetKeySpan().Intersect(segment.Span)))
		}
	}
	return parts
}

// measureParts adds up one replica's answer for each part.
func (service *Service) measureParts(parts []shardPart, cutoff hlc.Timestamp, limitBytes uint64, done func(uint64, *pb.Error)) {
	var totalBytes uint64
	var lastFailure *pb.Error
	remainingCount := len(parts)
	for _, part := range parts {
		candidates := []identity.NodeID{identity.NodeID(part.route.LeaderNodeId)}
		for _, replica := range part.route.Shard.Replicas {
			if replica.IsVoter() && replica.GetNode() != candidates[0] {
				candidates = append(candidates, replica.GetNode())
			}
		}
		if candidates[0] == 0 {
			candidates = candidates[1:]
		}
		request := &purgepb.MeasureRequest{ShardId: part.route.Shard.Id, Spans: part.spans, Cutoff: uint64(cutoff), LimitBytes: limitBytes}
		service.measurePart(request, candidates, func(response *purgepb.MeasureResponse) {
			if totalBytes += response.ByteCount; response.Error != nil {
				lastFailure = response.Error
			}
			if remainingCount--; remainingCount == 0 {
				done(totalBytes, lastFailure)
			}
		})
	}
}

// measurePart asks each of candidates in turn, until one answers.
func (service *Service) measurePart(request *purgepb.MeasureRequest, candidates []identity.NodeID, done func(*purgepb.MeasureResponse)) {
	timeout := sizeTimeout
	if request.LimitBytes > 0 {
		timeout = estimateTimeout
	}
	measureMethod.Call(service.options.Endpoint, candidates[0], request, timeout, func(response *purgepb.MeasureResponse, err error) {
		if err == nil && response.Error != nil && response.Error.Code != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			err = response.Error
		}
		switch {
		case err == nil:
			done(response)
		case len(candidates) > 1:
			service.measurePart(request, candidates[1:], done)
		default:
			done(&purgepb.MeasureResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "measure the purge on shard %d: %v", request.ShardId, err)})
		}
	})
}

func (service *Service) handleMeasure(_ identity.NodeID, request *purgepb.MeasureRequest, respond func(*purgepb.MeasureResponse)) {
	options, cutoff := &service.options, hlc.Timestamp(request.Cutoff)
	options.Store.WaitForTimestamp(identity.ShardID(request.ShardId), getHull(request.Spans), cutoff, func(machine *shard.Machine, failure *pb.Error) {
		if failure != nil {
			respond(&purgepb.MeasureResponse{Error: failure})
			return
		}
		if request.LimitBytes == 0 {
			respond(&purgepb.MeasureResponse{ByteCount: machine.GetTree().GetMaxRawBytes()})
			return
		}
		deadline := options.Loop.GetMonotonicTime() + estimateTimeout
		options.Executor.Submit(env.TaskInspect, func() {
			byteCount, err := estimateCoveredBytes(machine, request, func() bool { return options.Loop.GetMonotonicTime() > deadline })
			options.Loop.Post(func() {
				response := &purgepb.MeasureResponse{ByteCount: byteCount}
				if err != nil {
					response = &purgepb.MeasureResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
				}
				respond(response)
			})
		})
	})
}

// estimateCoveredBytes does not wait for prepared writes, which change the size by little.
func estimateCoveredBytes(machine *shard.Machine, request *purgepb.MeasureRequest, isCancelled func() bool) (uint64, error) {
	view := machine.GetTree().AcquireView()
	if view == nil {
		return 0, lsm.ErrClosed
	}
	defer view.Release()
	query := lsm.SizeQuery{Cutoff: hlc.Timestamp(request.Cutoff), LimitBytes: request.LimitBytes, IsCancelled: isCancelled}
	for _, span := range request.Spans {
		query.Spans = append(query.Spans, span.GetKeySpan())
	}
	return view.EstimateCoveredBytes(query)
}

// getHull returns the smallest span that contains one or more sorted, disjoint spans.
func getHull(spans []*pb.Span) keyspan.Span {
	return keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
