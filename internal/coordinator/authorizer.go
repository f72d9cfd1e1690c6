package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// Authorizer checks the requests that nodes forward on behalf of users, because the sender's roles may be old.
type Authorizer interface {
	// AuthorizeLocal calls done with the guard under which the node's replica may serve a direct request of user.
	AuthorizeLocal(user string, request *pb.Request, done func(store.Guard, *pb.Error))
	// AuthorizeLoad checks a load, and fetches a recent grant if necessary. The loader checks it again when it proposes the rows.
	AuthorizeLoad(user string, request *pb.LoadRequest, done func(*pb.Error))
	// RequireRoles succeeds once the node has that version of the roles, or a newer one.
	RequireRoles(version *shardpb.SettingVersion, done func(*pb.Error))
}

// SetAuthorizer is called before the loop runs. Without an authorizer, every request is permitted.
func (coordinator *Coordinator) SetAuthorizer(authorizer Authorizer) {
	coordinator.authorizer = authorizer
}

// GetPolledRolesVersion returns the highest version of the roles that a voter has reported for a cutoff. Once a cutoff is
// fixed, that includes each revocation that had succeeded before its call, because any two quorums intersect.
func (coordinator *Coordinator) GetPolledRolesVersion() *shardpb.SettingVersion {
	return coordinator.polledRolesVersion
}

// authorizeRequest calls serve if user may make request, and otherwise responds.
func (handler *shardHandler) authorizeRequest(user string, request *pb.Request, serve func(store.Guard)) {
	if user == "" || handler.coordinator.authorizer == nil {
		serve(nil)
		return
	}
	handler.coordinator.authorizer.AuthorizeLocal(user, request, func(guard store.Guard, failure *pb.Error) {
		if failure != nil {
			handler.finish(&coordinatorpb.ShardResponse{Error: failure})
		} else {
			serve(guard)
		}
	})
}
