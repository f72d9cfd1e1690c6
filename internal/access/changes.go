package access

import (
	"bytes"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// ListRoles returns the current roles or, while the directory is unavailable, those that the node enforces, marked as unconfirmed.
func (gate *Gate) ListRoles(done func(*pb.RoleList, *pb.Error)) {
	gate.syncRoles(func(failure *pb.Error) {
		if !gate.IsConfirmed() {
			done(nil, failure)
			return
		}
		list, decodeFailure := decodeRoles(gate.options.Directory.GetSetting(security.RolesSetting))
		if decodeFailure == nil {
			list.IsUnconfirmed = failure != nil
		}
		done(list, decodeFailure)
	})
}

// StoreChange makes change durable, and returns the resulting roles. An addition then applies on every node that reaches the directory.
// user must be an administrator in the roles that change replaces, so a call in progress cannot undo its caller's revocation.
func (gate *Gate) StoreChange(user string, change *pb.ChangeRoleRequest, done func(*pb.RoleList, *pb.Error)) {
	if len(change.Role.GetSessionReadSpans()) > 0 {
		failure := gate.options.Directory.CheckGate(version.SessionReads, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "session reads")
		if failure != nil {
			done(nil, failure)
			return
		}
	}
	var result *pb.RoleList
	update := func(old []byte) ([]byte, *pb.Error) {
		list, failure := decodeRoles(old)
		if failure != nil {
			return nil, failure
		}
		if gate.isSuspended.Load() {
			return nil, newSuspendedError()
		}
		var denial *pb.Error
		if !IsUnrestricted(user) {
			denial = security.NewPolicy(list).AuthorizeLevel(user, security.LevelAdmin, pb.Roles_ChangeRole_FullMethodName)
		}
		// A repeated deletion may find the role missing because its first attempt succeeded.
		if err := security.ApplyChange(list, change); err != nil && (result == nil || change.Action != pb.ChangeRoleRequest_ACTION_DELETE) {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
		}
		result = list
		encoded, _ := list.MarshalVT() // Encoding into an exactly sized buffer cannot fail.
		// The repeated attempt of a user who removed its own role changes nothing.
		if denial != nil && !bytes.Equal(encoded, old) {
			return nil, denial
		}
		return encoded, nil
	}
	fenced := &directory.Change{Fence: change.Fence, Object: fmt.Sprintf("the role %.200q", change.Role.GetName())}
	gate.options.Directory.ChangeSetting(security.RolesSetting, user, fenced, update, func(failure *pb.Error) {
		if failure == nil && result == nil { // An earlier attempt has stored the change.
			result, failure = decodeRoles(gate.options.Directory.GetSetting(security.RolesSetting))
		}
		done(result, failure)
	})
}

// WaitForRoles succeeds once no request that the current roles forbid can still read or commit a row, or mark a purge undone.
// That needs a quorum of the directory and of every shard, and after a revocation of session reads also every node.
func (gate *Gate) WaitForRoles(done func(*pb.Error)) {
	gate.syncRoles(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		awaited := gate.current.Load()
		gate.options.Coordinator.LogRequestPolicy(&shardpb.RequestPolicy{RolesVersion: awaited.version}, func(failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			gate.InvalidateSystemFences(func(failure *pb.Error) {
				if failure != nil || awaited.unconfirmedRevocationCount == 0 {
					done(failure)
				} else {
					gate.confirmSessionRevocations(awaited.unconfirmedRevocationCount, done)
				}
			})
		})
	})
}
