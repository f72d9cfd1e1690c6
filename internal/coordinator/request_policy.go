package coordinator

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// policyQueue merges the calls of LogRequestPolicy that arrive during one visit of all shards into the next.
type policyQueue struct {
	isVisiting bool
	policy     *shardpb.RequestPolicy
	waiters    []func(*pb.Error)
}

// LogRequestPolicy calls done once every data shard has applied policy or a newer one. With a version of the roles,
// each write that older roles have authorized has then committed, or never will.
func (coordinator *Coordinator) LogRequestPolicy(policy *shardpb.RequestPolicy, done func(*pb.Error)) {
	if new(shardpb.RequestPolicy).Includes(policy) {
		done(nil)
		return
	}
	queue := &coordinator.policyQueue
	queue.policy, queue.waiters = shardpb.MergeRequestPolicies(queue.policy, policy), append(queue.waiters, done)
	if !queue.isVisiting {
		coordinator.logQueuedPolicy()
	}
}

func (coordinator *Coordinator) logQueuedPolicy() {
	queued := coordinator.policyQueue
	coordinator.policyQueue = policyQueue{isVisiting: len(queued.waiters) > 0}
	if len(queued.waiters) == 0 {
		return
	}
	operation := &coordinatorpb.ShardRequest{LogRequestPolicy: queued.policy}
	coordinator.sweepSpan(keyspan.Span{}, operation, requestTimeout, func(response *coordinatorpb.SweepResponse) {
		coordinator.logQueuedPolicy()
		for _, done := range queued.waiters {
			done(response.Error)
		}
	})
}

func (handler *shardHandler) logRequestPolicy() {
	options, policy := &handler.coordinator.options, handler.request.LogRequestPolicy
	options.Store.ReadState(handler.shardID, nil, func(state *shard.State, failure *pb.Error) {
		switch {
		case failure != nil:
			handler.finish(&coordinatorpb.ShardResponse{Error: failure})
		case state.RequestPolicy.Includes(policy):
			if policy.RolesVersion != nil {
				failure = checkEarlierWritesDecided(state)
			}
			handler.finishCovered(state.Descriptor, &coordinatorpb.ShardResponse{Error: failure})
		case handler.coordinator.authorizer != nil:
			// The shard refuses users from the proposal until its node has the roles, so the node tries to fetch them first.
			handler.coordinator.authorizer.RequireRoles(policy.RolesVersion, func(*pb.Error) { handler.proposeRequestPolicy() })
		default:
			handler.proposeRequestPolicy()
		}
	})
}

func (handler *shardHandler) proposeRequestPolicy() {
	command := &shardpb.Command{Kind: &shardpb.Command_SetRequestPolicy{SetRequestPolicy: handler.request.LogRequestPolicy}}
	handler.coordinator.options.Store.Propose(handler.shardID, command, func(result shard.Result) {
		if result.Error != nil {
			handler.finish(&coordinatorpb.ShardResponse{Error: result.Error})
		} else {
			handler.logRequestPolicy()
		}
	})
}

// checkEarlierWritesDecided fails while a cross-shard write that precedes the shard's version of the roles is undecided.
func checkEarlierWritesDecided(state *shard.State) *pb.Error {
	if slices.ContainsFunc(state.Pending, func(pending *shard.PendingWrite) bool {
		return !pending.IsDecided() && pending.Timestamp <= state.RequestPolicy.GetRolesTimestamp()
	}) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d has an undecided cross-shard write", state.Descriptor.Id)
	}
	return nil
}

// ConfirmedPolicy is the result of a linearizable read of one or more shards.
type ConfirmedPolicy struct {
	// RequestPolicy includes every change that had succeeded before the read. It may be nil.
	*shardpb.RequestPolicy
	// HistoryStart is the highest GC threshold that the shards would have without holds.
	HistoryStart hlc.Timestamp
}

// ReadRequestPolicy reads each shard of spans through its leader. Afterwards, the cached routes of spans are at least as
// new as each shard's descriptor was before the call, because a response has the route if that differs.
func (coordinator *Coordinator) ReadRequestPolicy(spans []*pb.Span, done func(ConfirmedPolicy, *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	var newest *shardpb.RequestPolicy
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{ReadRequestPolicy: true}
	}
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		job.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
			newest = shardpb.MergeRequestPolicies(newest, response.RequestPolicy)
			done(response)
		}).start()
	}
	job.visitShards(convertSpans(spans), listAllKeys(), visit, func(historyStart hlc.Timestamp, failure *pb.Error) {
		job.isCancelled = true
		done(ConfirmedPolicy{newest, historyStart}, failure)
	})
}

func buildPolicyResponse(state *shard.State) *coordinatorpb.ShardResponse {
	return &coordinatorpb.ShardResponse{RequestPolicy: state.RequestPolicy, Timestamp: uint64(state.RequestedGCThreshold)}
}
