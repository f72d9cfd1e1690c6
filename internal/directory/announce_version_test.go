package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

func TestEveryNodeRestartsWithTheAnnouncedVersion(t *testing.T) {
	cluster := newUpgradedCluster(t)
	require.Nil(t, cluster.finalizeUpgrade())
	failure := cluster.run(cluster.nodes[0], func(via *directory.Directory, done func(*pb.Error)) { via.AnnounceVersion(func() { done(nil) }) })
	require.Nil(t, failure)
	cluster.killNodes(cluster.nodes...)
	for _, target := range cluster.nodes {
		require.NoError(t, cluster.startNode(target))
		require.EqualValues(t, newVersion, target.Directory.GetClusterVersion())
	}
}
