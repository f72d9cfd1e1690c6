package tidemark_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestIndexAndKnownIssuesFollowEachBugsState(t *testing.T) {
	paths, err := filepath.Glob("journal/bug-*.md")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	readme, index := readText(t, "README.md"), readText(t, "journal/README.md")
	statePattern := regexp.MustCompile(`(?m)^State: (open|partly fixed|unfixable|fixed|refuted)$`)
	for _, path := range paths {
		match := statePattern.FindStringSubmatch(readText(t, path))
		require.NotNil(t, match, "%s has no state", path)
		state := match[1]
		assert.True(t, strings.Contains(index, "("+filepath.Base(path)+") | "+state+" |"), "the journal's index lacks %s as %s", path, state)
		assert.Equal(t, state != "fixed" && state != "refuted", strings.Contains(readme, "("+path+")"),
			"whether the README's known issues list %s, which is %s", path, state)
	}
}
