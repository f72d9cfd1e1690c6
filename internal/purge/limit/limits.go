package limit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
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
	// latestTimestamp is that of the measurement of the stored bytes.
	latestTimestamp uint64
}

// limitCheck is one call of CheckLimits.
type limitCheck struct {
	checker *Checker
	spans   []*pb.Span
	cutoff  hlc.Timestamp
	// clampsCutoff is that of MeasureRequest.
	clampsCutoff bool
}

// CheckLimits calls done with INVALID_ARGUMENT if a purge overlaps too many shards or removes too
// many bytes. It asks the shards' leaders for their uncompressed sizes, and for an estimate of the covered
// rows only if those exceed the limit. It also refuses if that estimate needs longer than samplingTimeout.
func (checker *Checker) CheckLimits(spans []*pb.Span, cutoff hlc.Timestamp, done func(*pb.Error)) {
	(&limitCheck{checker: checker, spans: spans, cutoff: cutoff}).start(done)
}

// CheckPolicyLimits is CheckLimits for the rows that exist now. It accepts a cutoff in the future.
func (checker *Checker) CheckPolicyLimits(spans []*pb.Span, cutoff hlc.Timestamp, done func(*pb.Error)) {
	(&limitCheck{checker: checker, spans: spans, cutoff: cutoff, clampsCutoff: true}).start(done)
}

func (check *limitCheck) start(done func(*pb.Error)) {
	checker, spans := check.checker, check.spans
	parts := checker.divideByShard(spans)
	if countShards(parts) <= int(checker.getLimits().MaxShardCount) {
		check.checkParts(parts, done)
		return
	}
	// One shard tells whether the limit was raised, so that a refusal does not visit all of them.
	checker.confirmLimits([]*pb.Span{pb.NewSpan(keyspan.FromKey(spans[0].Start))}, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			check.checkParts(checker.divideByShard(spans), done)
		}
	})
}

// checkParts reads the limits and the stored sizes concurrently. Only the leaders' routes and limits count.
func (check *limitCheck) checkParts(parts []shardPart, done func(*pb.Error)) {
	if failure := check.checkShardCount(parts); failure != nil {
		done(failure)
		return
	}
	var stored *purgepb.MeasureResponse
	remainingCount := 2
	finishStep := func(failure *pb.Error) {
		remainingCount--
		if remainingCount == 0 && failure == nil {
			failure = check.checkShardCount(check.checker.divideByShard(check.spans))
		}
		switch {
		case remainingCount < 0:
		case failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE && check.hasNewShards(parts):
			remainingCount = 0
			check.checkParts(check.checker.divideByShard(check.spans), done)
		case failure != nil:
			remainingCount = 0
			done(failure)
		case remainingCount == 0:
			check.checkSize(parts, stored.ByteCount, done)
		}
	}
	check.measureParts(parts, 0, func(response *purgepb.MeasureResponse) {
		stored = response
		finishStep(stored.Error)
	})
	check.checker.confirmLimits(check.spans, finishStep)
}

// hasNewShards reports whether the cached descriptors of the spans have changed since parts was made.
func (check *limitCheck) hasNewShards(parts []shardPart) bool {
	return !slices.EqualFunc(parts, check.checker.divideByShard(check.spans), func(left, right shardPart) bool {
		return left.route.GetShard().GetGeneration() == right.route.GetShard().GetGeneration()
	})
}

func (check *limitCheck) refusePurge(format string, arguments ...any) *pb.Error {
	check.checker.stats.RefusedCount++
	return pb.NewInvalidError(format+"; "+overrideAdvice, arguments...)
}

func (check *limitCheck) checkShardCount(parts []shardPart) *pb.Error {
	switch shardCount, maxShardCount := countShards(parts), check.checker.getLimits().MaxShardCount; {
	case shardCount > int(maxShardCount):
		return check.refusePurge("the purge overlaps %d shards, above the limit of %d", shardCount, maxShardCount)
	case slices.ContainsFunc(parts, func(part shardPart) bool { return part.route == nil }):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d does not know the shards of the purge yet", check.checker.options.NodeID)
	}
	return nil
}

func (check *limitCheck) checkSize(parts []shardPart, storedBytes uint64, done func(*pb.Error)) {
	checker, maxBytes := check.checker, check.checker.getLimits().MaxBytes
	if storedBytes <= maxBytes {
		done(nil)
		return
	}
	checker.stats.MeasuredCount++
	check.measureParts(parts, maxBytes, func(covered *purgepb.MeasureResponse) {
		switch {
		case covered.ByteCount > maxBytes:
			done(check.refusePurge("the purge removes an estimated %d bytes or more, above the limit of %d (%s)",
				covered.ByteCount, maxBytes, humanize.IBytes(maxBytes)))
		case covered.Error.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:
			done(check.refusePurge("%s", covered.Error.Message))
		case covered.Error != nil || covered.ByteCount+covered.PreparedByteCount <= maxBytes:
			done(covered.Error)
		default: // The verdict depends on the outcome of cross-shard writes.
			checker.options.Coordinator.WaitForPreparedPuts(check.spans, check.cutoff, func(_ hlc.Timestamp, failure *pb.Error) {
				if failure != nil {
					done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "measure the purge: %s", failure.Message))
				} else {
					check.start(done)
				}
			})
		}
	})
}

