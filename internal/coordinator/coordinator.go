// Package coordinator serves the requests that one replica cannot: it forwards and retries, takes
// cutoffs from majorities, reads across shards, and drives the two-phase commit of writes that
// cross shards. Everything here belongs to the node's event loop.
package coordinator

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// requestTimeout limits the retries of a client's request on one shard.
	requestTimeout = 10 * time.Second
	// maxRequestCount and maxRequestBytes limit the requests in progress. A part of the count is left for cutoffs, purges and the
	// node's own requests, and large requests leave room for those up to maxSmallRequestBytes.
	maxRequestCount                       = maxForwardedCount + 4096
	maxRequestBytes, maxSmallRequestBytes = 64 << 20, 4 << 10
)

var (
	shardMethod = rpc.NewMethod[coordinatorpb.ShardRequest, coordinatorpb.ShardResponse](1)
	probeMethod = rpc.NewMethod[coordinatorpb.Probe, coordinatorpb.Probe](2)
)

// Responder receives the response to a request, exactly once.
type Responder = func(*pb.Response)

// Options configures a Coordinator.
type Options struct {
	NodeID identity.NodeID
	Loop   env.Loop
	Clock  *hlc.Clock
	Random *rand.Rand
	Logger *slog.Logger
	Store  *store.Store
	// Admission starts the clients' requests that peers forward.
	Admission *admission.Controller
	Endpoint  *rpc.Endpoint
	Liveness  *liveness.Monitor
	// Routes holds the data shards, and SystemRoutes the system shards. The coordinator
	// adds the routes that it learns from responses.
	Routes, SystemRoutes *routing.Cache
	// CheckPeer fails for a node whose shard requests must be refused.
	CheckPeer func(identity.NodeID) *pb.Error
	// GetClusterVersion returns the version that the node knows.
	GetClusterVersion func() uint32
	// SweepPartSize is the number of shards that one node visits for a sweep. Zero selects the default, which only tests change.
	SweepPartSize int
	// IsInZone reports whether a node has this node's zone, and that is not empty.
	IsInZone func(identity.NodeID) bool
	// LostSpans are the keys of the data shards that the last recovery has left without a log. They are in order, and do not touch.
	LostSpans []keyspan.Span
}

// Stats counts a coordinator's work.
type Stats struct {
	// ActiveRequestCount and ActiveCrossShardCount are the requests and commits in progress.
	ActiveRequestCount, ActiveCrossShardCount int
	RequestCount, RefusedCount, RetryCount    uint64
	CutoffCount, MultiShardReadCount          uint64
	// SuspendingReadCount is the number of latest reads that had to suspend the commits of their shards.
	SuspendingReadCount uint64
	// CommitCount and AbortCount are the decisions that this node logged or resumed.
	CommitCount, AbortCount uint64
	// GroupedCommitCount is the number of those commits that belong to a counter group.
	GroupedCommitCount uint64
	// DecisionQueryCount is the number of times that an old prepared part asked its home shard.
	DecisionQueryCount uint64
	// RelayCount is the number of requests that this node passed on to a leader for another node.
	RelayCount uint64
	// SessionHedgeCount is the number of session reads that this node repeated on a second replica.
	SessionHedgeCount uint64
}

// Coordinator is one node's coordinator.
type Coordinator struct {
	// ruleVersions has the rules of each shard at its last survey.
	ruleVersions map[identity.ShardID]ruleVersion

	options Options
	// clientID and sequencer make the IDs of the writes that arrive without one.
	clientID     uint64
	sequencer    routing.Sequencer
	ledShards    map[identity.ShardID]*ledShard
	requestBytes int
	forwarding   forwardingState
	router       *routing.Router
	hedges       routing.HedgePolicy
	// heldRowBytes is the sum of all heldRows.
	heldRowBytes int
	readWindows  readWindows
	// backoffCount is the number of retries that wait.
	backoffCount      int
	voterPolls        voterPollState
	nextCutoffLogTime time.Duration
	openSpanPolls     map[spanPollKey]*spanPoll
	// isUnavailable holds the shards of markUnavailable.
	isUnavailable  map[identity.ShardID]bool
	sealPriorities []sealPriority
	// receiptWaiters wait for the visit after the one in progress, if isVisitingReceipts is set.
	receiptWaiters     []func(*pb.Error)
	isVisitingReceipts bool
	loadIntoShard      ShardLoader
	policyQueue        policyQueue
	authorizer         Authorizer
	polledRolesVersion *shardpb.SettingVersion
	stats              Stats
}

