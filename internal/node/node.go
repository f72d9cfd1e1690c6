// Package node assembles one Tidemark node without gRPC, for both the server and the simulation.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/hotspan"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/load"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/ratelimit"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/inspection"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/undo"
)

const defaultMaxQueuedBytes = 32 << 20

// Identity names a node and its cluster.
type Identity struct {
	ClusterID identity.ClusterID
	NodeID    identity.NodeID
	// ReplicationFactor is the fewest voters that a shard may have.
	ReplicationFactor int
}

// Config is a node's settings and environment.
type Config struct {
	Identity Identity
	// Recovery is the node's stored state. Its Owner may be zero if no recovery has founded the cluster.
	Recovery recovery.NodeState
	// StoreRecoveries durably replaces its History, in every file, by an equivalent one. It blocks. Without it, no plan is trimmed.
	StoreRecoveries func(recovery.History) error
	// Founding is set on a founder until one Start has succeeded, and Seed on every other start.
	Founding      *directory.Founding
	Seed          *directory.Seed
	Address, Zone string
	DataDirectory string
	// IsInitialized is set once a Start has succeeded. The node's tables and log must then exist.
	IsInitialized bool

	// MemoryBytes is divided into the store's budgets, unless Budgets is set.
	MemoryBytes int64
	Budgets     *store.Budgets
	// SnapshotBytesPerSecond replaces that budget, unless it is zero.
	SnapshotBytesPerSecond int64
	// History and ErasureDeadline are described in store.Options.
	History, ErasureDeadline time.Duration
	// RetentionPeriod is described in purge.Options.
	RetentionPeriod time.Duration
	Tuning          directory.Tuning
	BackupTuning    backup.Tuning

	Loop      env.Loop
	Executor  env.Executor
	FS        env.FS
	Clock     *hlc.Clock
	Transport transport.Transport
	Witness   raftlog.Witness
	Random    *rand.Rand
	Logger    *slog.Logger
	// These are described in liveness.Options.
	GetCPUTime, GetBusyTime            func() time.Duration
	GetStolenShare, GetReadUtilization func() float64
	// These are described in admission.Options.
	MaxQueuedBytes, MaxAdmissionLimit int64
	LacksCores                        func() bool
	// OnFailure runs on the loop after an error that the node must not survive, such as a failed fsync.
	OnFailure func(error)
}

// Node is a running node. Its parts belong to Loop.
type Node struct {
	Loop  env.Loop
	Store *store.Store
	// Admission precedes Serve.
	Admission   *admission.Controller
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Purges      *purge.Service
	Access      *access.Gate
	Backups     *backup.Service
	Undos       *undo.Service
	RateLimits  *ratelimit.Enforcer
	Feeds       *feed.Service
	HotSpans    *hotspan.Service
	Liveness    *liveness.Monitor
	Endpoint    *rpc.Endpoint
	// Routes has the data shards, and SystemRoutes the system shards.
	Routes, SystemRoutes *routing.Cache
	clusterID            identity.ClusterID
	recovery             recovery.NodeState
	// serveAdmittedFunc is bound once, to avoid an allocation for each request.
	serveAdmittedFunc func(*pb.Request, store.Responder)
}

