package access

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// RefreshRoles succeeds once the node has the directory's current roles. It fails at once while the directory is known not to answer.
func (gate *Gate) RefreshRoles(done func(*pb.Error)) { gate.refresher.refreshRoles(done) }

// RequireRoles succeeds once the node has that version of the roles, or a newer one. version may be nil.
func (gate *Gate) RequireRoles(version *shardpb.SettingVersion, done func(*pb.Error)) {
	if !version.IsAfter(gate.current.Load().version) {
		done(nil)
		return
	}
	gate.RefreshRoles(func(*pb.Error) {
		if version.IsAfter(gate.current.Load().version) {
			done(gate.newOldRolesError())
		} else {
			done(nil)
		}
	})
}

// ConfirmRoles succeeds once the node's roles include each revocation that had succeeded before the call. It needs either
// the directory or one data shard.
func (gate *Gate) ConfirmRoles(done func(*pb.Error)) {
	gate.RefreshRoles(func(failure *pb.Error) {
		if failure == nil {
			done(nil)
		} else {
			gate.confirmWithShard(gate.findLedKey(), func(_ hlc.Timestamp, failure *pb.Error) { done(failure) })
		}
	})
}

// findLedKey returns a key of a local data shard that has a leader, or else the lowest key.
func (gate *Gate) findLedKey() []byte {
	for _, replica := range gate.options.Store.ListReplicas() {
		if replica.Leader != 0 && !replica.Descriptor.GetShardID().IsSystem() {
			return replica.Descriptor.Start
		}
	}
	return nil
}

// confirmWithShard is ConfirmRoles by a read index of the shard of key. One shard suffices, because a revocation
// succeeds only once all have logged it.
func (gate *Gate) confirmWithShard(key []byte, done func(historyStart hlc.Timestamp, failure *pb.Error)) {
	spans := []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}
	gate.options.Coordinator.ReadRequestPolicy(spans, func(policy coordinator.ConfirmedPolicy, failure *pb.Error) {
		if failure != nil {
			done(0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"node %d cannot confirm that its roles are current: %s", gate.options.NodeID, failure.Message))
			return
		}
		gate.RequireRoles(policy.GetRolesVersion(), func(failure *pb.Error) { done(policy.HistoryStart, failure) })
	})
}
