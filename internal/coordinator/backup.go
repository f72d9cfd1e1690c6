package coordinator

import (
	"time"
	"weak"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// SurveyedSpan is the result of SurveyShards for some keys of one shard, or of adjacent shards without rules. Exactly one of Survey and Error is set.
type SurveyedSpan struct {
	Span   keyspan.Span
	Survey *coordinatorpb.ShardSurvey
	Error  *pb.Error
}

// SurveyShards asks each data shard to reach timestamp, and to publish the receipts of its purges up to there. The spans of the
// results divide all keys. A shard that has not done so within timeout does not fail the others.
func (coordinator *Coordinator) SurveyShards(timestamp hlc.Timestamp, timeout time.Duration, done func([]SurveyedSpan)) {
	operation := &coordinatorpb.ShardRequest{Survey: true, CheckReceiptsThrough: uint64(timestamp)}
	coordinator.sweepSpan(keyspan.Span{}, operation, timeout, func(response *coordinatorpb.SweepResponse) {
		results := make([]SurveyedSpan, len(response.Surveys))
		for index, surveyed := range response.Surveys {
			results[index] = SurveyedSpan{Span: surveyed.Span.GetKeySpan(), Survey: surveyed.Survey, Error: surveyed.Error}
		}
		done(results)
	})
}

func (handler *shardHandler) surveyShard() {
	timestamp := hlc.Timestamp(handler.request.CheckReceiptsThrough)
	onReached := func(machine *shard.Machine, failure *pb.Error) {
		if failure != nil {
			handler.finish(&coordinatorpb.ShardResponse{Error: failure})
			return
		}
		handler.readState(nil, func(state *shard.State) *coordinatorpb.ShardResponse {
			response := handler.checkReceipts(state)
			response.Survey = &coordinatorpb.ShardSurvey{
				HighestTimestamp: uint64(state.HighestTimestamp), RequestTimestampBound: uint64(machine.GetRequestTimestampBound()),
				RuleChecksum:      handler.coordinator.getRuleChecksum(state),
				HasDeletesOrRules: state.HasDeletesOrRules() || machine.GetTree().HasVersions(),
				HasNoSeals:        state.Seals == nil, HasNoPolicies: state.Retention == nil,
			}
			describeRestore(response.Survey, state)
			return response
		})
	}
	handler.coordinator.options.Store.WaitForTimestamp(handler.shardID, keyspan.FromKey(handler.request.Key), timestamp, onReached)
}

func describeRestore(survey *coordinatorpb.ShardSurvey, state *shard.State) {
	switch {
	case state.IsRestoring():
		survey.ActiveRestoreId = state.Restore.Id
		if state.Restore.IsHeld {
			survey.RestoreHoldTimestamp = uint64(state.GCThreshold)
		}
	case state.Restore.GetTimestamp() != 0: // A cancelled restore sets none.
		survey.CompletedRestoreId = state.Restore.Id
	}
}

// ruleVersion identifies immutable shard.SpanRules without retaining them.
type ruleVersion struct {
	pointers [2]any
	checksum uint64
}

// getRuleChecksum returns a random number instead of a hash, whose cost would follow the number of rules.
func (coordinator *Coordinator) getRuleChecksum(state *shard.State) uint64 {
	if state.SpanRules == (shard.SpanRules{}) {
		return 0
	} else if coordinator.ruleVersions == nil {
		coordinator.ruleVersions = map[identity.ShardID]ruleVersion{}
	}
	shardID, pointers := state.Descriptor.GetShardID(), [2]any{weak.Make(state.Seals), weak.Make(state.Retention)}
	if coordinator.ruleVersions[shardID].pointers != pointers {
		coordinator.ruleVersions[shardID] = ruleVersion{pointers, coordinator.options.Random.Uint64() | 1}
	}
	return coordinator.ruleVersions[shardID].checksum
}

// LogRestore calls done once every shard that overlaps the command's span has applied it, with the highest of their
// timestamps. After a failure, any of the shards may have applied it.
func (coordinator *Coordinator) LogRestore(command *shardpb.Restore, done func(hlc.Timestamp, *pb.Error)) {
	job := &job{coordinator: coordinator, timeout: requestTimeout, transferTime: routing.GetTransferTime(command.SizeVT())}
	job.visitSpans([]*pb.Span{command.Span}, func([]*pb.Span) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{Restore: command}
	}, done)
}

// proposeRestore admits rows as it would a put, and keeps those of a finished restore out of the log.
func (handler *shardHandler) proposeRestore() {
	store, restore := handler.coordinator.options.Store, handler.request.Restore
	var failure *pb.Error
	if local := store.FindReplica(handler.shardID); local != nil && len(restore.Records) > 0 {
		if state := local.GetState(); state.Restore.GetIsFinished() && state.Restore.Id >= restore.Id {
			failure = state.CheckRestore(restore)
		} else if refusal := store.GetPutRefusal(handler.shardID); refusal != "" {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "%s", refusal)
		}
	}
	if failure == nil {
		restore, failure = clipRestore(restore, store.GetRoute(handler.shardID).GetShard().GetKeySpan())
	}
	if failure != nil {
		handler.finish(&coordinatorpb.ShardResponse{Error: failure})
	} else {
		handler.proposeCommand(&shardpb.Command{Kind: &shardpb.Command_Restore{Restore: restore}})
	}
}

// clipRestore omits the rows outside shardSpan, because their erasure does not wait for this shard's logs.
// It clips the command's span too, which a shard that has merged before it applies the command would take as complete.
func clipRestore(restore *shardpb.Restore, shardSpan keyspan.Span) (*shardpb.Restore, *pb.Error) {
	if len(restore.Records) == 0 || shardSpan.ContainsSpan(restore.Span.GetKeySpan()) {
		return restore, nil
	}
	clipped := proto.CloneOf(restore)
	clipped.Span, clipped.Records = pb.NewSpan(shardSpan.Intersect(restore.Span.GetKeySpan())), nil
	err := rowblock.VisitRecords(restore.Records, func(record *rowblock.Record) {
		if shardSpan.ContainsKey(record.Key) {
			clipped.Records = rowblock.AppendRecord(clipped.Records, record)
		}
	})
	if err != nil {
		return nil, pb.NewInvalidError("records: %v", err)
	}
	return clipped, nil
}
