// Package compatibility_test runs this release against earlier ones. docs/compatibility.md describes it.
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

// sourceArchives has the source of the baseline, which scripts/set-baseline writes, of the releases since, and of the first with rolling upgrades.
var sourceArchives = []string{"baseline.tar.gz", "release-0.12.0.tar.gz", "release-0.11.0.tar.gz", "release-0.10.0.tar.gz", "release-0.7.0.tar.gz"}

// runForEachRelease runs test as a subtest for each of sourceArchives.
func runForEachRelease(t *testing.T, test func(t *testing.T, sourceArchive string)) {
	for _, sourceArchive := range sourceArchives {
		t.Run(sourceArchive, func(t *testing.T) { test(t, sourceArchive) })
	}
}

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

// buildPreviousCommand builds a command of an earlier release.
func buildPreviousCommand(t *testing.T, sourceArchive, packagePath string) string {
	sourceDirectory := t.TempDir()
	runCommand(t, "", "tar", "-xzf", filepath.Join("testdata", sourceArchive), "-C", sourceDirectory)
	runCommand(t, "", "cp", "replay/fields.go", filepath.Join(sourceDirectory, replayPackage))
	return buildCommand(t, sourceDirectory, packagePath)
}
