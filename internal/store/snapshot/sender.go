// Package snapshot transfers checkpoints between nodes. The store decides whether to accept one, and installs it.
//
// Everything here belongs to the node's event loop unless its comment says otherwise.
package snapshot

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// MaxRunningCount bounds the transfers that a node sends at once.
	MaxRunningCount = 8
	// snapshotChunkBytes bounds the metadata and data of a chunk, whatever the size of a row. The windows of all
	// transfers then take 4 s at the lowest rate limit, well within ChunkTimeout.
	snapshotChunkBytes = 256 << 10
	// Each chunk wakes several threads on both nodes, so those of tables grow to the bytes of chunkInterval at the current rate.
	maxTableChunkBytes, chunkInterval = 1 << 20, 3 * time.Millisecond
	// snapshotWindow is the number of unanswered chunks, with which reading, sending and writing overlap.
	snapshotWindow = 4
	// A transfer has that window only while its chunks are answered within maxPipelinedRoundTrip. Otherwise they
	// would wait behind each other on a slow link until they time out.
	maxPipelinedRoundTrip = time.Second
	// ChunkTimeout bounds the wait for a chunk, and for its reply.
	ChunkTimeout = 10 * time.Second
	// snapshotResendDelay is the wait after the transport's queue had no room for a chunk.
	snapshotResendDelay = 20 * time.Millisecond
	// snapshotRetryDelay separates the attempts for one follower.
	snapshotRetryDelay = 200 * time.Millisecond
	// snapshotCatchUpTime is how long the log is kept for a follower that has installed a snapshot.
	snapshotCatchUpTime = time.Second
	// The blocks of tables are compressed already. Once a second pass saves less than a quarter of a chunk, skippedPassCount chunks get none.
	skippedPassCount = 63
)

var snapshotMethod = rpc.NewMethod[storepb.SnapshotChunk, storepb.SnapshotReply](128).AsBulk()

// SenderOptions configures a Sender.
type SenderOptions struct {
	// BytesPerSecond bounds the compressed chunks of all transfers.
	BytesPerSecond int64
	// TransferCount is how many transfers run at once, or zero for MaxRunningCount.
	TransferCount int
	Loop          env.Loop
	Executor      env.Executor
	Endpoint      *rpc.Endpoint
	Liveness      *liveness.Monitor
	Engine        *lsm.Engine
	Random        *rand.Rand
	Logger        *slog.Logger
	// HasShard reports whether the node holds a shard, and PermitsSnapshot whether its replica may replace that of a peer.
	HasShard, PermitsSnapshot func(identity.ShardID) bool
	// FindReplica returns a shard's running replica, or nil.
	FindReplica func(identity.ShardID) *replica.Replica
	// OnReadError reports a failed read of a replica's checkpoint.
	OnReadError func(*replica.Replica, error)
}

// Sender transfers the snapshots that this node's leaders owe to their followers.
type Sender struct {
	SenderOptions
	transfers    []*outgoingSnapshot
	delegations  map[delegationKey]*delegation
	runningCount int
	pacer        pacer
	// catchUpDeadlines hold how long each shard's log is kept after the last snapshot that its replica sent.
	catchUpDeadlines map[identity.ShardID]time.Duration
	stats            SenderStats
}

// NewSender returns a Sender without transfers.
func NewSender(options SenderOptions) *Sender {
	return &Sender{
		SenderOptions: options, catchUpDeadlines: map[identity.ShardID]time.Duration{}, delegations: map[delegationKey]*delegation{},
		pacer: pacer{latencies: options.Liveness, maxBytesPerSecond: options.BytesPerSecond},
	}
}

type outgoingSnapshot struct {
	// source normally leads.
	source    *replica.Replica
	follower  identity.ReplicaID
	isStarted bool
	// delegate is the node that sends the snapshot for source, or zero. Only one is tried.
	delegate     identity.NodeID
	wasDelegated bool
	// delegation is set if source sends the snapshot for its leader.
	delegation *delegation
	// sendsTables is set once the receiver has accepted the offer.
	sendsTables bool
	// rawChunkCount is the number of further chunks that are not compressed.
	rawChunkCount  int
	reader         *lsm.SnapshotReader
	appliedIndex   uint64 // That of the reader's checkpoint, or lower.
	unsentMetadata []byte
	// unsentData is the rest of the reader's last chunk, which ends the snapshot if isReaderDone is set.
	unsentData              []byte
	isReaderDone, isDataRaw bool
	// spareData has the data of answered chunks.
	spareData [][]byte
	// chunk is the next one to send, without its data. It is nil after the last.
	chunk *storepb.SnapshotChunk
	// unansweredCount includes the chunk that is being read.
	unansweredCount int
	isPipelined     bool
	// While isReading is set, a task uses the reader.
	isReading, isFinished bool
}

