package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestLoadableKeysNeedReadAndWrite(t *testing.T) {
	makeSpans := func(bounds ...string) (spans []*pb.Span) {
		for _, pair := range bounds {
			spans = append(spans, pb.NewSpan(keyspan.Span{Start: []byte(pair[:1]), End: append([]byte(nil), pair[1:]...)}))
		}
		return spans
	}
	policy := NewPolicy(&pb.RoleList{Roles: []*pb.Role{
		{Name: "reader", Users: []string{"tenant", "reader"}, ReadSpans: makeSpans("ad", "gh", "x")},
		{Name: "writer", Users: []string{"tenant"}, WriteSpans: makeSpans("bf", "w"), SealSpans: makeSpans("mn")},
	}})
	allKeys := []*pb.Span{pb.NewSpan(keyspan.Span{})}
	actual, failure := policy.ClipToLoadableKeys("tenant", allKeys)
	require.Nil(t, failure)
	require.EqualExportedValues(t, makeSpans("bd", "x"), actual)
	actual, _ = policy.ClipToLoadableKeys("tenant", makeSpans("cy"))
	require.EqualExportedValues(t, makeSpans("cd", "xy"), actual)
	for _, user := range []string{"reader", "unknown"} {
		_, failure = policy.ClipToLoadableKeys(user, allKeys)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, failure.GetCode())
	}
}
