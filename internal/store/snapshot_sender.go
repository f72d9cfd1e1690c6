package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

const (
	maxRunningSnapshotCount = 8
	// snapshotChunkBytes bounds the metadata and data of a chunk, whatever the size of a row. The windows of all
	// transfers then take 4 s at the lowest rate limit, well within snapshotChunkTimeout.
	snapshotChunkBytes = 256 << 10
	// snapshotWindow is the number of unanswered chunks, with which reading, sending and writing overlap.
	snapshotWindow = 4
	// A transfer has that window only while its chunks are answered within maxPipelinedRoundTrip. Otherwise they
	// would wait behind each other on a slow link until they time out.
	maxPipelinedRoundTrip = time.Second
	snapshotChunkTimeout  = 10 * time.Second
	// snapshotResendDelay is the wait after the transport's queue had no room for a chunk.
	snapshotResendDelay = 20 * time.Millisecond
	// snapshotRetryDelay separates the attempts for one follower.
	snapshotRetryDelay = 200 * time.Millisecond
	// snapshotCatchUpTime is how long the log is kept for a follower that has installed a snapshot.
	snapshotCatchUpTime = time.Second
)

var snapshotMethod = rpc.NewMethod[storepb.SnapshotChunk, storepb.SnapshotReply](128).AsBulk()

// outgoingSnapshots are the snapshots that this node's leaders owe to their followers.
type outgoingSnapshots struct {
	transfers    []*outgoingSnapshot
	runningCount int
	// nextSendTime is when the rate limit permits another chunk.
	nextSendTime time.Duration
}

type outgoingSnapshot struct {
	leader         *replica.Replica
	follower       identity.ReplicaID
	isStarted      bool
	reader         *lsm.SnapshotReader
	appliedIndex   uint64 // That of the reader's checkpoint, or lower.
	unsentMetadata []byte
	// unsentData is the rest of the reader's last chunk, which ends the snapshot if isReaderDone is set.
	unsentData   []byte
	isReaderDone bool
	// chunk is the next one to send, without its data. It is nil after the last.
	chunk *storepb.SnapshotChunk
	// unansweredCount includes the chunk that is being read.
	unansweredCount int
	isPipelined     bool
	// While isReading is set, a task uses the reader.
	isReading, isFinished bool
}

func (store *Store) queueSnapshot(leader *replica.Replica, follower identity.ReplicaID) {
	outgoing := &store.outgoing
	if !slices.ContainsFunc(outgoing.transfers, func(other *outgoingSnapshot) bool { return other.leader == leader && other.follower == follower }) {
		outgoing.transfers = append(outgoing.transfers, &outgoingSnapshot{leader: leader, follower: follower})
		store.options.Loop.Defer(env.PhaseSubmit, store.startSnapshots)
	}
}

// isSnapshotNeeded reports whether the follower can still use the snapshot.
func (store *Store) isSnapshotNeeded(transfer *outgoingSnapshot) bool {
	node := transfer.follower.GetNode()
	isResponsible := transfer.leader.IsLeader() || !transfer.leader.HasLeader() && !transfer.leader.IsClosed() ||
		transfer.leader.IsBetweenLeaderAnd(node)
	return isResponsible && store.options.Liveness.IsLive(node) &&
		transfer.leader.GetState().Descriptor.FindReplica(node).GetReplicaID() == transfer.follower
}

// isLogNeededBySnapshot reports whether a follower is about to need the entries after a snapshot.
// Without them it would need another one, possibly for ever.
func (store *Store) isLogNeededBySnapshot(leader *replica.Replica) bool {
	return store.options.Loop.GetMonotonicTime() < store.shardsByID[leader.GetShardID()].catchUpDeadline ||
		slices.ContainsFunc(store.outgoing.transfers, func(transfer *outgoingSnapshot) bool { return transfer.leader == leader && transfer.reader != nil })
}

