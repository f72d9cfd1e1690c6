package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestRecoverFailsIfNoNodeHasTheDirectory(t *testing.T) {
	cluster := &pb.ClusterStatus{IsAvailable: true, Directory: &pb.ShardStatus{}}
	require.ErrorContains(t, checkRecovered(cluster), "the directory still cannot serve")
	cluster.Directory.Route = &pb.Route{Shard: &pb.ShardDescriptor{Replicas: []*pb.ReplicaDescriptor{{}}}}
	require.NoError(t, checkRecovered(cluster))
}