// Start recovers the node from its data directory. It blocks, and is called before the loop runs.
func Start(config Config) (*Node, error) {
	if config.History <= 0 || config.ErasureDeadline <= config.History {
		return nil, fmt.Errorf("history %s must be positive and shorter than the erasure deadline %s", config.History, config.ErasureDeadline)
	}
	if err := directory.CheckPinnedVersion(config.FS, config.DataDirectory, config.Tuning.GetMaxVersion()); err != nil {
		return nil, err
	}
	nodeID := config.Identity.NodeID
	config.Recovery.Owner = cmp.Or(config.Recovery.Owner, identity.Owner{ClusterID: config.Identity.ClusterID, NodeID: nodeID})
	node := &Node{Loop: config.Loop, recovery: config.Recovery, Routes: routing.NewCache(), SystemRoutes: routing.NewCache()}
	node.clusterID = config.Identity.ClusterID
	var getReadUtilization func() float64
	if config.GetReadUtilization != nil {
		getReadUtilization = func() float64 { return max(config.GetReadUtilization(), node.Store.GetFetchUtilization()) }
	}
	node.Liveness = liveness.New(liveness.Options{
		NodeID: nodeID, Loop: config.Loop, Transport: config.Transport, Clock: config.Clock, Logger: config.Logger,
		GetSyncDelay: func() time.Duration { return node.Store.Disk.GetSyncDelay() },
		GetCPUTime:   config.GetCPUTime, GetBusyTime: config.GetBusyTime, GetStolenShare: config.GetStolenShare,
		GetReadUtilization: getReadUtilization,
		HasReplicas:        func() bool { return node.Store.HasReplicas() },
		GetMachine:         func(id identity.NodeID) string { return node.Directory.GetMachine(id) },

		ReplicationFactor: config.Identity.ReplicationFactor,
	})
	node.Endpoint = rpc.NewEndpoint(rpc.Options{NodeID: nodeID, Loop: config.Loop, Transport: config.Transport, Liveness: node.Liveness})

	err := node.openStore(config)
	if err != nil {
		return nil, err
	}
	if err := node.Store.Repair.CheckVoterCounts(config.Identity.ReplicationFactor); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	node.Liveness.SetOutageCallback(node.Store.TransferAroundCutLinks)
	node.Admission = admission.New(admission.Options{
		Loop: config.Loop, MaxQueuedBytes: cmp.Or(config.MaxQueuedBytes, defaultMaxQueuedBytes), MaxLimit: config.MaxAdmissionLimit,
		GetBusyTime: config.GetBusyTime, LacksCores: config.LacksCores, CountWaitingScans: node.Store.CountWaitingScans,
		// A request waits for the round in progress, and then for its own.
		EstimateBaseDelay: func() time.Duration { return 2 * (node.Liveness.GetLinkDelay() + node.Store.EstimateSyncDuration()) },
	})
	node.Coordinator = coordinator.New(coordinator.Options{
		Admission: node.Admission,
		NodeID:    nodeID, Loop: config.Loop, Clock: config.Clock, Random: config.Random, Logger: config.Logger, Store: node.Store,
		Endpoint: node.Endpoint, Liveness: node.Liveness, Routes: node.Routes, SystemRoutes: node.SystemRoutes,
		LostSpans: config.Recovery.History.GetLastPlan().ListLostSpans(),
		IsInZone: func(peer identity.NodeID) bool {
			return config.Zone != "" && node.Directory.GetNode(peer).GetZone() == config.Zone
		},
		CheckPeer:         func(peer identity.NodeID) *pb.Error { return node.Directory.CheckPeerRelease(peer) },
		GetClusterVersion: func() uint32 { return node.Directory.GetClusterVersion() }, SweepPartSize: config.Tuning.SweepPartSize,
	})
	node.Directory, err = directory.Open(directory.Options{
		ClusterID: config.Identity.ClusterID, NodeID: nodeID, Address: config.Address, Zone: config.Zone,
		Founding: config.Founding, Seed: config.Seed, Recoveries: config.Recovery.History, Tuning: config.Tuning, DataDirectory: config.DataDirectory,
		Loop: config.Loop, Executor: config.Executor, FS: node.Store.Disk.WrapFS(config.FS), Clock: config.Clock, Transport: config.Transport,
		Endpoint: node.Endpoint, Liveness: node.Liveness, Store: node.Store, Routes: node.Routes, SystemRoutes: node.SystemRoutes,
		Router: node.Coordinator.GetRouter(), Random: config.Random, Logger: config.Logger, OnFailure: config.OnFailure,
		Retention: &directorypb.RetentionFlags{
			HistoryNanoseconds: int64(config.History), ErasureDeadlineNanoseconds: int64(config.ErasureDeadline),
		},
	})
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	node.Access = access.New(access.Options{
		NodeID: nodeID, Loop: config.Loop, Store: node.Store, Coordinator: node.Coordinator, Directory: node.Directory, Logger: config.Logger,
	})
	node.Coordinator.SetAuthorizer(node.Access)
	node.RateLimits = ratelimit.New(ratelimit.Options{
		Loop: config.Loop, Directory: node.Directory, Endpoint: node.Endpoint, Routes: node.Routes, Logger: config.Logger,
	})
	node.serveAdmittedFunc = node.serveAdmitted
	node.Feeds = feed.New(feed.Options{
		ClusterID: config.Identity.ClusterID, MaxBufferedBytes: int(node.makeStoreOptions(config).Budgets.FeedBytes),
		Loop: config.Loop, Executor: config.Executor, Clock: config.Clock, Endpoint: node.Endpoint, Store: node.Store,
		Coordinator: node.Coordinator, Directory: node.Directory, Access: node.Access, Routes: node.Routes, Random: config.Random,
		Liveness: node.Liveness,
	})
	node.HotSpans = hotspan.NewService(hotspan.Options{
		Loop: config.Loop, Executor: config.Executor, Endpoint: node.Endpoint, Random: config.Random, ListNodes: node.Directory.ListReplicaNodes,
		SetObserver: func(observe func([]byte, *pb.Request)) { node.Store.OnRequest = observe },
	})
	node.Purges = purge.New(purge.Options{
		NodeID: nodeID, History: config.History, ErasureDeadline: config.ErasureDeadline, RetentionPeriod: config.RetentionPeriod,
		StoreRecoveries: config.StoreRecoveries,
		Loop:            config.Loop, Executor: config.Executor, Clock: config.Clock, Endpoint: node.Endpoint, Store: node.Store,
		Coordinator: node.Coordinator, Directory: node.Directory, Routes: node.Routes, Random: config.Random, Logger: config.Logger,
	})
	node.Directory.Merges.FindPurges = node.Purges.Receipts.FindGapPurges
	node.Coordinator.SetShardLoader(load.New(load.Options{
		HasPredecessor: len(config.Recovery.History) > 0,
		NodeID:         nodeID, Replicas: loadReplicas{node.Store, node.Store.Inspector},
		Receipts: node.Purges.Receipts, WaitForReceipts: node.Coordinator.WaitForReceipts,
		Authorize: node.Access.CheckLoadProposal,
	}).LoadIntoShard)
	node.startBackups(config)
	node.Undos = undo.New(undo.Options{
		ClusterID: config.Identity.ClusterID, Loop: config.Loop, Clock: config.Clock, Endpoint: node.Endpoint, Routes: node.Routes,
		Coordinator: node.Coordinator, Directory: node.Directory, Purges: node.Purges, Backups: node.Backups, Access: node.Access,
		Logger: config.Logger, Serve: node.Serve,
	})
	return node, nil
}

