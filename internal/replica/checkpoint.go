package replica

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/shard"
)

// checkpointRetryDelay is the wait after a checkpoint found the disk full.
const checkpointRetryDelay = 500 * time.Millisecond

type checkpointState struct {
	// published is the state that survives a crash without the log.
	published              *shard.State
	isRequested, isRunning bool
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

// startCheckpoint begins a requested checkpoint if the machine is between two applies.
func (replica *Replica) startCheckpoint() {
	if !replica.checkpoint.isRequested || replica.apply.isRunning || replica.isClosed {
		return
	}
	replica.checkpoint.isRequested, replica.checkpoint.isRunning = false, true
	replica.publishCheckpoint(replica.machine.BeginCheckpoint())
}

func (replica *Replica) publishCheckpoint(checkpoint *shard.Checkpoint) {
	host := replica.host
	replica.taskCount++
	host.Executor.Submit(env.TaskFlush, func() {
		err := checkpoint.Publish()
		host.Loop.Post(func() {
			replica.finishCheckpoint(checkpoint, err)
			replica.finishTask()
		})
	})
}

func (replica *Replica) finishCheckpoint(checkpoint *shard.Checkpoint, err error) {
	host := replica.host
	switch {
	case replica.isClosed:
	case errors.Is(err, syscall.ENOSPC):
		host.Loop.Schedule(checkpointRetryDelay, func() {
			if !replica.isClosed {
				replica.publishCheckpoint(checkpoint)
			}
		})
	case err != nil:
		host.Listener.OnStorageError(replica, err)
	default:
		host.stats.Checkpoints++
		replica.checkpoint.isRunning, replica.checkpoint.published = false, checkpoint.State
		replica.requestApply()
		host.Listener.OnCheckpointFinished(replica)
	}
}
