package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/watermark"
)

// Installer applies incoming snapshots to the node's replicas.
type Installer interface {
	// CheckSnapshot returns a reply if the snapshot must not be installed.
	CheckSnapshot(*Incoming) *storepb.SnapshotReply
	// AcceptsTables reports whether the node should store the snapshot with its garbage, beside incomingBytes of other such snapshots.
	AcceptsTables(incoming *Incoming, incomingBytes int64) bool
	// InstallSnapshot follows the last chunk. It ends with Receiver.FinishTransfer or Receiver.AbortTransfer.
	InstallSnapshot(incoming *Incoming, respond func(*storepb.SnapshotReply))
	// ReclaimSpace runs when a leader's snapshot has found the disk full.
	ReclaimSpace(*Incoming)
}

// ReceiverOptions configures a Receiver.
type ReceiverOptions struct {
	NodeID    identity.NodeID
	Loop      env.Loop
	Executor  env.Executor
	Transport transport.Transport
	Liveness  *liveness.Monitor
	Engine    *lsm.Engine
	Installer Installer
	// OnTransferStarted runs before the first reply of an accepted transfer.
	OnTransferStarted func()
	// OnFailure reports an error after which the node must stop.
	OnFailure func(error)
}

// Receiver writes incoming snapshots to tables, at most one for each shard at a time.
type Receiver struct {
	ReceiverOptions
	transfers map[identity.ShardID]*Incoming
}

// NewReceiver returns a Receiver without transfers.
func NewReceiver(options ReceiverOptions) *Receiver {
	return &Receiver{ReceiverOptions: options, transfers: map[identity.ShardID]*Incoming{}}
}

// RegisterHandler makes the receiver serve the chunks that arrive at endpoint.
func (receiver *Receiver) RegisterHandler(endpoint *rpc.Endpoint) {
	snapshotMethod.Handle(endpoint, receiver.handleChunk)
}

// Incoming is a checkpoint that is being received. A snapshot holds only committed state,
// so it is accepted from any peer and in any term.
type Incoming struct {
	Spec lsm.TreeSpec
	// State is that of the summary in the first chunk.
	State *shard.State
	// IsFromLeader is cleared by the Installer if a kept log shows that SenderTerm has ended.
	IsFromLeader bool
	SenderTerm   uint64
	// EstimatedBytes is that of the last chunk. It is zero while the shard's quorum may need this replica.
	EstimatedBytes int64
	// ErasedThrough is the watermark of the sender's tables. OfferedBytes is their size, or zero unless they are sent as they are.
	ErasedThrough hlc.Timestamp
	OfferedBytes  int64

	transferID, nextSequence uint64
	sender                   identity.NodeID
	senderBoot               identity.BootID
	// metadata is what has arrived of the checkpoint's metadata.
	metadata            []byte
	unresolvedWatermark hlc.Timestamp
	writer              *lsm.SnapshotWriter
	// partialData is the data that the next chunk continues.
	partialData []byte
	// timeout is nil while a task uses the writer.
	timeout env.Timer
	// earlyChunks holds, by sequence, the handlers of chunks that arrived before their turn.
	earlyChunks map[uint64]func()
}

// InstallTree makes the complete snapshot the shard's checkpoint. It blocks on I/O.
func (incoming *Incoming) InstallTree() (tree *lsm.Tree, metadata []byte, err error) {
	tree, err = incoming.writer.Install()
	return tree, incoming.metadata, err
}

// MakeRefusal returns a reply that ends a transfer.
func MakeRefusal(format string, arguments ...any) *storepb.SnapshotReply {
	return &storepb.SnapshotReply{Refusal: fmt.Sprintf(format, arguments...)}
}

func (receiver *Receiver) handleChunk(from identity.NodeID, chunk *storepb.SnapshotChunk, respond func(*storepb.SnapshotReply)) {
	incoming := receiver.transfers[identity.ShardID(chunk.ShardId)]
	if incoming != nil && incoming.transferID == chunk.TransferId && chunk.Sequence < incoming.nextSequence {
		return // A duplicate. The original gets the reply.
	}
	if chunk.Sequence == 0 {
		var reply *storepb.SnapshotReply
		if incoming, reply = receiver.beginSnapshot(from, chunk); reply != nil {
			respond(reply)
			return
		}
	} else if incoming == nil || incoming.transferID != chunk.TransferId || chunk.Sequence > incoming.nextSequence+snapshotWindow {
		respond(MakeRefusal("transfer %d is not in progress", chunk.TransferId))
		return
	} else if incoming.timeout == nil || chunk.Sequence > incoming.nextSequence {
		incoming.earlyChunks[chunk.Sequence] = func() { receiver.handleChunk(from, chunk, respond) }
		return
	} else {
		incoming.timeout.Cancel()
	}
	incoming.timeout, incoming.EstimatedBytes = nil, chunk.EstimatedBytes
	incoming.nextSequence++
	env.RunTask(receiver.Executor, receiver.Loop, env.TaskFlush, func() error {
		incoming.metadata = append(incoming.metadata, chunk.Metadata...)
		if incoming.writer.SetMetadata(incoming.metadata); len(chunk.Data) == 0 {
			return nil
		}
		compressed := chunk.Data
		if chunk.IsDataPartial || incoming.partialData != nil {
			compressed, incoming.partialData = append(incoming.partialData, chunk.Data...), nil
		}
		if chunk.IsDataPartial {
			incoming.partialData = compressed
			return nil
		}
		if chunk.IsDataRaw {
			return incoming.writer.WriteChunk(compressed)
		}
		data, err := minlz.Decode(nil, compressed)
		if err != nil {
			return err
		}
		return incoming.writer.WriteChunk(data)
	}, func(err error) {
		switch {
		case err != nil:
			if errors.Is(err, syscall.EIO) {
				receiver.OnFailure(err)
			}
			receiver.AbortTransfer(incoming)
			if errors.Is(err, syscall.ENOSPC) && incoming.IsFromLeader {
				receiver.Installer.ReclaimSpace(incoming)
			}
			respond(MakeRefusal("write the snapshot: %v", err))
		case chunk.IsLast:
			receiver.Installer.InstallSnapshot(incoming, respond)
		default:
			incoming.timeout = receiver.Loop.Schedule(ChunkTimeout, func() { receiver.AbortTransfer(incoming) })
			reply := &storepb.SnapshotReply{}
			if chunk.Sequence == 0 && incoming.OfferedBytes > 0 {
				reply.MaxTableBytes = receiver.Engine.GetSnapshotTableBytes()
			}
			respond(reply)
			if handleNext := incoming.earlyChunks[incoming.nextSequence]; handleNext != nil {
				delete(incoming.earlyChunks, incoming.nextSequence)
				handleNext()
			}
		}
	})
}

