package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func TestOnlyTreesWithColdScansAreHeldToTheRunLimit(t *testing.T) {
	const channelCount = 20
	for _, isRead := range []bool{false, true} {
		shard, highestCount := newFixtureWithOptions(t, Options{BlockCacheBytes: 1}), 0
		random := rand.New(rand.NewPCG(1, 1))
		for timestamp := hlc.Timestamp(1); timestamp <= 30; timestamp++ {
			for index := range 100 * channelCount {
				// With random keys a scan needs every table, and the blocks have unequal lengths, of which memfs makes half wait.
				shard.putKeys(timestamp, fmt.Sprintf("%02d/%07d", index%channelCount, random.IntN(10_000_000)))
			}
			shard.publishCheckpoint(0)
			for channel := 0; isRead && channel < channelCount; channel++ {
				_, err := scanRows(shard.peekView(), makeSpan(fmt.Sprintf("%02d/", channel), ""), timestamp, false, 1)
				require.NoError(t, err)
			}
			for plan := shard.PlanCompaction(PlanOptions{}); plan != nil; plan = shard.PlanCompaction(PlanOptions{}) {
				require.NoError(t, plan.Run())
			}
			highestCount = max(highestCount, shard.GetStats().TableCount)
		}
		require.Equal(t, isRead, highestCount <= defaultMaxRunCount, "%d tables", highestCount)
	}
}
