package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/security"
)

func (cluster *backupCluster) changeReaders(action pb.ChangeRoleRequest_Action, role *pb.Role) {
	role.Name = "readers"
	require.Nil(cluster.t, cluster.runOnGate(cluster.listRunning()[0], func(gate *access.Gate, done func(*pb.Error)) {
		gate.StoreChange("", &pb.ChangeRoleRequest{Action: action, Role: role}, func(_ *pb.RoleList, failure *pb.Error) { done(failure) })
	}))
}

func isReadPermitted(running *machine, user string, keyIndex int) bool {
	policy, failure := running.node.Access.GetPolicy(user)
	return failure == nil && policy.AuthorizeRequest(user, &pb.Request{Get: &pb.GetRequest{Key: makeKey(keyIndex)}}) == nil
}

func (cluster *backupCluster) requireFinishedRecovery() {
	requireCall(cluster.scenario, func(gateway *node.Node, done func(any, *pb.Error)) {
		gateway.FinishRecovery(nil, func(failure *pb.Error) { done(nil, failure) })
	})
}

func TestSuccessorTakesLostHoldsAndRevocationsFromTheLedger(t *testing.T) {
	source := startSource(t)
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"revoked", "staff"}, ReadSpans: []*pb.Span{pb.NewSpan(keyspan.Span{})}})
	require.Nil(t, source.tryHold(&pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(9)))}))
	version := source.putRow()
	source.createBackup()
	var held *pb.Hold
	source.giveUp(func() {
		require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
		held = source.holdRow() // It reuses the name.
		source.changeReaders(pb.ChangeRoleRequest_ACTION_REMOVE, &pb.Role{Users: []string{"revoked"}})
		source.changeReaders(pb.ChangeRoleRequest_ACTION_REMOVE, &pb.Role{ReadSpans: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(2)))}})
		source.runFor(time.Second)
		source.store.InjectError = func(name string) error { // The successor cannot read the repository at first.
			if slices.ContainsFunc(source.listRunning(), isRecovered) {
				return errRefusedByStore
			}
			return nil
		}
	}, source.machines[:2], source.machines[2:])
	source.purgeRow()
	source.requireFinishedRecovery()
	runWithoutRevokedAccess := func() {
		for end := source.getTime() + 2*source.erasureDeadline; source.getTime() < end; source.runFor(5 * time.Millisecond) {
			for _, running := range source.listRunning() {
				require.False(t, isReadPermitted(running, "revoked", 1) || isReadPermitted(running, "staff", 2))
				require.True(t, isReadPermitted(running, security.AdminUser, 1))
			}
		}
	}
	runWithoutRevokedAccess()
	source.store.InjectError = nil
	runWithoutRevokedAccess()
	require.True(t, isReadPermitted(source.listRunning()[0], "staff", 1))
	require.Equal(t, version, source.readRow(max(version, held.Timestamp)))
	holds := source.listLegalHolds()
	require.Len(t, holds, 2)
	require.Equal(t, held.Timestamp, holds[1].Timestamp)
}

func TestSuccessorWithACurrentDirectoryKeepsItsLaterReleasesAndGrants(t *testing.T) {
	source := startSource(t)
	source.holdRow()
	source.createBackup()
	source.failFiles("")
	source.runFor(time.Second)
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"staff"}, ReadSpans: []*pb.Span{pb.NewSpan(keyspan.Span{})}})
	source.runFor(time.Second)
	source.giveUp(func() {
		for _, running := range source.machines {
			running.powerOff(time.Second)
		}
		source.store.InjectError = nil
	}, source.machines[:2], source.machines[2:])
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.WriterClusterId == source.successor.plan.SuccessorId
	})
	source.runFor(time.Second)
	require.Empty(t, source.listLegalHolds())
	require.True(t, isReadPermitted(source.listRunning()[0], "staff", 1))
}

func TestSuccessorKeepsTheRowsOfALostHoldUntilTheRecoveryIsFinished(t *testing.T) {
	source := startSource(t)
	version := source.putRow()
	source.giveUp(func() { source.holdRow() }, source.machines[:2], source.machines[2:])
	receipt := source.purgeRow()
	source.runFor(3 * source.erasureDeadline)
	require.Empty(t, source.listLegalHolds())
	source.holdRow()
	source.requireFinishedRecovery()
	source.runFor(3 * source.erasureDeadline)
	require.Equal(t, version, source.readRow(receipt.CommitTimestamp-1))
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.runFor(source.erasureDeadline)
	_, refusal := source.scanRows(keyspan.FromKey(makeKey(1)), receipt.CommitTimestamp-1)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, refusal.GetCode())
}

func TestRecoveryWithoutARepositoryKeepsARevocation(t *testing.T) {
	source := startSource(t)
	source.changeReaders(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{Users: []string{"revoked"}, ReadSpans: []*pb.Span{pb.NewSpan(keyspan.Span{})}})
	source.runFor(time.Second)
	source.giveUp(func() {
		source.changeReaders(pb.ChangeRoleRequest_ACTION_REMOVE, &pb.Role{Users: []string{"revoked"}})
	}, source.machines[:2], source.machines[2:])
	source.runFor(5 * time.Second)
	assert.False(knownbug.ExpectFailure(t, "known-recovery-loses-hold-and-revocation"), isReadPermitted(source.listRunning()[0], "revoked", 1))
}
