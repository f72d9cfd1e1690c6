package replica

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// checkpointRetryDelay is the wait after a checkpoint found the disk full.
	checkpointRetryDelay = 500 * time.Millisecond
	// These bound FlushBeforeSplit. Each checkpoint flushes what arrived during the previous one.
	splitFlushTimeout, maxSplitCheckpointCount = 4 * time.Second, 3
)

type checkpointState struct {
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
		replica.startCheckpoint()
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
		if replica.leadership == nil || isOver || replica.machine.GetTree().GetStats().BufferBytes <= maxBufferBytes {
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
func (replica *Replica) startCheckpoint() {
	if !replica.checkpoint.isRequested || replica.apply.isRunning || replica.isClosed {
		return
	}
	replica.checkpoint.isRequested, replica.checkpoint.isRunning = false, true
	replica.publishCheckpoint(replica.machine.BeginCheckpoint())
}

// publishCheckpoint makes the floor durable first. The end of a move may remove one of the voters that hold it,
// so a replica must not restart with that descriptor and without the floor that came with its commit.
func (replica *Replica) publishCheckpoint(checkpoint *shard.Checkpoint) {
	host := replica.host
	replica.taskCount++
	publish := func() {
		err := checkpoint.Publish()
		host.Loop.Post(func() {
			replica.finishCheckpoint(checkpoint, err)
			replica.finishTask()
		})
	}
	host.SyncFloor(host.GetFloor(), func() { host.Executor.Submit(env.TaskFlush, publish) })
}

func (replica *Replica) finishCheckpoint(checkpoint *shard.Checkpoint, err error) {
	host := replica.host
	switch {
	case replica.isClosed:
	case errors.Is(err, syscall.ENOSPC):
		replica.checkpoint.failed = checkpoint
		replica.requestApply()
		host.Loop.Schedule(checkpointRetryDelay, func() { replica.retryCheckpoint(checkpoint) })
	case err != nil:
		host.Listener.OnStorageError(replica, err)
	default:
		host.stats.Checkpoints++
		replica.checkpoint.isRunning, replica.checkpoint.published = false, checkpoint.State
		replica.requestApply()
		host.Listener.OnCheckpointFinished(replica)
	}
}

// abandonCheckpoint replaces the failed checkpoint by a request for a new one.
func (replica *Replica) abandonCheckpoint() {
	replica.checkpoint.failed, replica.checkpoint.isRunning, replica.checkpoint.isRequested = nil, false, true
}

// retryCheckpoint repeats a checkpoint that found the disk full, or replaces it if the GC threshold has
// since made garbage of some rows. The old threshold would keep those, and so the disk full.
func (replica *Replica) retryCheckpoint(failed *shard.Checkpoint) {
	switch {
	case replica.isClosed || replica.checkpoint.failed != failed:
	case replica.machine.GetTree().FreesSpace(failed.State.GCThreshold, replica.state.GCThreshold, 0):
		replica.abandonCheckpoint()
		replica.startCheckpoint()
	default:
		replica.checkpoint.failed = nil
		replica.publishCheckpoint(failed)
	}
}
