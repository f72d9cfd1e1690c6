package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

func TestSuccessorServesUsersWhileItsRepositoryRefusesWrites(t *testing.T) {
	source := startSource(t)
	store := source.restartWithRestrictedStore()
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"revoked", "staff"}, ReadSpans: []*pb.Span{pb.NewSpan(keyspan.Span{})}})
	source.createBackup()
	source.giveUp(func() {
		source.changeReaders(pb.ChangeRoleRequest_ACTION_REMOVE, &pb.Role{Users: []string{"revoked"}})
		source.holdRow()
		source.runFor(time.Second)
		store.refusesWrite = func(string) bool { return true }
	}, source.machines[:2], source.machines[2:])
	source.runFor(5 * time.Second)
	for _, running := range source.listRunning() {
		require.True(t, isReadPermitted(running, "staff", 1))
		require.False(t, isReadPermitted(running, "revoked", 1))
	}
	require.Len(t, source.listLegalHolds(), 1)

	// The later attempts of the take-over undo none of the successor's own changes.
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"hired"}})
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.runFor(time.Second)
	store.refusesWrite = nil
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.WriterClusterId == source.successor.plan.SuccessorId
	})
	require.True(t, isReadPermitted(source.listRunning()[0], "hired", 1))
	require.Empty(t, source.listLegalHolds())
}

func startClusterWithLongErasureDeadline(t *testing.T) *backupCluster {
	t.Parallel()
	return &backupCluster{scenario: startScenario(t, 1, func(parameters *parameters) {
		parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, time.Second, 2*time.Minute
	})}
}

func TestVersionsThatAnUnfinishedRecoveryKeepsNeedReadHeld(t *testing.T) {
	source := startSource(t)
	spans := []*pb.Span{pb.NewSpan(keyspan.Span{})}
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"app"}, ReadSpans: spans})
	source.giveUp(func() {}, source.machines[:2], source.machines[2:])
	commit := source.putRow()
	source.purgeRow()
	source.runFor(3 * source.erasureDeadline)
	for _, gateway := range source.listRunning() {
		response := source.serveForUser(gateway, "app", &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: commit}})
		require.Equal(t, codeDenied, response.Error.GetCode())
	}
	require.Equal(t, commit, source.readRow(commit))
}

func TestMergeKeepsTheVersionsOfAnUnfinishedRecovery(t *testing.T) {
	source := startClusterWithLongErasureDeadline(t)
	source.runFor(2 * time.Second)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.CreateHold(&pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(source.listDataShards()[0].GetKeySpan())}, hold.Owner{}, done)
	})
	commit := source.putRow()
	source.purgeRow()
	source.runFor(20 * time.Second)
	source.giveUp(func() {}, nil, source.machines)
	// The shards now differ as after the loss of the hold in the directory: only in their GC thresholds.
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.runFor(5 * time.Second)
	for range 10 {
		source.offerMerge()
		source.runFor(time.Second)
	}
	require.Equal(t, commit, source.readRow(commit))
	source.requireFinishedRecovery()
	source.runFor(20 * time.Second)
	require.Nil(t, source.tryMerge())
}