// countShards returns the number of shards of parts as it would be without the splits of holds, which say nothing of a span's size.
func countShards(parts []shardPart) int {
	shardIDs := map[uint64]bool{}
	for _, part := range parts {
		shardIDs[cmp.Or(part.route.GetShard().GetHoldParentId(), part.route.GetShard().GetId())] = true
	}
	return len(shardIDs)
}

func (checker *Checker) divideByShard(spans []*pb.Span) (parts []shardPart) {
	for _, span := range shardpb.MergeSpans(spans) {
		for _, segment := range checker.options.Routes.GetSegments(span.GetKeySpan()) {
			if len(parts) == 0 || parts[len(parts)-1].route != segment.Route {
				parts = append(parts, shardPart{route: segment.Route})
			}
			last := &parts[len(parts)-1]
			last.spans = append(last.spans, pb.NewSpan(span.GetKeySpan().Intersect(segment.Span)))
		}
	}
	return parts
}

// measureParts adds up one replica's answer for each part, and raises the part's latestTimestamp.
func (check *limitCheck) measureParts(parts []shardPart, limitBytes uint64, done func(*purgepb.MeasureResponse)) {
	total, remainingCount := new(purgepb.MeasureResponse), len(parts)
	for index, part := range parts {
		candidates := []identity.NodeID{identity.NodeID(part.route.LeaderNodeId)}
		for _, replica := range part.route.Shard.Replicas {
			if replica.IsVoter() && replica.GetNode() != candidates[0] {
				candidates = append(candidates, replica.GetNode())
			}
		}
		if candidates[0] == 0 {
			candidates = candidates[1:]
		}
		request := &purgepb.MeasureRequest{
			ShardId: part.route.Shard.Id, Spans: part.spans, Cutoff: uint64(check.cutoff), ClampsCutoff: check.clampsCutoff,
			LimitBytes: limitBytes, LatestTimestamp: part.latestTimestamp,
		}
		check.checker.measurePart(request, candidates, func(response *purgepb.MeasureResponse) {
			parts[index].latestTimestamp = max(part.latestTimestamp, response.LatestTimestamp)
			total.ByteCount += response.ByteCount
			total.PreparedByteCount += response.PreparedByteCount
			total.Error = cmp.Or(response.Error, total.Error)
			if remainingCount--; remainingCount == 0 {
				done(total)
			}
		})
	}
}

// measurePart asks each of candidates in turn, until one answers.
func (checker *Checker) measurePart(request *purgepb.MeasureRequest, candidates []identity.NodeID, done func(*purgepb.MeasureResponse)) {
	recipient, sent := candidates[0], request
	if relay := checker.options.Coordinator.SelectOutsideRelay(checker.options.Routes.Find(request.Spans[0].GetKeySpan().Start)); relay != 0 {
		recipient, sent = relay, proto.CloneOf(request)
		sent.RelayedNodeId = uint32(candidates[0])
	}
	checker.sendMeasure(recipient, sent, func(response *purgepb.MeasureResponse, err error) {
		if err == nil && response.Error != nil && response.Error.Code != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			err = response.Error
			checker.options.Routes.UpdateAll(response.Error.Routes)
		}
		switch {
		case err == nil:
			done(response)
		case len(candidates) > 1 && request.LatestTimestamp == 0:
			checker.measureWithoutLeader(request, candidates[1:], done)
		case len(candidates) > 1:
			checker.measurePart(request, candidates[1:], done)
		default:
			done(&purgepb.MeasureResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "measure the purge on shard %d: %v", request.ShardId, err)})
		}
	})
}

func (checker *Checker) sendMeasure(recipient identity.NodeID, request *purgepb.MeasureRequest, done func(*purgepb.MeasureResponse, error)) {
	timeout := sizeTimeout
	if request.LimitBytes > 0 {
		timeout = estimateTimeout
	}
	measureMethod.Call(checker.options.Endpoint, recipient, request, timeout, done)
}

func (checker *Checker) relayMeasure(request *purgepb.MeasureRequest, respond func(*purgepb.MeasureResponse)) {
	voter := identity.NodeID(request.RelayedNodeId)
	request.RelayedNodeId = 0
	checker.sendMeasure(voter, request, func(response *purgepb.MeasureResponse, err error) {
		if err != nil {
			response = &purgepb.MeasureResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)}
		}
		respond(response)
	})
}