// beginSnapshot returns either a new transfer or the reply that ends it.
func (receiver *Receiver) beginSnapshot(from identity.NodeID, chunk *storepb.SnapshotChunk) (*Incoming, *storepb.SnapshotReply) {
	id := identity.ShardID(chunk.ShardId)
	if previous := receiver.transfers[id]; previous != nil {
		isAbandoned := previous.sender == from || !receiver.Liveness.IsLive(previous.sender) ||
			receiver.Transport.GetBootID(previous.sender) != previous.senderBoot
		// A peer without a leader may be behind, or have stopped since.
		isAbandoned = isAbandoned || chunk.IsFromLeader && !previous.IsFromLeader
		if previous.timeout == nil || !isAbandoned {
			return nil, MakeRefusal("a snapshot from node %d is in progress", previous.sender)
		}
		previous.timeout.Cancel()
		receiver.AbortTransfer(previous)
	}
	state, err := shard.ReadCheckpointState(chunk.Summary)
	if err != nil {
		return nil, MakeRefusal("%v", err)
	}
	member := state.Descriptor.FindReplica(receiver.NodeID)
	if member == nil || state.Descriptor.GetShardID() != id {
		return nil, MakeRefusal("the snapshot has no replica of shard %d on node %d", id, receiver.NodeID)
	}
	incoming := &Incoming{
		transferID: chunk.TransferId, sender: from, senderBoot: receiver.Transport.GetBootID(from), earlyChunks: map[uint64]func(){},
		IsFromLeader: chunk.IsFromLeader, State: state, ErasedThrough: hlc.Timestamp(chunk.ErasedThrough),
		unresolvedWatermark: hlc.Timestamp(chunk.UnresolvedWatermark),
		Spec:                lsm.TreeSpec{ShardID: id, ReplicaID: member.GetReplicaID(), Span: state.GetStoredSpan()},
		SenderTerm:          chunk.SenderTerm, OfferedBytes: chunk.OfferedBytes,
	}
	if reply := receiver.Installer.CheckSnapshot(incoming); reply != nil {
		return nil, reply
	}
	var incomingBytes int64
	for _, other := range receiver.transfers {
		incomingBytes += other.OfferedBytes
	}
	if receiver.Engine.GetSnapshotTableBytes() == 0 || !receiver.Installer.AcceptsTables(incoming, incomingBytes) {
		incoming.OfferedBytes = 0
	}
	incoming.writer = receiver.Engine.NewSnapshotWriter(incoming.Spec)
	receiver.transfers[id] = incoming
	receiver.OnTransferStarted()
	return incoming, nil
}

// AbortTransfer ends a transfer, and removes its tables.
func (receiver *Receiver) AbortTransfer(incoming *Incoming) {
	delete(receiver.transfers, incoming.Spec.ShardID)
	receiver.Executor.Submit(env.TaskFlush, incoming.writer.Abort)
}

// FinishTransfer ends a transfer after InstallTree.
func (receiver *Receiver) FinishTransfer(incoming *Incoming) {
	delete(receiver.transfers, incoming.Spec.ShardID)
}

// FindTransfer returns the snapshot that is being received for shard id, or nil.
func (receiver *Receiver) FindTransfer(id identity.ShardID) *Incoming { return receiver.transfers[id] }

// AddWatermarks adds the watermarks of the accepted snapshots to builder.
func (receiver *Receiver) AddWatermarks(builder *watermark.Builder) {
	for _, incoming := range receiver.transfers {
		builder.AddSpan(incoming.Spec.Span, incoming.ErasedThrough)
		builder.AddAllKeys(incoming.unresolvedWatermark)
	}
}

// ListTransfers returns the snapshots that the node has accepted and not installed yet, in no order.
func (receiver *Receiver) ListTransfers() []*Incoming {
	return slices.Collect(maps.Values(receiver.transfers))
}

// ChunkWrite identifies the write of one chunk of an incoming snapshot.
type ChunkWrite struct{ transferID, sequence uint64 }

// ListWrites returns the writes in progress, in no order.
func (receiver *Receiver) ListWrites() (writes []ChunkWrite) {
	for _, incoming := range receiver.transfers {
		if incoming.timeout == nil {
			writes = append(writes, ChunkWrite{incoming.transferID, incoming.nextSequence})
		}
	}
	return writes
}
