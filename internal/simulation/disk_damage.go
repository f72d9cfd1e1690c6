package simulation

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
)

func (fault Fault) damagesDisk() bool {
	return slices.Contains([]Fault{
		FaultCorruption, FaultOldDisk, FaultOldFiles, FaultMovedDisk, FaultEmptyDisk, FaultDamagedFile, FaultEmptyVolume, FaultForgottenRemoval,
	}, fault)
}

// wasDamaged reports whether the disk of node id has ever been damaged.
func (cluster *cluster) wasDamaged(id identity.NodeID) bool {
	return cluster.damaged[id] || cluster.everDamaged[id]
}

func (machine *machine) copyDisk() *memfs.FS {
	backup := machine.disk.Clone()
	backup.SetCapacity(memfs.DefaultCapacityBytes)
	return backup
}

// scheduleDamage runs damage after delay, unless the faults end before then.
func (cluster *cluster) scheduleDamage(delay time.Duration, damage func()) {
	if cluster.getTime()+delay < cluster.faultsEnd {
		cluster.world.Schedule(delay, damage)
	}
}

// drawDamageTarget returns a running machine whose disk the fault model permits to damage, or nil.
func (cluster *cluster) drawDamageTarget(preferred *machine) *machine {
	if len(cluster.damaged) < cluster.getMaxDamagedCount() || cluster.damaged[preferred.id] {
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
		target.backup = target.copyDisk()
	}
	backup, replayMessages := target.backup, recordMessages(target, drawElement(cluster.random, 0, duration))
	cluster.scheduleDamage(duration, func() {
		if target.backup == backup {
			cluster.printEvent("node %d returns to an old copy of its disk", target.id)
			cluster.counts["old disks restored"]++
			delay := drawDuration(cluster.random, time.Millisecond, 300*time.Millisecond)
			target.stopRandomly(delay)
			replayMessages(delay)
			target.disk, target.isRolledBack = backup.Clone(), true
			// A rollback loses data only if the replicas that still have it are unreachable.
			cluster.injectFaultSoon(cluster.drawTarget(), 0.5)
			cluster.injectFaultSoon(cluster.drawTarget(), 0.5)
		}
	})
}

// repeatRecovery cuts the power of all machines. Up to two that lead soon afterwards return to their disks
// from before the recovery, and receive its messages again.
func (cluster *cluster) repeatRecovery() {
	duration := drawDuration(cluster.random, 20*time.Millisecond, 400*time.Millisecond)
	for _, target := range cluster.listRunning() {
		backup, replayMessages := target.copyDisk(), recordMessages(target, duration)
		target.powerOff(time.Millisecond)
		cluster.scheduleDamage(duration, func() {
			if target.node == nil || len(cluster.damaged) == cluster.getMaxDamagedCount() ||
				!slices.ContainsFunc(target.node.Store.AppendReplicas(nil), (*replica.Replica).IsLeader) {
				return
			}
			cluster.printEvent("node %d returns to its disk from before the recovery", target.id)
			target.powerOff(time.Millisecond)
			replayMessages(time.Millisecond)
			target.disk, target.isRolledBack, cluster.damaged[target.id] = backup, true, true
		})
	}
}

