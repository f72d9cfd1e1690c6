package store

import (
	"time"

	"github.com/wilvane/tidemark/internal/store/scheduler"
	"github.com/wilvane/tidemark/internal/store/snapshot"
)

// DefaultSnapshotBytesPerSecond is the default of Budgets.SnapshotBytesPerSecond.
const DefaultSnapshotBytesPerSecond = 512 << 20

// crossShardOperationBytes is the memory that a node needs for each operation of a cross-shard write. It may
// decode the write as the gateway, as the home shard and as a participant, and then it fills the write buffers.
const crossShardOperationBytes = 1 << 10

// Budgets are the limits that all replicas of a node share, grouped by the component that enforces them.
type Budgets struct {
	scheduler.Budgets
	EngineBudgets
	LogBudgets
	RequestBudgets
	CopyBudgets
}

// EngineBudgets bound the storage engine, besides its caches and write buffers.
type EngineBudgets struct {
	// VisibilityBytes, MinRevisedBytes, MaxTableBytes and PageWorkLimit are those of lsm.Options.
	VisibilityBytes, MinRevisedBytes, MaxTableBytes int64
	PageWorkLimit                                   int
	// OpenTableCount is lsm.Options.MaxOpenFiles.
	OpenTableCount int
	// ScrubPeriod is the time in which the node verifies the checksums of all its tables.
	ScrubPeriod time.Duration
}

// LogBudgets bound the parts of the node's log.
type LogBudgets struct {
	EntryCacheBytes, SegmentBytes int64
}

// RequestBudgets bound the memory of requests and their results.
type RequestBudgets struct {
	PageCacheBytes int64
	// ProposalBytes bounds the writes that this node has accepted and not yet applied.
	ProposalBytes int64
	// ReadResultBytes bounds the pages that workers are building, or have passed to the event loop.
	ReadResultBytes int64
	// FeedBytes bounds the changes that wait for the consumers of the node's feeds.
	FeedBytes int64
	// ActiveClientCount is the argument of shard.Machine.SetActiveClientLimit.
	ActiveClientCount int
}

// CopyBudgets bound the snapshots, merges and restores that copy a shard.
type CopyBudgets struct {
	// SnapshotBytesPerSecond bounds the compressed snapshots that the node sends.
	SnapshotBytesPerSecond int64
	// SnapshotCount is how many snapshots the node sends at once, or zero for the maximum. Each holds copies of its largest row.
	SnapshotCount int
	// MergeChunkBytes is the size of the entries that copy a shard for a merge, or zero for the default.
	MergeChunkBytes int
	// RestoreBytes bounds the changes that one request of a restore sorts in memory, unless it is zero.
	RestoreBytes int64
}

// DivideMemory returns the budgets of a node whose heap may use memoryBytes. Half is left for
// requests, messages and garbage. The write buffers and the log have an upper bound, because a
// restart replays them.
func DivideMemory(memoryBytes int64) Budgets {
	writeBufferBytes := min(memoryBytes/4, 1<<30)
	blockCacheBytes := memoryBytes*2/5 - writeBufferBytes
	return Budgets{
		Budgets: scheduler.Budgets{
			BlockCacheBytes:          blockCacheBytes,
			WriteBufferBytes:         writeBufferBytes,
			LogBytes:                 writeBufferBytes * 3 / 2,
			ReplayEntryCount:         2 << 20,
			CompactionCount:          2,
			CrossShardOperationCount: int(memoryBytes / crossShardOperationBytes),
			TombstoneBytes:           memoryBytes / 4,
			MaxTombstoneBytes:        memoryBytes / 2,
			SealBytes:                memoryBytes / 16,
			ResultBytes:              memoryBytes / 8,
		},
		EngineBudgets: EngineBudgets{VisibilityBytes: blockCacheBytes / 3, ScrubPeriod: 7 * 24 * time.Hour},
		LogBudgets:    LogBudgets{EntryCacheBytes: min(memoryBytes/16, 256<<20), SegmentBytes: min(writeBufferBytes/8, 64<<20)},
		RequestBudgets: RequestBudgets{
			PageCacheBytes:  memoryBytes / 20,
			ProposalBytes:   min(memoryBytes/32, 32<<20),
			ReadResultBytes: memoryBytes / 64,
			FeedBytes:       memoryBytes / 32,
		},
		CopyBudgets: CopyBudgets{
			SnapshotBytesPerSecond: DefaultSnapshotBytesPerSecond,
			SnapshotCount:          int(min(max(memoryBytes/(64<<20), 2), snapshot.MaxRunningCount)),
			RestoreBytes:           memoryBytes / 16,
		},
	}
}
