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

func configureSharedTables(parameters *parameters) {
	configureAutomaticMerges(parameters)
	parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 2*time.Second, 40*time.Second, 64<<20
}

// splitLargeTables gives the first shard 6 MiB in tableCount tables that have keys on both sides of the returned bound.
// The last disk then has less space than that, and more than its reservations.
func (scenario *scenario) splitLargeTables(tableCount int) (key []byte) {
	const rowCount = 96
	for index := range rowCount {
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: fmt.Appendf(makeKey(1), "/%02d", index), Value: scenario.drawPadding(fullDiskRowBytes)},
			{Key: fmt.Appendf(makeKey(9), "/%02d", index), Value: scenario.drawValue()},
		}}))
		if (index+1)%(rowCount/tableCount) == 0 {
			scenario.runFor(scenario.erasureDeadline)
		}
	}
	key = scenario.splitAtNewRow()
	scenario.fillBelowReserve(18, scenario.machines[founderCount-1])
	return key
}

func TestPurgeIsErasedBesideSharedTablesThatFitOnlyOneAtATime(t *testing.T) {
	runScenario(t, configureSharedTables, func(scenario *scenario) {
		key := scenario.splitLargeTables(3)
		scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, scenario.runBriefly)
		scenario.removeFillers(scenario.machines[founderCount-1])
	})
}

// A table is bounded by the size of its disk. One that was written for a larger disk is like one of release 0.13.0.
func TestPurgeIsErasedBesideASharedTableThatExceedsTheFreeSpace(t *testing.T) {
	t.Parallel()
	for _, isBounded := range []bool{true, false} {
		t.Run(fmt.Sprint("bounded=", isBounded), func(t *testing.T) {
			scenario := startScenario(t, 1, configureSharedTables)
			if isBounded {
				scenario.machines[founderCount-1].disk.SetCapacity(smallDiskBytes)
			}
			scenario.splitLargeTables(1)
			receipt := scenario.purgeKeys(3, 4)
			scenario.runFor(2 * scenario.erasureDeadline)
			described := scenario.describeErasure(receipt)
			assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, described.State, "%v", described.Delays)
		})
	}
}

func TestPurgeIsErasedBesideASharedTableWhoseHalvesExceedTheFreeSpace(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, configureSharedTables)
	for index := range 160 {
		key := fmt.Appendf(makeKey(1+index%2*8), "/%03d", index)
		require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: scenario.drawPadding(fullDiskRowBytes)}}}))
	}
	scenario.runFor(scenario.erasureDeadline)
	scenario.splitAtNewRow()
	scenario.setFreeDiskPercent(scenario.machines[founderCount-1], 18)
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * scenario.erasureDeadline)
	described := scenario.describeErasure(receipt)
	assert.Equal(knownbug.ExpectFailure(t, "large-shard-blocks-erasure"), pb.PurgeState_PURGE_STATE_ERASED, described.State, "%v", described.Delays)
}