// QueueTransfer schedules a snapshot of leader for follower, unless one is queued or running.
func (sender *Sender) QueueTransfer(leader *replica.Replica, follower identity.ReplicaID) {
	if sender.findTransfer(leader, follower) == nil {
		sender.transfers = append(sender.transfers, &outgoingSnapshot{source: leader, follower: follower})
		sender.Loop.Defer(env.PhaseSubmit, sender.StartTransfers)
	}
}

func (sender *Sender) findTransfer(source *replica.Replica, follower identity.ReplicaID) *outgoingSnapshot {
	for _, transfer := range sender.transfers {
		if transfer.source == source && transfer.follower == follower {
			return transfer
		}
	}
	return nil
}

// isRunning reports whether the transfer's snapshot is being read, by this node or its delegate.
func (transfer *outgoingSnapshot) isRunning() bool {
	return transfer.reader != nil || transfer.delegate != 0
}

// isSnapshotNeeded reports whether the follower can still use the snapshot.
func (sender *Sender) isSnapshotNeeded(transfer *outgoingSnapshot) bool {
	node := transfer.follower.GetNode()
	isResponsible := transfer.source.IsLeader() || !transfer.source.HasLeader() && !transfer.source.IsClosed() ||
		transfer.source.IsBetweenLeaderAnd(node) || transfer.delegation.isPolled(sender.Loop.GetMonotonicTime()) && !transfer.source.IsClosed()
	return isResponsible && sender.Liveness.IsLive(node) &&
		transfer.source.GetState().Descriptor.FindReplica(node).GetReplicaID() == transfer.follower
}

// IsLogNeeded reports whether a follower is about to need the entries after a snapshot.
// Without them it would need another one, possibly for ever.
func (sender *Sender) IsLogNeeded(leader *replica.Replica) bool {
	return sender.Loop.GetMonotonicTime() < sender.catchUpDeadlines[leader.GetShardID()] ||
		slices.ContainsFunc(sender.transfers, func(transfer *outgoingSnapshot) bool { return transfer.source == leader && transfer.isRunning() })
}

// GetLowestIndex returns an index that leader's checkpoint covers, and after which every follower of
// IsLogNeeded continues. It is zero while one catches up.
func (sender *Sender) GetLowestIndex(leader *replica.Replica) uint64 {
	if sender.Loop.GetMonotonicTime() < sender.catchUpDeadlines[leader.GetShardID()] {
		return 0
	}
	index := leader.GetCheckpointState().AppliedIndex
	for _, transfer := range sender.transfers {
		if transfer.source == leader && transfer.isRunning() {
			index = min(index, transfer.appliedIndex)
		}
	}
	return index
}

// StartTransfers starts the queued transfers whose checkpoint has the current descriptor.
func (sender *Sender) StartTransfers() {
	for _, transfer := range sender.transfers {
		if !transfer.isStarted {
			sender.startTransfer(transfer)
		}
	}
}

func (sender *Sender) startTransfer(transfer *outgoingSnapshot) {
	source := transfer.source
	if !sender.isSnapshotNeeded(transfer) || !sender.PermitsSnapshot(source.GetShardID()) {
		transfer.isStarted = true
		sender.retireSnapshot(transfer, false)
		return
	}
	switch delegate, openSnapshot := sender.chooseDelegate(transfer), source.GetSnapshotSource(); {
	case delegate != 0:
		sender.startDelegation(transfer, delegate)
	case openSnapshot == nil || !transfer.delegation.hasCheckpointFor(source):
		source.RequestCheckpoint()
	case sender.runningCount < cmp.Or(sender.TransferCount, MaxRunningCount):
		sender.runningCount++
		transfer.isStarted, transfer.appliedIndex, transfer.reader = true, source.GetCheckpointState().AppliedIndex, openSnapshot()
		transfer.chunk = &storepb.SnapshotChunk{
			ShardId: uint64(source.GetShardID()), TransferId: sender.Random.Uint64(), IsFromLeader: source.IsLeader(), SenderTerm: source.GetStatus().Term,
			ErasedThrough: uint64(transfer.reader.GetErasedThrough()), OfferedBytes: transfer.reader.GetOfferedBytes(),
		}
		sender.readSnapshotChunk(transfer)
	}
}

// estimateSnapshotBytes includes the write buffers, which the next snapshot may have. The result is positive.
func estimateSnapshotBytes(source *replica.Replica) int64 {
	stats := source.GetMachine().GetTree().GetStats()
	return max(stats.TableBytes-stats.GarbageBytes, 1) + stats.BufferBytes
}

