package security

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestClippedRouteOfARecoveredShardHasNoForeignKey(t *testing.T) {
	const foreignKey = "a/secret"
	policy := NewPolicy(&pb.RoleList{Roles: []*pb.Role{{Name: "tenant", Users: []string{"app"}, ReadSpans: makeSpans("b/", "b0")}}})
	descriptor := &pb.ShardDescriptor{Id: 2, Start: []byte(foreignKey)}
	encodeClippedRoute := func() string {
		routes := policy.ClipRoutes("app", []*pb.Route{{Shard: descriptor}})
		require.Len(t, routes, 1)
		encoded, err := proto.Marshal(routes[0])
		require.NoError(t, err)
		return string(encoded)
	}
	require.NotContains(t, encodeClippedRoute(), foreignKey)
	descriptor.Lineage = []*pb.ShardRecovery{{Epoch: 1, ShardStart: descriptor.Start}}
	require.NotContains(t, encodeClippedRoute(), foreignKey)
}
