package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ProposeStep is Propose with the arguments of replica.Replica.ProposeStep.
func (store *Store) ProposeStep(id identity.ShardID, command *shardpb.Command, urgency replica.Urgency, onStamp func(hlc.Timestamp),
	done func(shard.Result),
) {
	if target, failure := store.findReplica(id); failure != nil {
		done(shard.Result{Error: failure})
	} else {
		target.ProposeStep(command, urgency, onStamp, done)
	}
}

// StampAbove makes a shard's leader stamp its later commands above timestamp. It returns false unless this node leads the shard.
func (store *Store) StampAbove(id identity.ShardID, timestamp hlc.Timestamp) bool {
	target, _ := store.findReplica(id)
	return target != nil && target.StampAbove(timestamp)
}

// IsWriteBatched reports whether the next entry that this node makes as a shard's leader has the cross-shard write.
func (store *Store) IsWriteBatched(id identity.ShardID, write tombstone.RequestID) bool {
	target, _ := store.findReplica(id)
	return target != nil && target.FindBatchedWrite(write) != nil
}

// MarkOrdered calls replica.Replica.MarkOrdered on the local replica of a shard, if there is one.
func (store *Store) MarkOrdered(id identity.ShardID, write tombstone.RequestID) {
	if target, _ := store.findReplica(id); target != nil {
		target.MarkOrdered(write)
	}
}

func (store listener) OnCrossShardProposal(home *replica.Replica, request *pb.WriteRequest, respond Responder) Responder {
	for _, observer := range store.observers {
		if observer.OnCrossShardProposal != nil {
			return observer.OnCrossShardProposal(home.GetShardID(), home.GetState(), request, respond)
		}
	}
	return respond
}

func (store listener) OnBlockedRead(leader *replica.Replica, prepared *shard.PreparedWrite, timestamp hlc.Timestamp, onUndecided func()) {
	for _, observer := range store.observers {
		if observer.OnBlockedRead != nil {
			observer.OnBlockedRead(leader.GetShardID(), prepared, timestamp, onUndecided)
		}
	}
}
