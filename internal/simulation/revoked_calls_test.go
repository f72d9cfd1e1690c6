package simulation

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/purge/retention"
)

const revokedUser = "operator"

// admittedCall has what a node fixes when it authorizes a call of revokedUser.
type admittedCall struct {
	cluster          *backupCluster
	gateway          *node.Node
	span             *pb.Span
	fence, sealFence *pb.Fence
	undoFence        *pb.Precondition
	// base has the row of span, which the purge with purgeID has removed. That purge is undone.
	base    uint64
	purgeID string
	done    func(*pb.Error)
}

// revokedCall is the part of a method that follows its authorization. It needs the permission that revoked has.
type revokedCall struct {
	name    string
	revoked *pb.Role
	start   func(admittedCall)
}

func discardResult[Result any](done func(*pb.Error)) func(Result, *pb.Error) {
	return func(_ Result, failure *pb.Error) { done(failure) }
}

func (call admittedCall) loadRow(undoneIDs ...string) {
	request := &pb.LoadRequest{AsOf: call.base, Rows: []*pb.Row{{Key: makeKey(1)}}, AllowLostDeletes: true, UndonePurgeIds: undoneIDs}
	call.gateway.Coordinator.LoadRows(request, revokedUser, discardResult[*pb.LoadResponse](call.done))
}

func (call admittedCall) newUndoRequest() *pb.UndoRequest {
	request := call.cluster.newUndoRequest(call.purgeID)
	request.ClientRows = &pb.ClientRows{Spans: []*pb.Span{call.span}}
	return request
}

func (call admittedCall) changeRetention(change retention.Change, allowsLarge bool) {
	change.User, change.Request = revokedUser, &pb.ChangeRetentionRequest{Span: call.span, Fence: call.sealFence, AllowLarge: allowsLarge}
	call.gateway.Purges.Retention.ChangePolicy(change, discardResult[*pb.ChangeRetentionResponse](call.done))
}

func (call admittedCall) makeBackupChange() *pb.ChangeBackupsRequest {
	return &pb.ChangeBackupsRequest{Url: repositoryURL, Fence: call.fence, Schedule: &pb.BackupSchedule{KeepSeconds: 90 * 86400}}
}

