package scheduler

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// DiskMonitor frees and measures the space of the node's volumes, and reports their health.
type DiskMonitor struct {
	*diskspace.Allocator
	scheduler    *Scheduler
	volumes      *volume.FS
	onFailure    func(error)
	isReclaiming bool
}

// NewDiskMonitor returns a monitor that updates scheduler.Disk. onFailure reports an error after which the node must stop.
func NewDiskMonitor(scheduler *Scheduler, volumes *volume.FS, onFailure func(error)) *DiskMonitor {
	return &DiskMonitor{Allocator: scheduler.Disk, scheduler: scheduler, volumes: volumes, onFailure: onFailure}
}

// ReclaimFiles unlinks obsolete files and measures the free space.
func (monitor *DiskMonitor) ReclaimFiles() {
	if monitor.isReclaiming {
		return
	}
	monitor.isReclaiming = true
	target := monitor.scheduler.Erasure.GetTarget(monitor.scheduler.Clock.GetPhysicalTime())
	if monitor.scheduler.Replicas.GetShardCount() == 0 {
		target = hlc.MaxTimestamp
	}
	monitor.scheduler.engine.LimitSpares(monitor.scheduler.GetSpareBytes(), target)
	monitor.SetTableBytes(monitor.scheduler.compactions.tableBytes)
	var measurement diskspace.Measurement
	env.RunTask(monitor.scheduler.Executor, monitor.scheduler.Loop, env.TaskFlush, func() (err error) {
		if err = monitor.scheduler.engine.Reclaim(target); err == nil || errors.Is(err, syscall.ENOSPC) {
			measurement, err = monitor.RefillBallasts()
		}
		return err
	}, func(err error) {
		if err != nil {
			monitor.onFailure(fmt.Errorf("reclaim disk space: %w", err))
			return
		}
		monitor.isReclaiming = false
		monitor.RecordDiskUsage(measurement)
	})
}

// RecordDiskUsage makes the replicas refuse what measurement leaves no space for.
func (monitor *DiskMonitor) RecordDiskUsage(measurement diskspace.Measurement) {
	wasFull, usage, diskState := monitor.IsFull(), measurement.Usage, measurement.State
	monitor.RecordMeasurement(measurement)
	monitor.scheduler.engine.SetCompactionSpace(monitor.GetMaxCompactionReservation())
	if diskState.RefusesPointDeletes {
		diskState.MaxAppendBytes = monitor.GetAppendSpace(monitor.scheduler.log.GetBytes(), monitor.measureReceipts())
	}
	if diskState.RefusesPuts && !wasFull {
		monitor.scheduler.Logger.Warn("the disk is nearly full; shards without a quorum of other disks refuse puts", "available_bytes", usage.AvailableBytes)
	}
	refusedWrites := monitor.scheduler.host.RefusesWrites()
	if monitor.scheduler.host.SetDiskState(diskState); diskState.RefusesWrites && !refusedWrites {
		// The leader of an idle shard learns the state from the response to its heartbeat, before it logs a write that cannot commit.
		for local := range monitor.scheduler.Replicas.ListRunningShards() {
			local.Replica.QueryLeader()
		}
	}
}

// GetDiskFault returns why no quorum can rely on this node's disks, or nothing. Unlike a
// liveness.Restriction it does not depend on the peers, whose disks may have the same fault.
func (monitor *DiskMonitor) GetDiskFault() string {
	switch {
	case monitor.scheduler.host.RefusesWrites():
		return "disk full"
	case monitor.volumes.IsStalled(monitor.scheduler.log.GetSyncDelay(), monitor.scheduler.GetPauseDuration(), monitor.IsFull()):
		return "disk stalled"
	}
	return ""
}

// GetSyncDelay returns the age of the log write in progress, plus the time for those that wait. The tables may
// be on another volume, so their delay counts too.
func (monitor *DiskMonitor) GetSyncDelay() time.Duration {
	return max(monitor.scheduler.log.EstimateBacklogDelay(), monitor.volumes.GetTableDelay())
}

// measureReceipts returns the size of the replicas' unpublished receipts.
func (monitor *DiskMonitor) measureReceipts() (byteCount int64) {
	for local := range monitor.scheduler.Replicas.ListRunningShards() {
		for _, receipt := range local.Replica.GetState().Receipts {
			byteCount += int64(receipt.SizeVT())
		}
	}
	return byteCount
}