// fillChunk runs in a task. The first chunk has no rows, so the receiver lowers its erasure watermark
// while this node still holds them, however long the network delays a chunk.
func (transfer *outgoingSnapshot) fillChunk(chunk *storepb.SnapshotChunk, maxBytes int) (err error) {
	if chunk.Sequence == 0 {
		transfer.unsentMetadata = transfer.reader.JoinMetadata()
		summary, watermark, err := shard.SummarizeMetadata(transfer.reader.GetMetadata())
		chunk.Summary, chunk.UnresolvedWatermark = summary, uint64(watermark)
		return err
	}
	length := min(len(transfer.unsentMetadata), maxBytes)
	chunk.Metadata, transfer.unsentMetadata = transfer.unsentMetadata[:length], transfer.unsentMetadata[length:]
	if len(transfer.unsentMetadata) > 0 {
		return nil
	}
	if len(transfer.unsentData) == 0 {
		if err := transfer.readData(maxBytes); err != nil {
			return err
		}
	}
	length = min(len(transfer.unsentData), maxBytes-length)
	chunk.Data, transfer.unsentData = transfer.unsentData[:length], transfer.unsentData[length:]
	chunk.IsDataPartial, chunk.IsDataRaw = len(transfer.unsentData) > 0, transfer.isDataRaw
	chunk.IsLast = transfer.isReaderDone && !chunk.IsDataPartial
	return nil
}

// readData sets unsentData to the reader's next chunk.
func (transfer *outgoingSnapshot) readData(maxBytes int) (err error) {
	if transfer.unsentData, transfer.isReaderDone, err = transfer.reader.ReadChunk(maxBytes); err != nil {
		return err
	}
	if transfer.isDataRaw = transfer.rawChunkCount > 0; transfer.isDataRaw {
		transfer.rawChunkCount--
		return nil
	}
	rawBytes := len(transfer.unsentData)
	transfer.unsentData, err = minlz.Encode(nil, transfer.unsentData, minlz.LevelFastest)
	if transfer.sendsTables && len(transfer.unsentData) > rawBytes/4*3 {
		transfer.rawChunkCount = skippedPassCount
	}
	return err
}

// closeReader releases the checkpoint of a finished transfer, unless a task still reads it.
func (transfer *outgoingSnapshot) closeReader() {
	if !transfer.isReading {
		transfer.reader.Close()
		transfer.reader = nil
	}
}

// readSnapshotChunk reads and sends the next chunk, if the window has room for it.
func (sender *Sender) readSnapshotChunk(transfer *outgoingSnapshot) {
	chunk := transfer.chunk
	if chunk == nil || transfer.isReading || transfer.unansweredCount == snapshotWindow || transfer.unansweredCount > 0 &&
		!transfer.isPipelined {
		return
	}
	transfer.isReading, transfer.chunk = true, nil
	transfer.unansweredCount++
	maxBytes := snapshotChunkBytes
	if transfer.sendsTables && transfer.isPipelined {
		maxBytes = min(max(int(sender.pacer.bytesPerSecond/int64(time.Second/chunkInterval))/sender.runningCount, maxBytes), maxTableChunkBytes)
	}
	if count := len(transfer.spareData); count > 0 {
		transfer.reader.ReuseChunk(transfer.spareData[count-1])
		transfer.spareData = transfer.spareData[:count-1]
	}
	env.RunTask(sender.Executor, sender.Loop, env.TaskFlush, func() error { return transfer.fillChunk(chunk, maxBytes) }, func(err error) {
		transfer.isReading = false
		switch {
		case transfer.isFinished:
			transfer.closeReader()
		case err != nil:
			sender.finishSnapshot(transfer, err)
			sender.OnReadError(transfer.source, err)
		default:
			now := sender.Loop.GetMonotonicTime()
			sendTime := sender.pacer.reserveSendTime(now, chunk.SizeVT(), sender.Liveness.GetNodeID(), transfer.follower.GetNode())
			sender.Loop.Schedule(sendTime-now, func() { sender.sendSnapshotChunk(transfer, chunk, sendTime) })
			if !chunk.IsLast {
				transfer.chunk = &storepb.SnapshotChunk{ShardId: chunk.ShardId, TransferId: chunk.TransferId, Sequence: chunk.Sequence + 1}
				sender.readSnapshotChunk(transfer)
			}
		}
	})
}