func listRevokedCalls() []revokedCall {
	all, admin := []*pb.Span{pb.NewSpan(keyspan.Span{})}, &pb.Role{Name: "admin", Users: []string{revokedUser}}
	read, write := &pb.Role{Name: "data", ReadSpans: all}, &pb.Role{Name: "data", WriteSpans: all}
	rangeDelete, allowLarge := &pb.Role{Name: "data", RangeDeleteSpans: all}, &pb.Role{Name: "data", AllowLargeSpans: all}
	return []revokedCall{
		{"LoadRows without write", write, func(call admittedCall) { call.loadRow() }},
		{"LoadRows without read", read, func(call admittedCall) { call.loadRow() }},
		{"LoadRows without range-delete", rangeDelete, func(call admittedCall) { call.loadRow(call.purgeID) }},
		{"MarkPurgeUndone", rangeDelete, func(call admittedCall) {
			call.gateway.Purges.Receipts.WriteUndoneMarks([]string{call.purgeID + "0"}, call.undoFence, func(failure *pb.Error) {
				if failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED { // The server then authorizes the call again.
					failure = pb.NewError(codeDenied, "%v", failure)
				}
				call.done(failure)
			})
		}},
		{"PrepareUndo", write, func(call admittedCall) {
			call.gateway.Undos.Prepare(revokedUser, call.newUndoRequest(), discardResult[*pb.Undo](call.done))
		}},
		{"CommitUndo", rangeDelete, func(call admittedCall) {
			call.gateway.Undos.Commit(revokedUser, call.newUndoRequest(), discardResult[*pb.Undo](call.done))
		}},
		{"EndUndo", admin, func(call admittedCall) {
			request := call.newUndoRequest()
			call.gateway.Undos.Commit("", request, func(*pb.Undo, *pb.Error) {
				call.gateway.Undos.End(revokedUser, request.Id, func(job *pb.Undo, failure *pb.Error) {
					if job == nil && failure == nil {
						failure = pb.NewError(codeDenied, "the user does not see the job")
					}
					call.done(failure)
				})
			})
		}},
		{"CreateLoadJob", read, func(call admittedCall) {
			request := &pb.CreateLoadJobRequest{Name: "new", Span: call.span, Fence: call.fence}
			call.gateway.Purges.Holds.CreateLoadJob(request, hold.LoadJobOwner{Principal: revokedUser}, discardResult[*pb.LoadJob](call.done))
		}},
		{"EndLoadJob", read, func(call admittedCall) {
			call.gateway.Purges.Holds.EndLoadJob(&pb.EndLoadJobRequest{Name: "job", Fence: call.fence}, revokedUser,
				func(*pb.LoadJob) *pb.Error { return nil }, discardResult[*pb.LoadJob](call.done))
		}},
		{"SetRetention without range-delete", rangeDelete, func(call admittedCall) { call.changeRetention(retention.Change{Keep: time.Hour}, false) }},
		{"SetRetention without allow-large", allowLarge, func(call admittedCall) { call.changeRetention(retention.Change{Keep: time.Hour}, true) }},
		{"RemoveRetention", rangeDelete, func(call admittedCall) { call.changeRetention(retention.Change{IsRemoval: true}, false) }},
		{"SetRateLimit", admin, func(call admittedCall) {
			request := &pb.SetRateLimitRequest{Limit: &pb.RateLimit{Span: call.span, RowsPerSecond: 9}, Fence: call.fence}
			call.gateway.RateLimits.SetLimit(revokedUser, request, discardResult[*pb.RateLimitList](call.done))
		}},
		{"RemoveRateLimit", admin, func(call admittedCall) {
			request := &pb.RemoveRateLimitRequest{Span: call.span, Fence: call.fence}
			call.gateway.RateLimits.RemoveLimit(revokedUser, request, discardResult[*pb.RateLimitList](call.done))
		}},
		{"CreateBackup", admin, func(call admittedCall) {
			call.gateway.Backups.CreateBackup(call.makeBackupChange(), discardResult[*pb.BackupStatus](call.done))
		}},
		{"ScheduleBackups", admin, func(call admittedCall) {
			call.gateway.Backups.ScheduleBackups(call.makeBackupChange(), discardResult[*pb.BackupStatus](call.done))
		}},
		{"DetachRepository", admin, func(call admittedCall) {
			call.gateway.Backups.DetachRepository(call.makeBackupChange(), discardResult[*pb.BackupStatus](call.done))
		}},
		{"RestoreCluster", admin, func(call admittedCall) {
			request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Url: repositoryURL, ApplyUndone: true}, Fence: call.fence}
			call.gateway.Backups.RestoreCluster(request, discardResult[*pb.Restore](call.done))
		}},
		{"RestoreSpan", admin, func(call admittedCall) {
			source := &pb.RestoreSource{Url: repositoryURL, Span: call.span, Timestamp: call.base, UndonePurges: []string{call.purgeID}}
			request := &pb.RestoreSpanRequest{Source: source, ResumeKey: call.span.Start, AllowLostDeletes: true}
			call.gateway.Backups.RestoreSpan(revokedUser, nil, request, discardResult[*pb.RestoreSpanResponse](call.done))
		}},
		{"MergeShard", admin, func(call admittedCall) {
			call.gateway.Directory.MergeShard(call.cluster.listDataShards()[1], directory.NewRolesCheck(call.fence.RolesSequence),
				discardResult[*pb.MergeShardResponse](call.done))
		}},
		{"SetLeaderZones", admin, func(call admittedCall) {
			request := &pb.SetLeaderZonesRequest{Fence: call.fence}
			call.gateway.Directory.LeaderZones.SetZones(revokedUser, request, discardResult[*pb.LeaderZones](call.done))
		}},
		{"FinishRecovery", admin, func(call admittedCall) {
			call.gateway.Directory.FinishRecovery(directory.NewRolesCheck(call.fence.RolesSequence), call.done)
		}},
	}
}

