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

// The clients of 0e3393e send this write for ten years of retention.
func TestRaisedCutoffOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	runner.requireImport(importCounts{Loaded: 1}, writeTestFile(t, `{"key": "a/1", "value": "v", "timestamp": "2019-12-01T00:00:00Z"}`))
	channel, err := recipient.NewChannel(cluster.Nodes[0].Address, nil)
	require.NoError(t, err)
	defer channel.Close()
	_, err = pb.NewKeyValueClient(channel).Write(t.Context(), &pb.WriteRequest{
		RangeDeletes: []*pb.Span{{Start: []byte("a/"), End: []byte("a0")}}, Cutoff: pb.AmbiguousCutoff,
	})
	require.ErrorContains(t, err, "upgrade the client")
	runner.requireRows("a/", "a/1=v")

	runner.runPurgeAndWait("--prefix", "a/", "--cutoff", "2020-01-01T00:00:00Z")
	runner.requireRows("a/")
	runner.runPurgeAndWait("--prefix", "a/", "--cutoff", "2020-01-01T00:00:00Z", "--name", "retention")
}
