package tidemark_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/version"
)

// findFaultPackages builds a command, and returns the fault-injecting packages that its binary has code from.
func findFaultPackages(t *testing.T, command string) (found []string) {
	path := filepath.Join(t.TempDir(), "binary")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, command).CombinedOutput()
	require.NoError(t, err, string(output))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, name := range []string{"internal/chaos", "internal/simulation", "internal/env/simenv", "internal/env/memfs"} {
		if strings.Contains(string(content), modulePrefix+name+".") { // The prefix of its function names.
			found = append(found, name)
		}
	}
	return found
}

func TestReleaseBinaryHasNoFaultInjection(t *testing.T) {
	require.Empty(t, findFaultPackages(t, "./cmd/tidemark"))
	require.Contains(t, findFaultPackages(t, "./cmd/tidemark-chaos"), "internal/chaos")
}

// systemd reads the setting only in the section [Unit].
func TestSystemdUnitHasNoStartLimit(t *testing.T) {
	content, err := os.ReadFile("packaging/tidemark.service")
	require.NoError(t, err)
	unitSection, _, _ := strings.Cut(string(content), "[Service]")
	require.Contains(t, unitSection, "\nStartLimitIntervalSec=0\n")
}

func TestSystemdTemplateDiffersOnlyInItsInstance(t *testing.T) {
	unit, err := os.ReadFile("packaging/tidemark.service")
	require.NoError(t, err)
	template, err := os.ReadFile("packaging/tidemark@.service")
	require.NoError(t, err)
	_, actual, _ := strings.Cut(string(template), "\n")
	require.Equal(t, strings.NewReplacer("storage node\n", "storage node %i\n", "tidemark.yaml", "%i.yaml --machine %H",
		"StateDirectory=tidemark\n", "StateDirectory=tidemark-%i\n").Replace(string(unit)), actual)
}

func TestReleaseNumberIsTheSameEverywhere(t *testing.T) {
	for path, prefix := range map[string]string{
		"CHANGELOG.md": "## ", "docs/upgrades.md": "| ", "clients/python/pyproject.toml": `version = "`,
		"clients/typescript/package.json": `  "version": "`, "docs/typescript.md": "npm install PATH/wilvane-tidemark-",
	} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), "\n"+prefix+version.Release), path)
	}
}
