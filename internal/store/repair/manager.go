// Package repair records a node's loss of data, keeps the files that may hold a last copy until peers have replaced them,
// and checks adopted files.
//
// Everything here belongs to the node's event loop, or runs before it.
package repair

import (
	"iter"
	"log/slog"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/diskspace"
)

// Shard is a copy of the store's record of one shard.
type Shard struct {
	ID        identity.ShardID
	ReplicaID identity.ReplicaID
	Span      keyspan.Span
	// Replica is nil unless it is running.
	Replica *replica.Replica
	// Corruption is why the shard waits for a snapshot. StoppedDescriptor and KeptLog may be nil even then.
	Corruption        error
	StoppedDescriptor *pb.ShardDescriptor
	KeptLog           *KeptLog
}

// ReplicaSet is the manager's view of the node's replicas.
type ReplicaSet interface {
	// ListShards yields every shard, in a repeatable order.
	ListShards() iter.Seq[*Shard]
	// FindShard and FindRunningReplica return nil if the node has none.
	FindShard(identity.ShardID) *Shard
	FindRunningReplica(identity.ShardID) *replica.Replica
	// IsRemoved reports whether a replica of this node is known to have left its shard.
	IsRemoved(identity.ShardID, identity.ReplicaID) bool
	// ReserveCorruptShard makes a shard of the manifest wait for a snapshot.
	ReserveCorruptShard(found lsm.Recovered, cause error)
	SetKeptLog(identity.ShardID, *KeptLog)
}

// Options configures a Manager. The fields without a comment are those of store.Options.
type Options struct {
	NodeID        identity.NodeID
	DataDirectory string
	FS            env.FS
	Loop          env.Loop
	Executor      env.Executor
	Clock         *hlc.Clock
	Endpoint      *rpc.Endpoint
	Liveness      *liveness.Monitor
	Logger        *slog.Logger

	Routes, SystemRoutes *routing.Cache
	HasPeers             func() (bool, error)
	OnFailure            func(error)

	// Replicas, Disk and GetHistory give the current state of the store.
	Replicas   ReplicaSet
	Disk       *diskspace.Allocator
	GetHistory func() time.Duration
	// OnStartLoss runs for each loss that a start finds.
	OnStartLoss func()
}

// Manager holds what a node knows about its lost and its unverified data.
type Manager struct {
	Options
	Loss LossRecord
	// Adoption is nil unless the replicas wait for a comparison with their peers.
	Adoption *AdoptionCheck

	engine *lsm.Engine
	log    *raftlog.Log
	// orphanLogKeys name the logs that the start kept although the manifest lacked their shards.
	orphanLogKeys       []raftlog.GroupKey
	isRemovingKeptFiles bool
}

// RemoveReplacedFiles removes the kept logs and files that can hold no last copy any more. Call it periodically.
func (manager *Manager) RemoveReplacedFiles() {
	manager.removeOrphanLogs()
	manager.recordReopenedShards()
	if manager.HasKeptFiles() && (manager.hasEveryReplica() || manager.Disk.IsFull() && manager.isEveryReplicaAdmitted()) {
		manager.removeKeptFiles()
	}
}

// AwaitsRejoin reports whether the shard has lost data, and no leader has admitted its replica since.
func (manager *Manager) AwaitsRejoin(id identity.ShardID) bool {
	return manager.Loss.IsAffected(id) && !manager.isAdmitted(id)
}

// ProvesRemoval reports whether descriptor, which may be nil, is from after the replica left its shard.
func ProvesRemoval(descriptor *pb.ShardDescriptor, id identity.ReplicaID) bool {
	return id.GetSequence() < descriptor.GetNextReplicaSequence() && descriptor.FindReplica(id.GetNode()).GetReplicaID() != id
}
