package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Each subtest has the name of a rule in journal/load.md, and takes the steps of the shortest history that goes wrong without it.
// internal/lsm tests the three rules that depend on which tables a compaction merges.

func TestLoadRulesOfOrigins(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"cutoffComparesOrigin": func(scenario *loadScenario) {
			scenario.requireResults(scenario.makeChunk(oldOrigin), resultLoaded)
			scenario.purgeRow(oldOrigin - 1)
			scenario.requireOrigin(oldOrigin)
			scenario.purgeRow(oldOrigin)
			scenario.requireOrigin(0)
		},
		"readComparesCommit": func(scenario *loadScenario) {
			commit := scenario.requireResults(scenario.makeChunk(oldOrigin), resultLoaded).Timestamp
			for rowCount, readTimestamp := range []uint64{commit - 1, commit} {
				require.Nil(scenario.t, scenario.tryGet(1, hlc.Timestamp(readTimestamp)))
				require.Len(scenario.t, scenario.history.reads[len(scenario.history.reads)-1].Rows, rowCount)
			}
		},
		"earlierTombstonesDoNotApply": func(scenario *loadScenario) {
			scenario.purgeRow(0)
			scenario.requireResults(scenario.makeChunk(oldOrigin), resultLoaded)
			scenario.requireOrigin(oldOrigin)
		},
		"originIsClamped": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(0)
			commit := scenario.putRow()
			chunk.Rows[0].Timestamp = commit + 1
			require.EqualValues(scenario.t, 1, scenario.requireResults(chunk, resultSuperseded).LoweredCount)
			scenario.requireOrigin(commit)
		},
		"higherOriginReplacesRow": func(scenario *loadScenario) {
			commit := scenario.putRow()
			scenario.requireOmission(scenario.makeChunk(commit), resultSuperseded)
			scenario.requireResults(scenario.makeChunk(commit+1), resultLoaded)
			scenario.requireOrigin(commit + 1)
		},
		"lowerOriginKeepsRow": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			commit := scenario.putRow()
			scenario.requireOmission(chunk, resultSuperseded)
			scenario.requireOrigin(commit)
		},
	})
}

func TestLoadRulesOfTheFilter(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"filterUsesTombstones": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.purgeRow(oldOrigin)
			scenario.requireOmission(chunk, resultPurged)
			chunk.Rows[0] = &pb.Row{Key: scenario.key, Value: scenario.drawValue(), Timestamp: oldOrigin + 1}
			scenario.requireResults(chunk, resultLoaded)
		},
		"filterUsesReceipts": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			scenario.eraseThrough(scenario.purgeRow(oldOrigin))
			scenario.requireOmission(chunk, resultPurged)
		},
		"filterWaitsForReceipts": func(scenario *loadScenario) {
			// The second shard has no leader, so no node can tell whether it has an unpublished receipt.
			chunk := scenario.makeChunkOfJob()
			scenario.eraseThrough(scenario.purgeRow(oldOrigin - 1))
			scenario.dropShardMessages(firstShard + 1)
			scenario.requireRefusal(chunk, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			scenario.world.SetFilter(nil)
			_, failure := scenario.tryLoad(chunk)
			require.Nil(scenario.t, failure)
			scenario.requireOrigin(oldOrigin)
		},
		"filterRefusesExpiredReceipts": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			scenario.purgeRow(0)
			scenario.setReceiptRetention(scenario.machines[0], 1)
			scenario.runFor(2 * scenario.erasureDeadline)
			chunk.AllowLostDeletes = true
			scenario.requireRefusal(chunk, codeNeedsAsOf)
			scenario.requireResults(scenario.makeChunk(oldOrigin), resultLoaded)
		},
		"filterReadsShadowedDeletes": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.deleteRow()
			scenario.purgeRow(scenario.putRow())
			chunk.UndonePurgeIds = scenario.undoPurge(0)
			scenario.requireOmission(chunk, resultDeleted)
		},
		"filterRefusesLostDeletes": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.eraseThrough(scenario.deleteRow())
			scenario.requireRefusal(chunk, codeLostDeletes)
			chunk.AllowLostDeletes = true
			scenario.requireResults(chunk, resultLoaded)
		},
		"undonePurgeRaisesDeleteHorizon": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			commit := scenario.purgeRow(scenario.deleteRow())
			chunk.UndonePurgeIds = scenario.undoPurge(0)
			scenario.eraseThrough(commit)
			scenario.requireRefusal(chunk, codeLostDeletes)
		},
		"filterPrecedesLog": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			chunk.Rows = append(chunk.Rows, &pb.Row{Key: makeKey(2), Value: scenario.drawValue()})
			scenario.deleteRow()
			scenario.requireResults(chunk, resultDeleted, resultLoaded)
			require.Zero(scenario.t, scenario.countCopies(chunk))
		},
		"undoMarksReceiptFirst": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.eraseThrough(scenario.purgeRow(0))
			chunk.AllowLostDeletes, chunk.UndonePurgeIds = true, scenario.history.purgeIDs
			scenario.requireRefusal(chunk, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
			scenario.undoPurge(0)
			require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_UNDONE, scenario.getPurgeState(scenario.machines[0], chunk.UndonePurgeIds[0]))
			scenario.requireResults(chunk, resultLoaded)
		},
	})
}

