// Package access enforces the replicated roles on a node, and changes them. journal/revocation.md has the design.
package access

import (
	"log/slog"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// Options configures a Gate.
type Options struct {
	NodeID      identity.NodeID
	Loop        env.Loop
	Store       *store.Store
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Logger      *slog.Logger
}

// roles is one immutable value of the setting.
type roles struct {
	policy  *security.Policy
	version *shardpb.SettingVersion
	// guard refuses a request on a shard that has logged a newer version.
	guard store.Guard
	// unconfirmedRevocationCount is RoleList.SessionRevocationCount, or zero if every node has confirmed that many.
	unconfirmedRevocationCount uint64
}

// Gate admits the requests of users. Its methods run on the loop, unless they say otherwise.
type Gate struct {
	options Options
	current atomic.Pointer[roles]
	// isConfirmed is set once the process has read the roles from the directory. Those on its disk may be old.
	isConfirmed atomic.Bool
	// isSuspended is set while the roles may lack a revocation that a recovery has lost.
	isSuspended atomic.Bool
	refresher   refresher
}

// New returns a gate that refuses every user but the reserved ones until it has reached the directory.
func New(options Options) *Gate {
	gate := &Gate{options: options}
	gate.refresher = refresher{loop: options.Loop, syncRoles: gate.syncRoles, getNodeCount: func() int { return len(options.Directory.ListNodes()) }}
	options.Directory.WatchSetting(security.RolesSetting, gate.loadRoles)
	options.Loop.Post(gate.refresher.requestRead)
	return gate
}

func decodeRoles(encoded []byte) (*pb.RoleList, *pb.Error) {
	list := &pb.RoleList{}
	if err := list.UnmarshalVT(encoded); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNSPECIFIED, "decode the stored roles: %v", err)
	}
	return list, nil
}

func (gate *Gate) loadRoles(encoded []byte) {
	list, failure := decodeRoles(encoded)
	if failure != nil {
		gate.options.Logger.Error("only the user admin has permissions", "error", failure)
	}
	loaded := &roles{policy: security.NewPolicy(list), version: gate.options.Directory.GetSettingVersion(security.RolesSetting)}
	if list.GetSessionRevocationCount() > list.GetConfirmedSessionRevocationCount() {
		loaded.unconfirmedRevocationCount = list.SessionRevocationCount
	}
	loaded.guard = func(logged *shardpb.SettingVersion, _ *shard.State) *pb.Error {
		if !logged.IsAfter(loaded.version) {
			return nil
		}
		gate.options.Loop.Post(func() { gate.RequireRoles(logged, func(*pb.Error) {}) })
		return gate.newOldRolesError()
	}
	gate.current.Store(loaded)
}

func (gate *Gate) newOldRolesError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the roles have changed, and node %d had not read them from the directory yet", gate.options.NodeID)
}

func (gate *Gate) syncRoles(done func(*pb.Error)) {
	gate.options.Directory.ConfirmNodeRecord(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		finish := func(failure *pb.Error) {
			if failure == nil {
				gate.isConfirmed.Store(true)
			}
			done(failure)
		}
		if !gate.IsConfirmed() && len(gate.options.Directory.GetRecoveries()) > 0 { // SetSuspended follows another setting.
			gate.options.Directory.SyncRecords(finish)
		} else {
			gate.options.Directory.SyncSetting(security.RolesSetting, finish)
		}
	})
}

// SetSuspended makes the gate refuse, or again admit, the changes of roles and every user but the reserved ones.
func (gate *Gate) SetSuspended(isSuspended bool) { gate.isSuspended.Store(isSuspended) }

func newSuspendedError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"after a recovery, the cluster serves only the user admin and changes no role until it has read or detached its backup repository")
}

// IsConfirmed reports whether the gate knows the roles. It may run on any goroutine.
func (gate *Gate) IsConfirmed() bool { return gate.isConfirmed.Load() }

// GetPolicy returns the policy that applies to user, or UNAVAILABLE. It may run on any goroutine.
func (gate *Gate) GetPolicy(user string) (*security.Policy, *pb.Error) {
	if !gate.IsConfirmed() && !security.IsReserved(user) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d has not read the roles from the directory since it started, and serves only the user admin", gate.options.NodeID)
	}
	if gate.isSuspended.Load() && !IsUnrestricted(user) {
		return nil, newSuspendedError()
	}
	if gate.options.Directory.IsNodeRemoved() && !security.IsReserved(user) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d was removed from the cluster, and serves only the user admin", gate.options.NodeID)
	}
	return gate.current.Load().policy, nil
}

// IsUnrestricted reports whether no role applies to user. It is empty in a cluster without TLS.
func IsUnrestricted(user string) bool { return user == "" || security.IsReserved(user) }

// GetRolesSequence returns the version of the roles that apply to user, or zero if none do. It may run on any goroutine.
func (gate *Gate) GetRolesSequence(user string) uint64 {
	if IsUnrestricted(user) {
		return 0
	}
	return gate.current.Load().version.Sequence
}

// ClipRoutes returns the parts of routes that user may see. It may run on any goroutine.
func (gate *Gate) ClipRoutes(user string, routes []*pb.Route) []*pb.Route {
	return gate.current.Load().policy.ClipRoutes(user, routes)
}

// GetRouteScope is Policy.GetRouteScope under the current roles.
func (gate *Gate) GetRouteScope(user string) security.RouteScope {
	return gate.current.Load().policy.GetRouteScope(user)
}
