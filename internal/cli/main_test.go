package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMain(m *testing.M) {
	// The default would make every purge a timed test. The tests of that limit pass the flag.
	if err := os.Setenv("TIDEMARK_CUTOFF_TIMEOUT", "20s"); err != nil {
		panic(err)
	}
	localtest.RunMain(m, Run)
}

// commandResult is the outcome of one command line.
type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// commandRunner runs commands in the test's process, against one cluster.
type commandRunner struct {
	t *testing.T
	// globalArguments are appended to each command line.
	globalArguments []string
}

func newCommandRunner(t *testing.T, cluster *local.Cluster) commandRunner {
	return commandRunner{t, []string{"--endpoints", strings.Join(cluster.GetEndpoints(), ",")}}
}

func (runner commandRunner) runWithInput(stdin string, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := Run(append(arguments[:len(arguments):len(arguments)], runner.globalArguments...), strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

// requireExit runs a command that must end with expectedCode.
func (runner commandRunner) requireExit(expectedCode int, arguments ...string) commandResult {
	runner.t.Helper()
	result := runner.runWithInput("", arguments...)
	require.Equal(runner.t, expectedCode, result.exitCode, "tidemark %.300q\n%s%s", arguments, result.stdout, result.stderr)
	return result
}

// runJSON runs a command that must succeed, and decodes its output.
func runJSON[T any](runner commandRunner, arguments ...string) (result T) {
	runner.t.Helper()
	stdout := runner.requireExit(exitSuccess, append(arguments[:len(arguments):len(arguments)], "--output", "json")...).stdout
	require.NoError(runner.t, json.Unmarshal([]byte(stdout), &result), stdout)
	return result
}
