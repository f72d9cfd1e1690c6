package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/inspection"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/scheduler"
	"github.com/wilvane/tidemark/internal/store/skippedsplit"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/store/staging"
	"github.com/wilvane/tidemark/internal/store/timestamplimit"
	"github.com/wilvane/tidemark/internal/store/verification"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// newStore creates the components that need no open file.
func newStore(options Options) *Store {
	budgets := options.Budgets
	store := &Store{
		options:    options,
		shardsByID: make(map[identity.ShardID]*localShard),
		volumes:    volume.NewFS(options.getLayout()),
		Erasure:    &scheduler.ErasureSchedule{NodeID: options.NodeID, History: options.History, ErasureDeadline: options.ErasureDeadline},
	}
	disk := diskspace.NewAllocator(diskspace.Policy{WriteBufferBytes: budgets.WriteBufferBytes}, store.volumes, options.DataDirectory,
		func() int64 {
			if store.engine == nil {
				return 0
			}
			return store.engine.GetBufferBytes()
		})
	store.Repair = &repair.Manager{Options: repair.Options{
		NodeID: options.NodeID, DataDirectory: options.DataDirectory, FS: disk.WrapFS(options.FS), Loop: options.Loop, Executor: options.Executor,
		Clock: options.Clock, Endpoint: options.Endpoint, Liveness: options.Liveness, Logger: options.Logger,
		Routes: options.Routes, SystemRoutes: options.SystemRoutes, HasPeers: options.HasPeers, OnFailure: store.fail,
		Replicas: replicaSet{store}, Disk: disk, GetHistory: store.Erasure.GetHistory,
		OnStartLoss: func() { store.stats.CorruptReplicas++ },
	}}
	store.sender = snapshot.NewSender(snapshot.SenderOptions{
		BytesPerSecond: budgets.SnapshotBytesPerSecond, TransferCount: budgets.SnapshotCount,
		Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Liveness: options.Liveness,
		Random: options.Random, Logger: options.Logger, HasShard: store.HasShardFiles, OnReadError: store.handleReadError,
		FindReplica:     replicaSet{store}.FindRunningReplica,
		PermitsSnapshot: func(id identity.ShardID) bool { return store.Repair.Adoption.PermitsSnapshot(id) },
	})
	store.Scrubber = &scheduler.Scrubber{ScrubOptions: scheduler.ScrubOptions{
		NodeID: options.NodeID, Period: budgets.ScrubPeriod, Replicas: replicaSet{store},
		Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Logger: options.Logger,
	}}
	store.Scheduler = &scheduler.Scheduler{Options: scheduler.Options{
		Budgets: budgets.Budgets,
		Loop:    options.Loop, Executor: options.Executor, Clock: options.Clock, Logger: options.Logger,
		Replicas: replicaSet{store}, Snapshots: store.sender, Disk: disk, Erasure: store.Erasure, Scrubber: store.Scrubber,
		LostSpans: options.Plan.ListLostSpans(),
	}}
	store.Disk = scheduler.NewDiskMonitor(store.Scheduler, store.volumes, store.fail)
	store.Inspector = &inspection.Inspector{Options: inspection.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Replicas: store, OnReadError: store.Scrubber.ReportStorageError,
		CheckShard: func(id identity.ShardID) *pb.Error { return store.Repair.Adoption.CheckShard(id) },
	}}
	return store
}

// attachStorage gives the components the engine, the log and the host, before any replica is opened.
func (store *Store) attachStorage() {
	options := &store.options
	store.Scheduler.AttachStorage(store.engine, store.log, store.host)
	store.skippedSplits = skippedsplit.NewRegistry(options.NodeID, store.log)
	store.Voters = &timestamplimit.VoterReporter{
		Host: store.host, FindReplica: replicaSet{store}.FindRunningReplica, OnReport: listener{store}.OnVoterReport,
	}
	store.Timestamps = &timestamplimit.Limiter{Options: timestamplimit.Options{
		NodeID: options.NodeID, Loop: options.Loop, Clock: options.Clock, Endpoint: options.Endpoint, Host: store.host,
		Routes: options.Routes, SystemRoutes: options.SystemRoutes,
		AppendReplicas: store.AppendReplicas, Voters: store.Voters,
	}}
	store.Verifier = &verification.Verifier{Options: verification.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Liveness: options.Liveness,
		Routes: options.Routes, SystemRoutes: options.SystemRoutes, Replicas: store, OnReadError: store.Scrubber.ReportStorageError,
	}}
	store.sender.Engine = store.engine
	store.Snapshots = snapshot.NewReceiver(snapshot.ReceiverOptions{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Transport: options.Transport, Liveness: options.Liveness,
		Engine: store.engine, Installer: snapshotInstaller{store}, OnFailure: store.fail,
		OnTransferStarted: func() { store.Watermarks.RecordSample() },
	})
	store.Staging = staging.New(staging.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Liveness: options.Liveness,
		Engine: store.engine, Random: options.Random, Logger: options.Logger, OnFailure: store.fail,
		FindReplica: store.FindReplica, HasShard: store.HasShardFiles, IsDiskFull: store.Disk.IsFull,
	})
	store.Watermarks = scheduler.NewWatermarkSampler(store.Scheduler, store.Snapshots.AddWatermarks, store.sender.AddWatermarks, store.Staging.AddWatermarks)
}
