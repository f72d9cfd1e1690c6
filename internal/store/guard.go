package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
)

// Guard checks a user's request against its shard.
type Guard = replica.Guard

// guardRead returns a responder that replaces the result of a read of machine by guard's refusal, if it has one.
func guardRead(guard Guard, machine *shard.Machine, respond Responder) Responder {
	return func(response *pb.Response) {
		if response.Error == nil {
			failure := guard.CheckRead(machine)
			if failure != nil {
				response = &pb.Response{Error: failure}
			}
		}
		respond(response)
	}
}

// CheckProposal checks a command that the caller proposes on the shard before the loop runs anything else.
func (store *Store) CheckProposal(id identity.ShardID, guard Guard) *pb.Error {
	target, failure := store.findReplica(id)
	if failure != nil {
		return failure
	}
	return target.CheckProposal(guard)
}

// CheckTombstoneMemory returns why the shard's leader, which is this node, would refuse the range deletes of write, or nil.
func (store *Store) CheckTombstoneMemory(id identity.ShardID, write *pb.WriteRequest) *pb.Error {
	target, failure := store.findReplica(id)
	if failure == nil {
		failure = target.CheckTombstoneMemory(write)
	}
	return failure
}
