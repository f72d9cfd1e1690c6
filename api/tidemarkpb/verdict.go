package tidemarkpb

import (
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/plural"
)

// Verdict is the first word of "tidemark status" and of the console.
type Verdict string

// docs/monitoring.md defines the verdicts.
const (
	VerdictAvailable   Verdict = "AVAILABLE"
	VerdictDegraded    Verdict = "DEGRADED"
	VerdictUnavailable Verdict = "UNAVAILABLE"
)

// GetVerdict returns the verdict, and its reason without a final period.
func (cluster *ClusterStatus) GetVerdict() (Verdict, string) {
	switch {
	case !cluster.IsAvailable:
		return VerdictUnavailable, fmt.Sprintf("%d of %s cannot serve", cluster.UnavailableShardCount, plural.FormatCount(cluster.ShardCount, "shard"))
	case !cluster.Directory.GetIsAvailable():
		return VerdictDegraded, "the directory cannot serve, so no repair, named purge, hold or export starts"
	case !cluster.IsFullyAvailable():
		return VerdictDegraded, "a shard of receipts cannot serve, so named purges and lookups of purges can fail"
	case cluster.PutRefusingShardCount > 0:
		return VerdictDegraded, fmt.Sprintf("%d of %s refuse puts", cluster.PutRefusingShardCount, plural.FormatCount(cluster.ShardCount, "shard"))
	}
	return VerdictAvailable, "every shard serves reads and writes. Tolerates " + plural.FormatCount(cluster.ToleratedFailureCount, "more node failure")
}

// IsFullyAvailable reports whether the data shards, the directory and the shards of receipts all serve. cluster may be nil.
func (cluster *ClusterStatus) IsFullyAvailable() bool {
	return cluster.GetIsAvailable() && cluster.Directory.GetIsAvailable() &&
		!slices.ContainsFunc(cluster.Shards, func(shard *ShardStatus) bool { return !shard.IsAvailable })
}

// HasStarted is IsFullyAvailable, but also accepts the shards with a leader that a restore keeps closed.
func (cluster *ClusterStatus) HasStarted() bool {
	restore := cluster.GetBackup().GetRestore()
	return cluster.IsFullyAvailable() || restore != nil && restore.State < RestoreState_RESTORE_STATE_COMPLETE &&
		cluster.Directory.GetIsAvailable() && !slices.ContainsFunc(cluster.Shards, func(shard *ShardStatus) bool { return shard.Route.LeaderNodeId == 0 })
}