// New returns a coordinator, which serves its peers and observes options.Store from then on.
func New(options Options) *Coordinator {
	coordinator := &Coordinator{
		options:       options,
		clientID:      max(options.Random.Uint64(), 1),
		openSpanPolls: map[spanPollKey]*spanPoll{},
		ledShards:     map[identity.ShardID]*ledShard{},
		isUnavailable: map[identity.ShardID]bool{},
	}
	coordinator.forwarding = forwardingState{
		shares: admission.Shares{Limit: maxForwardedCount}, byteShares: admission.Shares{Limit: maxRequestBytes},
		sources: map[identity.NodeID]*admission.Source{},
	}
	coordinator.readWindows = readWindows{limitBytes: max(int(8*options.Store.GetBudgets().ReadResultBytes), pb.MaxMultiGetBytes),
		byShard: map[identity.ShardID]*readWindow{}}
	coordinator.router = routing.NewRouter(routing.RouterOptions{
		NodeID: options.NodeID, Loop: options.Loop, Random: options.Random, IsUp: options.Liveness.IsLive, SendProbe: coordinator.sendProbe,
	})
	shardMethod.Handle(options.Endpoint, coordinator.handleShardRequest)
	floorMethod.Handle(options.Endpoint, coordinator.handleFloorRequest)
	sweepMethod.Handle(options.Endpoint, coordinator.handleSweepRequest)
	coordinator.startVoterPolls()
	probeMethod.Handle(options.Endpoint, func(_ identity.NodeID, probe *coordinatorpb.Probe, respond func(*coordinatorpb.Probe)) {
		answer := coordinator.AnswerProbe(probe.Key, probe.IsSystem)
		respond(&coordinatorpb.Probe{Route: answer.Route, IsLeaderBusy: answer.IsLeaderBusy})
	})
	options.Store.Subscribe(store.Observer{
		OnLeaderState:        coordinator.observeLeaderState,
		OnLeadershipLost:     coordinator.observeLeadershipLost,
		OnPendingWrite:       coordinator.observePendingWrite,
		OnCrossShardProposal: coordinator.observeCrossShardProposal,
		OnBlockedRead:        coordinator.observeBlockedRead,
		OnUnverifiedRetry: func(write *pb.WriteRequest, result *pb.WriteResponse, respond Responder) {
			options.Loop.Post(func() { coordinator.VerifyRetry(write, result, respond) })
		},
	})
	return coordinator
}

// GetStats returns the current counters.
func (coordinator *Coordinator) GetStats() Stats { return coordinator.stats }

// Serve answers a validated request on any shards, with retries. respond runs on the loop.
func (coordinator *Coordinator) Serve(request *pb.Request, respond Responder) {
	coordinator.serve(request, false, respond)
}

func (coordinator *Coordinator) serve(request *pb.Request, isSystem bool, respond Responder) {
	coordinator.runJob(&job{coordinator: coordinator, isSystem: isSystem, timeout: requestTimeout}, request, respond)
}

func (coordinator *Coordinator) runJob(job *job, request *pb.Request, respond Responder) {
	size, isSystem := request.SizeVT(), job.isSystem
	if !isSystem { // Client load must not starve the cluster's own metadata requests.
		failure := coordinator.checkCapacity(size)
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
	}
	coordinator.beginRequest(size)
	finish := func(response *pb.Response) {
		coordinator.endRequest(size)
		respond(response)
	}
	job.principal = cmp.Or(request.Principal, request.Write.GetPurge().GetPrincipal())
	switch {
	case request.Write != nil:
		job.forwardWrite(request.Write, finish)
	case request.Get != nil, request.Scan != nil, request.MultiGet != nil, request.MultiScan != nil:
		job.serveRead(request, maxExpiredReadCount, finish)
	case request.GetUsage != nil:
		job.serveUsage(request.GetUsage, finish)
	default:
		coordinator.findCutoff(request.GetTimestamp, isSystem, func(cutoff hlc.Timestamp, failure *pb.Error) {
			if failure != nil {
				finish(&pb.Response{Error: failure})
				return
			}
			finish(&pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: uint64(cutoff)}})
		})
	}
}

// checkCapacity refuses, and counts, a client's request of size bytes that would exceed the limits.
func (coordinator *Coordinator) checkCapacity(size int) *pb.Error {
	stats := &coordinator.stats
	if stats.ActiveRequestCount < maxRequestCount && (size <= maxSmallRequestBytes || coordinator.requestBytes+size <= maxRequestBytes) {
		return nil
	}
	stats.RefusedCount++
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is forwarding %d requests of %d bytes; the limits are %d and %d",
		coordinator.options.NodeID, stats.ActiveRequestCount, coordinator.requestBytes, maxRequestCount, maxRequestBytes)
}

func (coordinator *Coordinator) beginRequest(size int) {
	coordinator.stats.RequestCount++
	coordinator.stats.ActiveRequestCount++
	coordinator.requestBytes += size
}

func (coordinator *Coordinator) endRequest(size int) {
	coordinator.stats.ActiveRequestCount--
	coordinator.requestBytes -= size
}

func (coordinator *Coordinator) getRoutes(isSystem bool) *routing.Cache {
	if isSystem {
		return coordinator.options.SystemRoutes
	}
	return coordinator.options.Routes
}
