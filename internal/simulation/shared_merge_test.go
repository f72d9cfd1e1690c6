package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Each of three shared tables fits on the last disk, but not all together. A disk with 18% free is below its reserve.
func TestPurgeIsErasedBesideSharedTablesJustAboveTheReserve(t *testing.T) {
	t.Parallel()
	for _, freePercent := range []uint64{18, 27} {
		t.Run(fmt.Sprint(freePercent), func(t *testing.T) {
			scenario := startScenario(t, 1, configureSharedTables)
			for index := range 144 {
				require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{
					{Key: fmt.Appendf(makeKey(1), "/%03d", index), Value: scenario.drawPadding(fullDiskRowBytes)},
					{Key: fmt.Appendf(makeKey(9), "/%03d", index), Value: scenario.drawValue()},
				}}))
				if (index+1)%48 == 0 {
					scenario.runFor(scenario.erasureDeadline)
				}
			}
			scenario.splitAtNewRow()
			last := scenario.machines[founderCount-1]
			scenario.setFreeDiskPercent(last, freePercent)
			scenario.runFor(time.Second)
			require.Equal(t, freePercent == 18, last.node.Store.Disk.IsFull())
			receipt := scenario.purgeKeys(9, 10)
			scenario.runFor(2 * scenario.erasureDeadline)
			described := scenario.describeErasure(receipt)
			assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, described.State, "%v", described.Delays)
		})
	}
}
