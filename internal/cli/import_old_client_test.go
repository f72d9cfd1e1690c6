package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recipient"
)

// The import command of 128b67c sends this write, which ignores point deletes.
func TestImportOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, key := newCommandRunner(t, cluster), []byte("a/1")
	runner.requireExit(exitSuccess, "delete", string(key))
	channel, err := recipient.NewChannel(cluster.Nodes[0].Address, nil)
	require.NoError(t, err)
	defer channel.Close()
	_, err = pb.NewKeyValueClient(channel).Write(t.Context(), &pb.WriteRequest{
		Mutations: []*pb.Mutation{{Key: key}}, Precondition: &pb.Precondition{Key: key, IfAbsent: true, IfNotPurged: &pb.PurgeMatch{}},
	})
	require.ErrorContains(t, err, "use Loads.LoadRows")
	runner.requireRows("a/")
}
