package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportWithOverwriteOmitsADeletedRowWhoseKeyWasWrittenAgain(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	path := runner.exportRows("a/", 1)
	runner.requireExit(exitSuccess, "delete", "a/00000")
	runner.requireExit(exitSuccess, "put", "a/00000", "rewritten")
	runner.requireExit(exitSuccess, "import", path, "--overwrite")
	output := runner.requireExit(exitSuccess, "get", "a/00000").stdout
	assert.Contains(knownbug.ExpectFailure(t, "overwrite-restores-deleted"), output, "rewritten")
}