// getLowestSnapshotIndex returns an index that leader's checkpoint covers, and after which every follower of
// isLogNeededBySnapshot continues. It is zero while one catches up.
func (store *Store) getLowestSnapshotIndex(leader *replica.Replica) uint64 {
	if store.options.Loop.GetMonotonicTime() < store.shardsByID[leader.GetShardID()].catchUpDeadline {
		return 0
	}
	index := leader.GetCheckpointState().AppliedIndex
	for _, transfer := range store.outgoing.transfers {
		if transfer.leader == leader && transfer.reader != nil {
			index = min(index, transfer.appliedIndex)
		}
	}
	return index
}

// startSnapshots starts the queued transfers whose checkpoint has the current descriptor.
func (store *Store) startSnapshots() {
	outgoing := &store.outgoing
	for _, transfer := range outgoing.transfers {
		leader := transfer.leader
		switch {
		case transfer.isStarted:
		case !store.isSnapshotNeeded(transfer) || !store.adoption.permitsSnapshot(store.shardsByID[leader.GetShardID()]):
			transfer.isStarted = true
			store.retireSnapshot(transfer, false)
		case leader.GetSnapshotSource() == nil:
			leader.RequestCheckpoint()
		case outgoing.runningCount < cmp.Or(store.options.Budgets.SnapshotCount, maxRunningSnapshotCount):
			outgoing.runningCount++
			erasedThrough, openSnapshot := leader.GetMachine().GetTree().GetErasedThrough(), leader.GetSnapshotSource()
			transfer.isStarted, transfer.appliedIndex, transfer.reader = true, leader.GetCheckpointState().AppliedIndex, openSnapshot()
			transfer.chunk = &storepb.SnapshotChunk{
				ShardId: uint64(leader.GetShardID()), TransferId: store.options.Random.Uint64(), ErasedThrough: uint64(erasedThrough),
				IsFromLeader: leader.IsLeader(), SenderTerm: leader.GetStatus().Term,
			}
			store.readSnapshotChunk(transfer)
		}
	}
}

// fillChunk runs in a task. The first chunk has no rows, so the receiver lowers its erasure watermark
// while this node still holds them, however long the network delays a chunk.
func (transfer *outgoingSnapshot) fillChunk(chunk *storepb.SnapshotChunk) (err error) {
	if chunk.Sequence == 0 {
		transfer.unsentMetadata = transfer.reader.JoinMetadata()
		summary, watermark, err := shard.SummarizeMetadata(transfer.reader.GetMetadata())
		chunk.Summary, chunk.UnresolvedWatermark = summary, uint64(watermark)
		return err
	}
	length := min(len(transfer.unsentMetadata), snapshotChunkBytes)
	chunk.Metadata, transfer.unsentMetadata = transfer.unsentMetadata[:length], transfer.unsentMetadata[length:]
	if len(transfer.unsentMetadata) > 0 {
		return nil
	}
	if len(transfer.unsentData) == 0 {
		var data []byte
		if data, transfer.isReaderDone, err = transfer.reader.ReadChunk(snapshotChunkBytes); err != nil {
			return err
		}
		if transfer.unsentData, err = minlz.Encode(nil, data, minlz.LevelFastest); err != nil {
			return err
		}
	}
	length = min(len(transfer.unsentData), snapshotChunkBytes-length)
	chunk.Data, transfer.unsentData = transfer.unsentData[:length], transfer.unsentData[length:]
	chunk.IsDataPartial = len(transfer.unsentData) > 0
	chunk.IsLast = transfer.isReaderDone && !chunk.IsDataPartial
	return nil
}

// closeReader releases the checkpoint of a finished transfer, unless a task still reads it.
func (transfer *outgoingSnapshot) closeReader() {
	if !transfer.isReading {
		transfer.reader.Close()
		transfer.reader = nil
	}
}

