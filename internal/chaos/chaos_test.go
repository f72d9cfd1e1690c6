package chaos

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMain(m *testing.M) {
	localtest.RunMain(m, func(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
		return Run(cli.RunWithHooks, arguments, stdin, stdout, stderr)
	})
}

// diskScenarios run on a disk, because they read back what the log and the tables wrote. The others run in memory.
var diskScenarios = []string{"kill-all", "checkpoint", "failed-fsync", "corrupt-log", "corrupt-table", "old-disk", "erasure", "outage"}

func TestShortScenarios(t *testing.T) {
	for _, scenario := range scenarios {
		if !scenario.HasShortForm {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			if slices.Contains(diskScenarios, scenario.Name) {
				directory = localtest.CreateDiskDirectory(t)
			}
			result, err := RunScenario(t.Context(), scenario, Options{Seed: 1, IsShort: true, Directory: directory, Progress: t.Output()})
			require.NoError(t, err)
			if !result.IsPassed {
				printLogTails(t, result.Directory)
				t.Fatal(strings.Join(result.Failures, "\n"))
			}
		})
	}
}

func printLogTails(t *testing.T, directory string) {
	const tailBytes = 4096
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-tailBytes):])
	}
}

func TestLimitsDecideTheResult(t *testing.T) {
	scenario := Scenario{Name: "limits", Run: func(harness *Harness) {
		harness.ExpectTimedAtMost("wait_ms", 301, 300)
		harness.ExpectAtLeast("row_count", 1, 1)
	}}
	for isShort, expected := range map[bool][]string{false: {"wait_ms is 301, expected <= 300"}, true: {}} {
		result, err := RunScenario(t.Context(), scenario, Options{IsShort: isShort, Directory: t.TempDir(), Progress: io.Discard})
		require.NoError(t, err)
		require.Equal(t, expected, result.Failures)
		require.Equal(t, isShort, result.IsPassed)
	}
}
