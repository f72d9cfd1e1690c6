package store

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// ReplicaInfo describes a running replica.
type ReplicaInfo struct {
	replica.Status
	// Bytes estimates the size of the tables and the write buffer within the shard's span.
	Bytes int64
	// RequestCount counts the requests that were routed to the replica since it was opened.
	RequestCount uint64
	// WeightedRequestCount counts a request with many rows or bytes as several.
	WeightedRequestCount uint64
	// GCThreshold is the lowest readable timestamp.
	GCThreshold hlc.Timestamp
	// IsRestoring is set while a restore has closed the shard.
	IsRestoring bool
	// Boundary may be nil.
	Boundary  *shardpb.Boundary
	IsMerging bool
}

// Stats describes the store. Counters start with the process.
type Stats struct {
	Replicas  replica.Stats
	Log       raftlog.Stats
	Engine    lsm.EngineStats
	PageCache shard.PageCacheStats

	SentSnapshots, SentSnapshotBytes, InstalledSnapshots, RemovedReplicas, CorruptReplicas uint64
	// These are the parts of SentSnapshots that had tables instead of merged rows, and that a follower sent for its leader.
	SentTableSnapshots, SentDelegatedSnapshots uint64
	// ScrubbedBytes estimates the table bytes whose checksums were verified in the background.
	ScrubbedBytes uint64
	// ResultBytes and TombstoneBytes estimate the memory of the deduplication results and of the range tombstones.
	ResultBytes, TombstoneBytes int64

	DiskTotalBytes, DiskAvailableBytes uint64
	// IsDiskFull is set while the node refuses puts and new replicas.
	IsDiskFull bool
}

// ListReplicas returns the running replicas: the directory's first, then in key order.
func (store *Store) ListReplicas() []ReplicaInfo {
	infos := make([]ReplicaInfo, 0, len(store.shardsByID))
	for local := range store.listReplicas() {
		infos = append(infos, local.describeReplica())
	}
	return infos
}

// DescribeReplica describes the running replica of a shard.
func (store *Store) DescribeReplica(id identity.ShardID) ReplicaInfo {
	return store.shardsByID[id].describeReplica()
}

func (local *localShard) describeReplica() ReplicaInfo {
	tree := local.replica.GetMachine().GetTree().GetStats()
	return ReplicaInfo{
		GCThreshold: local.replica.GetState().GetReadThreshold(),
		Status:      local.replica.GetStatus(), Bytes: tree.TableBytes + tree.BufferBytes, RequestCount: local.load.GetRequestCount(),
		Boundary: local.replica.GetState().Boundary, IsMerging: local.replica.IsMerging(), IsRestoring: local.replica.GetState().IsRestoring(),
		WeightedRequestCount: local.getWeightedRequestCount(),
	}
}

// GetPutRefusal returns why a shard that this node leads would refuse a put now, or nothing.
func (store *Store) GetPutRefusal(id identity.ShardID) string {
	if local := store.shardsByID[id]; local.isRunning() {
		return local.replica.GetPutRefusal()
	}
	return ""
}

// GetStats returns the current statistics.
func (store *Store) GetStats() Stats {
	stats := store.stats
	stats.Replicas, stats.Log, stats.Engine = store.host.GetStats(), store.log.GetStats(), store.engine.GetStats()
	stats.PageCache = store.pageCache.GetStats()
	stats.ResultBytes, stats.TombstoneBytes = store.Scheduler.GetStateMemory()
	sent := store.sender.GetStats()
	stats.SentSnapshots, stats.SentSnapshotBytes = sent.SentCount, sent.SentBytes
	stats.SentTableSnapshots, stats.SentDelegatedSnapshots = sent.TablesCount, sent.DelegatedCount
	stats.ScrubbedBytes = store.Scrubber.GetScrubbedBytes()
	stats.IsDiskFull = store.Disk.IsFull()
	stats.DiskTotalBytes, stats.DiskAvailableBytes = store.Disk.GetUsage().TotalBytes, store.Disk.GetUsage().AvailableBytes
	return stats
}

// GetLogSyncDurations returns the histogram of the log's syncs.
func (store *Store) GetLogSyncDurations() *stagetrace.Histogram { return store.log.GetSyncDurations() }

// EstimateSyncDuration is described in raftlog.Log.
func (store *Store) EstimateSyncDuration() time.Duration { return store.log.EstimateSyncDuration() }

// CountWaitingScans is described in replica.Host.
func (store *Store) CountWaitingScans() int { return store.host.CountWaitingScans() }

// GetStages returns the recorder of the node's requests.
func (store *Store) GetStages() *stagetrace.Recorder { return store.host.Stages }

// HasReplicas reports whether a replica is running.
func (store *Store) HasReplicas() bool {
	for range store.listReplicas() {
		return true
	}
	return false
}

// GetBudgets returns the node's limits.
func (store *Store) GetBudgets() Budgets { return store.options.Budgets }

// GetClientRefusal returns why the local replica refuses every request of a client, or an empty string.
func (store *Store) GetClientRefusal(id identity.ShardID) string {
	if local := store.shardsByID[id]; local.isRunning() && local.replica.GetState().IsRestoring() {
		return "closed until the restore is complete"
	}
	return store.Repair.GetClientRefusal(id)
}

// GetFetchUtilization is replica.Host.GetFetchUtilization.
func (store *Store) GetFetchUtilization() float64 { return store.host.GetFetchUtilization() }

// HasDueLeader is replica.Host.HasDueLeader.
func (store *Store) HasDueLeader(minSilence time.Duration) bool {
	return store.host.HasDueLeader(minSilence)
}

// HasWaitingReads reports whether a read of any replica waits for a confirmation, an apply or another write.
func (store *Store) HasWaitingReads() bool { return store.host.HasWaitingReads() }
