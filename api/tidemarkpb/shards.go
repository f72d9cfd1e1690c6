// Package tidemarkpb holds the messages and services of Tidemark's gRPC API.
package tidemarkpb

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// NewSpan converts span, marking its empty bounds as unbounded.
func NewSpan(span keyspan.Span) *Span {
	return &Span{Start: span.Start, End: span.End, UnboundedStart: len(span.Start) == 0, UnboundedEnd: span.IsUnbounded()}
}

// GetKeySpan returns the keys of a validated span.
func (span *Span) GetKeySpan() keyspan.Span {
	return keyspan.Span{Start: span.GetStart(), End: span.GetEnd()}
}

// GetKeySpan returns the keys of the shard.
func (descriptor *ShardDescriptor) GetKeySpan() keyspan.Span {
	return keyspan.Span{Start: descriptor.GetStart(), End: descriptor.GetEnd()}
}

// GetShardID returns the shard's typed ID.
func (descriptor *ShardDescriptor) GetShardID() identity.ShardID {
	return identity.ShardID(descriptor.GetId())
}

// FindReplica returns the shard's replica on node, or nil.
func (descriptor *ShardDescriptor) FindReplica(node identity.NodeID) *ReplicaDescriptor {
	for _, replica := range descriptor.GetReplicas() {
		if replica.GetNode() == node {
			return replica
		}
	}
	return nil
}

// HasQuorum reports whether isMember holds for a majority of the voters; in a joint
// configuration, for a majority of each half.
func (descriptor *ShardDescriptor) HasQuorum(isMember func(identity.ReplicaID) bool) bool {
	var oldMargin, newMargin int
	for _, replica := range descriptor.GetReplicas() {
		if !replica.IsVoter() {
			continue
		}
		vote := -1
		if isMember(replica.GetReplicaID()) {
			vote = 1
		}
		if replica.Role != ReplicaRole_REPLICA_ROLE_INCOMING {
			oldMargin += vote
		}
		if replica.Role != ReplicaRole_REPLICA_ROLE_OUTGOING {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// GetReplicaID returns the replica's typed ID.
func (replica *ReplicaDescriptor) GetReplicaID() identity.ReplicaID {
	return identity.ReplicaID(replica.GetId())
}

// GetNode returns the node that holds the replica.
func (replica *ReplicaDescriptor) GetNode() identity.NodeID { return replica.GetReplicaID().GetNode() }

// IsVoter reports whether the replica votes in either half of the configuration.
func (replica *ReplicaDescriptor) IsVoter() bool {
	return replica != nil && replica.Role != ReplicaRole_REPLICA_ROLE_LEARNER
}

// GetHomeKey returns the key whose shard deduplicates and decides the write: the first precondition's
// key, that at HomePosition, or else the lowest key of the batch.
func (request *WriteRequest) GetHomeKey() []byte {
	if request.Precondition != nil {
		return request.Precondition.Key
	}
	if len(request.Preconditions) > 0 {
		return request.Preconditions[0].GetKey()
	}
	if request.SealChange != nil {
		return request.SealChange.Span.GetStart()
	}
	if position := int(request.HomePosition); position > 0 && position <= len(request.Mutations) && len(request.RangeDeletes) == 0 {
		return request.Mutations[position-1].Key
	}
	var lowest []byte
	for index, mutation := range request.Mutations {
		if index == 0 || bytes.Compare(mutation.Key, lowest) < 0 {
			lowest = mutation.Key
		}
	}
	for index, span := range request.RangeDeletes {
		if index+len(request.Mutations) == 0 || bytes.Compare(span.Start, lowest) < 0 {
			lowest = span.Start
		}
	}
	return lowest
}

// FindHomePosition returns the best HomePosition: that of the first add or the largest put, or zero if there is no
// choice. A write that crosses shards logs the other shards' values twice, and delays their reads.
func (request *WriteRequest) FindHomePosition() (position uint32) {
	if request.Precondition != nil || len(request.RangeDeletes) > 0 || len(request.Mutations) < 2 {
		return 0
	}
	largestBytes := 0
	for index, mutation := range request.Mutations {
		if mutation.GetComputation() != nil && mutation.IsAdd() {
			return uint32(index + 1)
		}
		if len(mutation.GetValue()) > largestBytes {
			position, largestBytes = uint32(index+1), len(mutation.Value)
		}
	}
	return position
}

// ListNodes returns the nodes of all replicas.
func (descriptor *ShardDescriptor) ListNodes() []identity.NodeID {
	nodes := make([]identity.NodeID, len(descriptor.GetReplicas()))
	for index, replica := range descriptor.GetReplicas() {
		nodes[index] = replica.GetNode()
	}
	return nodes
}
