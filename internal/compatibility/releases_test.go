// Package compatibility_test runs this release against the baseline. docs/internals/compatibility.md describes it.
package compatibility_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local/localtest"
	_ "github.com/wilvane/tidemark/internal/simulation" // The test cache must depend on what the tests build.
)

const (
	repositoryRoot = "../.."
	replayPackage  = "./internal/compatibility/replay"
)

func TestMain(m *testing.M) { localtest.RunMain(m, cli.Run) }

// runCommand returns the standard output of a command that must succeed.
func runCommand(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", arguments, &stderr)
	return string(output)
}

func buildCommand(t *testing.T, sourceDirectory, packagePath string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	runCommand(t, "", "go", "-C", sourceDirectory, "build", "-buildvcs=false", "-o", path, packagePath)
	return path
}

// buildPreviousCommand builds a command of the baseline, from the archive that scripts/set-baseline writes.
func buildPreviousCommand(t *testing.T, packagePath string) string {
	sourceDirectory := t.TempDir()
	runCommand(t, "", "tar", "-xzf", "testdata/baseline.tar.gz", "-C", sourceDirectory)
	runCommand(t, "", "cp", "replay/fields.go", filepath.Join(sourceDirectory, replayPackage))
	return buildCommand(t, sourceDirectory, packagePath)
}
