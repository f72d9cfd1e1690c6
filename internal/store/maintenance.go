package store

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

func (store *Store) runMaintenance() {
	store.options.Loop.Schedule(env.GetAlignedDelay(store.options.Loop.GetWallTime(), scheduler.MaintenanceInterval), store.runMaintenance)
	if now := store.options.Loop.GetMonotonicTime(); now >= store.nextSweepTime {
		store.nextSweepTime = now + scheduler.SweepInterval - scheduler.MaintenanceInterval/2
		store.sweepReplicas(now)
	}
	store.volumes.AdvanceAge(scheduler.MaintenanceInterval, store.scheduler.GetPauseDuration())
	store.reclaimFiles()
	store.Repair.SaveLossRecord()
	store.scheduler.EnforceBudgets()
}

func (store *Store) sweepReplicas(now time.Duration) {
	store.sampleErasedThrough()
	store.scheduler.SweepReplicas(now)
	store.requestRepairs()
	store.Repair.RemoveReplacedFiles()
	store.sender.StartTransfers()
}

// SetReportedErasedThrough tells the store the base of the cluster's watermarks. The store erases files
// that are below it, as those from an old copy of the disk are, without waiting for its schedule.
func (store *Store) SetReportedErasedThrough(base hlc.Timestamp) {
	store.erasure.SetReportedErasedThrough(base)
}

// SetClusterVersion makes the shards that this node leads enable the apply behavior of version.
func (store *Store) SetClusterVersion(version uint32) { store.scheduler.SetClusterVersion(version) }

// SetGCPolicy gives the store the node's copy of the cluster's policy, which is immutable. The store
// schedules erasure by it, and logs it on the shards that the node leads.
func (store *Store) SetGCPolicy(policy *shardpb.GCPolicy) {
	store.erasure.SetPolicy(policy)
}
