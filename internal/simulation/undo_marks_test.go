package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) markPurgeUndone(purge *pb.Purge) []string {
	return requireCall(scenario, func(gateway *node.Node, done func([]string, *pb.Error)) {
		gateway.Purges.Receipts.MarkUndone(purge, "", nil, done)
	})
}

func TestUndoNeitherListsNorReadsTheMarksBetweenItsSpans(t *testing.T) {
	scenario := startLostUndoScenario(t)
	write := scenario.makePurge("", 1)
	write.RangeDeletes = append(write.RangeDeletes, scenario.makePurge("", 5).RangeDeletes...)
	result := scenario.servePurge(scenario.gateway, write)
	mistake := &pb.Purge{Id: result.PurgeId, Spans: write.RangeDeletes, CommitTimestamp: result.CommitTimestamp}
	expected := []string{mistake.Id}
	addMarks := func(neighborCount int) time.Duration {
		for range neighborCount {
			scenario.markUndone(scenario.purgeKey(3))
		}
		overlapping := scenario.purgeKey(5)
		scenario.purgeKey(1)
		scenario.runFor(time.Second)
		scenario.markUndone(overlapping)
		expected = append(expected, overlapping.Id)
		startTime := scenario.getTime()
		require.Equal(t, expected, scenario.markUndone(mistake))
		return scenario.getTime() - startTime
	}
	addMarks(1)
	indexedDuration := addMarks(20)
	require.Less(t, addMarks(300), 3*indexedDuration)
	require.NoError(t, scenario.failure)
}

func TestRevocationRefusesDelayedUndoMark(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tenant, gateway := scenario.newUserClient().user, scenario.listVoters()[1]
		purge := &pb.Purge{Id: scenario.servePurge(gateway, scenario.makePurge("", 1)).PurgeId}
		getFence := func() *pb.Precondition {
			return requireCall(scenario, func(gateway *node.Node, done func(*pb.Precondition, *pb.Error)) {
				gateway.Access.FenceSystemWrite(done)
			})
		}
		writeMark := func(fence *pb.Precondition) *pb.Error {
			return scenario.waitForCall(func(done func(*pb.Error)) {
				gateway.process.Post(func() { gateway.node.Purges.Receipts.WriteUndoneMarks([]string{purge.Id}, fence, done) })
			})
		}
		fence := getFence()
		require.Nil(t, scenario.runOnGate(scenario.machines[0], tenant.revokeRole))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, writeMark(fence).GetCode())
		require.NotEqual(t, pb.PurgeState_PURGE_STATE_UNDONE, scenario.getPurgeState(gateway, purge.Id))
		require.Nil(t, writeMark(getFence()))
		require.Equal(t, pb.PurgeState_PURGE_STATE_UNDONE, scenario.getPurgeState(gateway, purge.Id))
	})
}

func TestRecoveryMarksNoPurgeThatNobodyHasUndone(t *testing.T) {
	source := startSource(t)
	source.putRow()
	base, offboarding := source.createBackup(), source.purgeRow()
	load := &pb.LoadRequest{AsOf: base, Rows: []*pb.Row{{Key: makeKey(2)}}, AllowLostDeletes: true}
	for range shard.MaxUndonePurgeCount {
		mistake := source.commitWrite(source.makePurge("", 2))
		load.UndonePurgeIds = append(load.UndonePurgeIds, mistake.Id)
	}
	source.waitForLedger()
	requireCall(source.scenario, func(gateway *node.Node, done func(struct{}, *pb.Error)) {
		gateway.Purges.Receipts.WriteUndoneMarks(load.UndonePurgeIds, nil, func(failure *pb.Error) { done(struct{}{}, failure) })
	})
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.LoadResponse, *pb.Error)) {
		gateway.Coordinator.LoadRows(load, "", done)
	})
	source.runFor(time.Second)
	source.giveUp(func() {}, source.machines[:2], source.machines[2:])
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.GetWriterClusterId() == source.successor.plan.SuccessorId
	})
	require.Zero(t, source.readRepository(source.store.Files).GetMarkedState(offboarding.Id))
	require.Equal(t, []string{offboarding.Id}, source.markPurgeUndone(offboarding))
}

func TestStaleRestoreUndoesThePurgesAfterEachSpansOwnTime(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	origin := source.readRow(0)
	source.failFiles("changes/")
	source.runFor(time.Second)
	policyID := source.setRetention(1, 2, time.Second)
	source.runFor(30 * time.Second)
	require.Zero(t, source.readRow(0))
	source.waitForLedger()
	purgeID := source.readRepository(source.store.Files).receipts[0].GetPurgeID()
	selected := &pb.RestoreSource{Timestamp: source.commitWrite(source.makePut(2)).CommitTimestamp, AllowStale: true, UndonePurges: []string{policyID}}
	target := source.startTarget()
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}))
	require.NotEmpty(t, target.waitForRestore().StaleSpans)
	target.runFor(30 * time.Second)
	rows, _ := target.scanRows(keyspan.FromKey(makeKey(1)), 0)
	require.Len(t, rows, 1)
	require.Equal(t, origin, rows[0].Timestamp)
	require.Equal(t, pb.PurgeState_PURGE_STATE_UNDONE, target.getPurgeState(target.machines[0], purgeID))
}

func TestRestoreUndoesEachRunOfAName(t *testing.T) {
	source := startSource(t)
	origin := source.putRow()
	base := source.createBackup()
	source.giveUp(func() {
		source.commitWrite(source.makePurge("mistake", 1))
		source.waitForLedger()
	}, source.machines[:2], source.machines[2:])
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.GetWriterClusterId() == source.successor.plan.SuccessorId
	})
	source.finishRecoveryThrough(source.listRunning()[0])
	source.commitWrite(source.makePurge("mistake", 1))
	source.waitForLedger()
	require.Len(t, source.readRepository(source.store.Files).receipts, 2)
	target := source.startTarget()
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: base, UndonePurges: []string{"mistake"}}}))
	require.Len(t, target.waitForRestore().Source.UndonePurges, 2)
	require.Equal(t, origin, target.readRow(0))
}

func TestDelayedMarkFailsOnceItsReceiptHasReplacedOthers(t *testing.T) {
	t.Parallel()
	configure := func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = time.Second, 6*time.Second
	}
	runScript(t, 1, configure, func(scenario *scenario) {
		scenario.setRetention(1, 2, time.Second)
		for count := range 2 {
			scenario.putKey(1, 1)
			require.True(t, scenario.runUntil(func() bool { return len(scenario.history.retention.purges) > count }, time.Minute))
		}
		first, second := scenario.history.retention.purges[0], scenario.history.retention.purges[1].ToPurge()
		removeInterceptor := scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			return 0, decodeShardRequest(channel, payload) != nil && bytes.Contains(payload, []byte("purge-undone/"+second.Id))
		})
		gateway := scenario.machines[slices.IndexFunc(scenario.machines, func(other *machine) bool { return !other.node.Directory.IsLeader() })]
		require.NotNil(t, scenario.findReceipt(first.GetPurgeID()))
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() {
				gateway.node.Purges.Receipts.MarkUndone(second, "", nil, func(_ []string, failure *pb.Error) { done(failure) })
			})
			for scenario.findReceipt(first.GetPurgeID()) != nil {
				scenario.runFor(100 * time.Millisecond)
			}
			removeInterceptor()
		})
		require.ErrorContains(t, failure, "stands for the earlier erased purges")
	})
}
