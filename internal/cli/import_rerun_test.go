package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// findExportedAt returns the first timestamp that message recommends for --exported-at.
func findExportedAt(t *testing.T, message string) string {
	match := regexp.MustCompile(`--exported-at (\d+)`).FindStringSubmatch(message)
	require.NotNil(t, match, message)
	return match[1]
}

func TestAdvisedRerunOfAnImportKeepsTheChangesSinceItsFirstRun(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	lines := makeImportLines("a/purged/", 1) + makeImportLines("a/edited/", 1)
	path, otherPath := writeTestFile(t, lines+"bad line\n"), writeTestFile(t, makeImportLines("b/", 1))
	failure := runner.requireExit(exitInvalidInput, "import", "--exported-at", "now", path, otherPath)
	require.Len(t, runner.readRows("scan", "--prefix", "a/"), 2)
	runner.runPurgeAndWait("--prefix", "a/purged/")
	runner.putRow("a/edited/00000", "edited")

	notice, advice, _ := strings.Cut(failure.stderr, "Error:")
	asOf := findExportedAt(t, advice)
	require.Equal(t, asOf, findExportedAt(t, notice), "a killed command prints only the notice")
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	runner.requireExit(exitSuccess, "import", "--exported-at", asOf, path, otherPath)
	assert.Equal(t, []string{"a/edited/00000=edited"}, runner.readRows("scan", "--prefix", "a/"), failure.stderr)
}
