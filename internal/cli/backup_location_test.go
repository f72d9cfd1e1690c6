package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func requireInvalidLocation(runner commandRunner, location, expectedMessage string) {
	for _, arguments := range [][]string{{"backup", "create"}, {"backup", "list"}, {"backup", "restore", "--drill", "--yes"}} {
		require.Contains(runner.t, runner.requireExit(exitInvalidInput, append(arguments, location)...).stderr, expectedMessage)
	}
}

func TestBackupCommandsRefuseInvalidLocations(t *testing.T) {
	t.Parallel()
	runner, directory := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1})), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
	requireInvalidLocation(runner, "file://"+directory+"/file", "not a directory")
	requireInvalidLocation(runner, "file://"+directory+"/"+strings.Repeat("x", 300), "file name too long")
	requireInvalidLocation(runner, "file://"+directory+"/a%00b", "NUL byte")
	requireInvalidLocation(runner, "s3://x?endpoint=http://127.0.0.1:0", "the bucket of the s3 URL is invalid")
}
