package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestCrossShardWriteAboveTheOperationLimitIsRefused(t *testing.T) {
	const operationLimit = 256 << 10 // One for each KiB of the node's memory.
	cluster := startCluster(t, 1, "m")
	keys := make([]string, operationLimit)
	for index := range keys {
		keys[index] = fmt.Sprintf("a%06d", index)
	}
	gateway := cluster.nodes[0]
	failure := cluster.startRequest(gateway, newPuts(append(keys, "z")...))().Error
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Contains(t, failure.Message, "262145 operations, above the limit of 262144")
	require.Empty(t, cluster.scanTimestamps(gateway))

	cluster.requireSuccess(gateway, newPuts(append(keys[1:], "z")...))
	cluster.requireSuccess(gateway, newPuts(append(keys, "b")...)) // One shard has no such limit.
}

func TestTombstonesOfOneShardBlockOnlyItsOwnLargePurges(t *testing.T) {
	cluster := startCluster(t, 1, "m")
	gateway := cluster.nodes[0]
	cutoff := cluster.requireSuccess(gateway, newPuts("a", "z")).Write.CommitTimestamp
	sendPurge := func(prefix string, spanCount int, spans ...*pb.Span) *pb.Error {
		for index := range spanCount {
			spans = append(spans, pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "%s/%d/%08000d", prefix, index, 0))))
		}
		failure := cluster.startRequest(gateway, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff}})().Error
		if failure == nil { // The full shard soon splits, and the leader of its child has another reserve.
			cluster.world.RunFor(time.Second)
		}
		return failure
	}
	var failure *pb.Error
	for index := 0; index < 20 && failure == nil; index++ {
		failure = sendPurge(fmt.Sprint("n", index), 400)
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Nil(t, sendPurge("b", 100))

	// The shard also refuses its part of a write from another home shard, which then deletes nothing.
	failure = sendPurge("o", 17, pb.NewSpan(keyspan.FromKey([]byte("a"))))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Contains(t, cluster.scanTimestamps(gateway), "a")
	require.Nil(t, sendPurge("o", 16, pb.NewSpan(keyspan.FromKey([]byte("a")))))
	require.NotContains(t, cluster.scanTimestamps(gateway), "a")
}
