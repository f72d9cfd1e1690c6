package replica

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// checkpointRetryDelay is the wait after a checkpoint found the disk full.
	checkpointRetryDelay = 500 * time.Millisecond
	// These bound FlushBeforeSplit. Each checkpoint flushes what arrived during the previous one.
	splitFlushTimeout, maxSplitCheckpointCount = 4 * time.Second, 3
)

// checkpointer publishes a replica's checkpoints, one at a time.
type checkpointer struct {
	replica *Replica
	// published is the state that survives a crash without the log.
	published              *shard.State
	isRequested, isRunning bool
	// failed is the running checkpoint while it waits for disk space.
	failed *shard.Checkpoint
}

// GetCheckpointState returns the state of the last published checkpoint.
func (replica *Replica) GetCheckpointState() *shard.State { return replica.checkpoint.published }

// IsCheckpointing reports whether a checkpoint is requested or in flight.
func (replica *Replica) IsCheckpointing() bool {
	return replica.checkpoint.isRequested || replica.checkpoint.isRunning
}

// RequestCheckpoint makes the applied state durable, unless it is or a checkpoint is in flight.
func (replica *Replica) RequestCheckpoint() {
	if !replica.IsCheckpointing() && replica.checkpoint.published.AppliedIndex < replica.state.AppliedIndex {
		replica.checkpoint.isRequested = true
		replica.checkpoint.startCheckpoint()
	}
}

// GetSnapshotSource returns the function that opens a snapshot with the current descriptor, or nil if that takes a new
// checkpoint. One that waits for disk space is read from memory: its state is committed, and its floor is durable.
func (replica *Replica) GetSnapshotSource() (openSnapshot func() *lsm.SnapshotReader) {
	generation, failed := replica.state.Descriptor.Generation, replica.checkpoint.failed
	switch {
	case replica.checkpoint.published.Descriptor.Generation == generation:
		return replica.machine.GetTree().OpenSnapshot
	case failed != nil && failed.State.Descriptor.Generation == generation:
		return failed.OpenSnapshot
	}
	return nil
}

// AdvanceCheckpoint prepares a snapshot for a peer that needs the entry at index. committedTerm is zero unless the peer
// knows that entry to be committed. Call it until the checkpoint includes the entry.
func (replica *Replica) AdvanceCheckpoint(index, committedTerm uint64) {
	if committedTerm != 0 && !replica.HasLeader() {
		replica.commitMatchingLog(index, committedTerm)
	}
	if replica.state.AppliedIndex >= index && replica.GetCheckpointState().AppliedIndex < index {
		replica.RequestCheckpoint()
	}
}

// FlushBeforeSplit checkpoints the shard's replicas until the leader's write buffer holds at most
// maxBufferBytes, and then calls done. The shard serves meanwhile, but not while a split flushes the rest.
func (replica *Replica) FlushBeforeSplit(maxBufferBytes int64, done func()) {
	loop := replica.host.Loop
	deadline, checkpointCount := loop.GetMonotonicTime()+splitFlushTimeout, 0
	var continueFlush func()
	continueFlush = func() {
		isOver := loop.GetMonotonicTime() >= deadline || checkpointCount == maxSplitCheckpointCount && !replica.IsCheckpointing()
		if replica.leadership == nil || isOver || replica.machine.GetTree().GetBufferBytes() <= maxBufferBytes {
			done()
			return
		}
		if !replica.IsCheckpointing() {
			checkpointCount++
			replica.broadcastMessage(Message{Kind: KindCheckpointRequest})
			replica.RequestCheckpoint()
		}
		loop.Schedule(tickInterval, continueFlush)
	}
	continueFlush()
}

// startCheckpoint begins a requested checkpoint if the machine is between two applies.
func (checkpointer *checkpointer) startCheckpoint() {
	replica := checkpointer.replica
	if !checkpointer.isRequested || replica.apply.isRunning || replica.isClosed {
		return
	}
	checkpointer.isRequested, checkpointer.isRunning = false, true
	checkpointer.publishCheckpoint(replica.machine.BeginCheckpoint(), replica.host.GetFloor())
}

// publishCheckpoint makes floor durable first. The end of a move may remove one of the voters that hold it,
// so a replica must not restart with that descriptor and without the floor that came with its commit.
func (checkpointer *checkpointer) publishCheckpoint(checkpoint *shard.Checkpoint, floor hlc.Timestamp) {
	replica := checkpointer.replica
	host := replica.host
	replica.taskCount++
	publish := func() {
		err := checkpoint.Publish()
		host.Loop.Post(func() {
			checkpointer.finishCheckpoint(checkpoint, err)
			replica.finishTask()
		})
	}
	host.SyncFloor(floor, func() { host.Executor.Submit(env.TaskFlush, publish) })
}

func (checkpointer *checkpointer) finishCheckpoint(checkpoint *shard.Checkpoint, err error) {
	replica := checkpointer.replica
	host := replica.host
	switch {
	case replica.isClosed:
	case errors.Is(err, syscall.ENOSPC):
		checkpointer.failed = checkpoint
		replica.apply.requestApply()
		host.Loop.Schedule(checkpointRetryDelay, func() { checkpointer.retryCheckpoint(checkpoint) })
	case err != nil:
		host.Listener.OnStorageError(replica, err)
	default:
		host.stats.Checkpoints++
		checkpointer.isRunning, checkpointer.published = false, checkpoint.State
		replica.apply.requestApply()
		host.Listener.OnCheckpointFinished(replica)
	}
}

// mustAwaitCheckpoint reports whether an entry that writes a checkpoint must wait for the one in flight. It abandons a failed one.
func (checkpointer *checkpointer) mustAwaitCheckpoint() bool {
	if checkpointer.failed != nil {
		checkpointer.abandonCheckpoint()
	} else if checkpointer.isRunning {
		checkpointer.replica.machine.GetTree().ExpediteCheckpoint()
	}
	return checkpointer.isRunning
}

// abandonCheckpoint replaces the failed checkpoint by a request for a new one.
func (checkpointer *checkpointer) abandonCheckpoint() {
	checkpointer.failed, checkpointer.isRunning, checkpointer.isRequested = nil, false, true
}

// retryCheckpoint repeats a checkpoint that found the disk full, or replaces it if the GC threshold has
// since made garbage of some rows. The old threshold would keep those, and so the disk full.
func (checkpointer *checkpointer) retryCheckpoint(failed *shard.Checkpoint) {
	replica := checkpointer.replica
	switch {
	case replica.isClosed || checkpointer.failed != failed:
	case replica.machine.GetTree().FreesSpace(failed.State.GCThreshold, replica.state.GCThreshold, 0):
		checkpointer.abandonCheckpoint()
		checkpointer.startCheckpoint()
	default:
		checkpointer.failed = nil
		checkpointer.publishCheckpoint(failed, 0) // The first attempt synced its floor. A sync for each retry would fill the disk.
	}
}
