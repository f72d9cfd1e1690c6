package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestSkipPurgedLoadsTheLaterRowOfAKeyWhoseFirstRowIsPurged(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	const lineFormat = `{"key": "a/topic", "value": %q, "timestamp": %q}` + "\n"
	lines := fmt.Sprintf(lineFormat, "old", runner.putRow("clock", ""))
	runner.runPurgeAndWait("--prefix", "a/")
	lines += fmt.Sprintf(lineFormat, "new", runner.putRow("clock", ""))

	runner.requireExit(exitSuccess, "import", "--skip-purged", writeTestFile(t, lines))
	assert.Equal(t, []string{"a/topic=new"}, runner.readRows("scan", "--prefix", "a/"))
}

func TestRowsOfARepeatedKeyAreCountedAsItsDeletion(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	asOf := runner.putRow("clock", "")
	runner.runPurgeAndWait("--prefix", "a/")
	runner.requireExit(exitSuccess, "delete", "b/00000")
	path := writeTestFile(t, strings.Repeat(makeImportLines("a/", 1)+makeImportLines("b/", 1), 3))
	runner.requireImport(importCounts{Purged: 3, Deleted: 3}, path, "--exported-at", asOf)
	runner.requireImport(importCounts{Purged: 3, Deleted: 3}, path, "--skip-purged")
}
