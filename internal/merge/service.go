// Package merge joins adjacent shards. The leader of the left one, the target, copies the right one, the source, through its
// own log, so the two need no node in common, and a replica of the target needs only its log or a snapshot.
//
// One leadership drives a merge. A new leader cancels one that is undecided. Package shard has the logged steps, and
// the balancer decides when to merge. Everything here runs on the node's loop.
package merge

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/watermark"
)

// callTimeout limits one call to a leader or a voter, with its retries.
const callTimeout = 2 * time.Second

var (
	leaderMethod = rpc.NewMethod[mergepb.LeaderRequest, mergepb.Response](112)
	voterMethod  = rpc.NewMethod[mergepb.VoterRequest, mergepb.Response](113)
)

// Options configures a Service.
type Options struct {
	NodeID   identity.NodeID
	Loop     env.Loop
	Executor env.Executor
	Clock    *hlc.Clock
	Endpoint *rpc.Endpoint
	Liveness *liveness.Monitor
	Store    *store.Store
	Random   *rand.Rand
	Logger   *slog.Logger
	// Routes has the users' shards, and SystemRoutes the others.
	Routes, SystemRoutes *routing.Cache
	// RecoveryTimestamp is the start of the cluster if a recovery has founded it, or zero.
	RecoveryTimestamp hlc.Timestamp
	// GetMergeSequence returns the sequence of the directory's record of a shard once that has its last merge, and zero before.
	GetMergeSequence func(*pb.ShardDescriptor) uint64
	// SplitAtKey splits the shard of routes that holds key, on any node.
	SplitAtKey func(routes *routing.Cache, key []byte, done func(*pb.Error))
	// GetWatermarks returns the erasure watermarks that the cluster has reported.
	GetWatermarks func() watermark.Map
	// IsDestroyed reports whether an operator has declared the node's disk destroyed.
	IsDestroyed func(identity.NodeID) bool
	// FindPurges is set before the loop runs, or nil.
	FindPurges PurgeFinder
	// CheckOffer reports why the policy refuses to merge a source into target.
	CheckOffer func(target identity.ShardID, offer *mergepb.Offer) *pb.Error
}

// Stats describes the merges whose target the node has led.
type Stats struct {
	FinishedCount, CancelledCount, CopiedBytes uint64
	// FrozenTime sums, for the finished merges, the time from the first refusal of a cross-shard write until the target served all keys.
	FrozenTime  time.Duration
	ActiveCount int
}

// Service is one node's part in all merges.
type Service struct {
	Options
	targets map[identity.ShardID]*target
	// trimming holds the replicas whose tables are being rewritten for a merge.
	trimming map[identity.ShardID]bool
	// boundarySplitKeys has, for a shard that this node leads, the key at which PlanBoundaryRemoval has asked to split it.
	boundarySplitKeys map[identity.ShardID][]byte
	// keptThrough has, for a shard that this node leads, the timestamp of the last KEEP_BOUNDARY that it has applied.
	keptThrough map[identity.ShardID]uint64
	// cancelledSources has the shards that this node leads, and whose last merge as a source was cancelled.
	cancelledSources map[identity.ShardID]bool
	stats            Stats
}

// New registers the handlers of a Service, before the loop runs.
func New(options Options) *Service {
	service := &Service{
		Options: options, targets: map[identity.ShardID]*target{}, trimming: map[identity.ShardID]bool{},
		boundarySplitKeys: map[identity.ShardID][]byte{}, cancelledSources: map[identity.ShardID]bool{},
		keptThrough: map[identity.ShardID]uint64{},
	}
	leaderMethod.Handle(options.Endpoint, service.handleLeaderRequest)
	voterMethod.Handle(options.Endpoint, service.handleVoterRequest)
	options.Store.SetMergeCheckpointQuery(service.queryMergeCheckpoint)
	options.Store.Subscribe(store.Observer{OnLeaderState: service.observeLeaderState, OnLeadershipLost: service.observeLeadershipLost})
	return service
}

// GetStats returns the current counters.
func (service *Service) GetStats() Stats {
	stats := service.stats
	stats.ActiveCount = len(service.targets)
	return stats
}

// IsMerging reports whether the node leads the shard, and that takes part in a merge.
func (service *Service) IsMerging(id identity.ShardID) bool {
	leader := service.Store.FindReplica(id)
	return service.targets[id] != nil || leader != nil && leader.IsMerging()
}

// IsTarget reports whether the node drives a merge into the shard.
func (service *Service) IsTarget(id identity.ShardID) bool { return service.targets[id] != nil }

// SendOffer asks the leader of the shard before the offered one to merge them. done gets nil once that has begun.
func (service *Service) SendOffer(offer *mergepb.Offer, done func(*pb.Error)) {
	isSystem := identity.ShardID(offer.ShardId).IsSystem()
	previous := service.getRoutes(isSystem).FindEdge(keyspan.Span{End: offer.Start}, true)
	request := &mergepb.LeaderRequest{IsSystem: isSystem, Key: previous.Span.Start, Offer: offer}
	service.callLeader(request, func(response *mergepb.Response) { done(response.Error) })
}

