package store

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/repair"
	"github.com/wilvane/tidemark/internal/store/requestsample"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

// shardState is what the node does with a localShard.
type shardState uint8

const (
	// shardReserved has neither a replica nor files. It never outlasts one callback of the loop.
	shardReserved shardState = iota
	// shardRunning has a replica.
	shardRunning
	// shardBusy waits for tasks that close, replace or remove its files. It is final after the node has failed.
	shardBusy
	// shardCorrupt waits for a snapshot.
	shardCorrupt
)

// localShard is a span that this node has reserved for a shard.
type localShard struct {
	id        identity.ShardID
	replicaID identity.ReplicaID
	span      keyspan.Span
	state     shardState
	// mergeGeneration is the last one that observeMerge has followed.
	mergeGeneration uint64
	// isReplaced is set once the node knows that a merge has replaced the shard.
	isReplaced bool
	// replica is nil in every state but shardRunning.
	replica *replica.Replica
	// corruption is set in shardCorrupt, and stays through shardBusy until a replica is opened.
	corruption corruptionState
	// isFinishingSplit is set while finishPendingSplit waits for its timer or its proposal.
	isFinishingSplit bool

	load     requestsample.Sampler
	schedule scheduler.ShardState
}

// corruptionState is what remains of a corrupt replica.
type corruptionState struct {
	cause error
	// descriptor is the replica's last one. It is nil if its checkpoint is unreadable.
	descriptor *pb.ShardDescriptor
	// peers are the replicas that it knew of when it stopped. They are nil if a start found the corruption.
	peers []*pb.ReplicaDescriptor
	// keptLog may be nil.
	keptLog *repair.KeptLog
	// mayDiscardTables is set once a leader's snapshot for the replica has found the disk full.
	mayDiscardTables bool
	// freedSpaceDeadline is zero unless cause is errOutdatedTables.
	freedSpaceDeadline time.Duration
}

// isRunning accepts a nil shard.
func (local *localShard) isRunning() bool { return local != nil && local.state == shardRunning }

// finishBusyState leaves shardBusy for the state that the finished tasks have produced.
func (local *localShard) finishBusyState() {
	switch {
	case local.replica != nil:
		local.state = shardRunning
	case local.corruption.cause != nil:
		local.state = shardCorrupt
	default:
		local.state = shardReserved
	}
}

func (local *localShard) getTreeSpec() lsm.TreeSpec {
	return lsm.TreeSpec{ShardID: local.id, ReplicaID: local.replicaID, Span: local.span}
}
