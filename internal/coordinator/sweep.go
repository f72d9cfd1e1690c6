package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// A sweep runs one idempotent operation on every data shard of a span. A large span is divided into parts, and a voter of each
// part's first shard visits that part, so no loop makes a call per shard of the cluster. The parts divide the span whatever the
// routes are, and each is an ordinary fan-out. See journal/sweeps.md.

const (
	// defaultSweepPartSize is the number of shards in a part. A span of up to minSweepPartCount parts is not divided.
	defaultSweepPartSize, minSweepPartCount = 256, 2
	// sweepHedgeDelay is the time after which a further node gets a part.
	sweepHedgeDelay = time.Second
)

var sweepMethod = rpc.NewMethod[coordinatorpb.SweepRequest, coordinatorpb.SweepResponse](12)

// sweepSpan runs operation on the shards of span. timeout limits the retries on each. done runs once, at the first failure or after the last part.
func (coordinator *Coordinator) sweepSpan(span keyspan.Span, operation *coordinatorpb.ShardRequest, timeout time.Duration,
	done func(*coordinatorpb.SweepResponse),
) {
	makeRequest := func(part keyspan.Span) *coordinatorpb.SweepRequest {
		return &coordinatorpb.SweepRequest{Span: pb.NewSpan(part), Operation: operation, TimeoutNanoseconds: int64(timeout)}
	}
	if !coordinator.IsDividedBySweeps(span) {
		coordinator.visitSweepPart(makeRequest(span), done)
		return
	}
	parts, total := coordinator.divideSweep(span), new(coordinatorpb.SweepResponse)
	pendingCount := len(parts)
	for _, part := range parts {
		delegation := &sweepDelegation{coordinator: coordinator, request: makeRequest(part), nodes: coordinator.listSweepNodes(part.Start)}
		delegation.done = func(response *coordinatorpb.SweepResponse) {
			if total.Error != nil {
				return
			}
			coordinator.polledRolesVersion = shardpb.SelectNewerVersion(coordinator.polledRolesVersion, response.RolesVersion)
			total.Error, total.Timestamp = response.Error, max(total.Timestamp, response.Timestamp)
			total.Surveys = append(total.Surveys, response.Surveys...)
			if pendingCount--; pendingCount == 0 || total.Error != nil {
				done(total)
			}
		}
		delegation.askNextNode()
	}
}

// IsDividedBySweeps reports whether span has too many shards for one node to visit.
func (coordinator *Coordinator) IsDividedBySweeps(span keyspan.Span) bool {
	remainingCount := minSweepPartCount * coordinator.getSweepPartSize()
	return version.DelegatedSweeps.IsEnabled(coordinator.options.GetClusterVersion()) &&
		coordinator.options.Routes.ContainsSegment(span, func(routing.Segment) bool {
			remainingCount--
			return remainingCount < 0
		})
}

func (coordinator *Coordinator) getSweepPartSize() int {
	return cmp.Or(coordinator.options.SweepPartSize, defaultSweepPartSize)
}

func (coordinator *Coordinator) divideSweep(span keyspan.Span) (parts []keyspan.Span) {
	shardCount, partSize, start := 0, coordinator.getSweepPartSize(), span.Start
	for segment := range coordinator.options.Routes.IterateSegments(span) {
		if shardCount > 0 && shardCount%partSize == 0 {
			parts, start = append(parts, keyspan.Span{Start: start, End: segment.Span.Start}), segment.Span.Start
		}
		shardCount++
	}
	return append(parts, keyspan.Span{Start: start, End: span.End})
}

