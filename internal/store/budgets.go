package store

import (
	"time"

	"github.com/wilvane/tidemark/internal/store/snapshot"
)

// DefaultSnapshotBytesPerSecond is the default of Budgets.SnapshotBytesPerSecond.
const DefaultSnapshotBytesPerSecond = 512 << 20

// crossShardOperationBytes is the memory that a node needs for each operation of a cross-shard write. It may
// decode the write as the gateway, as the home shard and as a participant, and then it fills the write buffers.
const crossShardOperationBytes = 1 << 10

// Budgets are the limits that all replicas of a node share.
type Budgets struct {
	BlockCacheBytes, PageCacheBytes int64
	// VisibilityBytes, MinRevisedBytes and PageWorkLimit are those of lsm.Options.
	VisibilityBytes, MinRevisedBytes int64
	PageWorkLimit                    int
	// WriteBufferBytes bounds the write buffers, including those being flushed.
	WriteBufferBytes int64
	EntryCacheBytes  int64
	// ProposalBytes bounds the writes that this node has accepted and not yet applied.
	ProposalBytes int64
	// ReadResultBytes bounds the pages that workers are building, or have passed to the event loop.
	ReadResultBytes int64
	// FeedBytes bounds the changes that wait for the consumers of the node's feeds.
	FeedBytes int64
	// RestoreBytes bounds the changes that one request of a restore sorts in memory, unless it is zero.
	RestoreBytes int64
	// CrossShardOperationCount is that of replica.MemoryLimits.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the node's range tombstones from which it refuses large purges, or zero for no limit.
	TombstoneBytes int64
	// From MaxTombstoneBytes it refuses all purges, from SealBytes new seals, and from ResultBytes it evicts the results of writes early.
	MaxTombstoneBytes, SealBytes, ResultBytes int64
	// LogBytes is the size at which the log is truncated. A lagging follower can hold it at twice that.
	LogBytes     int64
	SegmentBytes int64
	// ReplayEntryCount bounds the applied entries that no checkpoint covers, unless it is zero. The write buffers bound only their rows.
	ReplayEntryCount int64
	// ActiveClientCount is the argument of shard.Machine.SetActiveClientLimit.
	ActiveClientCount int
	// CompactionCount is how many compactions may run at once.
	CompactionCount int
	// SnapshotBytesPerSecond bounds the compressed snapshots that the node sends.
	SnapshotBytesPerSecond int64
	// SnapshotCount is how many snapshots the node sends at once, or zero for the maximum. Each holds copies of its largest row.
	SnapshotCount int
	// OpenTableCount is lsm.Options.MaxOpenFiles.
	OpenTableCount int
	// ScrubPeriod is the time in which the node verifies the checksums of all its tables.
	ScrubPeriod time.Duration
	// MergeChunkBytes is the size of the entries that copy a shard for a merge, or zero for the default.
	MergeChunkBytes int
}

// DivideMemory returns the budgets of a node whose heap may use memoryBytes. Half is left for
// requests, messages and garbage. The write buffers and the log have an upper bound, because a
// restart replays them.
func DivideMemory(memoryBytes int64) Budgets {
	writeBufferBytes := min(memoryBytes/4, 1<<30)
	blockCacheBytes := memoryBytes*2/5 - writeBufferBytes
	return Budgets{
		BlockCacheBytes:        blockCacheBytes,
		VisibilityBytes:        blockCacheBytes / 3,
		PageCacheBytes:         memoryBytes / 20,
		WriteBufferBytes:       writeBufferBytes,
		EntryCacheBytes:        min(memoryBytes/16, 256<<20),
		ProposalBytes:          min(memoryBytes/32, 32<<20),
		ReadResultBytes:        memoryBytes / 64,
		FeedBytes:              memoryBytes / 32,
		RestoreBytes:           memoryBytes / 16,
		LogBytes:               writeBufferBytes * 3 / 2,
		SegmentBytes:           min(writeBufferBytes/8, 64<<20),
		ReplayEntryCount:       2 << 20,
		CompactionCount:        2,
		SnapshotBytesPerSecond: DefaultSnapshotBytesPerSecond,
		SnapshotCount:          int(min(max(memoryBytes/(64<<20), 2), snapshot.MaxRunningCount)),
		ScrubPeriod:            7 * 24 * time.Hour,

		CrossShardOperationCount: int(memoryBytes / crossShardOperationBytes),
		TombstoneBytes:           memoryBytes / 4,
		MaxTombstoneBytes:        memoryBytes / 2,
		SealBytes:                memoryBytes / 16,
		ResultBytes:              memoryBytes / 8,
	}
}
