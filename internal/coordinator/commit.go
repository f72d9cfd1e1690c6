package coordinator

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// prepareTimeout is how long one participant may take before the write aborts. Until then, the
// prepared parts block the reads of their keys.
const prepareTimeout = 3 * time.Second

// commit drives one pending write on the leader of its home shard: prepare, decide, resolve,
// respond, finish. Every step is idempotent and the first logged decision is final, so a new
// leader starts again from the pending record, even while an old one still runs.
type commit struct {
	led     *ledShard
	request *pb.WriteRequest
	// mutations are the request's, in key order; rangeDeletes is the union of its spans.
	mutations    []*pb.Mutation
	rangeDeletes spanSet
	// job is that of the current step.
	job *job
	// refusal is why a participant refused its part for good, or nil.
	refusal    *pb.Error
	isAborted  bool
	responders []Responder
	// result is set once the outcome may be reported.
	result *pb.Response
}

func (led *ledShard) startCommit(pending *shard.PendingWrite) {
	request := pending.Request
	commit := &commit{led: led, request: request, mutations: slices.Clone(request.Mutations), rangeDeletes: convertSpans(request.RangeDeletes)}
	slices.SortFunc(commit.mutations, func(left, right *pb.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	led.commits[pending.GetRequestID()] = commit
	led.coordinator.stats.ActiveCrossShardCount++
	// The home shard prepares and resolves its own part with the pending record and the decision.
	if homeSpan := led.state.Descriptor.GetKeySpan(); pending.IsDecided() {
		commit.resolve(pending, homeSpan)
	} else {
		commit.prepare(pending, homeSpan)
	}
}

// beginStep cancels the calls of the previous step.
func (commit *commit) beginStep(timeout time.Duration) *job {
	if commit.job != nil {
		commit.job.isCancelled = true
	}
	commit.job = &job{coordinator: commit.led.coordinator, timeout: timeout, transferTime: routing.GetTransferTime(commit.request.GetBatchBytes())}
	return commit.job
}

// proposeOnParticipants logs a command on each shard that holds a key of the write outside homeSpan.
func (commit *commit) proposeOnParticipants(job *job, homeSpan keyspan.Span, buildCommand func(keyspan.Span) *shardpb.Command,
	done func(hlc.Timestamp, *pb.Error),
) {
	buildRequest := func(segment routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{Command: buildCommand(segment.Span)}
	}
	coordinator := commit.led.coordinator
	visit := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		// An abort skips an unavailable participant, which asks for the decision when it returns.
		if segment := job.getRoutes().FindSegment(key); commit.isAborted && coordinator.isUnavailable[segment.Route.GetShard().GetShardID()] {
			done(&coordinatorpb.ShardResponse{CoveredEnd: segment.Span.End})
			return
		}
		job.newKeyCall(key, buildRequest, func(response *coordinatorpb.ShardResponse) {
			if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
				coordinator.markUnavailable(key)
			}
			done(response)
		}).start()
	}
	job.visitShards(commit, listKeysOutside(homeSpan), visit, done)
}

func (commit *commit) prepare(pending *shard.PendingWrite, homeSpan keyspan.Span) {
	if failure := commit.led.coordinator.findUnavailable(commit, commit.led.state.Descriptor); failure != nil {
		commit.decide(0, failure)
		return
	}
	homeKey := commit.request.GetHomeKey()
	buildCommand := func(span keyspan.Span) *shardpb.Command {
		prepare := &shardpb.Prepare{Part: commit.clipWrite(span), HomeKey: homeKey, Start: span.Start, End: span.End, PendingTimestamp: pending.Timestamp}
		return &shardpb.Command{Kind: &shardpb.Command_Prepare{Prepare: prepare}}
	}
	commit.proposeOnParticipants(commit.beginStep(prepareTimeout), homeSpan, buildCommand, commit.decide)
}

// findMutationIndex returns the index of the first mutation at or above key.
func (commit *commit) findMutationIndex(key []byte) int {
	index, _ := slices.BinarySearchFunc(commit.mutations, key, func(mutation *pb.Mutation, key []byte) int { return bytes.Compare(mutation.Key, key) })
	return index
}

