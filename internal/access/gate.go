// Package access enforces the replicated roles on a node, and changes them. journal/revocation.md has the design.
package access

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/security"
)

const retryDelay = 100 * time.Millisecond

// Options configures a Gate.
type Options struct {
	Loop        env.Loop
	Endpoint    *rpc.Endpoint
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Logger      *slog.Logger
	// FenceHoldReleases is that method of the purge service.
	FenceHoldReleases func(done func(*pb.Error))
}

// version is one value of the roles.
type version struct {
	policy *security.Policy
	// sequence is that of the setting.
	sequence uint64
	// unansweredCount is the number of requests in progress that policy admitted.
	unansweredCount atomic.Int64
}

// Gate admits the requests of users. Its methods run on the loop, unless they say otherwise.
type Gate struct {
	options Options
	current atomic.Pointer[version]
	// isConfirmed is set once the process has read the roles from the directory. Those on its disk may be old.
	isConfirmed atomic.Bool
	// replaced holds the earlier versions that may have unanswered requests.
	replaced []*version
}

// New returns a gate that refuses every user but the reserved ones until it has reached the directory.
func New(options Options) *Gate {
	gate := &Gate{options: options}
	options.Directory.WatchSetting(security.RolesSetting, gate.loadRoles)
	enforceMethod.Handle(options.Endpoint, gate.handleEnforce)
	options.Loop.Post(gate.confirmRoles)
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
	loaded := &version{policy: security.NewPolicy(list), sequence: gate.options.Directory.GetSettingSequence(security.RolesSetting)}
	if previous := gate.current.Swap(loaded); previous != nil {
		gate.replaced = append(gate.replaced, previous)
		gate.dropAnsweredVersions()
	}
}

func (gate *Gate) dropAnsweredVersions() {
	gate.replaced = slices.DeleteFunc(gate.replaced, func(old *version) bool { return old.unansweredCount.Load() == 0 })
}

func (gate *Gate) confirmRoles() {
	gate.syncRoles(func(failure *pb.Error) {
		if failure != nil {
			gate.options.Loop.Schedule(retryDelay, gate.confirmRoles)
		}
	})
}

func (gate *Gate) syncRoles(done func(*pb.Error)) {
	gate.options.Directory.ConfirmNodeRecord(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		gate.options.Directory.SyncSetting(security.RolesSetting, func(failure *pb.Error) {
			if failure == nil {
				gate.isConfirmed.Store(true)
			}
			done(failure)
		})
	})
}

// IsConfirmed reports whether the gate knows the roles. It may run on any goroutine.
func (gate *Gate) IsConfirmed() bool { return gate.isConfirmed.Load() }

// GetPolicy returns the policy that applies to user, or UNAVAILABLE. It may run on any goroutine.
func (gate *Gate) GetPolicy(user string) (*security.Policy, *pb.Error) {
	if !gate.IsConfirmed() && !security.IsReserved(user) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d has not read the roles from the directory since it started, and serves only the user admin", gate.options.Endpoint.GetNodeID())
	}
	if gate.options.Directory.IsNodeRemoved() && !security.IsReserved(user) { // Revocations do not wait for it.
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d was removed from the cluster, and serves only the user admin", gate.options.Endpoint.GetNodeID())
	}
	return gate.current.Load().policy, nil
}

// isUnrestricted reports whether no role applies to user. It is empty in a cluster without TLS.
func isUnrestricted(user string) bool { return user == "" || security.IsReserved(user) }

// GetRolesSequence returns the version of the roles that apply to user, or zero if none do. It may run on any goroutine.
func (gate *Gate) GetRolesSequence(user string) uint64 {
	if isUnrestricted(user) {
		return 0
	}
	return gate.current.Load().sequence
}

// AdmitAdministration fails unless user may call method, which needs the role admin. Otherwise revocations wait for
// the call of release, which may run on any goroutine.
func (gate *Gate) AdmitAdministration(user, method string) (release func(), failure *pb.Error) {
	return gate.admitCall(user, func(policy *security.Policy) *pb.Error {
		return policy.AuthorizeLevel(user, security.LevelAdmin, method)
	})
}

func (gate *Gate) admitCall(user string, authorize func(*security.Policy) *pb.Error) (release func(), failure *pb.Error) {
	if isUnrestricted(user) {
		return func() {}, nil
	}
	policy, failure := gate.GetPolicy(user)
	if failure == nil {
		failure = authorize(policy)
	}
	if failure != nil {
		return nil, failure
	}
	admitting := gate.current.Load()
	admitting.unansweredCount.Add(1)
	return func() { admitting.unansweredCount.Add(-1) }, nil
}

// Serve passes a valid request to serve if user may make it. respond may run on any goroutine.
func (gate *Gate) Serve(user string, request *pb.Request, respond func(*pb.Response), serve func(*pb.Request, func(*pb.Response))) {
	if isUnrestricted(user) {
		serve(request, respond)
		return
	}
	policy, failure := gate.GetPolicy(user)
	if failure == nil {
		failure = policy.AuthorizeRequest(user, request)
	}
	if failure != nil {
		respond(&pb.Response{Error: failure})
		return
	}
	admitting := gate.current.Load()
	admitting.unansweredCount.Add(1)
	serve(request, func(response *pb.Response) {
		respond(response)
		admitting.unansweredCount.Add(-1)
	})
}

// ServeClient is Serve for request.Principal, with a response that reveals no keys outside its spans.
func (gate *Gate) ServeClient(request *pb.Request, respond func(*pb.Response), serve func(*pb.Request, func(*pb.Response))) {
	user := request.Principal
	if isUnrestricted(user) {
		serve(request, respond)
		return
	}
	gate.Serve(user, request, func(response *pb.Response) {
		if len(response.Error.GetRoutes()) > 0 {
			response = &pb.Response{Error: proto.CloneOf(response.Error)}
			response.Error.Routes = gate.ClipRoutes(user, response.Error.Routes)
		}
		if route := response.GetRoute.GetRoute(); route != nil {
			response = &pb.Response{GetRoute: &pb.GetRouteResponse{}}
			for _, part := range gate.ClipRoutes(user, []*pb.Route{route}) {
				if part.Shard.GetKeySpan().ContainsKey(request.GetRoute.Key) {
					response.GetRoute.Route = part
				}
			}
		}
		respond(response)
	}, serve)
}

// ClipRoutes returns the parts of routes that user may see. It may run on any goroutine.
func (gate *Gate) ClipRoutes(user string, routes []*pb.Route) []*pb.Route {
	return gate.current.Load().policy.ClipRoutes(user, routes)
}