// measureWithoutLeader is measurePart with the leader's latest timestamp, which lets a follower answer.
// The coordinator relays its query around a cut link. No put is prepared at timestamp zero, so it waits for none.
func (checker *Checker) measureWithoutLeader(request *purgepb.MeasureRequest, candidates []identity.NodeID, done func(*purgepb.MeasureResponse)) {
	checker.options.Coordinator.WaitForPreparedPuts(request.Spans, 0, func(timestamp hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			done(&purgepb.MeasureResponse{Error: failure})
			return
		}
		next := proto.CloneOf(request)
		next.LatestTimestamp = uint64(timestamp)
		checker.measurePart(next, candidates, done)
	})
}

func (checker *Checker) handleMeasure(_ identity.NodeID, request *purgepb.MeasureRequest, respond func(*purgepb.MeasureResponse)) {
	if request.RelayedNodeId != 0 {
		checker.relayMeasure(request, respond)
		return
	}
	options, cutoff := &checker.options, hlc.Timestamp(request.Cutoff)
	shardID, hull := identity.ShardID(request.ShardId), shardpb.GetHull(request.Spans)
	var unappliedBytes uint64
	measure := func(machine *shard.Machine, failure *pb.Error) {
		if failure == nil && !machine.GetState().Descriptor.GetKeySpan().ContainsSpan(hull) {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "the shard has split")
			failure.Routes = []*pb.Route{options.Store.GetRoute(shardID)}
		}
		if failure != nil {
			respond(&purgepb.MeasureResponse{Error: failure})
			return
		}
		if request.LimitBytes == 0 {
			byteCount := unappliedBytes + boundStoredBytes(machine, request.Spans)
			respond(&purgepb.MeasureResponse{ByteCount: byteCount, LatestTimestamp: uint64(machine.GetState().HighestTimestamp)})
			return
		}
		preparedBytes := sumPreparedPuts(machine, request.Spans, cutoff)
		checker.estimateCoveredBytes(machine, request, func(byteCount uint64, failure *pb.Error) {
			respond(&purgepb.MeasureResponse{Error: failure, ByteCount: byteCount, PreparedByteCount: preparedBytes})
		})
	}
	waitForCutoff := func(state *shard.State, failure *pb.Error) {
		if failure == nil && request.ClampsCutoff {
			cutoff = min(cutoff, state.HighestTimestamp)
		}
		leader, byteCount := checker.findLeader(shardID, cutoff)
		switch {
		case failure != nil:
			measure(nil, failure)
		case request.LimitBytes == 0 && leader != nil: // The shard need not log an entry at the cutoff.
			unappliedBytes = byteCount
			measure(leader, nil)
		case request.LimitBytes == 0: // The upper bound includes prepared writes, so it does not wait for them.
			options.Store.WaitForCutoff(shardID, cutoff, measure)
		default:
			options.Store.WaitForTimestamp(shardID, hull, cutoff, measure)
		}
	}
	// Reaching the cutoff does not suffice: a later entry can load rows below it.
	if latest := hlc.Timestamp(request.LatestTimestamp); latest != 0 {
		options.Store.WaitForCutoff(shardID, latest, func(machine *shard.Machine, failure *pb.Error) {
			if failure != nil {
				measure(nil, failure)
			} else {
				waitForCutoff(machine.GetState(), nil)
			}
		})
	} else {
		options.Store.ReadState(shardID, nil, waitForCutoff)
	}
}

// sumPreparedPuts returns the size of the puts in spans, which are sorted and disjoint, that were prepared at or below through.
func sumPreparedPuts(machine *shard.Machine, spans []*pb.Span, through hlc.Timestamp) (byteCount uint64) {
	for _, prepared := range machine.GetState().Prepared {
		if hlc.Timestamp(prepared.Timestamp) <= through {
			byteCount += sumPuts(prepared.Part, spans)
		}
	}
	return byteCount
}

// sumPuts returns the size of the puts of part that may write a key of spans, which are sorted and disjoint.
func sumPuts(part *pb.WriteRequest, spans []*pb.Span) (byteCount uint64) {
	for _, mutation := range part.Mutations {
		keys := shardpb.GetMutationSpan(part, mutation)
		index := sort.Search(len(spans), func(index int) bool { return spans[index].GetKeySpan().EndsAfter(keys.Start) })
		if !mutation.Delete && index < len(spans) && spans[index].GetKeySpan().Overlaps(keys) {
			byteCount += uint64(len(mutation.Key) + len(mutation.Value))
		}
	}
	return byteCount
}