// readSnapshotChunk reads and sends the next chunk, if the window has room for it.
func (store *Store) readSnapshotChunk(transfer *outgoingSnapshot) {
	chunk := transfer.chunk
	if chunk == nil || transfer.isReading || transfer.unansweredCount == snapshotWindow || transfer.unansweredCount > 0 && !transfer.isPipelined {
		return
	}
	transfer.isReading, transfer.chunk = true, nil
	transfer.unansweredCount++
	store.runTask(env.TaskFlush, func() error { return transfer.fillChunk(chunk) }, func(err error) {
		transfer.isReading = false
		switch {
		case transfer.isFinished:
			transfer.closeReader()
		case err != nil:
			store.finishSnapshot(transfer, err)
			store.handleReadError(transfer.leader, err)
		default:
			outgoing, now := &store.outgoing, store.options.Loop.GetMonotonicTime()
			sendTime := max(outgoing.nextSendTime, now)
			outgoing.nextSendTime = sendTime + time.Duration(int64(chunk.SizeVT())*int64(time.Second)/store.options.Budgets.SnapshotBytesPerSecond)
			store.options.Loop.Schedule(sendTime-now, func() { store.sendSnapshotChunk(transfer, chunk, sendTime) })
			if !chunk.IsLast {
				transfer.chunk = &storepb.SnapshotChunk{ShardId: chunk.ShardId, TransferId: chunk.TransferId, Sequence: chunk.Sequence + 1}
				store.readSnapshotChunk(transfer)
			}
		}
	})
}

// sendSnapshotChunk sends chunk, whose first attempt is at sendTime.
func (store *Store) sendSnapshotChunk(transfer *outgoingSnapshot, chunk *storepb.SnapshotChunk, sendTime time.Duration) {
	if transfer.isFinished {
		return
	}
	node := transfer.follower.GetNode()
	snapshotMethod.Call(store.options.Endpoint, node, chunk, snapshotChunkTimeout, func(reply *storepb.SnapshotReply, err error) {
		elapsed, isDelivered := store.options.Loop.GetMonotonicTime()-sendTime, !errors.Is(err, rpc.ErrNotDelivered)
		if isDelivered {
			store.stats.SentSnapshotBytes += uint64(len(chunk.Data))
		}
		switch {
		case transfer.isFinished:
		case !isDelivered && elapsed < snapshotChunkTimeout && store.options.Liveness.IsLive(node):
			store.options.Loop.Schedule(snapshotResendDelay, func() { store.sendSnapshotChunk(transfer, chunk, sendTime) })
		case err != nil:
			store.finishSnapshot(transfer, err)
		case reply.IsComplete:
			store.stats.SentSnapshots++
			store.finishSnapshot(transfer, nil)
		case reply.Refusal != "" || chunk.IsLast:
			store.finishSnapshot(transfer, errors.New(reply.Refusal))
			if reply.RequiredIndex != 0 && !transfer.leader.IsClosed() {
				transfer.leader.AdvanceCheckpoint(reply.RequiredIndex, reply.CommittedTerm)
			}
		// A committed snapshot is useful whoever leads, so only the sender's removal ends it early.
		case transfer.leader.IsClosed():
			store.finishSnapshot(transfer, errors.New("the sending replica was closed"))
		default:
			transfer.isPipelined = chunk.Sequence > 0 && elapsed < maxPipelinedRoundTrip
			transfer.unansweredCount--
			store.readSnapshotChunk(transfer)
		}
	})
}

func (store *Store) finishSnapshot(transfer *outgoingSnapshot, err error) {
	if err != nil {
		store.options.Logger.Debug("snapshot failed", "shard", transfer.leader.GetShardID(), "node", transfer.follower.GetNode(), "error", err)
	}
	transfer.isFinished = true
	transfer.closeReader()
	if local := store.shardsByID[transfer.leader.GetShardID()]; local != nil && err == nil {
		local.catchUpDeadline = store.options.Loop.GetMonotonicTime() + snapshotCatchUpTime
	}
	store.outgoing.runningCount--
	store.retireSnapshot(transfer, err == nil)
	store.startSnapshots()
}

// retireSnapshot lets Raft continue with the follower: at once after a success, otherwise later.
func (store *Store) retireSnapshot(transfer *outgoingSnapshot, isInstalled bool) {
	delay := snapshotRetryDelay
	if isInstalled {
		delay = 0
	}
	store.options.Loop.Schedule(delay, func() {
		store.outgoing.transfers = slices.DeleteFunc(store.outgoing.transfers, func(other *outgoingSnapshot) bool { return other == transfer })
		transfer.leader.ReportSnapshot(transfer.follower, isInstalled)
	})
}
