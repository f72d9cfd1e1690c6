package cli

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestExportOfVersionsHasEverythingSinceTheHold(t *testing.T) {
	t.Parallel()
	options := local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}, SplitKeys: [][]byte{[]byte("a/held/2")}}
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	write := func(arguments ...string) string { return runJSON[writeOutput](runner, arguments...).CommitTimestamp }
	first := write("put", "a/held/1", "first")
	hold := runJSON[holdRecord](runner, "hold", "create", "--prefix", "a/held/", "--name", "case")
	edit, other, deletion := write("put", "a/held/1", "edited"), write("put", "a/held/2", "other"), write("delete", "a/held/2")
	purge, current := write("delete-range", "--prefix", "a/", "--yes"), write("put", "a/held/2", "current")
	runner.requireExit(exitSuccess, "purge", "wait", runner.runPurgeAndWait("--prefix", "b/").PurgeID) // The history has ended.

	exported := runner.requireExit(exitSuccess, "export", "--prefix", "a/held/", "--versions").stdout
	lines := strings.SplitAfter(exported, "\n")
	require.Equal(t, fmt.Sprintf(`{"key":"a/held/1","value":"edited","timestamp":%q,"deleted_timestamp":%q}
{"key":"a/held/1","value":"first","timestamp":%q,"overwritten_timestamp":%q}
{"key":"a/held/2","value":"current","timestamp":%q}
{"key":"a/held/2","value":"other","timestamp":%q,"deleted_timestamp":%q}
{"tidemark_export_end":{"row_count":4}}
`, edit, purge, first, edit, current, other, deletion), strings.Join(lines[1:], ""))

	for lineCount := 1; lineCount <= 5; lineCount++ {
		path := writeTestFile(t, strings.Join(lines[:lineCount], "")+`{"ke`)
		runner.requireExit(exitInvalidInput, "export", "--prefix", "a/held/", path, "--resume")
		runner.requireExit(exitSuccess, "export", "--prefix", "a/held/", path, "--resume", "--versions")
		require.Equal(t, exported, readTestFile(t, path))
	}
	earlier := runner.requireExit(exitSuccess, "export", "--prefix", "a/held/", "--versions", "--at", edit).stdout
	require.True(t, strings.Contains(earlier, `"row_count":2`) && !strings.Contains(earlier, "deleted_timestamp"), earlier)
	for _, content := range []string{exported, lines[1], lines[2]} {
		refusal := runner.requireExit(exitInvalidInput, "import", writeTestFile(t, content), "--exported-at", "now")
		require.Contains(t, refusal.stderr, "--versions")
	}
	unknown := writeTestFile(t, strings.Replace(exported, `"version":2`, `"version":3`, 1))
	require.Contains(t, runner.requireExit(exitInvalidInput, "import", unknown).stderr, "has version 3")
	require.Equal(t, []string{"a/held/2=current"}, runner.readRows("scan", "--prefix", "a/"))

	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	latest, err := strconv.ParseUint(write("put", "b/1", "not held"), 10, 64)
	require.NoError(t, err)
	_, err = store.ScanVersions(t.Context(), &pb.ScanVersionsRequest{
		Span: pb.NewSpan(keyspan.FromPrefix([]byte("b/"))), StartTimestamp: hold.Timestamp, ReadTimestamp: latest,
	})
	require.ErrorIs(t, err, client.ErrBelowGCThreshold)
	_, err = store.ScanVersions(t.Context(), &pb.ScanVersionsRequest{})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}

func TestExportOfVersionsNeedsReadAndHold(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "legal", "read", "--prefix", "a/", "--prefix", "b/")
	cluster.requireExit(exitSuccess, "role", "grant", "legal", "hold,read-held", "--prefix", "b/", "--prefix", "c/")
	cluster.requireExit(exitSuccess, "role", "assign", "legal", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	user.requireExit(exitPermissionDenied, "export", "--versions", "--prefix", "a/")
	user.requireExit(exitSuccess, "export", "--versions", "--prefix", "b/")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "c/", "--name", "case")
	// A resumed export makes no ordinary scan.
	header, _, _ := strings.Cut(cluster.requireExit(exitSuccess, "export", "--versions", "--prefix", "c/").stdout, "\n")
	user.requireExit(exitPermissionDenied, "export", "--versions", "--prefix", "c/", "--resume", writeTestFile(t, header+"\n"))
}