func (node *Node) startBackups(config Config) {
	node.Backups = backup.New(backup.Options{
		ClusterID: config.Identity.ClusterID, Tuning: config.BackupTuning,
		Loop: config.Loop, Executor: config.Executor, Clock: config.Clock, Endpoint: node.Endpoint, Store: node.Store, Routes: node.Routes,
		Coordinator: node.Coordinator, Directory: node.Directory, Purges: node.Purges, Access: node.Access,
		Liveness: node.Liveness, SystemRoutes: node.SystemRoutes, Random: config.Random, Logger: config.Logger,
	})
	node.Purges.SetBackups(node.Backups)
	node.Store.Erasure.MayLackHolds = func() bool { return node.Directory.IsRecoveryUnfinished() || node.Backups.IsSettingsMergePending() }
	node.Purges.Holds.CheckTimestamp = node.Store.Timestamps.CheckTimestamp
}

func (node *Node) makeStoreOptions(config Config) store.Options {
	options := store.Options{
		ClusterID: config.Recovery.Owner.ClusterID, Plan: config.Recovery.History.GetLastPlan(), IsInitialized: config.IsInitialized,
		NodeID: config.Identity.NodeID, DataDirectory: config.DataDirectory, Budgets: store.DivideMemory(config.MemoryBytes),
		History: config.History, ErasureDeadline: config.ErasureDeadline, MinClusterVersion: config.Tuning.GetMinVersion(),
		Loop: config.Loop, Executor: config.Executor, FS: config.FS, Clock: config.Clock, Transport: config.Transport,
		Endpoint: node.Endpoint, Liveness: node.Liveness, Witness: config.Witness, Random: config.Random, Logger: config.Logger,
		Routes: node.Routes, SystemRoutes: node.SystemRoutes, OnFailure: config.OnFailure,
		HasPeers: func() (bool, error) {
			return directory.HasPeers(config.FS, config.DataDirectory, config.Identity.NodeID, config.Seed)
		},
	}
	if config.Budgets != nil {
		options.Budgets = *config.Budgets
	}
	options.Budgets.SnapshotBytesPerSecond = cmp.Or(config.SnapshotBytesPerSecond, options.Budgets.SnapshotBytesPerSecond)
	if config.Founding != nil {
		options.InitialShards, options.InitialClusterVersion = config.Founding.GetDescriptors(), config.Founding.GetClusterVersion()
	}
	return options
}

// Serve answers a validated request. Only the loop may call it; respond runs on any goroutine.
func (node *Node) Serve(request *pb.Request, respond store.Responder) {
	node.RateLimits.AdmitRequest(request, respond, node.serveAdmittedFunc)
}

// serveAdmitted follows the rate limits.
func (node *Node) serveAdmitted(request *pb.Request, respond store.Responder) {
	if request.Write.IsPurge() {
		node.Purges.ServePurge(request, respond, node.serveRequest)
	} else {
		node.serveRequest(request, respond)
	}
}

func (node *Node) serveRequest(request *pb.Request, respond store.Responder) {
	switch sessionClusterID := identity.ClusterID(request.GetSession().GetClusterId()); {
	case sessionClusterID != 0 && sessionClusterID != node.clusterID:
		respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"session.cluster_id is %d, but this is cluster %d, which may lack what the session has received", sessionClusterID, node.clusterID)})
	case request.GetRoute != nil:
		respond(&pb.Response{GetRoute: node.Coordinator.AnswerProbe(request.GetRoute.Key, false)})
	case request.Direct:
		node.Access.ServeDirect(request, respond)
	default:
		node.Coordinator.ServeClient(request, respond)
	}
}

// Close releases the node's files. The loop and the executor must have stopped.
func (node *Node) Close() error {
	if node.Backups != nil {
		node.Undos.Close()
		node.Backups.Close()
	}
	return node.Store.Close()
}

// loadReplicas implements load.Replicas.
type loadReplicas struct {
	*store.Store
	*inspection.Inspector
}
