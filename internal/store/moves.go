package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// SetReplicaAdmission sets the check that a snapshot must pass to create a replica on this node.
func (store *Store) SetReplicaAdmission(check func(identity.ShardID, pb.ReplicaRole) error) {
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