// findFirstKey implements keySet for the keys that the write changes.
func (commit *commit) findFirstKey(region keyspan.Span) (key []byte, isFound bool) {
	key, isFound = commit.rangeDeletes.findFirstKey(region)
	if index := commit.findMutationIndex(region.Start); index < len(commit.mutations) {
		if written := commit.mutations[index].Key; region.EndsAfter(written) && (!isFound || bytes.Compare(written, key) < 0) {
			return written, true
		}
	}
	return key, isFound
}

// clipWrite returns the part of the write in span, in time that does not grow with the other parts.
func (commit *commit) clipWrite(span keyspan.Span) *pb.WriteRequest {
	endIndex := len(commit.mutations)
	if !span.IsUnbounded() {
		endIndex = commit.findMutationIndex(span.End)
	}
	part := &pb.WriteRequest{Id: commit.request.Id, Cutoff: commit.request.Cutoff, Mutations: commit.mutations[commit.findMutationIndex(span.Start):endIndex:endIndex]}
	for _, deleted := range commit.rangeDeletes.findOverlapping(span) {
		part.RangeDeletes = append(part.RangeDeletes, pb.NewSpan(deleted.Intersect(span)))
	}
	return part
}

func (commit *commit) decide(highestPrepare hlc.Timestamp, failure *pb.Error) {
	if code := failure.GetCode(); code == pb.ErrorCode_ERROR_CODE_DISK_FULL || code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		commit.refusal = failure
	}
	decide := &shardpb.Decide{Id: commit.request.Id, Commit: failure == nil, HighestPrepareTimestamp: uint64(highestPrepare)}
	commit.led.propose(commit.beginStep(0), &shardpb.Command{Kind: &shardpb.Command_Decide{Decide: decide}}, func(result shard.Result) {
		if result.Error != nil { // A split moved the pending record, or another leader finished it.
			commit.stop()
			return
		}
		commit.resolve(result.Pending, result.Descriptor.GetKeySpan())
	})
}

func (commit *commit) resolve(pending *shard.PendingWrite, homeSpan keyspan.Span) {
	coordinator := commit.led.coordinator
	command := newResolveCommand(commit.request.Id, pending.CommitTimestamp)
	buildCommand := func(keyspan.Span) *shardpb.Command { return command }
	if pending.Error == nil {
		coordinator.stats.CommitCount++
		// A purge on a participant must find the write in its log, so the response waits for all.
		commit.proposeOnParticipants(commit.beginStep(0), homeSpan, buildCommand, func(hlc.Timestamp, *pb.Error) {
			commit.finish(&pb.Response{Write: pending.GetWriteResponse()})
		})
		return
	}
	coordinator.stats.AbortCount++
	commit.isAborted = true
	// An abort waits for no participant: one that misses it finds no pending record when it asks.
	abortJob := &job{coordinator: coordinator, timeout: prepareTimeout}
	commit.proposeOnParticipants(abortJob, homeSpan, buildCommand, func(hlc.Timestamp, *pb.Error) {})
	if commit.refusal != nil && pending.Error.Code == pb.ErrorCode_ERROR_CODE_ABORTED {
		commit.finish(&pb.Response{Error: commit.refusal})
	} else {
		commit.finish(&pb.Response{Error: pending.Error})
	}
}

func (commit *commit) finish(result *pb.Response) {
	command := &shardpb.Command{Kind: &shardpb.Command_Finish{Finish: &shardpb.Finish{Id: commit.request.Id}}}
	commit.setResult(result)
	commit.led.propose(commit.beginStep(0), command, func(shard.Result) { commit.stop() })
}

// stop forgets the commit. Attempts that have no result yet are told to retry.
func (commit *commit) stop() {
	commit.job.isCancelled = true
	delete(commit.led.commits, shardpb.ConvertRequestID(commit.request.Id))
	commit.led.coordinator.stats.ActiveCrossShardCount--
	if commit.result == nil {
		commit.setResult(&pb.Response{Error: newInterruptedError(commit.led.id)})
	}
}

func (commit *commit) setResult(result *pb.Response) {
	responders := commit.responders
	commit.result, commit.responders = result, nil
	for _, respond := range responders {
		commit.addResponder(respond)
	}
}

func (commit *commit) addResponder(respond Responder) {
	if commit.result == nil {
		commit.responders = append(commit.responders, respond)
		return
	}
	respond(&pb.Response{Write: commit.result.Write, Error: commit.result.Error})
}
