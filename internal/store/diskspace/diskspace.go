// Package diskspace allocates the free space of a node's volumes. See journal/disk-allocator.md.
//
// The log, the flushes and the compactions each have a reservation, and each kind of write stops before the reservations of those below it:
//
//	available  reserve                                                        0
//	  |-----------|---------------|-----------------|-------------|-----------|
//	   puts        point deletes   compactions and   flushes       the log
//	                               snapshots
//
// A ballast keeps the reservations from other programs. It counts as available space, because each write that needs it releases it.
package diskspace

import (
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica"
)

const minLogReservationBytes = 2 << 20

// Policy derives the reservations on a volume from its size.
type Policy struct {
	// WriteBufferBytes is the budget of the node's write buffers.
	WriteBufferBytes int64
}

// GetReserve returns the available space below which puts are refused. It contains the reservations.
func (policy Policy) GetReserve(usage env.DiskUsage) uint64 {
	const largeDiskReserveBytes = 6 << 30
	return max(min(usage.TotalBytes/10, largeDiskReserveBytes), min(usage.TotalBytes/4, 2*uint64(policy.WriteBufferBytes)))
}

// GetLogReserve returns the reservation of the log, which the manifest and the state files share.
func (policy Policy) GetLogReserve(usage env.DiskUsage) uint64 {
	return min(policy.GetReserve(usage)/4, uint64(max(policy.WriteBufferBytes/16, minLogReservationBytes)))
}

// reservations are those of one volume.
type reservations struct {
	reserveBytes, logBytes, flushBytes, compactionBytes uint64
}

// computeReservations takes the size of the write buffers and the tables, or zeros for a volume without the tables.
func (policy Policy) computeReservations(usage env.DiskUsage, bufferBytes, tableBytes int64) reservations {
	reserveBytes := policy.GetReserve(usage)
	return reservations{
		reserveBytes: reserveBytes, logBytes: policy.GetLogReserve(usage), flushBytes: uint64(bufferBytes),
		compactionBytes: min(uint64(tableBytes), reserveBytes/4), // The engine derives the size of its tables from this.
	}
}

func (reserved reservations) getTotalBytes() uint64 {
	return reserved.logBytes + reserved.flushBytes + reserved.compactionBytes
}

// getStartBytes returns the most that a ballast keeps for the next start.
func (reserved reservations) getStartBytes() uint64 { return reserved.logBytes / 8 }

// getBallastRange returns the permitted sizes of the ballast. On a volume that another program has filled,
// minBytes leaves space for some point deletes, and maxBytes makes the node refuse puts.
func (reserved reservations) getBallastRange() (minBytes, maxBytes uint64) {
	maxBytes = reserved.reserveBytes / 8 * 7
	return min(reserved.getTotalBytes()+reserved.logBytes/4, maxBytes), maxBytes
}

// classifySpace returns what a node refuses if the volume has availableBytes.
func (reserved reservations) classifySpace(availableBytes uint64) replica.DiskState {
	return replica.DiskState{
		RefusesPuts:         availableBytes < reserved.reserveBytes,
		RefusesPointDeletes: availableBytes < min(reserved.getTotalBytes(), reserved.reserveBytes),
		// Unlike other entries without rows, a range delete still takes space after the log's truncation.
		RefusesWrites: availableBytes < reserved.logBytes/2,
	}
}

// getRequiredBytes returns the available space that a write of byteCount bytes to a table needs. The log
// is truncated only after a flush, so that may use a quarter of the log's reservation, or else an eighth of what is left.
// CheckTableWrite allows more to the small flush that a truncation waits for.
func (reserved reservations) getRequiredBytes(byteCount uint64, isFlush bool) uint64 {
	if isFlush {
		return byteCount + min(7*byteCount, reserved.logBytes/4*3)
	}
	return byteCount + reserved.logBytes + reserved.flushBytes
}
