package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestReadOnTheChosenHomeShardDoesNotWaitForTheWrite(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		// The lower shard can commit nothing, so the write stays undecided.
		scenario.dropShardMessages(firstShard)
		write := &pb.WriteRequest{Mutations: slices.Concat(scenario.makePut(1).Mutations, scenario.makePut(9).Mutations), HomePosition: 2}
		scenario.client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
		scenario.runFor(100 * time.Millisecond)
		pendingCount := 0
		for _, machine := range scenario.machines {
			pendingCount += machine.node.Coordinator.GetStats().ActiveCrossShardCount
		}
		require.Equal(scenario.t, 1, pendingCount)
		startTime := scenario.getTime()
		require.Nil(scenario.t, scenario.tryGet(9, 0))
		require.Less(scenario.t, scenario.getTime()-startTime, 100*time.Millisecond)
	})
}
