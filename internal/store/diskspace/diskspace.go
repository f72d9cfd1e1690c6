// Package diskspace divides the last free space of a disk among puts, deletes, tables and the log.
package diskspace

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica"
)

// Policy derives the reserves of a volume from its size.
type Policy struct {
	// WriteBufferBytes is the budget of the node's write buffers.
	WriteBufferBytes int64
}

// GetReserve returns the free space below which puts are refused. The reserve is for deletes,
// flushes and compactions. Space is reclaimed only after a checkpoint, so the write buffers must fit in it.
func (policy Policy) GetReserve(usage env.DiskUsage) uint64 {
	const largeDiskReserveBytes = 6 << 30
	return max(min(usage.TotalBytes/10, largeDiskReserveBytes), min(usage.TotalBytes/4, 2*uint64(policy.WriteBufferBytes)))
}

// GetLogReserve returns the part of the reserve that tables may not use.
func (policy Policy) GetLogReserve(usage env.DiskUsage) uint64 {
	return policy.GetReserve(usage) / 4
}

// SelectFullestVolume returns the element of usages that is closest to its reserve.
func (policy Policy) SelectFullestVolume(usages []env.DiskUsage) env.DiskUsage {
	getHeadroom := func(usage env.DiskUsage) int64 { return int64(usage.AvailableBytes - policy.GetReserve(usage)) }
	return slices.MinFunc(usages, func(left, right env.DiskUsage) int { return cmp.Compare(getHeadroom(left), getHeadroom(right)) })
}

// WriteBuffers describes the node's write buffers at the time of a measurement.
type WriteBuffers struct {
	Bytes, BudgetBytes int64
	// GetFlushedBytes returns the total that has been flushed. It is called only when space is short.
	GetFlushedBytes func() int64
}

// Tracker holds the last measurement of the disk, and its classification.
type Tracker struct {
	Policy
	usage env.DiskUsage
	state replica.DiskState
	// deleteAllowanceEnd is the sum of flushed and buffered bytes up to which a node that is short of space accepts point deletes.
	deleteAllowanceEnd int64
}

// RecordUsage stores a measurement, and returns what the node refuses from now on.
func (tracker *Tracker) RecordUsage(usage env.DiskUsage, buffers WriteBuffers) replica.DiskState {
	tracker.usage, tracker.state = usage, tracker.classifyDiskSpace(usage, buffers)
	return tracker.state
}

// GetUsage returns the last measurement.
func (tracker *Tracker) GetUsage() env.DiskUsage { return tracker.usage }

// IsFull reports whether the node refuses puts and new replicas.
func (tracker *Tracker) IsFull() bool { return tracker.state.RefusesPuts }

// RefusesPointDeletes reports whether the node refuses point deletes.
func (tracker *Tracker) RefusesPointDeletes() bool { return tracker.state.RefusesPointDeletes }

// GetUnreservedBytes returns the free space above the reserve.
func (tracker *Tracker) GetUnreservedBytes() uint64 {
	return tracker.usage.AvailableBytes - min(tracker.usage.AvailableBytes, tracker.GetReserve(tracker.usage))
}

// classifyDiskSpace returns what the node refuses at usage. Each step keeps space for the later ones:
//
//	reserve     1/2              1/4             1/8             1/16            0
//	|------------|----------------|---------------|---------------|---------------|
//	 point        compactions and  range deletes   commands that   the log budget, and
//	 deletes      checkpoints                      free space      the node's next start
func (tracker *Tracker) classifyDiskSpace(usage env.DiskUsage, buffers WriteBuffers) replica.DiskState {
	const maxStartReserveBytes = 32 << 20
	reserveBytes := tracker.GetReserve(usage)
	startReserveBytes := min(reserveBytes/16, maxStartReserveBytes)
	return replica.DiskState{
		RefusesPuts:         usage.AvailableBytes < reserveBytes,
		RefusesPointDeletes: tracker.classifyPointDeletes(usage.AvailableBytes, reserveBytes, buffers),
		RefusesWrites:       usage.AvailableBytes < 2*startReserveBytes,
		LimitsLog:           usage.AvailableBytes < startReserveBytes,
		AvailableBytes:      int64(usage.AvailableBytes),
	}
}

// classifyPointDeletes reports whether point deletes must be refused. Each adds a version, and frees nothing until the
// history has passed. A small allowance keeps occasional ones working on a disk that something else has filled.
func (tracker *Tracker) classifyPointDeletes(availableBytes, reserveBytes uint64, buffers WriteBuffers) (isRefused bool) {
	if availableBytes >= min(reserveBytes/2+uint64(buffers.Bytes), reserveBytes) {
		tracker.deleteAllowanceEnd = 0
		return false
	}
	writtenBytes := buffers.GetFlushedBytes() + buffers.Bytes
	if tracker.deleteAllowanceEnd == 0 {
		tracker.deleteAllowanceEnd = writtenBytes + min(int64(reserveBytes/16), tracker.WriteBufferBytes/8)
	}
	return writtenBytes > tracker.deleteAllowanceEnd || buffers.Bytes > buffers.BudgetBytes
}
