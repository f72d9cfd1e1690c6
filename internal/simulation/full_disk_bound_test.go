package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const fullDiskRowBytes = 64 << 10

func (scenario *scenario) putLargeRows(keyIndex, rowCount int) {
	for index := range rowCount {
		put := &pb.Mutation{Key: fmt.Appendf(makeKey(keyIndex), "/%02d", index), Value: scenario.drawPadding(fullDiskRowBytes)}
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}))
	}
}

// fillBelowReserve leaves each of machines less space than its reserve, and more than its reservations.
func (scenario *scenario) fillBelowReserve(freePercent uint64, machines ...*machine) {
	for _, full := range machines {
		scenario.setFreeDiskPercent(full, freePercent)
	}
	scenario.runFor(time.Second)
	for _, full := range machines {
		require.True(scenario.t, full.node.Store.Disk.IsFull())
		require.False(scenario.t, full.node.Store.Disk.RefusesPointDeletes())
	}
}

func (scenario *scenario) removeFillers(machines ...*machine) {
	for _, full := range machines {
		require.NoError(scenario.t, full.disk.Remove(dataDirectory+"/.filler"))
	}
}

func TestPurgedBoundIsErasedWhileOneDiskIsBelowItsReserve(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, configureAutomaticMerges)
	scenario.putEveryKey()
	key := scenario.splitAtNewRow()
	scenario.fillBelowReserve(8, scenario.machines[founderCount-1])
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * scenario.erasureDeadline)
	assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	assert.Zero(t, scenario.countKey(key))
}

// Rows follow the purged ones, so the shard splits before its merge.
func TestPurgedBoundIsErasedWhileDisksAreBelowTheirReserve(t *testing.T) {
	for name, selectMachines := range map[string]func(*scenario) []*machine{
		"one disk":  func(scenario *scenario) []*machine { return scenario.machines[founderCount-1:] },
		"all disks": func(scenario *scenario) []*machine { return scenario.machines },
		"disk of the leader": func(scenario *scenario) []*machine {
			scenario.transferLeader(scenario.listDataShards()[1].GetShardID(), scenario.machines[0])
			return scenario.machines[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
				scenario.putEveryKey()
				key := scenario.splitAtNewRow()
				scenario.runFor(time.Second)
				full := selectMachines(scenario)
				scenario.fillBelowReserve(8, full...)
				scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, scenario.runBriefly)
				scenario.removeFillers(full...)
			})
		})
	}
}

// The rows of the second purge are in the history when the bound is due, and would not fit above the reservations.
func TestMergeOfAPurgedBoundCopiesNoLargeHistoryToFullDisks(t *testing.T) {
	const rowCount = 64
	runScenario(t, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 10*time.Second, 60*time.Second, 64<<20
	}, func(scenario *scenario) {
		key := scenario.splitAtNewRow()
		scenario.putLargeRows(5, rowCount)
		scenario.runFor(scenario.erasureDeadline)
		scenario.fillBelowReserve(20, scenario.machines...)
		first := scenario.deleteRow(key)
		scenario.runFor(scenario.historyDuration * 3 / 4)
		offboarding := scenario.purgeKeys(3, 9)
		scenario.requireKeyErasure(first, key, scenario.runBriefly)
		scenario.requireKeyErasure(offboarding, key, scenario.runBriefly)
		var copiedBytes uint64
		for _, leader := range scenario.machines {
			copiedBytes += leader.node.Directory.Merges.GetStats().CopiedBytes
		}
		assert.Less(scenario.t, copiedBytes, uint64(rowCount*fullDiskRowBytes/3))
		scenario.removeFillers(scenario.machines...)
	})
}

// The tables of the third shard raise the reservation for compactions, in which the node can still erase the purged row.
func TestReceiptNamesTheDiskThatHasNoSpaceForAMerge(t *testing.T) {
	runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
		scenario.splitAt(7)
		scenario.putLargeRows(8, 32)
		scenario.runFor(scenario.erasureDeadline)
		key, full := scenario.splitAtNewRow(), scenario.machines[founderCount-1]
		scenario.setFreeDiskPercent(full, 10)
		scenario.runFor(time.Second)
		require.True(scenario.t, full.node.Store.Disk.RefusesPointDeletes())
		receipt := scenario.purgeKeys(3, 4)
		scenario.runFor(scenario.erasureDeadline)
		delays := scenario.describeErasure(receipt).Delays
		require.Len(scenario.t, delays, 1)
		assert.Equal(scenario.t, []uint32{uint32(full.id)}, delays[0].NodeIds, delays[0].Message)
		assert.Contains(scenario.t, delays[0].Message, "free disk space")

		scenario.removeFillers(full)
		scenario.requireErasure(receipt)
		require.Zero(scenario.t, scenario.countKey(key))
	})
}
