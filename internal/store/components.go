package store

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/scheduler"
	"github.com/wilvane/tidemark/internal/store/skippedsplit"
	"github.com/wilvane/tidemark/internal/store/snapshot"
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
		disk:       &diskspace.Tracker{Policy: diskspace.Policy{WriteBufferBytes: budgets.WriteBufferBytes}},
		erasure:    &scheduler.ErasureSchedule{NodeID: options.NodeID, History: options.History, ErasureDeadline: options.ErasureDeadline},
	}
	store.Repair = &repair.Manager{Options: repair.Options{
		NodeID: options.NodeID, DataDirectory: options.DataDirectory, FS: options.FS, Loop: options.Loop, Executor: options.Executor,
		Clock: options.Clock, Endpoint: options.Endpoint, Liveness: options.Liveness, Logger: options.Logger,
		Routes: options.Routes, DirectoryRoutes: options.DirectoryRoutes, HasPeers: options.HasPeers, OnFailure: store.fail,
		Replicas: replicaSet{store}, Disk: store.disk, GetHistory: store.erasure.GetHistory,
		OnStartLoss: func() { store.stats.CorruptReplicas++ },
	}}
	store.sender = snapshot.NewSender(snapshot.SenderOptions{
		BytesPerSecond: budgets.SnapshotBytesPerSecond, TransferCount: budgets.SnapshotCount,
		Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Liveness: options.Liveness,
		Random: options.Random, Logger: options.Logger, HasShard: store.HasShardFiles, OnReadError: store.handleReadError,
		PermitsSnapshot: func(id identity.ShardID) bool { return store.Repair.Adoption.PermitsSnapshot(id) },
	})
	store.scrubber = &scheduler.Scrubber{ScrubOptions: scheduler.ScrubOptions{
		NodeID: options.NodeID, Period: budgets.ScrubPeriod, Replicas: replicaSet{store},
		Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Logger: options.Logger,
	}}
	store.scheduler = &scheduler.Scheduler{Options: scheduler.Options{
		Budgets: scheduler.Budgets{
			WriteBufferBytes: budgets.WriteBufferBytes, BlockCacheBytes: budgets.BlockCacheBytes, TombstoneBytes: budgets.TombstoneBytes,
			LogBytes: budgets.LogBytes, CompactionCount: budgets.CompactionCount, CrossShardOperationCount: budgets.CrossShardOperationCount,
		},
		Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Logger: options.Logger,
		Replicas: replicaSet{store}, Snapshots: store.sender, Disk: store.disk, Erasure: store.erasure, Scrubber: store.scrubber,
	}}
	return store
}

// attachStorage gives the components the engine, the log and the host, before any replica is opened.
func (store *Store) attachStorage() {
	options := &store.options
	store.scheduler.AttachStorage(store.engine, store.log, store.host)
	store.skippedSplits = skippedsplit.NewRegistry(options.NodeID, store.log)
	store.Timestamps = &timestamplimit.Limiter{Options: timestamplimit.Options{
		NodeID: options.NodeID, Loop: options.Loop, Clock: options.Clock, Endpoint: options.Endpoint, Host: store.host,
		Routes: options.Routes, DirectoryRoutes: options.DirectoryRoutes,
		AppendReplicas: store.AppendReplicas, MakeVoterReport: store.makeVoterReport,
	}}
	store.Verifier = &verification.Verifier{Options: verification.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Endpoint: options.Endpoint, Liveness: options.Liveness,
		Routes: options.Routes, DirectoryRoutes: options.DirectoryRoutes, Replicas: store, OnReadError: store.scrubber.ReportStorageError,
	}}
	store.receiver = snapshot.NewReceiver(snapshot.ReceiverOptions{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Transport: options.Transport, Liveness: options.Liveness,
		Engine: store.engine, Installer: snapshotInstaller{store}, OnTransferStarted: store.sampleErasedThrough, OnFailure: store.fail,
	})
}
