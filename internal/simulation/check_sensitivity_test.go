package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge"
)

func TestCheckOfServingShardsCoversTheDirectory(t *testing.T) {
	scenario := startScenario(t, 1, nil)
	scenario.requireServingShards()
	require.NoError(t, scenario.failure)
	scenario.dropShardMessages(identity.DirectoryShardID)
	scenario.requireServingShards()
	require.ErrorContains(t, scenario.failure, "system shard 1 has three healthy voters")
}

// With a fast countdown, the duration alone would let the hold end at once, by twice clockSkew. No wall clock here is ahead.
func TestCheckOfHoldsCoversTheStatedExpiration(t *testing.T) {
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.historyDuration = time.Second })
	scenario.clockRate, scenario.clockSkew = 2, 5*time.Second
	scenario.putKey(1, 1)
	scenario.holdLatestWrite(10 * time.Second)
	// The check does not learn of this release, so it stands for an early expiration.
	_, failure := callPurges(scenario, scenario.machines[0], func(service *purge.Service, done func(*pb.Hold, *pb.Error)) {
		service.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: "export"}, "", func(*pb.Hold) *pb.Error { return nil }, done)
	})
	require.Nil(t, failure)
	scenario.runFor(9 * time.Second)
	scenario.checkHolds()
	require.ErrorContains(t, scenario.failure, "above the hold")
}

// A hold that a slow clock creates and a fast one expires lasts less than its duration if the countdown is fast too.
// No node can tell, so the check of the duration must allow twice the skew.
func TestFastCountdownAndSkewShortenAHold(t *testing.T) {
	const duration, skew = 10 * time.Second, 200 * time.Millisecond
	scenario := startScenario(t, 1, nil)
	setClocks := func(offset time.Duration) {
		for _, machine := range scenario.machines {
			machine.setClockOffset(offset)
			machine.process.SetClockRate(2)
		}
	}
	setClocks(-skew)
	scenario.putKey(1, 1)
	scenario.runFor(5 * time.Second)
	scenario.clockRate, scenario.clockSkew = 2, skew
	scenario.holdLatestWrite(duration)
	setClocks(skew)
	// Any other node learns of the expiry only with its next report.
	leader := scenario.machines[slices.IndexFunc(scenario.machines, func(next *machine) bool { return next.node.Directory.IsLeader() })]
	isExpired := func() bool { return len(leader.node.Purges.Holds.ListHolds()) == 0 }
	scenario.runFor(duration - 2*skew - 50*time.Millisecond)
	require.False(t, isExpired())
	require.True(t, scenario.runUntil(isExpired, 2*skew))
}
