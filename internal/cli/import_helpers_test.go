package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

type importCounts = importer.Counts

// exportPrefix returns the path of a new export.
func (runner commandRunner) exportPrefix(prefix string) (path string) {
	path = filepath.Join(runner.t.TempDir(), "export.jsonl")
	runner.requireExit(exitSuccess, "export", "--prefix", prefix, path)
	return path
}

// exportRows loads rowCount rows, and returns the path of their export.
func (runner commandRunner) exportRows(prefix string, rowCount int) string {
	runner.requireExit(exitSuccess, "import", writeTestFile(runner.t, makeImportLines(prefix, rowCount)), "--exported-at", "now")
	return runner.exportPrefix(prefix)
}

// putRow returns the commit timestamp of its put.
func (runner commandRunner) putRow(key, value string) string {
	return runJSON[writeOutput](runner, "put", key, value).CommitTimestamp
}

// fixCutoff returns the cutoff of a purge that begins now.
func (runner commandRunner) fixCutoff(prefix string) string {
	return fmt.Sprint(runJSON[map[string]any](runner, "delete-range", "--prefix", prefix, "--dry-run")["cutoff"])
}

// beginPurge fixes the cutoff of a purge of prefix.
func (runner commandRunner) beginPurge(prefix string) (commitPurge func()) {
	cutoff := runner.fixCutoff(prefix)
	return func() {
		runner.requireExit(exitSuccess, "delete-range", "--prefix", prefix, "--cutoff", cutoff, "--yes")
	}
}

func (runner commandRunner) requireImport(expected importCounts, arguments ...string) {
	runner.t.Helper()
	require.Equal(runner.t, expected, runJSON[importCounts](runner, append([]string{"import"}, arguments...)...))
}

// requireRows compares the rows of prefix with expected, which are KEY=VALUE.
func (runner commandRunner) requireRows(prefix string, expected ...string) {
	runner.t.Helper()
	require.ElementsMatch(runner.t, expected, runner.readRows("scan", "--prefix", prefix))
}

func (runner commandRunner) waitUntil(isDone func() bool) {
	runner.t.Helper()
	require.Eventually(runner.t, isDone, 2*time.Minute, 20*time.Millisecond)
}

// waitUntilForgotten waits until timestamp has left the history of key's shard.
func (runner commandRunner) waitUntilForgotten(key, timestamp string) {
	runner.waitUntil(func() bool {
		return runner.runWithInput("", "get", key, "--at", timestamp).exitCode == exitInvalidInput
	})
}

// restartWithShortHistory kills cluster and starts it again.
func restartWithShortHistory(t *testing.T, cluster *local.Cluster) {
	require.NoError(t, cluster.Kill())
	settings := []string{"--history=2s", "--erasure-deadline=10s"}
	localtest.StartCluster(t, local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), Settings: settings})
}

// startImport writes lines to an import, and waits until awaitedKey exists. finishImport writes the rest, and waits for the command.
func (runner commandRunner) startImport(lines, awaitedKey string, flags ...string) (finishImport func(rest string) commandResult) {
	reader, writer := io.Pipe()
	var stdout, stderr bytes.Buffer
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- Run(slices.Concat([]string{"import", "-", "--output", "json"}, flags, runner.globalArguments), reader, &stdout, &stderr)
		_ = reader.Close()
	}()
	_, err := io.WriteString(writer, lines)
	require.NoError(runner.t, err)
	runner.waitUntil(func() bool { return runner.runWithInput("", "get", awaitedKey).exitCode == exitSuccess })
	return func(rest string) commandResult {
		_, err := io.WriteString(writer, rest)
		require.NoError(runner.t, errors.Join(err, writer.Close()))
		code := <-exitCode
		return commandResult{code, stdout.String(), stderr.String()}
	}
}

func (result commandResult) requireCounts(t *testing.T, expectedCode int, expected importCounts) {
	t.Helper()
	var actual importCounts
	require.Equal(t, expectedCode, result.exitCode, result.stderr)
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &actual))
	require.Equal(t, expected, actual)
}
