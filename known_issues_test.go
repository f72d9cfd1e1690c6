package tidemark_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug/lists"
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestBugListsAreCurrent(t *testing.T) {
	pages, err := lists.RenderPages(os.DirFS("."))
	require.NoError(t, err)
	for path, expected := range pages {
		assert.Equal(t, expected, readText(t, path), "%s is stale; go run ./internal/knownbug/lists/update", path)
	}
}

func TestFaultModelNamesTheBugsOutsideIt(t *testing.T) {
	bugs, err := lists.ReadBugs(os.DirFS("."))
	require.NoError(t, err)
	require.NotEmpty(t, bugs)
	semantics := readText(t, "docs/semantics.md")
	for _, bug := range bugs {
		assert.True(t, bug.State != "outside the fault model" || strings.Contains(semantics, "(../"+bug.Path+")"), "the fault model lacks %s", bug.Path)
	}
}
