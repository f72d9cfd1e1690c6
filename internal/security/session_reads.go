package security

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// revokesSessionReads reports whether the valid change of role, which is in list, takes a key of the read or the session-read permission
// from a user who has the latter in any role. Another role may still grant that key.
func revokesSessionReads(list *pb.RoleList, role *pb.Role, change *pb.ChangeRoleRequest) bool {
	grantsReads := role.Name == AdminRole || len(role.ReadSpans)+len(role.SessionReadSpans) > 0
	if change.Action == pb.ChangeRoleRequest_ACTION_ADD || !grantsReads {
		return false
	}
	affectedUsers := change.Role.Users
	if change.Action == pb.ChangeRoleRequest_ACTION_DELETE || hasCommonKey(role.ReadSpans, change.Role.ReadSpans) ||
		hasCommonKey(role.SessionReadSpans, change.Role.SessionReadSpans) {
		affectedUsers = role.Users
	}
	isAffected := map[string]bool{}
	for _, user := range affectedUsers {
		_, isAffected[user] = slices.BinarySearch(role.Users, user)
	}
	return slices.ContainsFunc(list.Roles, func(other *pb.Role) bool {
		return len(other.SessionReadSpans) > 0 && slices.ContainsFunc(other.Users, func(user string) bool { return isAffected[user] })
	})
}

func countSessionRevocation(list *pb.RoleList) {
	list.SessionRevocationCount = max(list.SessionRevocationCount, list.ConfirmedSessionRevocationCount) + 1
}

// InheritSessionRevocations prepares list, the roles of another cluster, to replace current.
func InheritSessionRevocations(list, current *pb.RoleList) {
	list.SessionRevocationCount, list.ConfirmedSessionRevocationCount = current.SessionRevocationCount, current.ConfirmedSessionRevocationCount
	if slices.ContainsFunc(current.Roles, func(role *pb.Role) bool { return len(role.SessionReadSpans) > 0 }) {
		countSessionRevocation(list)
	}
}

func hasCommonKey(left, right []*pb.Span) bool {
	set := newSpanSet(left)
	return slices.ContainsFunc(right, func(span *pb.Span) bool { return len(set.findOverlap(span.GetKeySpan())) > 0 })
}
