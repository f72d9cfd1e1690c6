package lists

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// marker ends the written part of a page.
const marker = "<!-- The rest is generated from journal/bugs by: go run ./internal/knownbug/lists/update -->\n"

var linkPattern = regexp.MustCompile(`\]\(([^):]+)\)`)

// RenderPages returns the current content of each page that lists bugs, by its path in the repository.
func RenderPages(repository fs.FS) (map[string]string, error) {
	bugs, err := ReadBugs(repository)
	if err != nil {
		return nil, err
	}
	pages := map[string]string{
		"README.md": renderLosses(bugs), "docs/known-issues.md": renderKnownIssues(bugs),
		bugDirectory + "/OPEN.md": renderOpenBugs(bugs), bugDirectory + "/README.md": renderIndex(bugs),
	}
	for pagePath, list := range pages {
		content, err := fs.ReadFile(repository, pagePath)
		if err != nil {
			return nil, err
		}
		introduction, _, found := strings.Cut(string(content), marker)
		if !found {
			return nil, fmt.Errorf("%s lacks the line %q", pagePath, marker)
		}
		pages[pagePath] = introduction + marker + list
	}
	return pages, nil
}

// rebaseLinks makes links that are relative to journal/bugs relative to a directory from which rootPath leads to the root.
func rebaseLinks(text, rootPath string) string {
	return linkPattern.ReplaceAllStringFunc(text, func(link string) string {
		return "](" + path.Join(rootPath, bugDirectory, linkPattern.FindStringSubmatch(link)[1]) + ")"
	})
}

func renderIndex(bugs []Bug) string {
	var page strings.Builder
	page.WriteString("\n| Bug | State |\n|---|---|\n")
	for _, bug := range bugs {
		fmt.Fprintf(&page, "| [%s](%s) | %s |\n", bug.Title, path.Base(bug.Path), bug.State)
	}
	return page.String()
}

// renderTable returns a section with one row for each bug that isListed accepts.
func renderTable(heading string, bugs []Bug, isListed func(Bug) bool) string {
	var section strings.Builder
	fmt.Fprintf(&section, "\n## %s\n\n| Trigger | Effect | Workaround | Bug |\n|---|---|---|---|\n", heading)
	for _, bug := range bugs {
		if isListed(bug) {
			fmt.Fprintf(&section, "| %s | %s | %s | [%s](%s) |\n", bug.Trigger, bug.Effect, bug.Workaround, bug.State, path.Base(bug.Path))
		}
	}
	return section.String()
}

func renderOpenBugs(bugs []Bug) string {
	var page strings.Builder
	for _, group := range groups {
		page.WriteString(renderTable(group, bugs, func(bug Bug) bool { return bug.Group == group }))
	}
	return page.String()
}

// renderKnownIssues returns the manual's short list: the losses, and the other bugs that no release can fix.
func renderKnownIssues(bugs []Bug) string {
	losses := renderTable(lossGroup, bugs, func(bug Bug) bool { return bug.Group == lossGroup })
	limits := renderTable("Permanent limits", bugs, func(bug Bug) bool { return bug.Group != lossGroup && bug.State == "unfixable" })
	return rebaseLinks(losses+limits, "..")
}

func renderLosses(bugs []Bug) string {
	var page strings.Builder
	page.WriteString("\n")
	for _, bug := range bugs {
		if bug.Group == lossGroup {
			fmt.Fprintf(&page, "- %s. %s ([%s](%s)).\n", bug.Trigger, strings.TrimSuffix(bug.Effect, "."), bug.State, path.Base(bug.Path))
		}
	}
	return rebaseLinks(page.String(), ".")
}
