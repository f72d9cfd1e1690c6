package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// interruptedWriter calls interrupt before its first write.
type interruptedWriter struct {
	strings.Builder
	interrupt func()
}

func (writer *interruptedWriter) Write(data []byte) (int, error) {
	if writer.Len() == 0 {
		writer.interrupt()
	}
	return writer.Builder.Write(data)
}

func TestHeldRowsNeedReadHeldExceptInOwnExport(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{Settings: []string{"--history=5s", "--erasure-deadline=7s"}})
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,hold", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "case")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	var written string
	for _, key := range []string{"a/1", "a/2", "a/3", "a/4", "a/5", "a/6", "a/7", "a/8"} { // The export needs several pages.
		written = runJSON[writeOutput](cluster.commandRunner, "put", key, strings.Repeat("v", 600<<10)).CommitTimestamp
	}

	output := &interruptedWriter{interrupt: func() {
		cluster.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--yes")
		user.waitForExit(exitPermissionDenied, "get", "a/1", "--at", written)
		cluster.runPurgeAndWait("--prefix", "b/") // The history has passed the export's timestamp too.
	}}
	exportArguments := append([]string{"export", "--prefix", "a/"}, user.globalArguments...)
	var stderr strings.Builder
	exitCode := Run(exportArguments, strings.NewReader(""), output, &stderr)
	require.Equal(t, exitSuccess, exitCode, stderr.String())
	require.Contains(t, output.String(), `"row_count":8`)

	reads := [][]string{
		{"get", "a/1", "--at", written}, {"get", "a/1", "a/2", "--at", written}, {"scan", "--prefix", "a/", "--at", written},
		{"count", "--prefix", "a/", "--at", written}, {"export", "--prefix", "a/", "--at", written}, {"export", "--prefix", "a/", "--versions"},
	}
	for _, arguments := range reads {
		require.Contains(t, user.requireExit(exitPermissionDenied, arguments...).stderr, "no read-held permission")
	}
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read-held", "--prefix", "a/")
	for _, arguments := range reads {
		user.requireExit(exitSuccess, arguments...)
	}
}
