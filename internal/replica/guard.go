package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Guard refuses an authorized request of a user if the shard contradicts that authorization. rolesVersion is the highest that
// precedes the request in the shard's log, and state is the applied one. A Guard runs on any goroutine. Nil refuses nothing.
type Guard func(rolesVersion *shardpb.SettingVersion, state *shard.State) *pb.Error

// CheckRead checks a read that machine has finished. Its state then includes every entry whose rows the read has seen.
func (guard Guard) CheckRead(machine *shard.Machine) *pb.Error {
	if guard == nil {
		return nil
	}
	state := machine.GetState()
	return guard(state.RequestPolicy.GetRolesVersion(), state)
}

// GetRolesVersion returns the highest version of the roles that the replica has proposed, logged or applied. One in an
// overwritten entry counts too: the directory stores each version before any shard logs it.
func (replica *Replica) GetRolesVersion() *shardpb.SettingVersion {
	return shardpb.SelectNewerVersion(replica.state.RequestPolicy.GetRolesVersion(), replica.loggedRolesVersion)
}

// CheckProposal checks a command that the leader adds to its log before the loop runs anything else.
func (replica *Replica) CheckProposal(guard Guard) *pb.Error {
	if guard == nil {
		return nil
	}
	return guard(replica.GetRolesVersion(), replica.state)
}

func (replica *Replica) observeRolesVersion(command *shardpb.Command) {
	replica.loggedRolesVersion = shardpb.SelectNewerVersion(replica.loggedRolesVersion, command.GetSetRequestPolicy().GetRolesVersion())
}

func (replica *Replica) recordRolesVersions(entry raft.Entry) error {
	_, commands, err := shard.DecodeEntry(entry)
	for _, command := range commands {
		replica.observeRolesVersion(command)
	}
	return err
}

// guardStoredResult returns the responder for a retry that needs no entry. A deposed leader would otherwise answer a revoked user.
func (replica *Replica) guardStoredResult(guard Guard, respond Responder) Responder {
	if guard == nil {
		return respond
	}
	return func(response *pb.Response) {
		if response.Error != nil {
			respond(response)
			return
		}
		replica.WaitUntilReadable(nil, 0, func(failure *pb.Error) {
			if failure == nil {
				failure = guard.CheckRead(replica.machine)
			}
			if failure != nil {
				response = &pb.Response{Error: failure}
			}
			respond(response)
		})
	}
}
