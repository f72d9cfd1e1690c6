package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
)

// runBrieflyOnCopy starts target on backup, and kills it before it has rewritten a file.
func (scenario *scenario) runBrieflyOnCopy(target *machine, backup *memfs.FS) {
	target.kill(time.Millisecond)
	target.disk, target.isRolledBack, scenario.damaged[target.id] = backup, true, true
	scenario.runUntil(func() bool { return target.node != nil }, time.Second)
	target.process.SetStalled(env.TaskFlush, true)
	require.True(scenario.t, scenario.runUntil(target.node.Directory.IsSynced, time.Minute))
	target.kill(forever)
}

func (scenario *scenario) requireRestoredDisk(receipt *pb.Purge, restored *machine) {
	described := scenario.describeErasure(receipt)
	require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_COMMITTED, described.State)
	require.Equal(scenario.t, pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, described.Delays[0].Reason)
	require.Equal(scenario.t, []uint32{uint32(restored.id)}, described.Delays[0].NodeIds)
}

func (scenario *scenario) requestNodeState(target *machine, state pb.NodeState) {
	gateway := scenario.machines[0]
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			gateway.node.Directory.SetNodeState(&pb.SetNodeStateRequest{NodeId: uint32(target.id), State: state}, done)
		})
	}))
}

func TestReceiptWaitsForARestoredDiskWhoseNodeHasStopped(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restored, put := scenario.machines[4], scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(put))
		scenario.runFor(time.Second)
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(1, 2)
		scenario.requireErasure(receipt)
		scenario.runBrieflyOnCopy(restored, backup)
		for _, other := range scenario.listRunning() { // No process remembers the report.
			other.kill(time.Millisecond)
		}
		scenario.runFor(scenario.erasureDeadline)
		require.Equal(scenario.t, 1, scenario.countNodesWithValue(put))
		scenario.requireRestoredDisk(receipt, restored)

		restored.scheduleStart(0)
		scenario.requireErasure(receipt)
		require.Zero(scenario.t, scenario.countNodesWithValue(put))
	})
}

func TestReceiptWaitsForADecommissionedNodeOnAnOldCopy(t *testing.T) {
	runScenario(t, func(parameters *parameters) { shortenHistory(parameters); addSixthMachine(parameters) }, func(scenario *scenario) {
		removed, put := scenario.machines[4], scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(put))
		scenario.runFor(time.Second)
		backup, receipt := removed.disk.Clone(), scenario.purgeKeys(1, 2)
		scenario.requestNodeState(removed, pb.NodeState_NODE_STATE_DECOMMISSIONING)
		require.True(scenario.t, scenario.waitUntil(func() bool { return removed.node.Directory.GetNode(removed.id).IsErased }, time.Minute))
		scenario.requireErasure(receipt)
		scenario.runBrieflyOnCopy(removed, backup)
		scenario.runFor(scenario.erasureDeadline)
		require.Equal(scenario.t, 1, scenario.countNodesWithValue(put))
		scenario.requireRestoredDisk(receipt, removed)

		removed.scheduleStart(0)
		scenario.requireErasure(receipt)
		require.Zero(scenario.t, scenario.countNodesWithValue(put))
		require.True(scenario.t, scenario.waitUntil(func() bool { return removed.node.Directory.GetNode(removed.id).IsErased }, time.Minute))
	})
}

func TestDestroyingARestoredDiskEndsItsDelay(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restored := scenario.machines[4]
		scenario.putKey(1, 1)
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(1, 2)
		scenario.requireErasure(receipt)
		scenario.runBrieflyOnCopy(restored, backup)
		scenario.requireRestoredDisk(receipt, restored)
		restored.replaceDisk()
		scenario.requireErasure(receipt)
	})
}
