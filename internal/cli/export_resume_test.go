package cli

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestInterruptedExports(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	complete := readTestFile(t, newCommandRunner(t, cluster).exportRows("a/", 20))
	partial := complete[:len(complete)/2]

	t.Run("a failed resume changes nothing", func(t *testing.T) {
		runner, path := newCommandRunner(t, cluster), writeTestFile(t, partial)
		runner.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume", "--hold", "8d")
		require.Equal(t, partial, readTestFile(t, path))

		running, err := os.Open(path)
		require.NoError(t, err)
		defer running.Close()
		require.NoError(t, syscall.Flock(int(running.Fd()), syscall.LOCK_EX))
		require.Contains(t, runner.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume").stderr, "another export")
		require.Equal(t, partial, readTestFile(t, path))
	})

	t.Run("a footer needs no line ending", func(t *testing.T) {
		path := writeTestFile(t, strings.TrimSpace(complete))
		require.Contains(t, newCommandRunner(t, cluster).requireExit(exitSuccess, "export", "--prefix", "a/", path, "--resume").stdout, "already complete")
	})

	t.Run("an export of release 0.1.0 resumes under its hold", func(t *testing.T) {
		runner, clusterField := newCommandRunner(t, cluster), regexp.MustCompile(`"cluster_id":"\d+",`)
		path := writeTestFile(t, clusterField.ReplaceAllString(partial, ""))
		require.Contains(t, runner.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume").stderr, "lacks its hold")

		var line rowfile.Line
		require.NoError(t, rowfile.DecodeLine([]byte(complete[:strings.Index(complete, "\n")]), &line))
		connection, err := cluster.Nodes[0].Dial()
		require.NoError(t, err)
		defer connection.Close()
		_, err = pb.NewPurgesClient(connection).ChangeSettings(t.Context(),
			&pb.ChangePurgeSettingsRequest{HoldId: line.Header.HoldID, HoldTimestamp: line.Header.ReadTimestamp, HoldSeconds: 3600})
		require.NoError(t, err)
		runner.requireExit(exitSuccess, "export", "--prefix", "a/", path, "--resume")
		require.Equal(t, clusterField.ReplaceAllString(complete, ""), readTestFile(t, path))
		require.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "export-")
	})

	t.Run("a closed pipe releases the hold", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		defer writer.Close()
		process := exec.Command(os.Args[0], append([]string{"export", "--prefix", "a/"}, runner.globalArguments...)...)
		process.Stdout = writer
		require.EqualError(t, process.Run(), fmt.Sprint("exit status ", exitFailure))
		require.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "export-")
	})
}
