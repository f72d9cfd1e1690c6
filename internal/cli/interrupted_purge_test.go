package cli

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// interruptPurge leaves the claim of a purge of the prefix name + "/", between the puts of an old and a
// new row. It returns the claim's cutoff.
func (runner commandRunner) interruptPurge(node *local.Node, name string) client.Timestamp {
	written := runJSON[purgeRecord](runner, "put", name+"/old", "1")
	connection, err := node.Dial()
	require.NoError(runner.t, err)
	defer connection.Close()
	write := &pb.WriteRequest{
		RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte(name + "/")))}, Cutoff: written.CommitTimestamp,
		Purge: &pb.PurgeOptions{Name: name, CutoffArgument: pb.DefaultCutoffArgument, RunId: 1, ClaimsOnly: true},
	}
	_, err = pb.NewKeyValueClient(connection).Write(runner.t.Context(), write)
	require.NoError(runner.t, err)
	runner.requireExit(exitSuccess, "put", name+"/new", "2")
	require.Len(runner.t, runner.readRows("scan", "--prefix", name+"/"), 2)
	return client.Timestamp(written.CommitTimestamp)
}

func TestRerunOfAnInterruptedPurgeShowsAndKeepsItsCutoff(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	for _, cutoffTimeout := range []string{"1m", "1ns"} {
		for _, confirmation := range []string{"--yes=true", "--yes=false"} {
			name := cutoffTimeout + confirmation
			expected := strconv.FormatUint(uint64(runner.interruptPurge(cluster.Nodes[0], name)), 10)
			command := []string{"delete-range", "--prefix", name + "/", "--name", name, "--cutoff-timeout", cutoffTimeout, confirmation}
			require.Equal(t, exitInvalidInput, runner.runWithInput("y\n", append(command, "--written-before", "90d")...).exitCode)
			require.Subset(t, runJSON[map[string]any](runner, append(command, "--dry-run")...),
				map[string]any{"cutoff": expected, "row_count": 1.0, "is_interrupted": true})
			result := runner.runWithInput("y\n", command...)
			require.Equal(t, exitSuccess, result.exitCode, result.stderr)
			require.Contains(t, result.stdout, expected)
			require.Contains(t, runner.requireExit(exitSuccess, command...).stdout, "Already run:")
			require.Equal(t, []string{name + "/new=2"}, runner.readRows("scan", "--prefix", name+"/"))
		}
	}

	database, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), CutoffTimeout: time.Nanosecond})
	require.NoError(t, err)
	defer database.Close()
	var batch client.Batch
	batch.DeleteRange(client.NewPrefixSpan([]byte("job/")))
	batch.SetPurgeName("job")
	_, err = database.Write(t.Context(), &batch)
	require.ErrorIs(t, err, client.ErrCutoffTimeout, "a first run needs a cutoff")
	runner.requireExit(exitCutoffTimeout, "delete-range", "--prefix", "job/", "--name", "job", "--cutoff-timeout", "1ns", "--yes")
	expected := runner.interruptPurge(cluster.Nodes[0], "job")
	for _, isAlreadyRun := range []bool{false, true} {
		result, err := database.Write(t.Context(), &batch)
		require.NoError(t, err)
		require.Equal(t, expected, result.Cutoff)
		require.Equal(t, isAlreadyRun, result.AlreadyRun)
	}
	require.Equal(t, []string{"job/new=2"}, runner.readRows("scan", "--prefix", "job/"))
}
