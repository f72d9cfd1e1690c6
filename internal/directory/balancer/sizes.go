package balancer

import (
	"time"

	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

// Each shard costs log entries and cold visits, so shards are as large as a move and a disk permit. See journal/large-shards.md.
const (
	// maxDefaultSplitBytes gives shards of about 5 GiB. minDefaultSplitBytes is the limit of release 0.13.0.
	minDefaultSplitBytes, maxDefaultSplitBytes = 1536 << 20, 7 << 30
	// Between those, the mean disk holds splitsPerDisk shards of the limit.
	splitsPerDisk = 32
	// A merge by size has no deadline, and writes its source to five logs and trees again. So a node starts them at a
	// mean of mergeBytesPerSecond, apart from those that copy at most maxPromptMergeBytes.
	mergeBytesPerSecond, maxPromptMergeBytes = 2 << 20, 16 << 20
)

// GetSplitBytes returns the size above which a shard splits. All nodes derive it from the same mean, so none merges what another splits.
func (balancer *Balancer) GetSplitBytes() uint64 {
	switch diskBytes := balancer.clusterLoad.GetMeanDiskBytes(); {
	case balancer.options.SplitBytes != 0:
		return balancer.options.SplitBytes
	case !version.LargeShards.IsEnabled(balancer.options.GetClusterVersion()):
		return minDefaultSplitBytes
	case diskBytes == 0: // A split by a lower guess would outlast it.
		return maxDefaultSplitBytes
	default:
		return min(max(diskBytes/splitsPerDisk, minDefaultSplitBytes), maxDefaultSplitBytes)
	}
}

// getMaxBoundCopyBytes limits the history that the merge of a purged bound copies, because an erasure waits for it.
func (balancer *Balancer) getMaxBoundCopyBytes() int {
	return int(min(balancer.GetSplitBytes(), minDefaultSplitBytes) / sourceSizeMargin)
}

// sumDelayedMergeBytes returns the size of those of shards that wait for isCopyDue.
func (balancer *Balancer) sumDelayedMergeBytes(shards []store.ReplicaInfo) (byteCount int64) {
	for _, source := range shards {
		if source.Bytes > maxPromptMergeBytes && balancer.isMergeCandidate(source) {
			byteCount += source.Bytes
		}
	}
	return byteCount
}

// isCopyDue delays a merge of sourceBytes by a random part of the time for all the node's delayedBytes. The nodes of a
// cluster get their candidates together, at an upgrade or a mass deletion, and must not start together.
func (balancer *Balancer) isCopyDue(usage *shardUsage, sourceBytes, delayedBytes int64) bool {
	if sourceBytes <= maxPromptMergeBytes {
		return true
	}
	now := balancer.options.Clock.GetMonotonicTime()
	if usage.copyTime == 0 {
		usage.copyTime = now + balancer.drawRetryDelay(time.Duration(max(delayedBytes, sourceBytes)/mergeBytesPerSecond)*time.Second/2)
	}
	return now >= usage.copyTime
}
