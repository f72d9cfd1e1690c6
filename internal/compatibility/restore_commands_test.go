package compatibility_test

import (
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

const exitInvalidInput = 2

// commandRunner runs this release's commands against a cluster.
type commandRunner struct {
	t       *testing.T
	cluster *local.Cluster
}

// startSingleNode starts a cluster of binary, or of this release if that is empty.
func startSingleNode(t *testing.T, binary string, settings ...string) commandRunner {
	options := local.Options{NodeCount: 1, Settings: settings}
	if binary != "" {
		options.Command = []string{binary}
	}
	return commandRunner{t, localtest.StartCluster(t, options)}
}

func (runner commandRunner) runWithInput(input io.Reader, arguments ...string) (exitCode int, stdout, stderr string) {
	var output, messages strings.Builder
	exitCode = cli.Run(append([]string{"--endpoints", runner.cluster.GetEndpoints()[0]}, arguments...), input, &output, &messages)
	return exitCode, output.String(), messages.String()
}

func (runner commandRunner) requireSuccess(arguments ...string) string {
	runner.t.Helper()
	exitCode, stdout, stderr := runner.runWithInput(strings.NewReader(""), arguments...)
	require.Zero(runner.t, exitCode, "%v: %s", arguments, stderr)
	return stdout
}

func (runner commandRunner) requireRefusal(expectedText string, arguments ...string) {
	runner.t.Helper()
	exitCode, _, stderr := runner.runWithInput(strings.NewReader(""), arguments...)
	require.Equal(runner.t, exitInvalidInput, exitCode, "%v: %s", arguments, stderr)
	require.Contains(runner.t, stderr, expectedText)
}

func (runner commandRunner) decodeOutput(destination any, arguments ...string) {
	runner.t.Helper()
	require.NoError(runner.t, json.Unmarshal([]byte(runner.requireSuccess(append(arguments, "-o", "json")...)), destination))
}

func (runner commandRunner) readRows(prefix string) map[string]string {
	var output struct{ Rows []struct{ Key, Value string } }
	runner.decodeOutput(&output, "scan", "--prefix", prefix)
	rows := map[string]string{}
	for _, row := range output.Rows {
		rows[row.Key] = row.Value
	}
	return rows
}

// commitWrite returns the commit timestamp of a command.
func (runner commandRunner) commitWrite(arguments ...string) uint64 {
	var output struct {
		CommitTimestamp uint64 `json:"commit_timestamp,string"`
	}
	runner.decodeOutput(&output, arguments...)
	require.NotZero(runner.t, output.CommitTimestamp)
	return output.CommitTimestamp
}

func (runner commandRunner) waitUntil(description string, isDone func() bool) {
	runner.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(100 * time.Millisecond) {
		require.True(runner.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (runner commandRunner) waitForCoverage(url string, timestamp uint64) {
	runner.waitUntil("the repository covers the timestamp", func() bool {
		var output struct {
			Periods []struct {
				EndTimestamp uint64 `json:"end_timestamp,string"`
			}
		}
		runner.decodeOutput(&output, "backup", "list", url)
		return len(output.Periods) > 0 && output.Periods[len(output.Periods)-1].EndTimestamp >= timestamp
	})
}

// Until an upgrade from 0.9.0 is finalized, a node of either release may serve each call.
func TestLiveRestoreAtClusterVersion3(t *testing.T) {
	for release, binary := range map[string]string{"0.9.0": buildPreviousCommand(t, "baseline.tar.gz", "./cmd/tidemark"), "current": ""} {
		for name, check := range map[string]func(*testing.T, commandRunner, string){
			"default time": checkDefaultUndoTime, "unnamed purge": checkUnnamedUndonePurge, "policy": checkPolicyUndo,
		} {
			t.Run(release+"/"+name, func(t *testing.T) {
				check(t, startSingleNode(t, binary, "--max-version=3"), "file://"+t.TempDir())
			})
		}
	}
}

func checkDefaultUndoTime(t *testing.T, runner commandRunner, url string) {
	runner.requireSuccess("backup", "schedule", url)
	runner.requireSuccess("put", "a/1", "first")
	runner.requireSuccess("backup", "create", url)
	runner.requireSuccess("put", "a/1", "edited")
	commit := runner.commitWrite("delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	restore := []string{"backup", "restore", url, "--live", "--prefix", "a/", "--undo", "mistake", "--yes"}
	runner.requireRefusal("needs cluster version 4, but the cluster has 3; pass --at", restore...)
	require.Empty(t, runner.readRows("a/"))
	require.NotContains(t, runner.requireSuccess("purge", "status", "mistake"), "undone")
	runner.waitForCoverage(url, commit)
	runner.requireSuccess(append(restore, "--at", strconv.FormatUint(commit-1, 10))...)
	require.Equal(t, map[string]string{"a/1": "edited"}, runner.readRows("a/"))
}

// Without a schedule, every release restores the time of the base.
func checkUnnamedUndonePurge(t *testing.T, runner commandRunner, url string) {
	for _, key := range []string{"a/1", "b/1", "c/1"} {
		runner.requireSuccess("put", key, "value")
	}
	runner.requireSuccess("backup", "create", url)
	runner.requireSuccess("delete-range", "--start", "a/", "--end", "c/", "--name", "mistake", "--yes")
	restore := []string{"backup", "restore", url, "--live", "--yes", "--prefix"}
	runner.requireSuccess(append(restore, "a/", "--undo", "mistake")...)
	require.Equal(t, map[string]string{"a/1": "value"}, runner.readRows("a/"))
	runner.requireRefusal("needs cluster version 4, but the cluster has 3; pass --undo", append(restore, "b/")...)
	require.Empty(t, runner.readRows("b/"))
	runner.requireSuccess(append(restore, "c/")...)
	runner.requireSuccess(append(restore, "b/", "--undo", "mistake")...)
	require.Equal(t, map[string]string{"b/1": "value"}, runner.readRows("b/"))
}

func checkPolicyUndo(t *testing.T, runner commandRunner, url string) {
	runner.requireSuccess("backup", "schedule", url)
	runner.requireSuccess("backup", "create", url)
	commit := runner.commitWrite("put", "a/1", "value")
	runner.waitForCoverage(url, commit)
	runner.requireSuccess("retention", "set", "--prefix", "a/", "--keep", "1s", "--yes")
	var output struct {
		Policies []struct {
			PolicyID string `json:"policy_id"`
		}
	}
	runner.decodeOutput(&output, "retention", "list", "--prefix", "a/")
	policyID := output.Policies[0].PolicyID
	runner.waitUntil("the policy has removed the row", func() bool { return len(runner.readRows("a/")) == 0 })
	restore := []string{"backup", "restore", url, "--live", "--prefix", "a/", "--undo", policyID, "--yes"}
	runner.requireRefusal("needs --at", restore...)
	require.Contains(t, runner.requireSuccess("retention", "list", "-o", "json"), policyID)
	for range 2 {
		runner.requireSuccess(append(restore, "--at", strconv.FormatUint(commit, 10))...)
		require.Equal(t, map[string]string{"a/1": "value"}, runner.readRows("a/"))
	}
	require.NotContains(t, runner.requireSuccess("retention", "list", "-o", "json"), policyID)
}

func TestTakeOverByNodesThatCannotObserveTheWriter(t *testing.T) {
	binary, url := buildPreviousCommand(t, "baseline.tar.gz", "./cmd/tidemark"), "file://"+t.TempDir()
	source, drill, target := startSingleNode(t, binary), startSingleNode(t, binary), startSingleNode(t, binary)
	source.requireSuccess("put", "a/1", "first")
	source.requireSuccess("backup", "create", url)
	target.requireRefusal("pass --fence-running-writer", "backup", "restore", url, "--take-over", "--yes")
	source.requireSuccess("put", "a/1", "second")
	source.requireSuccess("backup", "create", url)
	require.NoError(t, source.cluster.Kill())

	restore := []string{"backup", "restore", url, "--yes"}
	_, _, stderr := drill.runWithInput(strings.NewReader(""), append(restore, "--drill", "--allow-stale", "--allow-missing")...)
	require.Contains(t, stderr, "allow_missing needs cluster version 6")
	drill.requireSuccess(append(restore, "--drill")...)
	target.requireSuccess(append(restore, "--take-over", "--fence-running-writer")...)
	for _, restored := range []commandRunner{drill, target} {
		require.Equal(t, map[string]string{"a/1": "second"}, restored.readRows("a/"))
	}
}

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func TestTakeOverByNodesThatIgnoreTheWriterState(t *testing.T) {
	binary, url := buildPreviousCommand(t, "release-0.11.0.tar.gz", "./cmd/tidemark"), "file://"+t.TempDir()
	source, target := startSingleNode(t, binary), startSingleNode(t, binary)
	source.requireSuccess("backup", "create", url)
	require.NoError(t, source.cluster.Nodes[0].SendSignal(syscall.SIGSTOP))
	done := make(chan struct{})
	var purges sync.WaitGroup
	resumeWriter := sync.OnceFunc(func() {
		require.NoError(t, source.cluster.Nodes[0].SendSignal(syscall.SIGCONT))
		purges.Go(func() { // Each purge makes the writer append.
			for ticker := time.Tick(200 * time.Millisecond); ; {
				select {
				case <-done:
					return
				case <-ticker:
					source.runWithInput(strings.NewReader(""), "delete-range", "--prefix", "b/", "--yes")
				}
			}
		})
	})
	answer := readerFunc(func(buffer []byte) (int, error) {
		resumeWriter()
		return copy(buffer, "y\n"), nil
	})
	exitCode, _, stderr := target.runWithInput(answer, "backup", "restore", url, "--take-over")
	close(done)
	purges.Wait()
	require.Equal(t, exitInvalidInput, exitCode, stderr)
	require.Regexp(t, `(?s)\[y/N\].*is still running`, stderr)
	source.requireSuccess("backup", "create", url)
}
