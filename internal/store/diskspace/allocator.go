package diskspace

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// Allocator accounts for the space of the data directory, the tables and the log, which may be on one volume or on several.
// It belongs to the loop, except for the methods that block on I/O, which are safe for concurrent use.
type Allocator struct {
	Policy
	fileSystem env.FS
	// The first of directories on each volume holds its ballast.
	directories                  []string
	tableDirectory, logDirectory string
	getBufferBytes               func() int64
	tableBytes                   atomic.Int64
	last                         Measurement
	// isLogPinned holds the argument of SetLogPinned.
	isLogPinned atomic.Bool

	// ballastMutex is held while a ballast changes, and until the write that it was released for has ended.
	ballastMutex sync.Mutex
	// startBytes has, by directory, the part of a ballast that only the next start may release. It is empty during a start.
	startBytes map[string]uint64
	// needsBallast is set while a volume has little space apart from its ballast.
	needsBallast atomic.Bool
}

// Measurement is the result of Allocator.MeasureVolumes.
type Measurement struct {
	// Usage is that of the volume that is closest to its reserve. Its AvailableBytes include the ballast.
	Usage env.DiskUsage
	// tableUsage is the same for the volume of the tables.
	tableUsage env.DiskUsage
	// State refuses what any volume has no space for.
	State replica.DiskState
}

// NewAllocator does no I/O. getBufferBytes returns the size of the write buffers, and must be safe for concurrent use.
func NewAllocator(policy Policy, fileSystem env.FS, dataDirectory string, getBufferBytes func() int64) *Allocator {
	tableDirectory, logDirectory := filepath.Join(dataDirectory, volume.TableDirectoryName), filepath.Join(dataDirectory, volume.LogDirectoryName)
	return &Allocator{
		Policy: policy, fileSystem: fileSystem, tableDirectory: tableDirectory, getBufferBytes: getBufferBytes,
		directories: []string{dataDirectory, tableDirectory, logDirectory}, logDirectory: logDirectory,
		startBytes: map[string]uint64{},
	}
}

// volumeUsage describes a volume through the directory that holds its ballast.
type volumeUsage struct {
	env.DiskUsage
	directory         string
	hasTables, hasLog bool
}

func (usage volumeUsage) getUsableBytes() uint64 { return usage.AvailableBytes + usage.BallastBytes }

// listVolumes returns the volumes that it has measured even with an error.
func (allocator *Allocator) listVolumes() (volumes []volumeUsage, _ error) {
	for _, directory := range allocator.directories {
		usage, err := allocator.fileSystem.GetDiskUsage(directory)
		if err != nil {
			return volumes, err
		}
		index := slices.IndexFunc(volumes, func(other volumeUsage) bool { return other.VolumeID == usage.VolumeID })
		if index < 0 {
			index, volumes = len(volumes), append(volumes, volumeUsage{DiskUsage: usage, directory: directory})
		} else if usage.BallastBytes > 0 { // The directory was copied from a volume of its own.
			if err := allocator.fileSystem.ResizeBallast(directory, 0); err != nil {
				return volumes, err
			}
		}
		volumes[index].hasTables = volumes[index].hasTables || directory == allocator.tableDirectory
		volumes[index].hasLog = volumes[index].hasLog || directory == allocator.logDirectory
	}
	return volumes, nil
}

func (allocator *Allocator) getReservations(usage volumeUsage) reservations {
	if !usage.hasTables {
		return allocator.computeReservations(usage.DiskUsage, 0, 0)
	}
	return allocator.computeReservations(usage.DiskUsage, allocator.getBufferBytes(), allocator.tableBytes.Load())
}

// SetTableBytes sets the total size of the tables, which bounds the reservation for compactions.
func (allocator *Allocator) SetTableBytes(byteCount int64) { allocator.tableBytes.Store(byteCount) }

// SetLogPinned says whether a full disk calls for a truncation of the log, which needs a flush.
func (allocator *Allocator) SetLogPinned(isPinned bool) { allocator.isLogPinned.Store(isPinned) }

// MeasureVolumes blocks on I/O.
func (allocator *Allocator) MeasureVolumes() (Measurement, error) {
	allocator.ballastMutex.Lock()
	defer allocator.ballastMutex.Unlock()
	volumes, err := allocator.listVolumes()
	if err != nil {
		return Measurement{}, err
	}
	return allocator.summarizeVolumes(volumes), nil
}

// MeasureDisk returns a new Measurement.Usage. It blocks on I/O.
func (allocator *Allocator) MeasureDisk() (env.DiskUsage, error) {
	measurement, err := allocator.MeasureVolumes()
	return measurement.Usage, err
}

func (allocator *Allocator) summarizeVolumes(volumes []volumeUsage) (summary Measurement) {
	for _, usage := range volumes {
		state := allocator.getReservations(usage).classifySpace(usage.getUsableBytes())
		summary.State.RefusesPuts = summary.State.RefusesPuts || state.RefusesPuts
		summary.State.RefusesPointDeletes = summary.State.RefusesPointDeletes || state.RefusesPointDeletes
		summary.State.RefusesWrites = summary.State.RefusesWrites || state.RefusesWrites
		summary.State.IsExhausted = summary.State.IsExhausted || usage.getUsableBytes() < allocator.startBytes[usage.directory]*3/2
		if usage.hasTables {
			summary.tableUsage = usage.DiskUsage
			summary.tableUsage.AvailableBytes = usage.getUsableBytes()
		}
	}
	getHeadroom := func(usage volumeUsage) int64 {
		return int64(usage.getUsableBytes() - allocator.GetReserve(usage.DiskUsage))
	}
	fullest := slices.MinFunc(volumes, func(left, right volumeUsage) int { return cmp.Compare(getHeadroom(left), getHeadroom(right)) })
	summary.Usage = fullest.DiskUsage
	summary.Usage.AvailableBytes = fullest.getUsableBytes()
	return summary
}