// observeLeaderState ends the merge that an earlier leader has left.
func (service *Service) observeLeaderState(id identity.ShardID, state *shard.State) {
	switch {
	case state.Merge == nil || service.targets[id] != nil:
	case !state.IsFrozen():
		service.Loop.Post(service.addTarget(service.Store.FindReplica(id)).settleMerge)
	// A recovery keeps a source only if the target's log lacks FINISH. That log may even lack BEGIN.
	case hlc.Timestamp(state.Merge.Id) <= service.RecoveryTimestamp:
		leader := service.Store.FindReplica(id)
		service.Loop.Post(func() { service.unfreezeRecovered(leader, state.Merge.Id) })
	}
}

func (service *Service) observeLeadershipLost(id identity.ShardID) {
	delete(service.targets, id)
	delete(service.boundarySplitKeys, id)
	delete(service.cancelledSources, id)
	delete(service.keptThrough, id)
}

func (service *Service) getRoutes(isSystem bool) *routing.Cache {
	if isSystem {
		return service.SystemRoutes
	}
	return service.Routes
}

// callLeader repeats request until a leader answers it. The response is never nil.
func (service *Service) callLeader(request *mergepb.LeaderRequest, done func(*mergepb.Response)) {
	routes, deadline := service.getRoutes(request.IsSystem), service.Loop.GetMonotonicTime()+callTimeout
	var retry routing.Retry
	var makeAttempt func()
	handleResponse := func(response *mergepb.Response) {
		routes.Update(response.Route)
		if !routing.IsRouteFailure(response.Error) || service.Loop.GetMonotonicTime() >= deadline {
			done(response)
			return
		}
		retry.RecordFailure(response.Error)
		service.Loop.Schedule(retry.GetBackoff(routes.Find(request.Key), service.Random.Float64()), makeAttempt)
	}
	makeAttempt = func() {
		route := routes.Find(request.Key)
		// The node does not monitor the voters of a shard that shares no node with its own.
		node := retry.SelectNode(route, service.Liveness.IsLive)
		if node == 0 && route != nil {
			node = route.Shard.Replicas[service.Random.IntN(len(route.Shard.Replicas))].GetNode()
		}
		if node == 0 {
			handleResponse(&mergepb.Response{Error: routing.NewNoNodeError(route)})
			return
		}
		callNode(service, leaderMethod, node, request, handleResponse)
	}
	makeAttempt()
}

// callNode makes one attempt. The response is never nil.
func callNode[Request rpc.Message](service *Service, method rpc.Method[Request, *mergepb.Response], node identity.NodeID, request Request,
	done func(*mergepb.Response),
) {
	method.Call(service.Endpoint, node, request, callTimeout/2, func(response *mergepb.Response, err error) {
		if err != nil {
			response = &mergepb.Response{Error: routing.NewTransportError(node, err, rpc.MayHaveBeenDelivered(err))}
		}
		done(response)
	})
}

// handleLeaderRequest answers with a route failure only if another node may serve request.
func (service *Service) handleLeaderRequest(_ identity.NodeID, request *mergepb.LeaderRequest, respond func(*mergepb.Response)) {
	finish := func(response *mergepb.Response) {
		response.Route = service.getRoutes(request.IsSystem).Find(request.Key)
		respond(response)
	}
	fail := func(failure *pb.Error) { finish(&mergepb.Response{Error: failure}) }
	local := service.Store.FindReplicaByKey(request.Key, request.IsSystem)
	switch {
	case local == nil:
		fail(pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "node %d has no replica for the key", service.NodeID))
	case !local.IsReadyLeader():
		service.relayRequest(local, request, finish, respond)
	case request.Offer != nil:
		service.handleOffer(local, request.Offer, fail)
	case request.CheckSource != nil:
		finish(service.checkSource(local, request))
	case request.Read != nil:
		service.readSource(local, request, finish)
	case request.Release != nil:
		service.releaseSource(local, request.Release, fail)
	case request.MarkTimestamp != 0:
		service.adoptBoundaryMark(local, request, fail)
	default:
		fail(newRefusal("node %d does not know the operation of a merge request", service.NodeID))
	}
}

// relayRequest passes request from a follower to its leader, so that a cut link leaves no source frozen.
func (service *Service) relayRequest(follower *replica.Replica, request *mergepb.LeaderRequest, refuse, respond func(*mergepb.Response)) {
	leader := identity.NodeID(follower.GetRoute().LeaderNodeId)
	if request.IsRelayed || leader == 0 || leader == service.NodeID {
		follower.QueryLeader()
		refuse(&mergepb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER,
			"node %d does not lead shard %d", service.NodeID, follower.GetShardID())})
		return
	}
	relayed := proto.CloneOf(request)
	relayed.IsRelayed = true
	callNode(service, leaderMethod, leader, relayed, respond)
}

// newRefusal returns an error that lasts until an operator or a user changes something.
func newRefusal(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, format, arguments...)
}

// newConflict returns an error that ends by itself.
func newConflict(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, format, arguments...)
}
