package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// NewReplica describes a replica that a snapshot would create on this node.
type NewReplica struct {
	ShardID identity.ShardID
	Role    pb.ReplicaRole
	// IsSkippedChild is set if a replica of this node held its keys until a snapshot skipped their split.
	IsSkippedChild bool
}

// SetReplicaAdmission sets the check that a snapshot must pass to create a replica on this node.
func (store *Store) SetReplicaAdmission(check func(NewReplica) error) {
	store.checkNewReplica = check
}

// SetDescriptorLookup sets the source of the descriptors that the directory has recorded. lookup returns nil for an unknown shard.
func (store *Store) SetDescriptorLookup(lookup func(identity.ShardID) *pb.ShardDescriptor) {
	store.getRecordedDescriptor = lookup
}

// CancelMove makes one attempt to remove the learner of a shard that this node leads.
func (store *Store) CancelMove(id identity.ShardID) {
	if leader, _ := store.findReplica(id); leader != nil {
		leader.CancelMove()
	}
}

// ObserveMembership passes a committed descriptor to the running replica of its shard, which may have missed the end of a move.
func (store *Store) ObserveMembership(committed *pb.ShardDescriptor) {
	if running, _ := store.findReplica(committed.GetShardID()); running != nil {
		running.ObserveMembership(committed)
	}
}

// LacksReplica reports whether the shard has no running replica, although the replica id is not known to be removed.
func (store *Store) LacksReplica(shardID identity.ShardID, id identity.ReplicaID) bool {
	local := store.shardsByID[shardID]
	isRunning := local.isRunning() && local.replicaID.GetSequence() >= id.GetSequence()
	return !isRunning && !store.isRemoved(shardID, id)
}
