package security

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func makePrefixSpans(prefix string) []*pb.Span {
	return []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte(prefix)))}
}

func newSessionRoles() *pb.RoleList {
	spans := makePrefixSpans("a")
	return &pb.RoleList{Roles: []*pb.Role{
		{Name: AdminRole, Users: []string{"operator", "tester"}},
		{Name: "reader", Users: []string{"chat", "report"}, ReadSpans: spans, WriteSpans: spans},
		{Name: "session", Users: []string{"chat", "guest", "tester"}, SessionReadSpans: spans},
		{Name: "writer", Users: []string{"chat"}, WriteSpans: spans},
	}}
}

func TestSessionReadNeedsBothPermissions(t *testing.T) {
	policy, field := NewPolicy(newSessionRoles()), &pb.SessionRead{}
	for user, expected := range map[string]bool{AdminUser: true, "chat": true, "tester": true, "operator": false, "report": false, "guest": false} {
		for _, request := range []*pb.Request{
			{Get: &pb.GetRequest{Key: []byte("a1"), Session: field}}, {Scan: &pb.ScanRequest{Span: makePrefixSpans("a1")[0], Session: field}},
		} {
			assert.Equal(t, expected, policy.AuthorizeRequest(user, request) == nil, user)
		}
	}
	assert.ErrorContains(t, policy.AuthorizeRequest("tester", &pb.Request{Get: &pb.GetRequest{Key: []byte("b"), Session: field}}), "session-read")
}

func TestOnlyChangesThatMayForbidASessionReadAreCounted(t *testing.T) {
	const add, remove, drop = pb.ChangeRoleRequest_ACTION_ADD, pb.ChangeRoleRequest_ACTION_REMOVE, pb.ChangeRoleRequest_ACTION_DELETE
	for _, test := range []struct {
		action   pb.ChangeRoleRequest_Action
		role     *pb.Role
		expected uint64
	}{
		{remove, &pb.Role{Name: "session", SessionReadSpans: makePrefixSpans("a1")}, 1},
		{remove, &pb.Role{Name: "session", Users: []string{"chat"}}, 1},
		{remove, &pb.Role{Name: "reader", ReadSpans: makePrefixSpans("a1")}, 1},
		{remove, &pb.Role{Name: "reader", Users: []string{"chat"}}, 1},
		{remove, &pb.Role{Name: AdminRole, Users: []string{"tester"}}, 1},
		{drop, &pb.Role{Name: "reader"}, 1},
		{drop, &pb.Role{Name: "writer"}, 0},
		{remove, &pb.Role{Name: AdminRole, Users: []string{"operator"}}, 0},
		{remove, &pb.Role{Name: "reader", Users: []string{"report", "guest"}}, 0},
		{remove, &pb.Role{Name: "reader", ReadSpans: makePrefixSpans("b"), WriteSpans: makePrefixSpans("a")}, 0},
		{add, &pb.Role{Name: "session", SessionReadSpans: makePrefixSpans("a")}, 0},
	} {
		list, change := newSessionRoles(), &pb.ChangeRoleRequest{Action: test.action, Role: test.role}
		require.NoError(t, ApplyChange(list, change))
		_ = ApplyChange(list, change) // A repetition changes nothing. That of a deletion fails.
		assert.Equal(t, test.expected, list.SessionRevocationCount, "%v", change)
	}
}

func TestReplacingRolesRevokesTheirSessionReads(t *testing.T) {
	restored := &pb.RoleList{SessionRevocationCount: 9}
	InheritSessionRevocations(restored, &pb.RoleList{})
	assert.Zero(t, restored.SessionRevocationCount)
	InheritSessionRevocations(restored, newSessionRoles())
	assert.EqualValues(t, 1, restored.SessionRevocationCount)
}
