package security

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"pgregory.net/rapid"
)

const (
	actionAdd    = pb.ChangeRoleRequest_ACTION_ADD
	actionRemove = pb.ChangeRoleRequest_ACTION_REMOVE
	actionDelete = pb.ChangeRoleRequest_ACTION_DELETE
)

func makeSpans(start, end string) []*pb.Span {
	return []*pb.Span{pb.NewSpan(keyspan.Span{Start: []byte(start), End: []byte(end)})}
}

func TestRequestsNeedPermissionOnEveryKey(t *testing.T) {
	policy := NewPolicy(&pb.RoleList{Roles: []*pb.Role{
		{Name: "first", Users: []string{"app"}, ReadSpans: makeSpans("b", "d"), WriteSpans: makeSpans("c", "f"), RangeDeleteSpans: makeSpans("m", "n")},
		{Name: "second", Users: []string{"app"}, RangeDeleteSpans: makeSpans("n", "p")},
		{Name: AdminRole, Users: []string{"operator"}},
		{Name: MonitorRole, Users: []string{"scraper"}},
	}})
	makeWrite := func(preconditionKey string, keys ...string) *pb.Request {
		write := &pb.WriteRequest{}
		for _, key := range keys {
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte(key)})
		}
		if preconditionKey != "" {
			write.Precondition = &pb.Precondition{Key: []byte(preconditionKey), IfAbsent: true}
		}
		return &pb.Request{Write: write}
	}
	for name, test := range map[string]struct {
		request   *pb.Request
		isAllowed bool
	}{
		"get at the start":            {&pb.Request{Get: &pb.GetRequest{Key: []byte("b")}}, true},
		"get at the end":              {&pb.Request{Get: &pb.GetRequest{Key: []byte("d")}}, false},
		"whole scan":                  {&pb.Request{Scan: &pb.ScanRequest{Span: makeSpans("b", "d")[0]}}, true},
		"unbounded scan":              {&pb.Request{Scan: &pb.ScanRequest{Span: makeSpans("b", "")[0]}}, false},
		"multi-scan":                  {&pb.Request{MultiScan: &pb.MultiScanRequest{Spans: makeSpans("b", "d")}}, true},
		"foreign multi-scan":          {&pb.Request{MultiScan: &pb.MultiScanRequest{Spans: append(makeSpans("b", "c"), makeSpans("c", "e")...)}}, false},
		"batch":                       {makeWrite("", "c", "e"), true},
		"batch with a foreign key":    {makeWrite("", "c", "b"), false},
		"readable precondition":       {makeWrite("b", "e"), true},
		"unreadable precondition":     {makeWrite("e", "e"), false},
		"range delete over two roles": {&pb.Request{Write: &pb.WriteRequest{RangeDeletes: makeSpans("m", "p")}}, true},
		"wider range delete":          {&pb.Request{Write: &pb.WriteRequest{RangeDeletes: makeSpans("m", "p\x00")}}, false},
		"range delete of writable":    {&pb.Request{Write: &pb.WriteRequest{RangeDeletes: makeSpans("c", "d")}}, false},
		"timestamp":                   {&pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: makeSpans("m", "n")}}, true},
		"foreign timestamp":           {&pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: makeSpans("x", "y")}}, false},
	} {
		for user, expected := range map[string]bool{"app": test.isAllowed, "operator": true, AdminUser: true, "scraper": false, "unknown": false, "": false} {
			require.Equal(t, expected, policy.AuthorizeRequest(user, test.request) == nil, "%s by %q", name, user)
		}
	}
	for user, level := range map[string]Level{"unknown": LevelAuthenticated, "app": LevelUser, "scraper": LevelMonitor, "operator": LevelAdmin, AdminUser: LevelAdmin} {
		require.Nil(t, policy.AuthorizeLevel(user, level, "method"), user)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, policy.AuthorizeLevel(user, level+1, "method").GetCode(), user)
	}
}

func TestGrantsAndRevocationsMatchASetOfKeys(t *testing.T) {
	bounds := []string{"", "a", "b", "c", "d", "e", "f", ""}
	rapid.Check(t, func(t *rapid.T) {
		list := &pb.RoleList{Roles: []*pb.Role{{Name: "role", Users: []string{"app"}}}}
		isGranted := make([]bool, len(bounds)-1)
		drawIndexes := func() (start, end int) {
			start = rapid.IntRange(0, len(bounds)-2).Draw(t, "start")
			return start, rapid.IntRange(start+1, len(bounds)-1).Draw(t, "end")
		}
		for range rapid.IntRange(1, 10).Draw(t, "changeCount") {
			start, end := drawIndexes()
			action := rapid.SampledFrom([]pb.ChangeRoleRequest_Action{actionAdd, actionRemove}).Draw(t, "action")
			require.NoError(t, ApplyChange(list, &pb.ChangeRoleRequest{Action: action, Role: &pb.Role{Name: "role", ReadSpans: makeSpans(bounds[start], bounds[end])}}))
			for index := start; index < end; index++ {
				isGranted[index] = action == actionAdd
			}
			start, end = drawIndexes()
			failure := NewPolicy(list).AuthorizeRequest("app", &pb.Request{Scan: &pb.ScanRequest{Span: makeSpans(bounds[start], bounds[end])[0]}})
			require.Equal(t, !slices.Contains(isGranted[start:end], false), failure == nil)
		}
	})
}

func TestInvalidChangesAreRefused(t *testing.T) {
	for expected, change := range map[string]*pb.ChangeRoleRequest{
		"action is":          {Role: &pb.Role{Name: "role"}},
		"role name":          {Action: actionAdd},
		"does not exist":     {Action: actionAdd, Role: &pb.Role{Name: "misspelled", Users: []string{"app"}}},
		"reserved for nodes": {Action: actionAdd, Role: &pb.Role{Name: AdminRole, Users: []string{NodeUser}}},
		"every permission":   {Action: actionRemove, Role: &pb.Role{Name: AdminRole, Users: []string{AdminUser}}},
		"built in":           {Action: actionDelete, Role: &pb.Role{Name: MonitorRole}},
		"is empty":           {Action: actionAdd, Role: &pb.Role{Name: "role", WriteSpans: []*pb.Span{{}}}},
	} {
		list := &pb.RoleList{}
		require.ErrorContains(t, ApplyChange(list, change), expected)
		require.Empty(t, list.Roles)
	}
}
