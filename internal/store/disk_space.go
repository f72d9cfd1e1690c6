package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica"
)

const tableDirectoryName, logDirectoryName = "tables", "log"

// getDiskReserve returns the free space below which puts are refused. The reserve is for deletes,
// flushes and compactions. Space is reclaimed only after a checkpoint, so the write buffers must fit in it.
func (budgets Budgets) getDiskReserve(usage env.DiskUsage) uint64 {
	const largeDiskReserveBytes = 6 << 30
	return max(min(usage.TotalBytes/10, largeDiskReserveBytes), min(usage.TotalBytes/4, 2*uint64(budgets.WriteBufferBytes)))
}

// getLogReserve returns the part of the reserve that tables may not use.
func (budgets Budgets) getLogReserve(usage env.DiskUsage) uint64 {
	return budgets.getDiskReserve(usage) / 4
}

// judgeDiskSpace returns what the node refuses at usage. Each step keeps space for the later ones:
//
//	reserve     1/2              1/4             1/8             1/16            0
//	|------------|----------------|---------------|---------------|---------------|
//	 point        compactions and  range deletes   commands that   the log budget, and
//	 deletes      checkpoints                      free space      the node's next start
func (store *Store) judgeDiskSpace(usage env.DiskUsage) replica.DiskState {
	const maxStartReserveBytes = 32 << 20
	reserveBytes := store.options.Budgets.getDiskReserve(usage)
	startReserveBytes := min(reserveBytes/16, maxStartReserveBytes)
	return replica.DiskState{
		RefusesPuts:         usage.AvailableBytes < reserveBytes,
		RefusesPointDeletes: store.judgePointDeletes(usage.AvailableBytes, reserveBytes),
		RefusesWrites:       usage.AvailableBytes < 2*startReserveBytes,
		LimitsLog:           usage.AvailableBytes < startReserveBytes,
		AvailableBytes:      int64(usage.AvailableBytes),
	}
}

// judgePointDeletes reports whether point deletes must be refused. Each adds a version, and frees nothing until the
// history has passed. A small allowance keeps occasional ones working on a disk that something else has filled.
func (store *Store) judgePointDeletes(availableBytes, reserveBytes uint64) (isRefused bool) {
	state, bufferBytes := &store.maintenance, store.engine.GetBufferBytes()
	if availableBytes >= min(reserveBytes/2+uint64(bufferBytes), reserveBytes) {
		state.deleteAllowanceEnd = 0
		return false
	}
	writtenBytes := store.engine.GetStats().FlushedBytes + bufferBytes
	if state.deleteAllowanceEnd == 0 {
		state.deleteAllowanceEnd = writtenBytes + min(int64(reserveBytes/16), store.options.Budgets.WriteBufferBytes/8)
	}
	return writtenBytes > state.deleteAllowanceEnd || bufferBytes > store.getBufferBudget()
}

// reservingFS keeps tables out of the log's reserve. A flush, compaction or snapshot
// is retried after ENOSPC, whereas no shard of the node progresses while the log waits for space.
type reservingFS struct {
	env.FS
	budgets Budgets
}

func (system reservingFS) Create(path string) (env.File, error) {
	return system.wrapFile(path, system.FS.Create)
}

func (system reservingFS) Open(path string) (env.File, error) {
	return system.wrapFile(path, system.FS.Open)
}

func (system reservingFS) wrapFile(path string, open func(string) (env.File, error)) (env.File, error) {
	file, err := open(path)
	if err != nil || filepath.Ext(path) != ".table" {
		return file, err
	}
	return reservingFile{file, system, filepath.Dir(path)}, nil
}

type reservingFile struct {
	env.File
	system    reservingFS
	directory string
}

func (file reservingFile) WriteAt(data []byte, offset int64) (int, error) {
	usage, err := file.system.GetDiskUsage(file.directory)
	if err != nil {
		return 0, err
	}
	if keptBytes := file.system.budgets.getLogReserve(usage); usage.AvailableBytes < keptBytes+uint64(len(data)) {
		return 0, fmt.Errorf("%d bytes are free, of which %d are kept for the log: %w", usage.AvailableBytes, keptBytes, syscall.ENOSPC)
	}
	return file.File.WriteAt(data, offset)
}

// getSpareBytes returns how much disk space obsolete tables may keep for reuse.
func (store *Store) getSpareBytes() int64 {
	budgets, usage := store.options.Budgets, store.maintenance.diskUsage
	spareBytes := max(store.maintenance.compactions.tableBytes/8, budgets.WriteBufferBytes/4)
	if usage.AvailableBytes < 2*(budgets.getDiskReserve(usage)+uint64(spareBytes)) {
		return 0
	}
	return spareBytes
}

// MeasureDisk returns the usage of the node's volume that is closest to its reserve; the tables and the
// log may be linked to volumes of their own. It blocks on I/O, and is safe for concurrent use.
func (store *Store) MeasureDisk() (env.DiskUsage, error) {
	var usages []env.DiskUsage
	for _, name := range []string{".", tableDirectoryName, logDirectoryName} {
		usage, err := store.volumes.GetDiskUsage(filepath.Join(store.options.DataDirectory, name))
		if err != nil {
			return env.DiskUsage{}, err
		}
		usages = append(usages, usage)
	}
	getHeadroom := func(usage env.DiskUsage) int64 {
		return int64(usage.AvailableBytes - store.options.Budgets.getDiskReserve(usage))
	}
	return slices.MinFunc(usages, func(left, right env.DiskUsage) int { return cmp.Compare(getHeadroom(left), getHeadroom(right)) }), nil
}

// reclaimFiles unlinks obsolete files and measures the free space.
func (store *Store) reclaimFiles() {
	if store.maintenance.isReclaiming {
		return
	}
	store.maintenance.isReclaiming = true
	target := store.getErasureTarget(store.options.Clock.GetPhysicalTime())
	if len(store.shardsByID) == 0 {
		target = hlc.MaxTimestamp
	}
	store.engine.LimitSpares(store.getSpareBytes(), target)
	var usage env.DiskUsage
	store.runTask(env.TaskFlush, func() (err error) {
		if err = store.engine.Reclaim(target); err == nil || errors.Is(err, syscall.ENOSPC) {
			usage, err = store.MeasureDisk()
		}
		return err
	}, func(err error) {
		if err != nil {
			store.fail(fmt.Errorf("reclaim disk space: %w", err))
			return
		}
		store.maintenance.isReclaiming = false
		store.recordDiskUsage(usage)
	})
}

// recordDiskUsage makes the replicas refuse what usage leaves no space for.
func (store *Store) recordDiskUsage(usage env.DiskUsage) {
	diskState := store.judgeDiskSpace(usage)
	isFull := diskState.RefusesPuts
	if isFull && !store.maintenance.isDiskFull {
		store.options.Logger.Warn("the disk is nearly full; puts are refused", "available_bytes", usage.AvailableBytes)
	}
	store.maintenance.isDiskFull, store.maintenance.diskUsage = isFull, usage
	store.maintenance.refusesPointDeletes = diskState.RefusesPointDeletes
	refusedWrites := store.host.RefusesWrites()
	if store.host.SetDiskState(diskState); diskState.RefusesWrites && !refusedWrites {
		// The leader of an idle shard learns the state from the response to its heartbeat, before it logs a write that cannot commit.
		for local := range store.listReplicas() {
			local.replica.QueryLeader()
		}
	}
}
