package store

import (
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard"
)

// DescribeFiles is DescribeLogs for a node that is not running.
func DescribeFiles(options Options, report *recovery.Report) error {
	if err := options.getLayout().CheckClusterMarkers(); err != nil {
		return err
	}
	return runOffline(options, func(store offlineStore) error { return store.DescribeLogs(report) })
}

// DescribeLogs adds the node's replicas and kept logs to report, which has its routes. It reads the unapplied entries from disk.
func (store *Store) DescribeLogs(report *recovery.Report) error {
	for local := range store.listShards() {
		log, err := local.describeLog()
		if err != nil {
			return err
		}
		report.Logs, report.HasLostData = append(report.Logs, log), report.HasLostData || store.loss.isAffected(local.id)
	}
	for _, group := range store.listOrphanLogs() {
		log, err := recovery.DescribeLog(group, new(shard.State))
		if err != nil {
			return err
		}
		report.Logs = append(report.Logs, log)
	}
	for _, route := range report.Routes {
		report.HasLostData = report.HasLostData || route.FindReplica(store.options.NodeID).IsVoter() && store.loss.isAffected(route.GetShardID())
	}
	return nil
}

func (local *localShard) describeLog() (log *recovery.Log, err error) {
	switch {
	case local.replica != nil:
		return recovery.DescribeLog(local.replica.GetLogGroup(), local.replica.GetState())
	case local.keptLog == nil:
		log = &recovery.Log{ShardId: uint64(local.id), ReplicaId: uint64(local.replicaID)}
	default:
		if log, err = recovery.DescribeLog(local.keptLog.Group, new(shard.State)); err != nil {
			return nil, err
		}
	}
	log.Shard = local.stoppedDescriptor
	return log, nil
}

func (store *Store) listOrphanLogs() (groups []*raftlog.Group) {
	for _, key := range store.orphanLogKeys {
		if group := store.log.FindKeptGroup(key); group != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// HasLineage reports whether a replica has taken part in a recovery of format version 5 or earlier.
func (store *Store) HasLineage() bool {
	const firstEpochTerm = 1 << 24
	for local := range store.listShards() {
		if len(local.stoppedDescriptor.GetLineage()) > 0 || local.replica != nil &&
			(len(local.replica.GetState().Descriptor.Lineage) > 0 || local.replica.GetLogGroup().GetHardState().Term >= firstEpochTerm) {
			return true
		}
	}
	return false
}