func (scenario *scenario) changeRole(action pb.ChangeRoleRequest_Action, role *pb.Role) {
	require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], func(gate *access.Gate, done func(*pb.Error)) {
		gate.StoreChange("", &pb.ChangeRoleRequest{Action: action, Role: proto.CloneOf(role)}, discardResult[*pb.RoleList](done))
	}))
	require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], (*access.Gate).WaitForRoles))
}

// runAdmittedCall authorizes a call of tested, revokes its permission if isRevoked is set, and continues the call.
func runAdmittedCall(t *testing.T, tested revokedCall, isRevoked bool) *pb.Error {
	cluster, all := startSource(t), []*pb.Span{pb.NewSpan(keyspan.Span{})}
	call := admittedCall{span: pb.NewSpan(keyspan.FromKey(makeKey(1)))}
	cluster.putRow()
	call.base = cluster.createBackup()
	mistake := cluster.purgeRow()
	cluster.waitForLedger()
	call.purgeID = cluster.markPurgeUndone(mistake)[0]
	cluster.setRetention(1, 2, 24*time.Hour)
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.LoadJob, *pb.Error)) {
		gateway.Purges.Holds.CreateLoadJob(&pb.CreateLoadJobRequest{Name: "job", Span: all[0]}, hold.LoadJobOwner{MayHold: true}, done)
	})
	if tested.name == "RestoreCluster" {
		cluster = cluster.startTarget()
	}
	cluster.changeRole(pb.ChangeRoleRequest_ACTION_ADD, &pb.Role{
		Name: "data", Users: []string{revokedUser}, ReadSpans: all, WriteSpans: all, RangeDeleteSpans: all, AllowLargeSpans: all,
	})
	cluster.changeRole(pb.ChangeRoleRequest_ACTION_ADD, tested.revoked)
	gateway := cluster.machines[0]
	call.cluster, call.gateway = cluster, gateway.node
	call.fence, call.sealFence = cluster.issueFence(gateway), cluster.issueFence(gateway, call.span)
	call.fence.RolesSequence = gateway.node.Access.GetRolesSequence(revokedUser)
	call.undoFence = requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Precondition, *pb.Error)) {
		gateway.Access.FenceSystemWrite(done)
	})
	if isRevoked {
		cluster.changeRole(pb.ChangeRoleRequest_ACTION_REMOVE, tested.revoked)
	}
	return cluster.waitForCall(func(done func(*pb.Error)) {
		call.done = done
		gateway.process.Post(func() { tested.start(call) })
	})
}

func TestRevocationRefusesEveryAdmittedCall(t *testing.T) {
	t.Parallel()
	for _, tested := range listRevokedCalls() {
		t.Run(tested.name+"/permitted", func(t *testing.T) {
			failure := runAdmittedCall(t, tested, false)
			require.Nil(t, failure, "%v", failure)
		})
		t.Run(tested.name+"/revoked", func(t *testing.T) {
			failure := runAdmittedCall(t, tested, true)
			require.Equal(t, codeDenied, failure.GetCode(), failure)
		})
	}
}

// revocation_test.go covers the methods of release 0.5.0.
func TestEveryLaterChangingMethodHasARevocationTest(t *testing.T) {
	encoded, err := os.ReadFile("../compatibility/testdata/api-0.5.0.binpb")
	require.NoError(t, err)
	var files descriptorpb.FileDescriptorSet
	require.NoError(t, proto.Unmarshal(encoded, &files))
	earlier, err := protodesc.FileOptions{AllowUnresolvable: true}.NewFiles(&files)
	require.NoError(t, err)
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				method := methods.Get(index)
				_, err := earlier.FindDescriptorByName(method.FullName())
				isReadOnly := method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
				isTested := slices.ContainsFunc(listRevokedCalls(), func(tested revokedCall) bool {
					return strings.Fields(tested.name)[0] == string(method.Name())
				})
				require.True(t, err == nil || isReadOnly || isTested, "listRevokedCalls lacks %s", method.FullName())
			}
		}
		return true
	})
}
