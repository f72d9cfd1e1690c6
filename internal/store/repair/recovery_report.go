package repair

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// DescribeLogs adds the node's replicas and kept logs to report, which has its routes. It reads the unapplied entries from disk.
func (manager *Manager) DescribeLogs(report *recovery.Report) error {
	for local := range manager.Replicas.ListShards() {
		log, err := local.describeLog()
		if err != nil {
			return err
		}
		report.Logs, report.HasLostData = append(report.Logs, log), report.HasLostData || manager.Loss.IsAffected(local.ID)
	}
	for _, group := range manager.ListOrphanLogs() {
		log, err := recovery.DescribeLog(group, new(shard.State), nil)
		if err != nil {
			return err
		}
		report.Logs = append(report.Logs, log)
	}
	for _, route := range report.Routes {
		report.HasLostData = report.HasLostData || route.FindReplica(manager.NodeID).IsVoter() && manager.Loss.IsAffected(route.GetShardID())
	}
	return nil
}

func (local *Shard) describeLog() (log *recovery.Log, err error) {
	switch {
	case local.Replica != nil:
		state := local.Replica.GetState()
		return recovery.DescribeLog(local.Replica.GetLogGroup(), state, func(write *pb.WriteRequest) bool {
			_, isFound := local.Replica.GetMachine().FindResult(state, shardpb.ConvertRequestID(write.Id),
				func() shard.Fingerprint { return shard.ComputeFingerprint(write) })
			return isFound
		})
	case local.KeptLog == nil:
		log = &recovery.Log{ShardId: uint64(local.ID), ReplicaId: uint64(local.ReplicaID)}
	default:
		if log, err = recovery.DescribeLog(local.KeptLog.Group, new(shard.State), nil); err != nil {
			return nil, err
		}
	}
	log.Shard = local.StoppedDescriptor
	return log, nil
}

// ListOrphanLogs returns the kept logs whose replicas the manifest lacks.
func (manager *Manager) ListOrphanLogs() (groups []*raftlog.Group) {
	for _, key := range manager.orphanLogKeys {
		if group := manager.log.FindKeptGroup(key); group != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// HasLineage reports whether a replica has taken part in a recovery of format version 5 or earlier.
func (manager *Manager) HasLineage() bool {
	const firstEpochTerm = 1 << 24
	for local := range manager.Replicas.ListShards() {
		if len(local.StoppedDescriptor.GetLineage()) > 0 || local.Replica != nil &&
			(len(local.Replica.GetState().Descriptor.Lineage) > 0 || local.Replica.GetLogGroup().GetHardState().Term >= firstEpochTerm) {
			return true
		}
	}
	return false
}
