package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllOverdueSegmentsAreReleasedTogether(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node, random := cluster.nodes[0], cluster.world.NewRandom()
	store, value := node.store, make([]byte, 16<<10)
	for store.log.GetStats().SegmentCount < 6 {
		for index := range value {
			value[index] = byte(random.Uint32())
		}
		cluster.put("key", string(value))
	}
	cluster.world.RunFor(200 * time.Millisecond)
	local, _ := store.findReplica(testShardID)
	local.RequestCheckpoint()
	cluster.world.RunFor(time.Second)
	lastIndex := local.GetCheckpointState().AppliedIndex
	require.Less(t, store.log.GetPinningGroups()[0].LastIndex, lastIndex-8)

	store.Erasure.SetReportedErasedThrough(store.options.Clock.GetPhysicalTime())
	store.Scheduler.TruncateLog()
	for _, pin := range store.log.GetPinningGroups() {
		require.GreaterOrEqual(t, pin.LastIndex, lastIndex)
	}
}
