package cli

import (
	"bytes"
	"encoding/binary"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/server"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// A node with dropVariable in its environment drops the peer messages that hold a purge with droppedCutoffTimeout.
	dropVariable         = "DROP_MARKED_PURGES"
	droppedCutoffTimeout = 9_876_543_219
)

type purgeDroppingTransport struct{ transport.Transport }

func (dropping purgeDroppingTransport) Send(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	return bytes.Contains(bytes.Join(parts, nil), binary.AppendUvarint(nil, droppedCutoffTimeout)) || dropping.Transport.Send(to, channel, parts...)
}

// getNodeHooks returns the faults that the environment selects for a node of a test.
func getNodeHooks() (hooks server.Hooks) {
	if os.Getenv(dropVariable) != "" {
		hooks.WrapTransport = func(inner transport.Transport, _ env.Loop) transport.Transport { return purgeDroppingTransport{inner} }
	}
	return hooks
}

// interruptPurge leaves the claim of a purge of the prefix name + "/", between the puts of an old and a
// new row. It returns the claim's cutoff. node has dropVariable, and leads no shard.
func (runner commandRunner) interruptPurge(node *local.Node, name string) client.Timestamp {
	written := runJSON[purgeRecord](runner, "put", name+"/old", "1")
	connection, err := node.Dial()
	require.NoError(runner.t, err)
	defer connection.Close()
	write := &pb.WriteRequest{
		RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte(name + "/")))}, Cutoff: written.CommitTimestamp,
		Purge: &pb.PurgeOptions{Name: name, CutoffArgument: pb.DefaultCutoffArgument, CutoffTimeoutNanoseconds: droppedCutoffTimeout},
	}
	go func() { _, _ = pb.NewKeyValueClient(connection).Write(runner.t.Context(), write) }() // It ends with the connection.
	check := &pb.CheckPurgeRequest{Spans: write.RangeDeletes, Cutoff: write.Cutoff, Purge: &pb.PurgeOptions{Name: name}}
	require.Eventually(runner.t, func() bool {
		checked, _ := pb.NewPurgesClient(connection).CheckPurge(runner.t.Context(), check)
		return checked.GetIsInterrupted()
	}, time.Minute, 10*time.Millisecond)
	runner.requireExit(exitSuccess, "put", name+"/new", "2")
	require.Len(runner.t, runner.readRows("scan", "--prefix", name+"/"), 2)
	return client.Timestamp(written.CommitTimestamp)
}

func TestRerunOfAnInterruptedPurgeShowsAndKeepsItsCutoff(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{ConfigureProcess: func(_ *local.Node, process *local.Process) {
		process.Environment = append(process.Environment, dropVariable+"=1")
	}})
	runner := newCommandRunner(t, cluster)
	added, err := cluster.AddNodes(1) // One shard is too few for the balancer to move a replica to it.
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(t.Context(), added...))
	for _, cutoffTimeout := range []string{"1m", "1ns"} {
		for _, confirmation := range []string{"--yes=true", "--yes=false"} {
			name := cutoffTimeout + confirmation
			expected := strconv.FormatUint(uint64(runner.interruptPurge(added[0], name)), 10)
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
	expected := runner.interruptPurge(added[0], "job")
	for _, isAlreadyRun := range []bool{false, true} {
		result, err := database.Write(t.Context(), &batch)
		require.NoError(t, err)
		require.Equal(t, expected, result.Cutoff)
		require.Equal(t, isAlreadyRun, result.AlreadyRun)
	}
	require.Equal(t, []string{"job/new=2"}, runner.readRows("scan", "--prefix", "job/"))
}