// sendSnapshotChunk sends chunk, whose first attempt is at sendTime.
func (sender *Sender) sendSnapshotChunk(transfer *outgoingSnapshot, chunk *storepb.SnapshotChunk, sendTime time.Duration) {
	if transfer.isFinished {
		return
	}
	node := transfer.follower.GetNode()
	chunk.EstimatedBytes = 0
	if !transfer.source.IsClosed() && transfer.source.HasCurrentQuorumWithout(transfer.follower) {
		chunk.EstimatedBytes = estimateSnapshotBytes(transfer.source)
	}
	snapshotMethod.Call(sender.Endpoint, node, chunk, ChunkTimeout, func(reply *storepb.SnapshotReply, err error) {
		elapsed, isDelivered := sender.Loop.GetMonotonicTime()-sendTime, !errors.Is(err, rpc.ErrNotDelivered)
		if isDelivered {
			sender.stats.SentBytes += uint64(len(chunk.Data))
		}
		switch {
		case transfer.isFinished:
		case !isDelivered && elapsed < ChunkTimeout && sender.Liveness.IsLive(node):
			sender.Loop.Schedule(snapshotResendDelay, func() { sender.sendSnapshotChunk(transfer, chunk, sendTime) })
		case err != nil:
			sender.finishSnapshot(transfer, err)
		case reply.IsComplete:
			sender.countSnapshot(transfer)
			sender.finishSnapshot(transfer, nil)
		case reply.Refusal != "" || chunk.IsLast:
			sender.finishSnapshot(transfer, errors.New(reply.Refusal))
			if reply.RequiredIndex != 0 && !transfer.source.IsClosed() {
				transfer.source.AdvanceCheckpoint(reply.RequiredIndex, reply.CommittedTerm)
			}
		// A committed snapshot is useful whoever leads, so only the sender's removal ends it early.
		case transfer.source.IsClosed():
			sender.finishSnapshot(transfer, errors.New("the sending replica was closed"))
		case transfer.delegation != nil && !sender.isSnapshotNeeded(transfer):
			sender.finishSnapshot(transfer, errors.New("no leader waits for the delegated snapshot"))
		default:
			if reply.MaxTableBytes > 0 { // The second chunk is read only after this reply.
				transfer.sendsTables = true
				transfer.reader.SendTables(reply.MaxTableBytes)
			}
			transfer.isPipelined = chunk.Sequence > 0 && elapsed < maxPipelinedRoundTrip
			if chunk.IsDataRaw && !chunk.IsDataPartial {
				transfer.spareData = append(transfer.spareData, chunk.Data)
			}
			transfer.unansweredCount--
			sender.readSnapshotChunk(transfer)
		}
	})
}

func (sender *Sender) finishSnapshot(transfer *outgoingSnapshot, err error) {
	if err != nil {
		sender.Logger.Debug("snapshot failed", "shard", transfer.source.GetShardID(), "node", transfer.follower.GetNode(), "error", err)
	}
	transfer.isFinished = true
	transfer.closeReader()
	if err == nil {
		sender.keepLogForCatchUp(transfer.source.GetShardID())
	}
	sender.runningCount--
	sender.retireSnapshot(transfer, err == nil)
	sender.StartTransfers()
}

func (sender *Sender) keepLogForCatchUp(id identity.ShardID) {
	if sender.HasShard(id) {
		sender.catchUpDeadlines[id] = sender.Loop.GetMonotonicTime() + snapshotCatchUpTime
	}
}

// retireSnapshot lets Raft continue with the follower: at once after a success, otherwise later.
func (sender *Sender) retireSnapshot(transfer *outgoingSnapshot, isInstalled bool) {
	sender.recordDelegationResult(transfer, isInstalled)
	delay := snapshotRetryDelay
	if isInstalled {
		delay = 0
	}
	sender.Loop.Schedule(delay, func() {
		sender.transfers = slices.DeleteFunc(sender.transfers, func(other *outgoingSnapshot) bool { return other == transfer })
		transfer.source.ReportSnapshot(transfer.follower, isInstalled)
	})
}

// RemoveShard drops the state of a shard that the node no longer holds.
func (sender *Sender) RemoveShard(id identity.ShardID) { delete(sender.catchUpDeadlines, id) }

// GetRunningCount returns the number of transfers that have started and not finished.
func (sender *Sender) GetRunningCount() int { return sender.runningCount }

// SenderStats counts the completed transfers: all, those of tables, and those for a leader. SentBytes is the data of all delivered chunks.
type SenderStats struct{ SentCount, TablesCount, DelegatedCount, SentBytes uint64 }

// GetStats returns the current counters.
func (sender *Sender) GetStats() SenderStats { return sender.stats }

func (sender *Sender) countSnapshot(transfer *outgoingSnapshot) {
	if sender.stats.SentCount++; transfer.sendsTables {
		sender.stats.TablesCount++
	}
	if transfer.delegation != nil {
		sender.stats.DelegatedCount++
	}
}

// AddWatermarks adds the watermarks of the running transfers to builder.
func (sender *Sender) AddWatermarks(builder *watermark.Builder) {
	for _, transfer := range sender.transfers {
		if transfer.reader != nil { // It pins its tables, but not the manifest that holds its metadata.
			erasedThrough, _ := shard.InspectMetadata(transfer.reader.GetMetadata())
			builder.AddAllKeys(erasedThrough)
			// An erasure may raise the watermark of the pinned files, but the receiver gets this one.
			builder.AddSpan(transfer.reader.GetSpan(), transfer.reader.GetErasedThrough())
		}
	}
}
