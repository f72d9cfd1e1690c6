package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
)

// startBoundsScenario gives each shard one row. The deadline is the manual's estimate for a purge of shard bounds.
func startBoundsScenario(t *testing.T, shardCount int) *scenario {
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.mergesAutomatically, parameters.shardCount, parameters.keyCount = true, shardCount, shardCount
		parameters.historyDuration = 4 * time.Second
		parameters.erasureDeadline = 2*parameters.historyDuration + 15*time.Second
	})
	scenario.putEveryKey()
	return scenario
}

func (scenario *scenario) purgeEveryBound() *pb.Purge {
	spans := []*pb.Span{pb.NewSpan(keyspan.Span{Start: []byte("k"), End: []byte("l")})}
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: spans, Purge: &pb.PurgeOptions{AllowLarge: true}}))
	acknowledged := scenario.history.acknowledged
	return &pb.Purge{Spans: spans, CommitTimestamp: acknowledged[len(acknowledged)-1].Commit}
}

// measureBoundErasure purges every row, and returns the simulated time until that is erased.
func (scenario *scenario) measureBoundErasure() time.Duration {
	receipt, clock := scenario.purgeEveryBound(), scenario.machines[0].node.Loop
	startTime := clock.GetMonotonicTime()
	for !scenario.isErased(receipt) {
		require.Less(scenario.t, clock.GetMonotonicTime()-startTime, 4*scenario.erasureDeadline)
		scenario.runBriefly()
	}
	require.NoError(scenario.t, scenario.failure)
	require.Len(scenario.t, scenario.listDataShards(), 1)
	return clock.GetMonotonicTime() - startTime
}

func TestPurgeOfManyBoundsIsErasedByItsDeadline(t *testing.T) {
	t.Parallel()
	scenario := startBoundsScenario(t, 150)
	assert.Less(t, scenario.measureBoundErasure(), scenario.erasureDeadline)
}

// Slow disks lower the rate of merges, so that few shards take as long as thousands do otherwise.
func TestPurgeOfMoreBoundsThanCanMergeIsErasedByItsDeadline(t *testing.T) {
	t.Parallel()
	measureLateness := func(shardCount int) time.Duration {
		scenario := startBoundsScenario(t, shardCount)
		for _, slowed := range scenario.machines {
			slowed.setSyncDuration(200 * time.Millisecond)
		}
		return scenario.measureBoundErasure() - scenario.erasureDeadline
	}
	require.Negative(t, measureLateness(2))
	assert.Negative(knownbug.ExpectFailure(t, "many-bounds-miss-deadline"), measureLateness(100))
}

func TestLastingConflictLimitsTheRateOfOffersForPurgedBounds(t *testing.T) {
	t.Parallel()
	const shardCount, secondCount = 10, 20
	scenario, offerCount := startBoundsScenario(t, shardCount), 0
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "the test refuses merges")
	for _, target := range scenario.machines {
		target.node.Directory.Merges.CheckOffer = func(identity.ShardID, *mergepb.Offer) *pb.Error {
			offerCount++
			return refusal
		}
	}
	receipt := scenario.purgeEveryBound()
	scenario.runFor(2 * time.Minute)
	offerCount = 0
	scenario.runFor(secondCount * time.Second)
	assert.Positive(t, offerCount)
	assert.Less(t, offerCount, shardCount*secondCount)
	refusal = nil
	assert.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 2*scenario.erasureDeadline))
	require.NoError(t, scenario.failure)
}