// CheckTableWrite returns ENOSPC if a write of byteCount bytes would take space that is reserved for others. It blocks on I/O.
func (allocator *Allocator) CheckTableWrite(byteCount int, isFlush bool) error {
	usage, err := allocator.fileSystem.GetDiskUsage(allocator.tableDirectory)
	if err != nil {
		return err
	}
	reserved := allocator.getReservations(volumeUsage{DiskUsage: usage, hasTables: true})
	requiredBytes := reserved.getRequiredBytes(uint64(byteCount), isFlush)
	if usage.AvailableBytes >= requiredBytes {
		return nil
	}
	allocator.ballastMutex.Lock()
	defer allocator.ballastMutex.Unlock()
	tables, err := allocator.findVolume(allocator.tableDirectory)
	if isFlush && tables.hasLog && allocator.isLogPinned.Load() && reserved.flushBytes <= reserved.logBytes {
		// The truncation that follows returns this space. Larger buffers may never fit, and range deletes then need it.
		requiredBytes = min(requiredBytes, uint64(byteCount)+reserved.getStartBytes())
	}
	if err == nil && tables.getUsableBytes() < requiredBytes {
		err = fmt.Errorf("%d bytes are available, but a write of %d needs %d with the reservations: %w",
			tables.getUsableBytes(), byteCount, requiredBytes, syscall.ENOSPC)
	}
	return err
}

// findVolume returns the volume of directory. It works before the tables and the log have their directories.
func (allocator *Allocator) findVolume(directory string) (volumeUsage, error) {
	usage, err := allocator.fileSystem.GetDiskUsage(directory)
	if err != nil {
		return volumeUsage{}, err
	}
	volumes, err := allocator.listVolumes()
	if index := slices.IndexFunc(volumes, func(other volumeUsage) bool { return other.VolumeID == usage.VolumeID }); index >= 0 {
		return volumes[index], nil
	}
	return volumeUsage{}, errors.Join(fmt.Errorf("directory %s is on none of the node's volumes", directory), err)
}

// RecordMeasurement sets what the following methods report.
func (allocator *Allocator) RecordMeasurement(measurement Measurement) { allocator.last = measurement }

// GetUsage returns Measurement.Usage.
func (allocator *Allocator) GetUsage() env.DiskUsage { return allocator.last.Usage }

// IsFull reports whether the node refuses puts and new replicas.
func (allocator *Allocator) IsFull() bool { return allocator.last.State.RefusesPuts }

// RefusesPointDeletes reports whether only the reservations are left.
func (allocator *Allocator) RefusesPointDeletes() bool {
	return allocator.last.State.RefusesPointDeletes
}

// GetUnreservedBytes returns the available space above the reserve.
func (allocator *Allocator) GetUnreservedBytes() uint64 {
	usage := allocator.last.Usage
	return usage.AvailableBytes - min(usage.AvailableBytes, allocator.GetReserve(usage))
}

// GetCompactionSpace returns the number of bytes that compactions and snapshots may write.
func (allocator *Allocator) GetCompactionSpace() int64 {
	usage := allocator.last.tableUsage
	requiredBytes := allocator.getReservations(volumeUsage{DiskUsage: usage, hasTables: true}).getRequiredBytes(0, false)
	return max(int64(usage.AvailableBytes)-int64(requiredBytes), 0)
}

// GetMaxCompactionReservation returns the space that a full disk keeps for compactions. It depends only on the size of the volume.
func (allocator *Allocator) GetMaxCompactionReservation() int64 {
	return int64(allocator.computeReservations(allocator.last.tableUsage, 0, math.MaxInt64).compactionBytes)
}

// GetAppendSpace returns the number of bytes of writes that a log of logBytes may add, so that a checkpoint of its entries still fits above
// the part of the ballast that is kept for a start. Without that checkpoint, the log would keep the segment of each later start.
// That checkpoint also rewrites the unpublished receipts, which have receiptBytes. It uses the full size of that part, which would otherwise halve with each restart.
func (allocator *Allocator) GetAppendSpace(logBytes, receiptBytes int64) int64 {
	const expansionFactor = 3 // The manifest has a span of a purge in its tombstone and its receipt, and the log compresses it.
	usage := allocator.last.Usage
	reserved := allocator.computeReservations(usage, 0, 0)
	// Most of a larger log is in checkpoints already, or has rows that only a range delete can make room for.
	checkpointBytes := min(expansionFactor*logBytes, int64(reserved.logBytes/2)) + receiptBytes
	return max(int64(usage.AvailableBytes)-int64(reserved.getStartBytes()*3/2)-checkpointBytes, 0) / (1 + expansionFactor)
}
