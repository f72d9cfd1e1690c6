package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env/statefile"
)

// In the other cluster, every shard has left node 1.
func TestCacheOfAnotherClusterRemovesNoReplica(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	target := cluster.nodes[0]
	cluster.killNodes(target)
	file, contents := statefile.File{FS: target.disk, Path: "data/directory-cache", Magic: "TMDC", Version: 1}, &directorypb.CacheFile{}
	require.NoError(t, file.ReadMessage(contents))
	contents.ClusterId++
	for _, record := range contents.Records {
		if shard := record.Shard; shard != nil {
			shard.Generation, shard.Replicas = shard.Generation+1, []*pb.ReplicaDescriptor{shard.FindReplica(2)}
		}
	}
	require.NoError(t, file.WriteMessage(contents))
	cluster.restartNodes(target)
	cluster.world.RunFor(3 * time.Second)
	require.Zero(t, target.Store.GetStats().RemovedReplicas)
}
