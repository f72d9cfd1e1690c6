package simulation

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

func isLogFile(path string) bool { return strings.HasPrefix(path, dataDirectory+"/log") }

// failOperation lets skipCount of the file operations for which isCounted holds succeed. The next
// one calls onFailure, and fails with EIO.
func (machine *machine) failOperation(skipCount int, isCounted func(operation memfs.Operation, path string) bool, onFailure func()) {
	cluster := machine.cluster
	// crashEvent is the event in which the process died. Its task runs on, but must change nothing.
	var crashEvent uint64
	machine.disk.SetInjector(func(operation memfs.Operation, path string) error {
		if crashEvent == cluster.world.GetEventCount() {
			return syscall.EIO
		}
		if !isCounted(operation, path) {
			return nil
		}
		if skipCount--; skipCount != -1 {
			return nil
		}
		cluster.printEvent("%s of %s fails on node %d", operation, path, machine.id)
		if onFailure(); machine.process == nil {
			crashEvent = cluster.world.GetEventCount()
		}
		return syscall.EIO
	})
}

// failRandomOperation skips the log half of the time, because operations on tables are rarer.
func failRandomOperation(target *machine, onFailure func()) {
	cluster := target.cluster
	skipCount, skipsLog := cluster.random.IntN(20), cluster.random.IntN(2) == 0
	target.failOperation(skipCount, func(operation memfs.Operation, path string) bool {
		return cluster.isFaultPhase() && operation.IsMutation() && (!skipsLog || !isLogFile(path))
	}, onFailure)
}

// injectCrashInIO stops the process in the middle of a task, or of the recovery that follows a kill.
func injectCrashInIO(target *machine, duration time.Duration) {
	if target.cluster.random.IntN(4) == 0 {
		target.stopRandomly(time.Millisecond)
	}
	failRandomOperation(target, func() {
		target.cluster.counts["crashes within a file operation"]++
		target.stopRandomly(duration)
	})
}

// drawOperationSelector selects all file operations, or some kinds of them on some kinds of file.
func (cluster *cluster) drawOperationSelector() func(operation memfs.Operation, path string) bool {
	operations := drawSubset(cluster.random, []memfs.Operation{
		memfs.OperationOpen, memfs.OperationList, memfs.OperationRead, memfs.OperationGetSize, memfs.OperationCreate, memfs.OperationRemove,
		memfs.OperationRename, memfs.OperationMakeDirectory, memfs.OperationSyncDirectory, memfs.OperationWrite, memfs.OperationTruncate,
		memfs.OperationSync,
	})
	pathPart := drawElement(cluster.random, "", "", "/log", "/tables", "/tables", "MANIFEST", ".table", "data-loss")
	cluster.printEvent("  operations %q on *%s*", operations, pathPart)
	return func(operation memfs.Operation, path string) bool {
		return cluster.isFaultPhase() && slices.Contains(operations, operation) && strings.Contains(path, pathPart)
	}
}

// injectIOError fails one file operation, sometimes of the recovery that follows a stop.
func injectIOError(target *machine, _ time.Duration) {
	failOperations(target, 1, target.cluster.faultsEnd)
}

// injectFailingDisk fails the selected operations for duration, also after the node restarts.
func injectFailingDisk(target *machine, duration time.Duration) {
	failOperations(target, math.MaxInt, target.cluster.getTime()+duration)
}

// failOperations fails up to failureCount operations before endTime, with EIO or ENOSPC.
func failOperations(target *machine, failureCount int, endTime time.Duration) {
	cluster := target.cluster
	isSelected, skipCount := cluster.drawOperationSelector(), cluster.random.IntN(drawElement(cluster.random, 1, 4, 20))
	err := drawElement(cluster.random, syscall.EIO, syscall.ENOSPC)
	if cluster.random.IntN(4) == 0 {
		target.stopRandomly(time.Millisecond)
	}
	target.disk.SetInjector(func(operation memfs.Operation, path string) error {
		if failureCount == 0 || cluster.getTime() >= endTime || !isSelected(operation, path) {
			return nil
		}
		if skipCount--; skipCount >= 0 {
			return nil
		}
		failureCount--
		cluster.printEvent("%s of %s fails on node %d: %v", operation, path, target.id, err)
		cluster.counts["failed file operations: "+string(operation)]++
		return err
	})
}

// injectSlowDisk slows the log syncs of target, or of every machine.
func injectSlowDisk(target *machine, duration time.Duration) {
	cluster := target.cluster
	syncDuration := drawDuration(cluster.random, 20*time.Millisecond, 2*time.Second)
	for _, slow := range drawElement(cluster.random, []*machine{target}, cluster.machines) {
		slow.setSyncDuration(syncDuration)
		cluster.scheduleEnd(duration, func() { slow.setSyncDuration(0) })
	}
}

// injectFullDisk leaves less free space than the reserve, or none. It takes the space of the ballast too, as a program that never stops writing might.
func injectFullDisk(target *machine, duration time.Duration) {
	disk := target.disk
	usage, _ := disk.GetDiskUsage(dataDirectory) // It cannot fail.
	usedBytes := int64(usage.TotalBytes - usage.AvailableBytes - usage.BallastBytes)
	disk.SetCapacity(usedBytes + usedBytes*drawElement[int64](target.cluster.random, 0, 10)/100)
	target.cluster.scheduleEnd(duration, func() { disk.SetCapacity(memfs.DefaultCapacityBytes) })
}
