// Package store owns the replicas of one node, with their log, files and shared budgets.
//
// Everything here belongs to the node's event loop unless its comment says otherwise.
package store

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/inspection"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/scheduler"
	"github.com/wilvane/tidemark/internal/store/skippedsplit"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/store/staging"
	"github.com/wilvane/tidemark/internal/store/timestamplimit"
	"github.com/wilvane/tidemark/internal/store/verification"
	"github.com/wilvane/tidemark/internal/store/volume"
	"github.com/wilvane/tidemark/internal/transport"
)

// Responder receives the one response to a request.
type Responder = replica.Responder

// Options configures a Store.
type Options struct {
	// ClusterID is the cluster in which the data directory was created. Plan is that of the last recovery since or before, or nil.
	ClusterID     identity.ClusterID
	Plan          *recovery.Plan
	NodeID        identity.NodeID
	DataDirectory string
	// IsInitialized is set once an Open has succeeded. A missing manifest or log is then a loss.
	IsInitialized bool
	// InitialShards are created if the data directory has never held a replica.
	InitialShards []*pb.ShardDescriptor
	// InitialClusterVersion is the cluster version of InitialShards.
	InitialClusterVersion uint32
	// MinClusterVersion is logged by each older shard before it serves.
	MinClusterVersion uint32
	Budgets           Budgets
	// History is how long overwritten and deleted versions stay readable.
	History time.Duration
	// ErasureDeadline is how long they may stay on disk. It exceeds History.
	ErasureDeadline time.Duration

	Loop      env.Loop
	Executor  env.Executor
	FS        env.FS
	Clock     *hlc.Clock
	Transport transport.Transport
	Endpoint  *rpc.Endpoint
	Liveness  *liveness.Monitor
	Witness   raftlog.Witness
	Random    *rand.Rand
	Logger    *slog.Logger
	// Routes holds the data shards, and SystemRoutes the system shards. The store only reads them.
	Routes, SystemRoutes *routing.Cache
	// OnFailure reports an error after which the node must stop, such as a failed fsync.
	OnFailure func(error)
	// HasPeers reports whether other nodes hold every shard of this one. Otherwise Open discards no data by itself.
	HasPeers func() (bool, error)
}

func (options *Options) getLayout() volume.Layout {
	return volume.Layout{
		FS: options.FS, DataDirectory: options.DataDirectory, ClusterID: options.ClusterID, NodeID: options.NodeID,
		Plan: options.Plan, IsInitialized: options.IsInitialized,
	}
}

// Store is the set of replicas on one node.
type Store struct {
	// OnRequest, unless it is nil, gets each request for a data shard with its routing key.
	OnRequest func(key []byte, request *pb.Request)
	// OnStaleRoute, unless it is nil, gets a refused key whose cached route leads nowhere else.
	OnStaleRoute func(key []byte)
	// Other packages use these components directly.
	Repair     *repair.Manager
	Timestamps *timestamplimit.Limiter
	Verifier   *verification.Verifier
	Voters     *timestamplimit.VoterReporter
	Inspector  *inspection.Inspector
	Scheduler  *scheduler.Scheduler
	Erasure    *scheduler.ErasureSchedule
	Watermarks *scheduler.WatermarkSampler
	Scrubber   *scheduler.Scrubber
	Disk       *scheduler.DiskMonitor
	Snapshots  *snapshot.Receiver
	Staging    *staging.Service

	options   Options
	volumes   *volume.FS
	log       *raftlog.Log
	engine    *lsm.Engine
	host      *replica.Host
	pageCache *shard.PageCache
	stats     Stats

	shardsByID               map[identity.ShardID]*localShard
	systemShards, dataShards shardList
	dataSearch               shardSearch

	// checkNewReplica and getRecordedDescriptor may be nil.
	checkNewReplica       func(NewReplica) error
	getRecordedDescriptor func(identity.ShardID) *pb.ShardDescriptor
	queryMergeCheckpoint  MergeCheckpointQuery

	observers     []Observer
	skippedSplits *skippedsplit.Registry
	hasFailed     bool

	sender *snapshot.Sender
	// lastInstalledID is the shard of the last installed snapshot.
	lastInstalledID identity.ShardID

	nextSweepTime time.Duration
}

