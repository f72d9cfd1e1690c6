// Package lists generates the lists of bugs from the files in journal/bugs.
package lists

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
)

const (
	bugDirectory = "journal/bugs"
	lossGroup    = "Lost data and wrong answers"
)

// groups are the sections of the known issues, worst first.
var groups = []string{lossGroup, "Erasure and access", "Outages and crashes", "Slow operations", "Gaps in the tests"}

var (
	titlePattern = regexp.MustCompile(`\A# (.+)`)
	statePattern = regexp.MustCompile(`(?m)^State: (open|partly fixed|unfixable|outside the fault model|fixed|refuted)$`)
	issuePattern = regexp.MustCompile(`(?m)^- Group: (.+)\n- Trigger: (.+)\n- Effect: (.+)\n- Workaround: (.+)$`)
)

// Bug is the header of one file in journal/bugs.
type Bug struct {
	// Path is relative to the repository's root.
	Path, Title, State string
	// These are empty unless the bug is a known issue. Their links are relative to journal/bugs.
	Group, Trigger, Effect, Workaround string
}

// ReadBugs returns the bugs of the repository in the order of their file names.
func ReadBugs(repository fs.FS) ([]Bug, error) {
	paths, err := fs.Glob(repository, path.Join(bugDirectory, "[a-z0-9]*.md"))
	if err != nil {
		return nil, err
	}
	bugs := make([]Bug, len(paths))
	for index, bugPath := range paths {
		content, err := fs.ReadFile(repository, bugPath)
		if err != nil {
			return nil, err
		}
		if bugs[index], err = parseBug(bugPath, string(content)); err != nil {
			return nil, err
		}
	}
	return bugs, nil
}

func parseBug(bugPath, content string) (Bug, error) {
	title, state := titlePattern.FindStringSubmatch(content), statePattern.FindStringSubmatch(content)
	if title == nil || state == nil {
		return Bug{}, fmt.Errorf("%s needs a title in its first line, and a line that matches %s", bugPath, statePattern)
	}
	bug, issue := Bug{Path: bugPath, Title: title[1], State: state[1]}, issuePattern.FindStringSubmatch(content)
	isKnownIssue := slices.Contains([]string{"open", "partly fixed", "unfixable"}, bug.State)
	switch {
	case !isKnownIssue && issue != nil:
		return Bug{}, fmt.Errorf("%s is %s: remove its lines Group, Trigger, Effect and Workaround", bugPath, bug.State)
	case !isKnownIssue:
		return bug, nil
	case issue == nil:
		return Bug{}, fmt.Errorf("%s is %s, and needs four lines that match %s", bugPath, bug.State, issuePattern)
	case !slices.Contains(groups, issue[1]):
		return Bug{}, fmt.Errorf("%s has the group %q, which is none of %q", bugPath, issue[1], groups)
	}
	bug.Group, bug.Trigger, bug.Effect, bug.Workaround = issue[1], issue[2], issue[3], issue[4]
	return bug, nil
}
