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
	paths, err := filepath.Glob("journal/bugs/[a-z0-9]*.md")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	knownIssues, index := readText(t, "docs/known-issues.md"), readText(t, "journal/bugs/README.md")
	semantics := readText(t, "docs/semantics.md")
	_, readmeSection, _ := strings.Cut(readText(t, "README.md"), "\n## Known issues\n")
	require.NotContains(t, readmeSection, "\n## ", "the known issues are the README's last section")
	statePattern := regexp.MustCompile(`(?m)^State: (open|partly fixed|unfixable|outside the fault model|fixed|refuted)$`)
	for _, path := range paths {
		match := statePattern.FindStringSubmatch(readText(t, path))
		require.NotNil(t, match, "%s has no state", path)
		state := match[1]
		assert.True(t, strings.Contains(index, "("+filepath.Base(path)+") | "+state+" |"), "the journal's index lacks %s as %s", path, state)
		isOutside := state == "outside the fault model"
		assert.True(t, !isOutside || strings.Contains(semantics, "(../"+path+")"), "the fault model lacks %s", path)
		isOpen := state != "fixed" && state != "refuted" && !isOutside
		assert.Equal(t, isOpen, strings.Contains(knownIssues, "(../"+path+")"), "whether the known issues list %s, which is %s", path, state)
		assert.Equal(t, isOpen, strings.Contains(readmeSection, "("+path+")"), "whether the README lists %s, which is %s", path, state)
	}
}