func TestLoadRulesOfTheLog(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"proposalChecksThreshold": func(scenario *loadScenario) {
			// A split at the job's bounds would refuse the proposal before the check.
			scenario.span = pb.NewSpan(scenario.findShard(firstShard).descriptor.GetKeySpan())
			chunk := scenario.makeChunkOfJob()
			scenario.requireResultDespite(chunk, resultDeleted, func() { scenario.eraseThrough(scenario.deleteRow()) })
			require.Zero(scenario.t, scenario.countCopies(chunk))
		},
		"entryWatermarkIsFilterTimestamp": func(scenario *loadScenario) {
			command, _ := scenario.filterChunk(scenario.makeChunk(oldOrigin))
			for _, valueBytes := range []int{1, 100_000} { // The second entry is compressed.
				command.Rows[0].Value = make([]byte, valueBytes)
				var builder shard.EntryBuilder
				builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_Load{Load: command}})
				expected := hlc.Timestamp(command.FilterTimestamp)
				entry := raft.Entry{Data: builder.Finish(expected + 9)}
				require.Equal(scenario.t, expected, shard.GetEntryWatermark(entry, expected+8))
			}
		},
		"applyChecksThreshold": func(scenario *loadScenario) {
			command, _ := scenario.filterChunk(scenario.makeChunk(oldOrigin))
			scenario.eraseThrough(scenario.purgeRow(oldOrigin))
			command.Rows[0].Value = nil // Only the leader's check keeps an erased value out of the log.
			require.False(scenario.t, scenario.applyUnchecked(command))
			scenario.requireOrigin(0)
		},
		"applyChecksVersions": func(scenario *loadScenario) {
			scenario.requireResultDespite(scenario.makeChunk(oldOrigin), resultDeleted, func() { scenario.deleteRow() })
			scenario.requireResultDespite(scenario.makeChunk(oldOrigin), resultSuperseded, func() { scenario.putRow() })
		},
		"applyChecksTombstones": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			var commit uint64
			scenario.requireResultDespite(chunk, resultPurged, func() { commit = scenario.purgeRow(oldOrigin) })
			scenario.eraseThrough(commit)
			require.Zero(scenario.t, scenario.countCopies(chunk))
		},
		"applyChecksPreparedWrites": func(scenario *loadScenario) {
			scenario.transferLeader(firstShard, scenario.machines[0])
			scenario.transferLeader(firstShard+1, scenario.machines[1])
			command, _ := scenario.filterChunk(scenario.makeChunk(oldOrigin))
			write, isDecided := scenario.makePuts(1, 9), false
			write.HomePosition = 2
			scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
				isDecided = isDecided || request.Command.GetOrder() != nil
				return request.Command.GetOrder() != nil
			})
			scenario.client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
			scenario.requireCondition(func() bool { return isDecided })
			require.False(scenario.t, scenario.applyUnchecked(command))
			scenario.world.SetFilter(nil)
			scenario.runFor(5 * time.Second)
		},
	})
}

func TestLoadRulesOfJobs(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"jobPinsDeletes": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			scenario.eraseThrough(scenario.deleteRow())
			scenario.splitAt(1)
			scenario.powerOffAll()
			scenario.runFor(time.Second)
			scenario.requireProgress(scenario.findProblem)
			scenario.eraseThrough(scenario.commitWrite(scenario.makePut(2)))
			scenario.requireOmission(chunk, resultDeleted)
		},
		"jobPinsOnlyDeletes": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			scenario.requireResults(chunk, resultLoaded)
			require.NotZero(scenario.t, scenario.countCopies(chunk))
			scenario.eraseThrough(scenario.deleteRow())
			require.Zero(scenario.t, scenario.countCopies(chunk))
		},
	})
}
