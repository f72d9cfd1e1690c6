package store

import (
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

func (store *Store) runMaintenance() {
	store.options.Loop.Schedule(env.GetAlignedDelay(store.options.Loop.GetWallTime(), scheduler.MaintenanceInterval), store.runMaintenance)
	if now := store.options.Loop.GetMonotonicTime(); now >= store.nextSweepTime {
		store.nextSweepTime = now + scheduler.SweepInterval - scheduler.MaintenanceInterval/2
		store.Watermarks.RecordSample()
		store.Scheduler.SweepReplicas(now)
		store.requestRepairs()
		store.Repair.RemoveReplacedFiles()
		store.sender.StartTransfers()
	}
	store.volumes.AdvanceAge(scheduler.MaintenanceInterval, store.Scheduler.GetPauseDuration())
	store.Disk.ReclaimFiles()
	store.Repair.SaveLossRecord()
	store.Scheduler.EnforceBudgets()
}
