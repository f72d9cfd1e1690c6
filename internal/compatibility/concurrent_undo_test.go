package compatibility_test

import (
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// writerFunc is an io.Writer.
type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(buffer []byte) (int, error) { return write(buffer) }

func TestUndoDuringLiveRestoreOnOldNodes(t *testing.T) {
	runner, url := startSingleNode(t, buildPreviousCommand(t, "baseline.tar.gz", "./cmd/tidemark")), "file://"+t.TempDir()
	runner.requireSuccess("put", "a/1", "value")
	runner.requireSuccess("put", "b/1", "value")
	runner.requireSuccess("backup", "create", url)
	runner.requireSuccess("delete-range", "--start", "a/", "--end", "c/", "--name", "wide", "--yes")
	undoOtherTenant := sync.OnceFunc(func() {
		runner.requireSuccess("backup", "restore", url, "--live", "--prefix", "a/", "--undo", "wide", "--yes")
	})
	stderr := writerFunc(func(buffer []byte) (int, error) { // The first output is the plan, which follows the check.
		undoOtherTenant()
		return len(buffer), nil
	})
	exitCode := cli.Run([]string{"--endpoints", runner.cluster.GetEndpoints()[0], "backup", "restore", url, "--live", "--prefix", "b/", "--yes"},
		strings.NewReader(""), io.Discard, stderr)
	assert.Len(t, runner.readRows("a/"), 1)
	assert.Empty(knownbug.ExpectFailure(t, "concurrent-undo-returns-unnamed-rows"), runner.readRows("b/"), "exit code %d", exitCode)
}
