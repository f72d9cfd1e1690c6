package access

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// No quorum vouches for the roles that permit a session read, so their revocation waits for every node. A process that starts
// later reads the roles before it serves a user. internal/session has the model.

// authorizeSessionRead is AuthorizeLocal for a session read. Its guard repeats the check if the roles have changed during the read.
func (gate *Gate) authorizeSessionRead(user string, request *pb.Request, done func(store.Guard, *pb.Error)) {
	gate.authorizeRequest(user, request, func(failure *pb.Error) {
		checked := gate.current.Load()
		done(func(logged *shardpb.SettingVersion, state *shard.State) *pb.Error {
			if gate.current.Load() != checked {
				if failure := gate.checkRequest(user, request); failure != nil {
					return failure
				}
			}
			return checked.guard(logged, state)
		}, failure)
	})
}

// AdoptRoles returns the setting that replaces the node's current roles by encoded, those of another cluster.
func (gate *Gate) AdoptRoles(encoded []byte) ([]byte, *pb.Error) {
	list, failure := decodeRoles(encoded)
	current, currentFailure := decodeRoles(gate.options.Directory.GetSetting(security.RolesSetting))
	if failure = cmp.Or(failure, currentFailure); failure != nil {
		return nil, failure
	}
	security.InheritSessionRevocations(list, current)
	return shardpb.MustMarshal(list), nil
}

// confirmSessionRevocations waits until every node has the first revocationCount revocations of session reads, and stores that fact,
// so that a later removal of another permission needs no particular node.
func (gate *Gate) confirmSessionRevocations(revocationCount uint64, done func(*pb.Error)) {
	gate.options.Directory.SyncSettingOnAllNodes(security.RolesSetting, func(failure *pb.Error) {
		if failure != nil {
			done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"a revocation of session reads needs every node that is not destroyed: %s", failure.Message))
			return
		}
		gate.options.Directory.UpdateSetting(security.RolesSetting, func(old []byte) ([]byte, *pb.Error) {
			list, failure := decodeRoles(old)
			if failure != nil {
				return nil, failure
			}
			list.ConfirmedSessionRevocationCount = max(list.ConfirmedSessionRevocationCount, revocationCount)
			return shardpb.MustMarshal(list), nil
		}, done)
	})
}