// Open recovers the node's replicas. It blocks, and runs before the loop does.
func Open(options Options) (*Store, error) {
	if err := options.getLayout().CheckClusterMarkers(); err != nil {
		return nil, err
	}
	store, err := openFiles(options)
	if err != nil {
		return nil, err
	}
	space, err := store.Disk.MeasureVolumes()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("measure disk space: %w", err), store.Close())
	}
	options.Transport.Register(transport.ChannelReplica, store.handleMessage)
	options.Transport.RegisterPrefetcher(transport.ChannelReplica, store.prefetchMessages)
	store.Snapshots.RegisterHandler(options.Endpoint)
	store.sender.RegisterHandler(options.Endpoint)
	store.Staging.RegisterHandler()
	store.Verifier.RegisterHandlers()
	store.Timestamps.RegisterHandler()
	options.Liveness.Subscribe(store.handlePeerEvent)
	options.Loop.Post(func() {
		store.startRecoveredReplicas()
		store.Staging.StartSweep()
		store.Disk.RecordDiskUsage(space) // Until maintenance has measured a full disk, the replicas would catch up as if it had space.
	})
	return store, nil
}

// openFiles opens the tables, the log and the replicas, and starts nothing.
func openFiles(options Options) (*Store, error) {
	store := newStore(options)
	ownership, unmarkedPaths, hasData, err := options.getLayout().CheckStorageDirectories()
	if err != nil {
		return nil, err
	}
	successorPaths, err := options.getLayout().RequireSuccessor(&ownership)
	if err != nil {
		return nil, err
	}
	recovered, err := store.openEngine(ownership)
	if err != nil {
		return nil, err
	}
	store.log, err = store.Repair.OpenLog(raftlog.Options{
		FS: store.Disk.WrapFS(store.volumes), Directory: filepath.Join(options.DataDirectory, volume.LogDirectoryName), Loop: options.Loop,
		Executor:     options.Executor,
		SegmentBytes: options.Budgets.SegmentBytes, CacheBytes: options.Budgets.EntryCacheBytes,
		// The write buffers are empty until these entries are applied. Each worker holds a segment, an eighth of that budget.
		ReplayBytes: options.Budgets.WriteBufferBytes, ScanWorkerCount: min(env.GetCoreCount(options.Executor), 4),
		Witness: options.Witness, Random: options.Random, OnFailure: store.fail,
		Ownership: ownership, MustExist: options.IsInitialized || len(recovered) > 0,
	}, recovered)
	if err != nil {
		return nil, errors.Join(err, store.engine.Close())
	}
	if err := store.Repair.OpenAdoptionCheck(options.IsInitialized && hasData && !ownership.IsRequired, recovered); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	// The manifest and the log now durably name their owner.
	if err := volume.WriteMarkerFiles(store.Disk.WrapFS(options.FS), append(unmarkedPaths, successorPaths...)); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.volumes.RequireOwnerFiles()
	store.pageCache = shard.NewPageCache(options.Budgets.PageCacheBytes)
	store.host = replica.NewHost(replica.HostOptions{
		Node: options.NodeID, Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Log: store.log,
		Transport: options.Transport, Liveness: options.Liveness, Random: options.Random, Logger: options.Logger, Listener: listener{store},
		MaxReadResultBytes: options.Budgets.ReadResultBytes, Plan: options.Plan,
		MaxProposalBytes: int(options.Budgets.ProposalBytes), MaxLogBytes: 2 * options.Budgets.LogBytes,
		MinClusterVersion: options.MinClusterVersion,
	})
	store.attachStorage()
	if err := store.recoverReplicas(recovered); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if err := store.Repair.FinishOpen(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// Close releases the store's files. The loop and the executor must have stopped.
func (store *Store) Close() error {
	return errors.Join(store.log.Close(), store.engine.Close())
}

// recoverReplicas opens the replicas of the manifest, or creates the initial ones.
func (store *Store) recoverReplicas(recovered []lsm.Recovered) error {
	var machines []*shard.Machine
	for _, found := range recovered {
		if found.Err != nil {
			store.reserveCorruptShard(found, found.Err)
			continue
		}
		machine, err := shard.Open(found.Tree, found.Metadata)
		if err != nil {
			return fmt.Errorf("open shard %d: %w", found.ShardID, err)
		}
		machines = append(machines, machine)
	}
	machines, unusable, err := store.Repair.SelectUsableMachines(recovered, machines)
	if err != nil {
		return err
	}
	if err := store.engine.RemoveObsoleteFiles(); err != nil {
		return err
	}
	// Creating the initial shards again is safe: they start unverified, like an old copy of the disk.
	if len(recovered) == 0 && len(store.options.InitialShards) > 0 {
		machines, err = shard.Create(store.engine, store.options.NodeID, store.options.InitialShards, store.options.InitialClusterVersion)
		if err != nil {
			return err
		}
	}
	if err := store.Repair.ReserveUnloggedChildren(machines); err != nil {
		return err
	}
	for _, machine := range machines {
		if _, err := store.openReplica(machine); err != nil {
			return err
		}
	}
	var specs []lsm.TreeSpec
	for local := range store.listShards() {
		specs = append(specs, local.getTreeSpec())
	}
	if err := store.skippedSplits.LoadSplits(specs); err != nil {
		return err
	}
	store.log.FinishRecovery()
	return store.Repair.RecordStartLosses(unusable)
}

// reserveCorruptShard makes a shard of the manifest wait for a snapshot.
func (store *Store) reserveCorruptShard(found lsm.Recovered, cause error) {
	store.options.Logger.Error("replica is corrupt, and waits for a copy from its peers", "shard", found.ShardID, "error", cause)
	store.stats.CorruptReplicas++
	local := store.reserveShard(found.ShardID, found.ReplicaID, found.Span)
	local.state, local.corruption.cause = shardCorrupt, cause
	if checkpoint, err := shard.ReadCheckpointState(found.Metadata); err == nil {
		local.corruption.descriptor, local.span = checkpoint.Descriptor, checkpoint.Descriptor.GetKeySpan()
	}
}

func (store *Store) startRecoveredReplicas() {
	store.host.RaiseFloor(hlc.Timestamp(store.options.Plan.GetStartTimestamp()))
	for local := range store.listReplicas() {
		store.startReplica(local, local.replica.OpenRejoin(!store.Repair.Loss.IsComplete(local.id)), 0)
		if store.options.Plan.IsDiscarded(local.id, local.span.Start) {
			store.removeShard(local)
		}
	}
	store.Repair.Adoption.PollShards()
	store.runMaintenance()
}

// listShards yields every reserved shard, in a repeatable order. The loop body may add and remove shards.
func (store *Store) listShards() iter.Seq[*localShard] {
	return func(yield func(*localShard) bool) {
		for _, local := range store.systemShards {
			if !yield(local) {
				return
			}
		}
		for _, local := range store.dataShards {
			if !yield(local) {
				return
			}
		}
	}
}

// listReplicas yields the shards whose replica is running.
func (store *Store) listReplicas() iter.Seq[*localShard] {
	return func(yield func(*localShard) bool) {
		for local := range store.listShards() {
			if local.isRunning() && !yield(local) {
				return
			}
		}
	}
}

// reserveShard returns the record of shard id, with the given replica ID and span. A shard's start key never changes.
func (store *Store) reserveShard(id identity.ShardID, replicaID identity.ReplicaID, span keyspan.Span) *localShard {
	local := store.shardsByID[id]
	if local == nil {
		local = &localShard{id: id}
		store.shardsByID[id] = local
		store.Repair.Loss.InheritCompleteness(id, span)
		shards := store.getShardList(id.IsSystem())
		*shards = slices.Insert(slices.Clip(*shards), shards.countStartingThrough(span.Start), local)
	}
	local.replicaID, local.span = replicaID, span
	return local
}

func (store *Store) releaseShard(local *localShard) {
	if local.corruption.keptLog != nil {
		local.corruption.keptLog.Remove()
	}
	delete(store.shardsByID, local.id)
	store.sender.RemoveShard(local.id)
	store.Repair.Loss.RemoveShard(local.id)
	store.unlistShard(local)
}

func (store *Store) openEngine(ownership identity.Ownership) (recovered []lsm.Recovered, err error) {
	options := store.options
	engineOptions := lsm.Options{
		InspectMetadata: shard.InspectMetadata, Ownership: ownership, MustExist: options.IsInitialized, DefersRemoval: true,
		FS: store.Disk.WrapFS(store.volumes), CheckTableWrite: store.Disk.CheckTableWrite,
		Directory: filepath.Join(options.DataDirectory, volume.TableDirectoryName), Random: options.Random,
		VisibilityBytes: options.Budgets.VisibilityBytes, PageWorkLimit: options.Budgets.PageWorkLimit,
		SubmitTask:      func(task func()) { options.Executor.Submit(env.TaskBackground, task) },
		MinRevisedBytes: options.Budgets.MinRevisedBytes, MaxTableBytes: options.Budgets.MaxTableBytes,
		MaxOpenFiles:    options.Budgets.OpenTableCount,
		BlockCacheBytes: options.Budgets.BlockCacheBytes, Logger: options.Logger,
		PaceFlush: store.Scheduler.PaceFlush, PaceCompaction: store.Scheduler.PaceCompaction,
	}
	store.engine, recovered, err = store.Repair.OpenEngine(engineOptions)
	return recovered, err
}
