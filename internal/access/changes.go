package access

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/security"
)

// removalTimeout and additionTimeout bound the wait for one node. A removal fails when it ends, and an addition does not.
const removalTimeout, additionTimeout = 5 * time.Second, time.Second

// enforceMethod succeeds once the node enforces the current roles, and has answered the requests that earlier ones admitted.
var enforceMethod = rpc.NewMethod[pb.WaitForRolesRequest, pb.Response](80)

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

// StoreChange makes change durable, and returns the resulting roles. Other nodes may not have them yet.
// user must be an administrator in the roles that change replaces, so a call in progress cannot undo its caller's revocation.
func (gate *Gate) StoreChange(user string, change *pb.ChangeRoleRequest, done func(*pb.RoleList, *pb.Error)) {
	var result *pb.RoleList
	update := func(old []byte) ([]byte, *pb.Error) {
		list, failure := decodeRoles(old)
		if failure != nil {
			return nil, failure
		}
		var denial *pb.Error
		if !isUnrestricted(user) {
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

// AnnounceRoles calls done once the reachable nodes have the current roles.
func (gate *Gate) AnnounceRoles(done func()) {
	gate.callEveryNode(additionTimeout, func([]uint32) { done() })
}

// WaitForRoles succeeds once no request that the current roles forbid can still read or commit anything.
//
// Each node first answers the requests that it admitted earlier. Some answers say that the outcome
// is unknown, so each shard then decides what is in its log. A decommissioned node need not answer
// once it is erased: it then knows of its removal, and serves no user.
func (gate *Gate) WaitForRoles(done func(*pb.Error)) {
	gate.syncRoles(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		gate.callEveryNode(removalTimeout, func(laggingNodes []uint32) {
			if len(laggingNodes) > 0 {
				done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "nodes %v have not confirmed that they enforce the current roles", laggingNodes))
				return
			}
			gate.options.FenceHoldReleases(func(failure *pb.Error) {
				if failure != nil {
					done(failure)
				} else {
					gate.options.Coordinator.WaitForDecisions(done)
				}
			})
		})
	})
}

// callEveryNode returns the members that did not confirm within timeout. The caller has synced the
// roles, so it knows every node that registered before them. A later one reads them when it starts.
func (gate *Gate) callEveryNode(timeout time.Duration, done func(laggingNodes []uint32)) {
	var laggingNodes []uint32
	remainingCount := 1
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			slices.Sort(laggingNodes)
			done(laggingNodes)
		}
	}
	for _, node := range gate.options.Directory.ListNodes() {
		if node.IsErased || node.State == pb.NodeState_NODE_STATE_DESTROYED {
			continue
		}
		remainingCount++
		gate.callNode(identity.NodeID(node.Id), gate.options.Loop.GetMonotonicTime()+timeout, func(hasConfirmed bool) {
			if !hasConfirmed {
				laggingNodes = append(laggingNodes, node.Id)
			}
			finish()
		})
	}
	finish()
}

func (gate *Gate) callNode(node identity.NodeID, deadline time.Duration, done func(hasConfirmed bool)) {
	loop := gate.options.Loop
	timeout := max(deadline-loop.GetMonotonicTime(), retryDelay)
	enforceMethod.Call(gate.options.Endpoint, node, &pb.WaitForRolesRequest{}, timeout, func(response *pb.Response, err error) {
		if hasConfirmed := err == nil && response.Error == nil; hasConfirmed || loop.GetMonotonicTime() >= deadline {
			done(hasConfirmed)
			return
		}
		loop.Schedule(retryDelay, func() { gate.callNode(node, deadline, done) })
	})
}

func (gate *Gate) handleEnforce(_ identity.NodeID, _ *pb.WaitForRolesRequest, respond func(*pb.Response)) {
	gate.syncRoles(func(failure *pb.Error) {
		if gate.dropAnsweredVersions(); failure == nil && len(gate.replaced) > 0 {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "requests that earlier roles admitted are unanswered")
		}
		respond(&pb.Response{Error: failure})
	})
}
