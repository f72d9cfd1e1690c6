package scheduler

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/replica"
)

// A sweep visits the replicas that were active since the previous one, and the next part of a rotation over all
// replicas. Its cost therefore does not grow with the number of idle ones. See journal/idle-replicas.md.

// minRotationShardCount is the number of shards by which a sweep advances the rotation, unless the erasure deadline needs more.
const minRotationShardCount = 128

type sweepState struct {
	count uint64
	// rotation has the shards that the present rotation has yet to visit.
	rotation []Shard
	// totals is the sum of ShardState.usage over the shards that ran at the rotation's start or since.
	totals   shardUsage
	settings sweepSettings
}

// sweepSettings are the values whose change concerns every shard at once.
type sweepSettings struct {
	policyVersion  uint64
	clusterVersion uint32
	isDiskFull     bool
}

// shardUsage is what a sweep measures of one shard, or the sum over several.
type shardUsage struct {
	resultBytes, tombstoneBytes, sealBytes, tableBytes, garbageBytes int64
	// lateErasureCount counts the shards whose erasure is late.
	shardCount, lateErasureCount int64
}

func (usage *shardUsage) addUsage(added shardUsage, factor int64) {
	usage.resultBytes += factor * added.resultBytes
	usage.tombstoneBytes += factor * added.tombstoneBytes
	usage.sealBytes += factor * added.sealBytes
	usage.tableBytes += factor * added.tableBytes
	usage.garbageBytes += factor * added.garbageBytes
	usage.shardCount += factor * added.shardCount
	usage.lateErasureCount += factor * added.lateErasureCount
}

// startSweep returns the shards of the next sweep.
func (scheduler *Scheduler) startSweep() (shards []Shard) {
	sweep := &scheduler.sweep
	sweep.count++
	settings := sweepSettings{scheduler.Erasure.policy.Load().GetVersion(), scheduler.clusterVersion, scheduler.Disk.IsFull()}
	if len(sweep.rotation) == 0 || settings != sweep.settings {
		sweep.rotation, sweep.totals = slices.Collect(scheduler.Replicas.ListRunningShards()), shardUsage{}
		for _, local := range sweep.rotation {
			sweep.totals.addUsage(local.usage, 1)
		}
	}
	maxSweepCount := max(int(scheduler.Erasure.GetSlack()/4/SweepInterval), 1)
	rotatedCount := min(max(minRotationShardCount, scheduler.Replicas.GetShardCount()/maxSweepCount), len(sweep.rotation))
	if settings != sweep.settings {
		sweep.settings, rotatedCount = settings, len(sweep.rotation)
	}
	addShard := func(local Shard) {
		if local.sweepNumber != sweep.count && !local.Replica.IsClosed() {
			local.previousSweepNumber, local.sweepNumber = cmp.Or(local.sweepNumber, sweep.count-1), sweep.count
			shards = append(shards, local)
		}
	}
	for _, local := range sweep.rotation[:rotatedCount] {
		addShard(local)
	}
	clear(sweep.rotation[:rotatedCount])
	sweep.rotation = sweep.rotation[rotatedCount:]
	scheduler.host.DrainActiveReplicas(func(active *replica.Replica) {
		if local, isRunning := scheduler.Replicas.FindRunningShard(active.GetShardID()); isRunning {
			addShard(local)
		}
	})
	return shards
}

// isDue reports whether work that each shard does once in periodSweepCount sweeps has become due since its previous
// sweep. The shards take turns.
func (local Shard) isDue(periodSweepCount int) bool {
	offset, period := uint64(local.ID), uint64(periodSweepCount)
	return (offset+local.sweepNumber)/period != (offset+local.previousSweepNumber)/period
}

// measureShards updates the usage of shards and the totals, and checkpoints the replicas that have much unpublished state.
func (scheduler *Scheduler) measureShards(shards []Shard) {
	// A short deadline has no time for a compaction that starts only at the target.
	erasureTarget := scheduler.Erasure.GetTarget(scheduler.Clock.GetPhysicalTime()).Add(max(minErasureReserve-scheduler.Erasure.GetSlack(), 0))
	for _, local := range shards {
		machine := local.Replica.GetMachine()
		results, tree := machine.GetResultStats(), machine.GetTree().GetStats()
		tombstoneBytes, unpublishedBytes := machine.GetTree().EstimateTombstoneBytes()
		usage := shardUsage{shardCount: 1, resultBytes: results.MemoryBytes, tombstoneBytes: tombstoneBytes, tableBytes: tree.TableBytes}
		usage.sealBytes = local.Replica.GetState().GetRuleMemoryBytes()
		if !local.isCompacting {
			usage.garbageBytes = tree.GarbageBytes
		}
		if machine.GetTree().GetErasedThrough() < min(erasureTarget, local.Replica.GetState().GCPolicy.GetHeldTimestamp(local.Span)) {
			usage.lateErasureCount = 1
		}
		scheduler.sweep.totals.addUsage(local.usage, -1)
		scheduler.sweep.totals.addUsage(usage, 1)
		local.usage = usage
		if results.UnpublishedBytes+unpublishedBytes > maxUnpublishedStateBytes {
			local.Replica.RequestCheckpoint()
		}
	}
}
