package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/table"
)

// No client reads a follower's tables, and no compaction those without garbage. The scrubber therefore
// reads every table in turn, so that corrupt replicas are rebuilt before a shard has three of them.

const (
	// ScrubStepBytes bounds the uncompressed entries that one task reads. A sweep starts at most one.
	ScrubStepBytes = 4 << 20
	// maxScrubPause keeps a step over a nearly empty node from delaying the tables that follow.
	maxScrubPause = 10 * time.Minute
	// A failed read is repeated, because a brief outage of shared storage must not discard replicas.
	scrubRetryDelay = time.Minute
	// MaxScrubFailureCount is the number of failed reads after which an I/O error counts as corruption.
	MaxScrubFailureCount = 5
)

// ScrubOptions configures a Scrubber.
type ScrubOptions struct {
	NodeID identity.NodeID
	// Period is the time in which all tables are verified.
	Period   time.Duration
	Loop     env.Loop
	Executor env.Executor
	Clock    *hlc.Clock
	Logger   *slog.Logger
	Replicas ReplicaSet
}

// Scrubber verifies the checksums of the node's tables in the background.
type Scrubber struct {
	ScrubOptions
	scrubbedBytes uint64
	// ids is the result of ListShards at the start of the present pass.
	ids       []identity.ShardID
	shardID   identity.ShardID
	position  lsm.ScrubPosition
	isRunning bool
	// suspectID is a shard with a failed read. It is read next, without pacing.
	suspectID identity.ShardID
	// failureCount counts the failed attempts at position.
	failureCount int
	// nextTime paces the steps, so that all tables take Period.
	nextTime time.Duration
}

// SetPeriod changes Period, and makes the next step due.
func (scrubber *Scrubber) SetPeriod(period time.Duration) {
	scrubber.Period, scrubber.nextTime = period, 0
}

// GetScrubbedBytes estimates the table bytes that have been verified.
func (scrubber *Scrubber) GetScrubbedBytes() uint64 { return scrubber.scrubbedBytes }

// ReportStorageError reports the failure of a background read of machine. Corruption starts a rebuild.
// After an I/O error, the scrub reads the shard at once, and decides whether the error persists.
func (scrubber *Scrubber) ReportStorageError(machine *shard.Machine, err error) {
	id := machine.GetState().Descriptor.GetShardID()
	running := scrubber.Replicas.FindRunningReplica(id)
	switch {
	case running == nil || running.GetMachine() != machine:
	case !errors.Is(err, table.ErrUnreadable):
		scrubber.Replicas.HandleStorageError(running, err)
	case scrubber.suspectID != id:
		scrubber.Logger.Error("cannot read a table", "shard", id, "error", err)
		scrubber.suspectID = cmp.Or(scrubber.suspectID, id)
	}
}

// ListShards returns the sorted shards that have tables, and another voter to rebuild them from.
func (scrubber *Scrubber) ListShards() (ids []identity.ShardID) {
	for local := range scrubber.Replicas.ListRunningShards() {
		if scrubber.canScrub(local.Replica) {
			ids = append(ids, local.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// canScrub accepts a nil replica.
func (scrubber *Scrubber) canScrub(local *replica.Replica) bool {
	return local != nil && local.GetMachine().GetTree().GetStats().TableBytes > 0 &&
		local.GetState().Descriptor.HasOtherVoter(scrubber.NodeID)
}

// listRemainingShards is ListShards, but repeats its last result while the next shard in that can be scrubbed.
func (scrubber *Scrubber) listRemainingShards() []identity.ShardID {
	index, _ := slices.BinarySearch(scrubber.ids, scrubber.shardID)
	if index == len(scrubber.ids) || scrubber.suspectID != 0 || !scrubber.canScrub(scrubber.Replicas.FindRunningReplica(scrubber.ids[index])) {
		scrubber.ids = scrubber.ListShards()
	}
	return scrubber.ids
}

// startStep starts the next step if it is due.
func (scrubber *Scrubber) startStep(now time.Duration, tableBytes int64) {
	period := scrubber.Period
	isUrgent := scrubber.suspectID != 0 && scrubber.failureCount == 0
	if scrubber.isRunning || now < scrubber.nextTime && !isUrgent || tableBytes == 0 {
		return
	}
	ids := scrubber.listRemainingShards()
	if !slices.Contains(ids, scrubber.suspectID) {
		scrubber.suspectID = 0
	} else if isUrgent && scrubber.shardID != scrubber.suspectID {
		scrubber.shardID, scrubber.position = scrubber.suspectID, lsm.ScrubPosition{}
	}
	if len(ids) == 0 {
		return
	}
	index, isFound := slices.BinarySearch(ids, scrubber.shardID)
	if scrubber.shardID == 0 { // The clock chooses the first shard, so that frequent restarts starve none.
		index = int(float64(time.Duration(scrubber.Clock.GetPhysicalTime())%period) / float64(period) * float64(len(ids)))
	}
	if !isFound {
		scrubber.shardID, scrubber.position, scrubber.failureCount = ids[index%len(ids)], lsm.ScrubPosition{}, 0
	}
	scrubbed := scrubber.Replicas.FindRunningReplica(scrubber.shardID)
	view := scrubbed.GetMachine().GetTree().AcquireView()
	scrubber.isRunning = true
	position := scrubber.position
	var storedBytes int64
	var isDone bool
	env.RunTask(scrubber.Executor, scrubber.Loop, env.TaskBackground, func() (err error) {
		defer view.Release()
		storedBytes, isDone, err = view.ScrubTable(&position, ScrubStepBytes)
		return err
	}, func(err error) {
		scrubber.isRunning = false
		if err != nil && !scrubber.handleScrubError(scrubbed, err) {
			scrubber.nextTime = now + scrubRetryDelay
			return
		}
		scrubber.scrubbedBytes += uint64(storedBytes)
		scrubber.position, scrubber.failureCount = position, 0
		scrubber.nextTime = now + time.Duration(min(float64(period)*float64(storedBytes)/float64(tableBytes), float64(maxScrubPause)))
		if isDone || err != nil {
			if scrubber.suspectID == scrubber.shardID {
				scrubber.suspectID = 0
			}
			scrubber.shardID, scrubber.position = scrubber.shardID+1, lsm.ScrubPosition{}
		}
	})
}

// handleScrubError reports whether the scrub must leave the shard, rather than repeat the step. It
// never stops the node. An I/O error that persists is an unreadable sector, and counts as corruption.
func (scrubber *Scrubber) handleScrubError(scrubbed *replica.Replica, err error) (isFinal bool) {
	scrubber.failureCount++
	isFinal = scrubber.failureCount >= MaxScrubFailureCount
	if isFinal && errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", lsm.ErrCorruption, err)
	}
	if errors.Is(err, lsm.ErrCorruption) {
		scrubber.Replicas.HandleStorageError(scrubbed, err)
		return true
	}
	scrubber.Logger.Error("cannot verify a table", "shard", scrubbed.GetShardID(), "attempt", scrubber.failureCount, "error", err)
	return isFinal
}