// injectMovedDisk continues the node from a copy of its disk on a machine without a witness. After
// duration, the node returns to the first machine, whose witness still matches the disk there.
func injectMovedDisk(target *machine, duration time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	target.kill(drawDuration(cluster.random, time.Millisecond, 100*time.Millisecond))
	id, firstDisk, firstWitness := target.id, target.copyDisk(), target.witness
	target.witness = &raftlog.MemoryWitness{}
	cluster.scheduleDamage(duration, func() {
		if target.id == id {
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

// replaceFile durably sets the contents of name, or removes it if contents is nil. No fault affects disk.
func replaceFile(disk *memfs.FS, name string, contents []byte) {
	if contents == nil {
		_ = disk.Remove(name)
	} else if file, err := disk.Create(name); err == nil {
		_, _ = file.WriteAt(contents, 0)
		_, _ = file.Sync(), file.Close()
	}
	_ = disk.SyncDirectory(path.Dir(name))
}

// stopForDamage kills the machine, which keeps its witness, and returns the disk that it will restart from.
func (machine *machine) stopForDamage() *memfs.FS {
	cluster := machine.cluster
	machine.kill(drawDuration(cluster.random, time.Millisecond, 300*time.Millisecond))
	machine.disk, machine.isCorrupt, machine.isRolledBack = machine.copyDisk(), true, true
	cluster.injectFaultSoon(cluster.drawTarget(), 0.4)
	cluster.injectFaultSoon(cluster.drawTarget(), 0.4)
	return machine.disk
}

// injectOldFiles returns some files to their earlier contents, as a copy of a running node does.
func injectOldFiles(target *machine, duration time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	backup, id := target.copyDisk(), target.id
	prefix := drawElement(cluster.random, "tables/", "tables/", "log/", "tables/MANIFEST", "")
	cluster.scheduleDamage(duration, func() {
		if target.id != id {
			return
		}
		cluster.printEvent("node %d returns to old copies of %s*", id, prefix)
		disk, oldNames := target.stopForDamage(), backup.ListFiles()
		for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(oldNames, disk.ListFiles())))) {
			if strings.HasPrefix(name, dataDirectory+"/"+prefix) && (prefix != "" || cluster.random.IntN(2) == 0) {
				replaceFile(disk, name, backup.ReadFile(name))
			}
		}
	})
}

// injectDamagedFile removes a file, truncates it, or zeroes its end.
func injectDamagedFile(target *machine, _ time.Duration) {
	cluster := target.cluster
	if target = cluster.drawDamageTarget(target); target == nil {
		return
	}
	disk := target.stopForDamage()
	name := drawElement(cluster.random, disk.ListFiles()...)
	if cluster.random.IntN(3) == 0 {
		name = dataDirectory + "/tables/MANIFEST"
	}
	contents := disk.ReadFile(name)
	offset := max(len(contents)-cluster.random.IntN(drawElement(cluster.random, 64, 512, len(contents)+1)), 0)
	clear(contents[offset:])
	damaged := drawElement(cluster.random, nil, contents[:offset], contents)
	cluster.printEvent("%s of node %d has %d of %d bytes, and zeros from offset %d", name, target.id, len(damaged), len(contents), offset)
	replaceFile(disk, name, damaged)
}

// damageFinalDisks empties or rolls back two disks, mostly those with the newest state.
func (cluster *cluster) damageFinalDisks() {
	candidates := slices.DeleteFunc(slices.Clone(cluster.machines),
		func(machine *machine) bool { return machine.id == 0 || machine.isFounding })
	cluster.random.Shuffle(len(candidates),
		func(left, right int) { candidates[left], candidates[right] = candidates[right], candidates[left] })
	if cluster.random.IntN(4) != 0 {
		scores := map[identity.NodeID]int{}
		for _, held := range cluster.replication.copies {
			scores[held.node] += int(held.state.Applied.Descriptor.Generation*1000 + held.state.Applied.AppliedIndex +
				100*countIf(held.state.IsLeader))
		}
		slices.SortStableFunc(candidates, func(left, right *machine) int { return scores[right.id] - scores[left.id] })
	}
	lossProbability := drawElement(cluster.random, 0.3, 1)
	for _, target := range candidates[:min(cluster.getMaxDamagedCount()-len(cluster.damaged), len(candidates))] {
		cluster.damaged[target.id] = true
		cluster.counts["disks damaged as the faults end"]++
		target.stopRandomly(time.Millisecond)
		if target.backup == nil || cluster.random.Float64() < lossProbability {
			target.replaceDisk()
		} else {
			cluster.printEvent("node %d returns to an old copy of its disk", target.id)
			target.disk, target.isRolledBack = target.backup.Clone(), true
		}
	}
}
