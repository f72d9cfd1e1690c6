package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestSplitMultipliesNoResultTombstoneOrSeal(t *testing.T) {
	const clientCount, childCount = 500, 100
	fixture, split := fieldFixture{newTestNode(t, 0)}, &shardpb.Split{Generation: 1}
	for clientID := range uint64(clientCount) {
		prefix := fmt.Appendf(nil, "k%03d/", clientID)
		spans := []*pb.Span{pb.NewSpan(keyspan.FromPrefix(prefix))}
		fixture.applyCommand(firstShardID, &shardpb.Command{Kind: &shardpb.Command_Write{Write: &pb.WriteRequest{
			Id: &pb.RequestId{ClientId: clientID + 1, Sequence: 1, Timestamp: 1}, Cutoff: 1, RangeDeletes: spans,
		}}})
		fixture.applyCommand(firstShardID, &shardpb.Command{Kind: &shardpb.Command_ChangeSeals{ChangeSeals: &shardpb.ChangeSeals{Spans: spans}}})
		if clientID%(clientCount/childCount) == 0 {
			split.Keys, split.ShardIds = append(split.Keys, prefix), append(split.ShardIds, firstShardID+1+clientID)
		}
	}
	measureState := func() (resultBytes int64, tombstoneCount, sealCount int) {
		for _, machine := range fixture.machines {
			resultBytes += machine.GetResultStats().MemoryBytes
			tombstoneCount += machine.GetTree().GetStats().TombstoneCount
			sealCount += machine.GetState().Seals.GetCount()
		}
		return resultBytes, tombstoneCount, sealCount
	}
	bytesBefore, _, _ := measureState()
	fixture.applyCommand(firstShardID, &shardpb.Command{Kind: &shardpb.Command_Split{Split: split}})
	bytesAfter, tombstoneCount, sealCount := measureState()
	t.Logf("result bytes: %d before, %d after", bytesBefore, bytesAfter)
	assert.Len(t, fixture.machines, childCount+1)
	assert.LessOrEqual(t, bytesAfter, bytesBefore)
	assert.Equal(t, []int{clientCount, clientCount}, []int{tombstoneCount, sealCount})
}

// One unanswered write makes a shard keep all later results of its client. The leader's loop looks up each request in them.
func TestLookupAfterASplitDecodesFewResults(t *testing.T) {
	const lowestUnanswered = 3
	countAllocations := func(resultCount uint64) (highestCount float64) {
		table := importResultTable(&shardpb.Metadata{}, sealedResults{})
		makeID := func(sequence uint64) tombstone.RequestID {
			return tombstone.RequestID{ClientID: 7, Sequence: sequence, Timestamp: 1}
		}
		for sequence := uint64(2); sequence <= 2*resultCount; sequence += 2 {
			id := makeID(sequence)
			table.storeResult(table.observeRequest(id, lowestUnanswered), id, storedResult{timestamp: hlc.Timestamp(1000 + sequence)})
		}
		table.sealAllClients()
		var reopened sealedResults
		require.NoError(t, reopened.importSegments(table.sealed.listStoredSegments()))
		for _, sealed := range []sealedResults{table.sealed.shareSegments(), reopened} {
			part := importResultTable(&shardpb.Metadata{}, sealed)
			findResult := func(sequence uint64) (storedResult, bool) {
				return part.findResult(part.findClient(makeID(sequence)), makeID(sequence))
			}
			for _, sequence := range []uint64{1, 2, 3, 4, 5, resultCount, resultCount + 1, 2 * resultCount, 2*resultCount + 1} {
				result, isFound := findResult(sequence)
				require.Equal(t, sequence < lowestUnanswered || sequence%2 == 0, isFound, "sequence %d", sequence)
				if sequence < lowestUnanswered {
					require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, result.code)
				} else if isFound {
					require.EqualValues(t, 1000+sequence, result.timestamp)
				}
				highestCount = max(highestCount, testing.AllocsPerRun(1, func() { findResult(sequence) }))
			}
		}
		return highestCount
	}
	assert.Less(t, countAllocations(30_000), 100+2*countAllocations(3_000))
}
