package hold

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Only its undo removes a hold that has an undo ID, and decides what its expiration means. The undo also activates it, by LogPolicy.

// UndoHold is a hold that an undo needs.
type UndoHold struct {
	Span      keyspan.Span
	Timestamp hlc.Timestamp
}

func (needed UndoHold) isMetBy(hold *pb.Hold) bool {
	return hold.Span.GetKeySpan().Equal(needed.Span) && hlc.Timestamp(hold.Timestamp) <= needed.Timestamp
}

// UndoHoldChange is one atomic change of the holds of an undo.
type UndoHoldChange struct {
	UndoID string
	// RolesCheck makes the change fail if the user's roles have changed since its authorization. It may be nil.
	RolesCheck *directory.Change
	Duration   time.Duration
	// Removed holds must match exactly. Added ones renew a hold of their span, unless that has a later timestamp.
	Removed, Added []UndoHold
	// GetOwner returns the undo's user, with the permissions for span.
	GetOwner func(span keyspan.Span) Owner
}

// ChangeUndoHolds stores change.
func (manager *Manager) ChangeUndoHolds(change UndoHoldChange, done func(*pb.Error)) {
	manager.updatePolicy(policyCaller{"undo " + change.UndoID, change.RolesCheck}, func(policy *shardpb.GCPolicy) *pb.Error {
		policy.Holds = slices.DeleteFunc(policy.Holds, func(record *shardpb.HoldRecord) bool {
			return record.Hold.UndoId == change.UndoID && slices.ContainsFunc(change.Removed, func(removed UndoHold) bool {
				return removed.isMetBy(record.Hold) && uint64(removed.Timestamp) == record.Hold.Timestamp
			})
		})
		for _, added := range change.Added {
			owner, request := change.GetOwner(added.Span), newUndoHoldRequest(policy, change.UndoID, added)
			owner.undoID, request.DurationSeconds = change.UndoID, uint32(change.Duration/time.Second)
			if failure := manager.putHold(policy, request, owner); failure != nil {
				return failure
			}
		}
		return nil
	}, done)
}

func newUndoHoldRequest(policy *shardpb.GCPolicy, undoID string, needed UndoHold) *pb.CreateHoldRequest {
	for _, record := range policy.Holds {
		if hold := record.Hold; hold.UndoId == undoID && needed.isMetBy(hold) {
			return &pb.CreateHoldRequest{Name: hold.Name, Span: hold.Span, Timestamp: hold.Timestamp}
		}
	}
	for index := 1; ; index++ {
		if name := fmt.Sprintf("undo-%s-%d", undoID, index); findHold(policy, name) == nil {
			return &pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(needed.Span), Timestamp: uint64(needed.Timestamp)}
		}
	}
}

// LogPolicy calls done once each shard of span has logged the node's policy or a later one, with their highest GC threshold.
func (manager *Manager) LogPolicy(span keyspan.Span, done func(hlc.Timestamp, *pb.Error)) {
	manager.options.Coordinator.LogGCPolicy(span, manager.shardPolicy, done)
}

// SyncPolicy succeeds once the node's policy has every change that had succeeded before the call.
func (manager *Manager) SyncPolicy(done func(*pb.Error)) {
	manager.options.Directory.SyncSetting(policySettingName, done)
}

// ListUndoHolds returns the node's immutable copy of the holds of an undo, and the version of that copy.
func (manager *Manager) ListUndoHolds(undoID string) (holds []*pb.Hold, version uint64) {
	return slices.DeleteFunc(manager.ListHolds(), func(hold *pb.Hold) bool { return hold.UndoId != undoID }), manager.policy.GetVersion()
}

// ReleaseUndoHolds removes those holds of an undo that have not changed since version.
func (manager *Manager) ReleaseUndoHolds(undoID string, version uint64, done func(*pb.Error)) {
	manager.updatePolicy(policyCaller{}, func(policy *shardpb.GCPolicy) *pb.Error {
		policy.Holds = slices.DeleteFunc(policy.Holds, func(record *shardpb.HoldRecord) bool {
			return record.Hold.UndoId == undoID && record.Version <= version
		})
		return nil
	}, done)
}

// removeUndoIDs returns a policy that a shard can log before it has the cluster version of undos.
func removeUndoIDs(policy *shardpb.GCPolicy) *shardpb.GCPolicy {
	stripped := proto.CloneOf(policy)
	for _, record := range stripped.Holds {
		record.Hold.UndoId = ""
	}
	return stripped
}

func newUndoHoldError(hold *pb.Hold) *pb.Error {
	return pb.NewInvalidError("the hold %q belongs to an undo, and ends with it; see 'tidemark undo cancel %s'", hold.Name, hold.UndoId)
}
