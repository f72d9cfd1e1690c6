package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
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
