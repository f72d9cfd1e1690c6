package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRepeatedNameSaysAlreadyRunAndRefusesOtherArguments(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{}))
	runner.requireExit(exitSuccess, "put", "acme/1", "kept")
	makeCommand := func(flags ...string) []string {
		return append([]string{"delete-range", "--prefix", "acme/", "--name", "retention"}, flags...)
	}
	command := makeCommand("--written-before", "90d", "--yes")
	expected := runJSON[map[string]any](runner, command...)
	require.NotContains(t, expected, "already_run")
	expected["already_run"] = true
	require.Equal(t, expected, runJSON[map[string]any](runner, command...))
	require.Contains(t, runner.requireExit(exitSuccess, command...).stdout, "Already run:")
	for _, flags := range [][]string{{"--yes"}, {"--dry-run"}, {"--written-before", "1s", "--yes"}, {"--written-before", "1s", "--dry-run"}} {
		require.Contains(t, runner.requireExit(exitInvalidInput, makeCommand(flags...)...).stderr, "--written-before 2160h")
	}

	const batch = `{"op": "delete_range", "prefix": "acme/"}`
	for _, name := range []string{"", "caf\xe9"} {
		require.Equal(t, exitInvalidInput, runner.runWithInput(batch, "batch", "-", "--name", name).exitCode)
		runner.requireExit(exitInvalidInput, "delete-range", "--prefix", "acme/", "--yes", "--name", name)
	}
	require.Contains(t, runner.requireExit(exitInvalidInput, "purge", "status", "caf\xe9").stderr, "expected UTF-8")
	require.Equal(t, []string{"acme/1=kept"}, runner.readRows("scan", "--all"))
	require.NotContains(t, runner.runWithInput(batch, "batch", "-", "--name", "job").stdout, "Already run:")
	require.Contains(t, runner.runWithInput(batch, "batch", "-", "--name", "job").stdout, "Already run:")
}

func TestDeleteRangeSaysWhenTheSpansHeldNoRow(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{}))
	runner.requireExit(exitSuccess, "put", "--tuple", `"51",1`, "row")
	for _, flag := range []string{"--dry-run", "--yes"} {
		require.Contains(t, runner.requireExit(exitSuccess, "delete-range", "--tuple", "51", flag).stdout, "held no row")
		require.Contains(t, runJSON[map[string]any](runner, "delete-range", "--tuple", "51", flag), "had_no_rows")
		byAge := runJSON[map[string]any](runner, "delete-range", "--tuple", `"51"`, "--written-before", "1h", flag)
		require.NotContains(t, byAge, "had_no_rows")
		require.NotContains(t, runJSON[map[string]any](runner, "delete-range", "--tuple", `"51"`, flag), "had_no_rows")
	}
}
