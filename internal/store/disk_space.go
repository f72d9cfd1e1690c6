package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// MeasureDisk returns the usage of the node's volume that is closest to its reserve; the tables and the
// log may be linked to volumes of their own. It blocks on I/O, and is safe for concurrent use.
func (store *Store) MeasureDisk() (env.DiskUsage, error) {
	var usages []env.DiskUsage
	for _, name := range []string{".", volume.TableDirectoryName, volume.LogDirectoryName} {
		usage, err := store.volumes.GetDiskUsage(filepath.Join(store.options.DataDirectory, name))
		if err != nil {
			return env.DiskUsage{}, err
		}
		usages = append(usages, usage)
	}
	return store.disk.SelectFullestVolume(usages), nil
}

// reclaimFiles unlinks obsolete files and measures the free space.
func (store *Store) reclaimFiles() {
	if store.isReclaiming {
		return
	}
	store.isReclaiming = true
	target := store.erasure.GetTarget(store.options.Clock.GetPhysicalTime())
	if len(store.shardsByID) == 0 {
		target = hlc.MaxTimestamp
	}
	store.engine.LimitSpares(store.scheduler.GetSpareBytes(), target)
	var usage env.DiskUsage
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() (err error) {
		if err = store.engine.Reclaim(target); err == nil || errors.Is(err, syscall.ENOSPC) {
			usage, err = store.MeasureDisk()
		}
		return err
	}, func(err error) {
		if err != nil {
			store.fail(fmt.Errorf("reclaim disk space: %w", err))
			return
		}
		store.isReclaiming = false
		store.recordDiskUsage(usage)
	})
}

// recordDiskUsage makes the replicas refuse what usage leaves no space for.
func (store *Store) recordDiskUsage(usage env.DiskUsage) {
	wasFull := store.disk.IsFull()
	diskState := store.disk.RecordUsage(usage, diskspace.WriteBuffers{
		Bytes: store.engine.GetBufferBytes(), BudgetBytes: store.scheduler.GetBufferBudget(),
		GetFlushedBytes: func() int64 { return store.engine.GetStats().FlushedBytes },
	})
	if diskState.RefusesPuts && !wasFull {
		store.options.Logger.Warn("the disk is nearly full; puts are refused", "available_bytes", usage.AvailableBytes)
	}
	refusedWrites := store.host.RefusesWrites()
	if store.host.SetDiskState(diskState); diskState.RefusesWrites && !refusedWrites {
		// The leader of an idle shard learns the state from the response to its heartbeat, before it logs a write that cannot commit.
		for local := range store.listReplicas() {
			local.replica.QueryLeader()
		}
	}
}

// GetDiskFault returns why no quorum can rely on this node's disks, or nothing. Unlike a
// liveness.Restriction it does not depend on the peers, whose disks may have the same fault.
func (store *Store) GetDiskFault() string {
	switch {
	case store.host.RefusesWrites():
		return "disk full"
	case store.volumes.IsStalled(store.log.GetSyncDelay(), store.scheduler.GetPauseDuration(), store.disk.IsFull()):
		return "disk stalled"
	}
	return ""
}
