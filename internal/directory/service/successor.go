package service

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/security"
)

// The first service of a successor makes the inherited rows agree with the plan of the recovery.

// isPlanAdopted reports whether records, the rows of the directory shard, are those of the successor already.
func isPlanAdopted(records []*directorypb.Record, recoveries recovery.History) bool {
	return len(recoveries) == 0 || slices.ContainsFunc(records, func(record *directorypb.Record) bool {
		return int(record.Cluster.GetRecoveryCount()) == len(recoveries)
	})
}

// removeDiscardedShards returns records without the shards that plan lacks, and the keys of those.
func removeDiscardedShards(records []*directorypb.Record, plan *recovery.Plan) (kept []*directorypb.Record, discardedKeys []catalog.Key) {
	for _, record := range records {
		if record.Shard != nil && plan.FindShard(record.Shard) == nil {
			discardedKeys = append(discardedKeys, catalog.GetKey(record))
		} else {
			kept = append(kept, record)
		}
	}
	return kept, discardedKeys
}

// adoptPlan stores the plan's descriptors, and leaves only its members in the cluster. The replicas of the others are then repaired.
func (transaction *transaction) adoptPlan(recoveries recovery.History) {
	plan := recoveries.GetLastPlan()
	for _, record := range catalog.MakePlanRecords(plan) {
		if stored := transaction.get(catalog.GetKey(record)); stored == nil || !proto.Equal(stored.Shard, record.Shard) {
			transaction.put(record)
		}
		for _, member := range record.Shard.GetReplicas() {
			if transaction.getNode(member.GetNode()) == nil {
				transaction.put(&directorypb.Record{Node: &directorypb.NodeRecord{Id: uint32(member.GetNode())}})
			}
		}
	}
	for _, node := range transaction.listNodes() {
		if id := identity.NodeID(node.Id); plan.FindMember(id) == nil && !node.IsErased {
			transaction.editNode(id).State = pb.NodeState_NODE_STATE_DESTROYED
		}
	}
	// A revocation that the log has lost must not give access again.
	if roles := recoveries.FindNewestRoles(); roles.GetSequence() > transaction.get(catalog.GetSettingKey(security.RolesSetting)).GetSequence() {
		transaction.lastSequence = max(transaction.lastSequence, roles.Sequence)
		transaction.put(&directorypb.Record{Setting: &directorypb.Setting{Name: security.RolesSetting, Value: roles.Value}})
	}
	cluster := transaction.editCluster()
	cluster.RecoveryCount = uint32(len(recoveries))
	cluster.NextNodeId, cluster.NextShardId = max(cluster.NextNodeId, plan.NextNodeId), max(cluster.NextShardId, plan.NextShardId)
	cluster.FirstSuccessorNodeId = cluster.NextNodeId
}

func (transaction *transaction) finishRecovery(recoveries recovery.History) *pb.Error {
	firstNodeID := transaction.getCluster().FirstSuccessorNodeId
	for _, node := range transaction.listNodes() {
		if id := identity.NodeID(node.Id); node.Id < firstNodeID && recoveries.GetLastPlan().FindMember(id) == nil && !node.IsErased {
			edited := transaction.editNode(id)
			edited.IsErased = true
			transaction.endRegression(edited)
		}
	}
	transaction.editCluster().FinishedRecoveryCount = uint32(len(recoveries))
	return nil
}
