package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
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

// addDeadline returns a guard that also refuses a write whose timeout passes before it is logged. Only an extended write can wait
// that long, behind the other writes of its counters.
func (store *Store) addDeadline(guard Guard, request *pb.Request) Guard {
	if request.TimeoutMilliseconds == 0 || !request.Write.IsExtended() {
		return guard
	}
	loop := store.options.Loop
	deadline := loop.GetMonotonicTime() + request.GetTimeout()
	return func(rolesVersion *shardpb.SettingVersion, state *shard.State) *pb.Error {
		switch {
		case loop.GetMonotonicTime() >= deadline:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the write's timeout_milliseconds passed before it could be logged")
		case guard == nil:
			return nil
		default:
			return guard(rolesVersion, state)
		}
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
