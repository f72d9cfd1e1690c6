package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
)

// singleReplica has applied every write through the HighestTimestamp of state.
type singleReplica struct {
	Replicas
	state *shard.State
}

func (replica singleReplica) GetResolvedTimestamps() map[shard.MergeEpoch]hlc.Timestamp {
	return map[shard.MergeEpoch]hlc.Timestamp{replica.state.GetMergeEpoch(): replica.state.HighestTimestamp}
}

// The source of a merge may have lagged behind its target, and committed a purge below the target's timestamp after the first wait.
func TestLoadWaitsForReceiptsAgainAfterAMerge(t *testing.T) {
	state, waitCount := &shard.State{Descriptor: &pb.ShardDescriptor{Id: 2}, HighestTimestamp: 100}, 0
	service := New(Options{Replicas: singleReplica{state: state}, WaitForReceipts: func(done func(*pb.Error)) {
		waitCount++
		done(nil)
	}})
	for _, step := range []struct {
		mergeGeneration   uint64
		expectedWaitCount int
	}{{0, 1}, {0, 1}, {5, 2}, {5, 2}} {
		state.Descriptor.MergeGeneration = step.mergeGeneration
		service.waitForReceipts(state.GetMergeEpoch(), 90, func(failure *pb.Error) { require.Nil(t, failure) })
		require.Equal(t, step.expectedWaitCount, waitCount)
	}
}
