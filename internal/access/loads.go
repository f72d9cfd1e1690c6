package access

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/security"
)

func (gate *Gate) checkLoad(user string, request *pb.LoadRequest) *pb.Error {
	policy, failure := gate.GetPolicy(user)
	switch {
	case failure != nil:
		return failure
	case request.IsRestore:
		return policy.AuthorizeLevel(user, security.LevelAdmin, pb.Backups_RestoreSpan_FullMethodName)
	}
	return policy.AuthorizeRequest(user, request.NewEquivalentRequest())
}

// AuthorizeLoad fails unless user may make request. It refreshes the roles before a denial.
func (gate *Gate) AuthorizeLoad(user string, request *pb.LoadRequest, done func(*pb.Error)) {
	if IsUnrestricted(user) {
		done(nil)
	} else if failure := gate.checkLoad(user, request); failure.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		done(failure)
	} else {
		gate.RefreshRoles(func(*pb.Error) { done(gate.checkLoad(user, request)) })
	}
}

// CheckLoadProposal authorizes the rows of request, which the caller proposes before the loop runs anything else.
func (gate *Gate) CheckLoadProposal(id identity.ShardID, user string, request *pb.LoadRequest) *pb.Error {
	if IsUnrestricted(user) {
		return nil
	}
	return cmp.Or(gate.options.Store.CheckProposal(id, gate.current.Load().guard), gate.checkLoad(user, request))
}
