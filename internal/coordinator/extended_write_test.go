package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/shard"
)

func TestReceiptCheckWaitsForAnUndecidedVerifiedPurge(t *testing.T) {
	checkReceipts := func(isVerified bool, through uint64) *pb.Error {
		purge := &pb.WriteRequest{
			Id: &pb.RequestId{ClientId: 1}, RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}},
			Plan: &pb.CommitPlan{MinTimestamp: 10, IsVerified: isVerified},
		}
		state := &shard.State{
			Descriptor: &pb.ShardDescriptor{Id: 2}, HighestTimestamp: 30, Pending: []*shard.PendingWrite{{Request: purge, Timestamp: 10}},
		}
		return (&shardHandler{request: &coordinatorpb.ShardRequest{CheckReceiptsThrough: through}}).checkReceipts(state).Error
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, checkReceipts(true, 20).GetCode())
	require.Nil(t, checkReceipts(true, 9))
	require.Nil(t, checkReceipts(false, 20))
}
