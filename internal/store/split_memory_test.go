package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestSplitDoesNotMultiplyWideTombstonesBeyondTheMemory(t *testing.T) {
	const memoryBytes, purgeCount, childCount = 2 << 20, 200, 100
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	for range purgeCount {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		request.Write.RangeDeletes = []*pb.Span{{Start: []byte("b"), End: []byte("z")}}
		require.Nil(t, cluster.sendRequest(leader, request, 5*time.Second).Error)
	}
	var keys [][]byte
	var childIDs []identity.ShardID
	for index := range identity.ShardID(childCount) {
		keys, childIDs = append(keys, fmt.Appendf(nil, "c%03d", index)), append(childIDs, testShardID+2+index)
	}
	var failure *pb.Error
	leader.process.Post(func() { leader.store.Split(testShardID, keys, childIDs, func(result *pb.Error) { failure = result }) })
	cluster.world.RunFor(time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, failure.GetCode())
	cluster.splitShard("m", testShardID+1)
}
