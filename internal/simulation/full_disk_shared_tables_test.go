package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The first shard shares tables of 6 MiB since the split. One disk has less space than that, and more than its reservations.
func TestPurgeIsErasedBesideASharedTableThatExceedsTheFreeSpace(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 2*time.Second, 40*time.Second, 64<<20
	})
	for index := range 96 { // Each table has keys on both sides of the bound.
		require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: fmt.Appendf(makeKey(1), "/%02d", index), Value: scenario.drawPadding(fullDiskRowBytes)},
			{Key: fmt.Appendf(makeKey(9), "/%02d", index), Value: scenario.drawValue()},
		}}))
	}
	scenario.runFor(scenario.erasureDeadline)
	scenario.splitAtNewRow()
	scenario.fillBelowReserve(18, scenario.machines[founderCount-1])
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * scenario.erasureDeadline)
	described := scenario.describeErasure(receipt)
	assert.Equal(knownbug.ExpectFailure(t, "large-shard-blocks-erasure"), pb.PurgeState_PURGE_STATE_ERASED, described.State, "%v", described.Delays)
}
