package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The reserve is 10% of the disk in these tests.
const belowReservePercent = 8

// reclamationResult is the state of a cluster after a purge on a full disk.
type reclamationResult struct {
	nodesWithValueCount   int
	isErased, acceptsPuts bool
}

var expectedReclamation = reclamationResult{isErased: true, acceptsPuts: true}

// purgeOnFullDisk writes 4 MiB to tables between the keys with the indexes 1 and 3, calls fillDisks, and purges those rows.
// Each call of getResult waits for expectedReclamation, at most for the history and one minute.
func purgeOnFullDisk(t *testing.T, fillDisks func(*scenario)) (started *scenario, getResult func() reclamationResult) {
	const rowCount, valueBytes = 64, 64 << 10
	started = startScenario(t, 0, func(parameters *parameters) {
		shortenHistory(parameters)
		parameters.budgets.WriteBufferBytes = 1 << 20
	})
	for _, machine := range started.machines {
		machine.disk.SetCapacity(smallDiskBytes)
	}
	gateway, put := started.machines[0], (*pb.WriteRequest)(nil)
	for index := range rowCount {
		key := fmt.Appendf(makeKey(1+index*2/rowCount), "/%02d", index)
		put = &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: started.drawPadding(valueBytes)}}}
		require.Nil(t, started.serveWrite(gateway, put).Error)
	}
	started.runFor(started.erasureDeadline) // The log and the spare tables are released, so only a purge can free space.
	fillDisks(started)
	started.runFor(time.Second)
	tryPut := func() *pb.Error { return started.serveWrite(gateway, started.makePut(0)).Error }
	require.True(t, started.machines[4].node.Store.Disk.IsFull())
	receipt := started.purgeKeys(1, 3)
	return started, func() (result reclamationResult) {
		for deadline := started.getTime() + started.historyDuration + time.Minute; result != expectedReclamation && started.getTime() < deadline; {
			isErased, failure := started.isErasedAfter(receipt, 5*time.Second), tryPut()
			if failure != nil {
				require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, failure.Code)
			}
			result = reclamationResult{started.countNodesWithValue(put), isErased, failure == nil}
		}
		return result
	}
}

func TestHoldCreatedOnFullDisksDelaysNoPurgeOfOtherRows(t *testing.T) {
	t.Parallel()
	createHold := func(scenario *scenario) {
		hold := &pb.CreateHoldRequest{Name: "hold", Span: pb.NewSpan(keyspan.Span{Start: makeKey(5), End: makeKey(6)})}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
		scenario.runFor(5 * time.Second)
	}
	fillDisks := func(scenario *scenario) {
		for _, machine := range scenario.machines {
			scenario.setFreeDiskPercent(machine, belowReservePercent)
		}
		scenario.runFor(time.Second)
	}
	_, getControlResult := purgeOnFullDisk(t, func(scenario *scenario) { createHold(scenario); fillDisks(scenario) })
	require.Equal(t, expectedReclamation, getControlResult(), "with a hold that precedes the full disks")

	scenario, getResult := purgeOnFullDisk(t, func(scenario *scenario) { fillDisks(scenario); createHold(scenario) })
	assert.Equal(t, expectedReclamation, getResult())
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("hold", done) }))
	require.Equal(t, expectedReclamation, getResult(), "after the release of the hold")
}

func TestPurgeFreesAFullDiskWithALiveRowInTheWriteBuffer(t *testing.T) {
	t.Parallel()
	purgeWithBufferedRow := func(keyIndex int) (*scenario, func() reclamationResult) {
		return purgeOnFullDisk(t, func(scenario *scenario) {
			scenario.servePut(scenario.machines[0], keyIndex)
			scenario.writeFiller(scenario.machines[4], 0)
		})
	}
	_, getControlResult := purgeWithBufferedRow(1)
	require.Equal(t, expectedReclamation, getControlResult(), "with a buffered row that the purge covers")

	_, getResult := purgeWithBufferedRow(5)
	assert.Equal(t, expectedReclamation, getResult())
}

func TestPurgeFreesTheFullDiskOfANodeThatMissedASplit(t *testing.T) {
	t.Parallel()
	purgeAfterSplit := func(missesSplit bool) (*scenario, func() reclamationResult) {
		return purgeOnFullDisk(t, func(scenario *scenario) {
			if !missesSplit {
				scenario.splitAt(2)
			}
			stopped := scenario.machines[4]
			stopped.kill(5 * time.Second)
			scenario.runFor(time.Second)
			scenario.servePut(scenario.machines[0], 1)
			if missesSplit {
				scenario.splitAt(2)
			}
			require.Nil(t, stopped.node)
			scenario.writeFiller(stopped, 0)
			require.True(t, scenario.waitUntil(func() bool { return stopped.node != nil }, 5*time.Second))
		})
	}
	_, getControlResult := purgeAfterSplit(false)
	require.Equal(t, expectedReclamation, getControlResult(), "with a split that precedes the node's stop")

	_, getResult := purgeAfterSplit(true)
	assert.Equal(t, expectedReclamation, getResult())
}
