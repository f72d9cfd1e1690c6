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

// RemoveVoter starts to remove a voter from a shard that this node leads.
func (store *Store) RemoveVoter(id identity.ShardID, voter identity.ReplicaID, done func(*pb.Error)) {
	if leader, failure := store.findReplica(id); failure != nil {
		done(failure)
	} else {
		leader.RemoveVoter(voter, done)
	}
}

// GetDiskSpareBytes returns the free space above the reserve, which new replicas may use.
func (store *Store) GetDiskSpareBytes() uint64 {
	usage := store.maintenance.diskUsage
	return usage.AvailableBytes - min(usage.AvailableBytes, store.options.Budgets.getDiskReserve(usage))
}