// listSweepNodes returns the reachable voters of the shard that holds key, its leader first.
func (coordinator *Coordinator) listSweepNodes(key []byte) (nodes []identity.NodeID) {
	route := coordinator.options.Routes.Find(key)
	for _, member := range route.GetShard().GetReplicas() {
		switch node := member.GetNode(); {
		case !member.IsVoter() || !coordinator.router.IsReachable(node):
		case uint32(node) == route.LeaderNodeId:
			nodes = slices.Insert(nodes, 0, node)
		default:
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// sweepDelegation gives one part to one node after another, and takes the first answer.
type sweepDelegation struct {
	coordinator *Coordinator
	request     *coordinatorpb.SweepRequest
	// nodes have not been asked. The node itself follows them, and always answers.
	nodes      []identity.NodeID
	hedgeTimer env.Timer
	isLocal    bool
	// done is nil once it has run.
	done func(*coordinatorpb.SweepResponse)
}

func (delegation *sweepDelegation) askNextNode() {
	if delegation.cancelHedge(); delegation.done == nil || delegation.isLocal {
		return
	}
	options := &delegation.coordinator.options
	if len(delegation.nodes) == 0 {
		delegation.isLocal = true
		delegation.coordinator.visitSweepPart(delegation.request, delegation.finish)
		return
	}
	node, timeout := delegation.nodes[0], time.Duration(delegation.request.TimeoutNanoseconds)+routing.AttemptTimeout
	delegation.nodes = delegation.nodes[1:]
	delegation.hedgeTimer = options.Loop.Schedule(sweepHedgeDelay, func() {
		delegation.hedgeTimer = nil
		delegation.askNextNode()
	})
	sweepMethod.Call(options.Endpoint, node, delegation.request, timeout, func(response *coordinatorpb.SweepResponse, err error) {
		if err != nil || response.IsRefused {
			delegation.askNextNode()
		} else {
			delegation.finish(response)
		}
	})
}

func (delegation *sweepDelegation) cancelHedge() {
	if delegation.hedgeTimer != nil {
		delegation.hedgeTimer.Cancel()
		delegation.hedgeTimer = nil
	}
}

func (delegation *sweepDelegation) finish(response *coordinatorpb.SweepResponse) {
	if done := delegation.done; done != nil {
		delegation.cancelHedge()
		delegation.done = nil
		done(response)
	}
}

func (coordinator *Coordinator) handleSweepRequest(from identity.NodeID, request *coordinatorpb.SweepRequest,
	respond func(*coordinatorpb.SweepResponse),
) {
	// A node on the smaller side of a partition would report shards as unavailable that the sender reaches.
	if coordinator.options.CheckPeer(from) != nil || coordinator.options.Liveness.GetStats().IsIsolated() {
		respond(&coordinatorpb.SweepResponse{IsRefused: true})
		return
	}
	coordinator.visitSweepPart(request, func(response *coordinatorpb.SweepResponse) {
		response.Surveys, response.RolesVersion = joinSurveys(response.Surveys), coordinator.polledRolesVersion
		respond(response)
	})
}

func (coordinator *Coordinator) visitSweepPart(request *coordinatorpb.SweepRequest, done func(*coordinatorpb.SweepResponse)) {
	span, operation, result := request.Span.GetKeySpan(), request.Operation, new(coordinatorpb.SweepResponse)
	job := &job{coordinator: coordinator, timeout: time.Duration(request.TimeoutNanoseconds)}
	finish := func(highest hlc.Timestamp, failure *pb.Error) {
		job.isCancelled, result.Timestamp, result.Error = true, uint64(highest), failure
		done(result)
	}
	if operation.GetVoterReport {
		coordinator.findHighestTimestamp(span, false, finish)
		return
	}
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{
			Survey: operation.Survey, CheckReceiptsThrough: operation.CheckReceiptsThrough, ReachTimestamp: operation.ReachTimestamp,
			LogRequestPolicy: operation.LogRequestPolicy,
		}
	}
	visit := func(planned keyspan.Span, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(planned.Start, buildRequest, func(response *coordinatorpb.ShardResponse) {
			switch {
			case operation.Survey: // A shard that does not answer fails no other.
				if response.Error == nil {
					planned = planned.Intersect(keyspan.Span{End: response.CoveredEnd})
				}
				result.Surveys = append(result.Surveys, newSpanSurvey(planned, response))
				response = &coordinatorpb.ShardResponse{CoveredEnd: planned.End}
			case operation.LogRequestPolicy != nil && response.Error != nil:
				response = &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
					"shard %d has not confirmed the change: %s", job.getRoutes().Find(planned.Start).GetShard().GetId(), response.Error.Message)}
			}
			done(response)
		}).start()
	}
	(&fanOut{job: job, keys: spanSet{span}, regions: []keyspan.Span{span}, visit: visit, maxActiveCount: maxConcurrentVisits, done: finish}).advance()
}

func newSpanSurvey(span keyspan.Span, response *coordinatorpb.ShardResponse) *coordinatorpb.SpanSurvey {
	if response.Error != nil {
		return &coordinatorpb.SpanSurvey{Span: pb.NewSpan(span), Error: response.Error}
	}
	return &coordinatorpb.SpanSurvey{Span: pb.NewSpan(span), Survey: response.Survey}
}

// joinSurveys sorts surveys, which divide a span, and joins those of adjacent shards without rules that are in the same restore.
func joinSurveys(surveys []*coordinatorpb.SpanSurvey) (joined []*coordinatorpb.SpanSurvey) {
	slices.SortFunc(surveys, func(left, right *coordinatorpb.SpanSurvey) int {
		return bytes.Compare(left.Span.Start, right.Span.Start)
	})
	for _, next := range surveys {
		if len(joined) == 0 || !canJoinSurveys(joined[len(joined)-1].Survey, next.Survey) {
			joined = append(joined, next)
			continue
		}
		last := joined[len(joined)-1]
		last.Span.End = next.Span.End
		last.Survey.HighestTimestamp = max(last.Survey.HighestTimestamp, next.Survey.HighestTimestamp)
		last.Survey.RequestTimestampBound = max(last.Survey.RequestTimestampBound, next.Survey.RequestTimestampBound)
		last.Survey.HasDeletesOrRules = last.Survey.HasDeletesOrRules || next.Survey.HasDeletesOrRules
	}
	return joined
}

func canJoinSurveys(left, right *coordinatorpb.ShardSurvey) bool {
	return left != nil && right != nil && left.RuleChecksum == 0 && right.RuleChecksum == 0 && left.ActiveRestoreId == right.ActiveRestoreId &&
		left.CompletedRestoreId == right.CompletedRestoreId && left.RestoreHoldTimestamp == right.RestoreHoldTimestamp
}
