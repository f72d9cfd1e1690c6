package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
)

// Listener receives the events of all replicas on a node.
type Listener interface {
	CrossShardListener
	// OnRouteChanged reports a new leader or descriptor.
	OnRouteChanged(replica *Replica)
	// OnLeaderState reports that a leader became ready, or applied a change to its unfinished work.
	OnLeaderState(replica *Replica)
	// OnLeadershipLost follows OnLeaderState when the replica stops leading.
	OnLeadershipLost(replica *Replica)
	// OnPendingWrite hands over the response to a logged write that crosses shards.
	OnPendingWrite(replica *Replica, request *pb.WriteRequest, respond Responder)
	// OnUnverifiedRetry hands over the response to a retry whose values may differ from those that result committed.
	OnUnverifiedRetry(request *pb.WriteRequest, result *pb.WriteResponse, respond Responder)
	// IsRemoved reports whether the node's replica id is known to have left the shard.
	IsRemoved(shardID identity.ShardID, id identity.ReplicaID) bool
	// OnDescriptorApplied reports a split or a membership change. The children are durable.
	OnDescriptorApplied(replica *Replica, children []*shard.Machine)
	// OnSnapshotNeeded reports that the log cannot bring follower up to date.
	OnSnapshotNeeded(replica *Replica, follower identity.ReplicaID)
	// OnPeerCutOff reports that peer, which has applied up to highestTimestamp, has no link to the replica's leader.
	OnPeerCutOff(replica *Replica, peer identity.ReplicaID, highestTimestamp hlc.Timestamp)
	// OnApplyTaskFinished reports that the write buffers may have grown by more than a cycle's writes.
	OnApplyTaskFinished()
	// OnCheckpointFinished reports a published checkpoint.
	OnCheckpointFinished(replica *Replica)
	// OnRemoved reports that the shard no longer has this replica.
	OnRemoved(replica *Replica)
	// OnStorageError reports a failed read or write of the replica's data.
	OnStorageError(replica *Replica, err error)
	// OnDataLoss reports that the replica has found acknowledged entries to be missing.
	OnDataLoss(replica *Replica)
	// OnVerified reports that the replica holds everything that it ever acknowledged.
	OnVerified(replica *Replica)
	// HasLostData reports whether the node has seen a loss since the replica was last verified.
	HasLostData(replica *Replica) bool
}
