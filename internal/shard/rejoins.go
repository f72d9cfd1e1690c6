package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Rejoins has at most one record for each replica, and one with ID zero that stands for all. It is immutable.
type Rejoins []*shardpb.RejoinRecord

// GetTimestamp returns the timestamp of the latest rejoin of the replica id, or zero.
func (rejoins Rejoins) GetTimestamp(id identity.ReplicaID) (timestamp hlc.Timestamp) {
	for _, record := range rejoins {
		if record.ReplicaId == 0 || record.ReplicaId == uint64(id) {
			timestamp = max(timestamp, hlc.Timestamp(record.Timestamp))
		}
	}
	return timestamp
}

// GetIncarnation returns the incarnation that asked for the latest rejoin of the replica id, or zero.
func (rejoins Rejoins) GetIncarnation(id identity.ReplicaID) uint64 {
	for _, record := range rejoins {
		if record.ReplicaId == uint64(id) && hlc.Timestamp(record.Timestamp) == rejoins.GetTimestamp(id) {
			return record.Incarnation
		}
	}
	return 0
}

// Add returns the records after a rejoin at timestamp.
func (rejoins Rejoins) Add(rejoin *shardpb.Rejoin, timestamp hlc.Timestamp) Rejoins {
	if rejoins.GetTimestamp(identity.ReplicaID(rejoin.ReplicaId)) >= timestamp {
		return rejoins
	}
	others := slices.DeleteFunc(slices.Clone(rejoins), func(record *shardpb.RejoinRecord) bool { return record.ReplicaId == rejoin.ReplicaId })
	return append(others, &shardpb.RejoinRecord{ReplicaId: rejoin.ReplicaId, Timestamp: uint64(timestamp), Incarnation: rejoin.Incarnation})
}

// removeFormerReplicas drops the records of the replicas that have left the descriptor.
func (state *State) removeFormerReplicas() {
	state.Rejoins = slices.DeleteFunc(slices.Clone(state.Rejoins), func(record *shardpb.RejoinRecord) bool {
		id := identity.ReplicaID(record.ReplicaId)
		return id != 0 && state.Descriptor.FindReplica(id.GetNode()).GetReplicaID() != id
	})
}
