package simulation

import (
	"strings"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// maxDamagedCount is the fault model's limit on disks that are lost, corrupted or rolled back.
const maxDamagedCount = 2

func (fault Fault) damagesDisk() bool {
	return fault == FaultCorruption || fault == FaultOldDisk || fault == FaultMovedDisk || fault == FaultEmptyDisk
}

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
func failRandomOperation(target *machine, includesReads bool, onFailure func()) {
	cluster := target.cluster
	skipCount, skipsLog := cluster.random.IntN(20), cluster.random.IntN(2) == 0
	target.failOperation(skipCount, func(operation memfs.Operation, path string) bool {
		return cluster.isFaultPhase() && (includesReads || operation.IsMutation()) && (!skipsLog || !isLogFile(path))
	}, onFailure)
}

// injectCrashInIO stops the process in the middle of a task, or of the recovery that follows a kill.
func injectCrashInIO(target *machine, duration time.Duration) {
	if target.cluster.random.IntN(4) == 0 {
		target.stopRandomly(time.Millisecond)
	}
	failRandomOperation(target, false, func() {
		target.cluster.counts["crashes within a file operation"]++
		target.stopRandomly(duration)
	})
}

func injectIOError(target *machine, _ time.Duration) { failRandomOperation(target, true, func() {}) }

// injectSlowDisk slows the log syncs of target, or of every machine.
func injectSlowDisk(target *machine, duration time.Duration) {
	cluster := target.cluster
	syncDuration := drawDuration(cluster.random, 20*time.Millisecond, 2*time.Second)
	for _, slow := range drawElement(cluster.random, []*machine{target}, cluster.machines) {
		slow.setSyncDuration(syncDuration)
		cluster.scheduleEnd(duration, func() { slow.setSyncDuration(0) })
	}
}

// injectFullDisk leaves less free space than the reserve, or none.
func injectFullDisk(target *machine, duration time.Duration) {
	disk := target.disk
	usage, _ := disk.GetDiskUsage(dataDirectory) // It cannot fail.
	usedBytes := int64(usage.TotalBytes - usage.AvailableBytes)
	disk.SetCapacity(usedBytes + usedBytes*drawElement[int64](target.cluster.random, 0, 10)/100)
	target.cluster.scheduleEnd(duration, func() { disk.SetCapacity(memfs.DefaultCapacityBytes) })
}

// drawDamageTarget returns a running machine whose disk the fault model permits to damage, or nil.
func (cluster *cluster) drawDamageTarget(preferred *machine) *machine {
	if len(cluster.damaged) < maxDamagedCount || cluster.damaged[preferred.id] {
		cluster.damaged[preferred.id] = true
		return preferred
	}
	for _, machine := range cluster.listRunning() {
		if cluster.damaged[machine.id] {
			return machine
		}
	}
	return nil
}

func injectCorruption(target *machine, duration time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	name := drawElement(cluster.random, target.disk.ListFiles()...)
	offset := cluster.random.Int64N(int64(len(target.disk.ReadFile(name))) + 1)
	cluster.printEvent("%s of node %d is corrupted at offset %d", name, target.id, offset)
	target.isCorrupt = target.disk.Corrupt(name, offset) || target.isCorrupt
	if cluster.random.IntN(2) == 0 {
		target.stopRandomly(duration)
	}
}

// injectOldDisk copies the disk now, and restores that copy, or an earlier one, after duration.
func injectOldDisk(target *machine, duration time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	if target.backup == nil || cluster.random.IntN(2) == 0 {
		target.backup = target.disk.Clone()
		target.backup.SetCapacity(memfs.DefaultCapacityBytes)
	}
	backup := target.backup
	cluster.world.Schedule(duration, func() {
		if target.backup == backup && cluster.isFaultPhase() {
			cluster.printEvent("node %d returns to an old copy of its disk", target.id)
			cluster.counts["old disks restored"]++
			target.stopRandomly(drawDuration(cluster.random, time.Millisecond, 300*time.Millisecond))
			target.disk, target.isRolledBack = backup.Clone(), true
			// A rollback loses data only if the replicas that still have it are unreachable.
			cluster.injectFaultSoon(cluster.drawTarget(), 0.5)
			cluster.injectFaultSoon(cluster.drawTarget(), 0.5)
		}
	})
}

// injectMovedDisk continues the node from a copy of its disk on a machine without a witness. After
// duration, the node returns to the first machine, whose witness still matches the disk there.
func injectMovedDisk(target *machine, duration time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	target.kill(drawDuration(cluster.random, time.Millisecond, 100*time.Millisecond))
	id, firstDisk, firstWitness := target.id, target.disk.Clone(), target.witness
	firstDisk.SetCapacity(memfs.DefaultCapacityBytes)
	target.witness = &raftlog.MemoryWitness{}
	cluster.world.Schedule(duration, func() {
		if target.id == id && cluster.isFaultPhase() {
			cluster.printEvent("node %d returns to the machine that it moved from", id)
			target.kill(drawDuration(cluster.random, time.Millisecond, 300*time.Millisecond))
			target.disk, target.witness, target.isRolledBack = firstDisk, firstWitness, true
			cluster.injectFaultSoon(cluster.drawTarget(), 0.8)
			cluster.injectFaultSoon(cluster.drawTarget(), 0.8)
		}
	})
}

func injectEmptyDisk(target *machine, duration time.Duration) {
	if target = target.cluster.drawDamageTarget(target); target != nil {
		target.stopRandomly(duration)
		target.replaceDisk()
	}
}
