package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/table"
)

// No client reads a follower's tables, and no compaction those without garbage. The store therefore
// reads every table in turn, so that corrupt replicas are rebuilt before a shard has three of them.

const (
	// scrubStepBytes bounds the uncompressed entries that one task reads. A sweep starts at most one.
	scrubStepBytes = 4 << 20
	// maxScrubPause keeps a step over a nearly empty node from delaying the tables that follow.
	maxScrubPause = 10 * time.Minute
	// A failed read is repeated, because a brief outage of shared storage must not discard replicas.
	scrubRetryDelay, maxScrubFailureCount = time.Minute, 5
)

type scrubState struct {
	shardID   identity.ShardID
	position  lsm.ScrubPosition
	isRunning bool
	// suspectID is a shard with a failed read. It is read next, without pacing.
	suspectID identity.ShardID
	// failureCount counts the failed attempts at position.
	failureCount int
	// nextTime paces the steps, so that all tables take Budgets.ScrubPeriod.
	nextTime time.Duration
}

// ReportStorageError reports the failure of a background read of machine. Corruption starts a rebuild.
// After an I/O error, the scrub reads the shard at once, and decides whether the error persists.
func (store *Store) ReportStorageError(machine *shard.Machine, err error) {
	local, state := store.shardsByID[machine.GetState().Descriptor.GetShardID()], &store.maintenance.scrub
	switch {
	case local == nil || local.replica == nil || local.replica.GetMachine() != machine:
	case !errors.Is(err, table.ErrUnreadable):
		store.handleStorageError(local.replica, err)
	case state.suspectID != local.id:
		store.options.Logger.Error("cannot read a table", "shard", local.id, "error", err)
		state.suspectID = cmp.Or(state.suspectID, local.id)
	}
}

// handleReadError is ReportStorageError for a read that a client or a follower waits for. Another leader can serve it meanwhile.
func (store *Store) handleReadError(failed *replica.Replica, err error) {
	store.ReportStorageError(failed.GetMachine(), err)
	failed.RequestTransfer()
}

// listScrubbedShards returns the sorted shards that have tables, and another voter to rebuild them from.
func (store *Store) listScrubbedShards() (ids []identity.ShardID) {
	for local := range store.listReplicas() {
		if local.replica.GetMachine().GetTree().GetStats().TableBytes > 0 && local.replica.GetState().Descriptor.HasOtherVoter(store.options.NodeID) {
			ids = append(ids, local.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// startScrub starts the next step if it is due.
func (store *Store) startScrub(now time.Duration) {
	state, period, tableBytes := &store.maintenance.scrub, store.options.Budgets.ScrubPeriod, store.maintenance.compactions.tableBytes
	isUrgent := state.suspectID != 0 && state.failureCount == 0
	if state.isRunning || now < state.nextTime && !isUrgent || tableBytes == 0 {
		return
	}
	ids := store.listScrubbedShards()
	if !slices.Contains(ids, state.suspectID) {
		state.suspectID = 0
	} else if isUrgent && state.shardID != state.suspectID {
		state.shardID, state.position = state.suspectID, lsm.ScrubPosition{}
	}
	if len(ids) == 0 {
		return
	}
	index, isFound := slices.BinarySearch(ids, state.shardID)
	if state.shardID == 0 { // The clock chooses the first shard, so that frequent restarts starve none.
		index = int(float64(time.Duration(store.options.Clock.GetPhysicalTime())%period) / float64(period) * float64(len(ids)))
	}
	if !isFound {
		state.shardID, state.position, state.failureCount = ids[index%len(ids)], lsm.ScrubPosition{}, 0
	}
	scrubbed := store.shardsByID[state.shardID].replica
	view := scrubbed.GetMachine().GetTree().AcquireView()
	state.isRunning = true
	position := state.position
	var storedBytes int64
	var isDone bool
	store.runTask(env.TaskBackground, func() (err error) {
		defer view.Release()
		storedBytes, isDone, err = view.ScrubTable(&position, scrubStepBytes)
		return err
	}, func(err error) {
		state.isRunning = false
		if err != nil && !store.handleScrubError(scrubbed, err) {
			state.nextTime = now + scrubRetryDelay
			return
		}
		store.stats.ScrubbedBytes += uint64(storedBytes)
		state.position, state.failureCount = position, 0
		state.nextTime = now + time.Duration(min(float64(period)*float64(storedBytes)/float64(tableBytes), float64(maxScrubPause)))
		if isDone || err != nil {
			if state.suspectID == state.shardID {
				state.suspectID = 0
			}
			state.shardID, state.position = state.shardID+1, lsm.ScrubPosition{}
		}
	})
}

// handleScrubError reports whether the scrub must leave the shard, rather than repeat the step. It
// never stops the node. An I/O error that persists is an unreadable sector, and counts as corruption.
func (store *Store) handleScrubError(scrubbed *replica.Replica, err error) (isFinal bool) {
	state := &store.maintenance.scrub
	state.failureCount++
	isFinal = state.failureCount >= maxScrubFailureCount
	if isFinal && errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", lsm.ErrCorruption, err)
	}
	if errors.Is(err, lsm.ErrCorruption) {
		store.handleStorageError(scrubbed, err)
		return true
	}
	store.options.Logger.Error("cannot verify a table", "shard", scrubbed.GetShardID(), "attempt", state.failureCount, "error", err)
	return isFinal
}
