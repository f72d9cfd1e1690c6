package tidemark_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	tableRowPattern    = regexp.MustCompile(`(?m)^\|.*$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// countWords counts as wc -w does, so code and the bars of tables count too.
func countWords(text string) int {
	return len(strings.Fields(text))
}

func TestManualIsShort(t *testing.T) {
	const maxReadmeWordCount, maxManualWordCount, maxCellWordCount = 1_300, 25_000, 79
	assert.LessOrEqual(t, countWords(readText(t, "README.md")), maxReadmeWordCount, "the words of README.md")
	userPages, err := filepath.Glob("docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, userPages)
	manualWordCount := 0
	for _, page := range userPages {
		manualWordCount += countWords(readText(t, page))
	}
	assert.LessOrEqual(t, manualWordCount, maxManualWordCount, "the words of docs/*.md")
	for _, page := range listManualPages(t) {
		for _, row := range tableRowPattern.FindAllString(readProse(t, page), -1) {
			for cell := range strings.SplitSeq(row, " | ") {
				assert.LessOrEqual(t, countWords(strings.Trim(cell, "|")), maxCellWordCount, "%s has the table cell %q", page, cell)
			}
		}
	}
}

func listManualPages(t *testing.T) []string {
	pages := []string{"README.md", "examples/chat/README.md"}
	require.NoError(t, filepath.WalkDir("docs", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			pages = append(pages, path)
		}
		return err
	}))
	return pages
}

func TestLinksOfTheManualHaveTargets(t *testing.T) {
	for _, page := range append(listManualPages(t), "CHANGELOG.md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			relativePath, anchor, hasAnchor := strings.Cut(link[1], "#")
			target := page
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(page), relativePath)
			}
			if _, err := os.Stat(target); assert.NoError(t, err, "%s links to %s", page, link[1]) && hasAnchor {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link[1])
			}
		}
	}
}
