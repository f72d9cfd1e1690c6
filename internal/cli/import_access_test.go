package cli

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportContinuesAfterASealedSpan(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	runner.requireExit(exitSuccess, "put", "a/00000", "existing")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/")
	require.Equal(t, importCounts{ExistingCount: 1, ImportedCount: 1},
		runJSON[importCounts](runner, "import", writeTestFile(t, makeImportLines("a/", 1)+makeImportLines("b/", 1))))
	stderr := runner.requireExit(exitSealed, "import", writeTestFile(t, makeImportLines("a/", maxChunkRowCount+1)+makeImportLines("c/", 1))).stderr
	require.Contains(t, stderr, "4,096 rows, the first with the key a/00001")
	require.Len(t, runner.readRows("scan", "--prefix", "c/"), 1)

	// A later run must not skip the refused rows.
	lines := makeImportLines("d/", maxChunkRowCount) + makeImportLines("a/", 2) + makeImportLines("e/", maxChunkRowCount) + "bad line"
	require.Contains(t, runner.requireExit(exitInvalidInput, "import", writeTestFile(t, lines)).stderr,
		"(the first 4,096 rows are done; in all, 8192 are imported, and seals have refused 1 row, the first with the key a/00001)")
	lines = makeImportLines("a/", 2) + makeImportLines("f/", 3) + "bad line"
	require.Contains(t, runner.requireExit(exitInvalidInput, "import", writeTestFile(t, lines)).stderr, "3 are imported, and seals have refused")
}

func TestTenantImportsAFileWithoutAHeader(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	path := writeTestFile(t, makeImportLines("chat/m/", maxChunkRowCount+1)+makeImportLines("chat/a/", 1))
	cluster.runPurgeAndWait("--prefix", "chat/a/")
	require.Contains(t, cluster.requireExit(exitInvalidInput, "import", path, "--user", "app").stderr, "a purge covers the key chat/a/00000")
	require.EqualValues(t, 1, runJSON[importCounts](cluster.commandRunner, "import", path, "--user", "app", "--skip-purged").PurgedCount)
}

func TestExportAndImportOutlastTheirEndpoint(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner, endpoint := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.requireExit(exitSuccess, "put", "a/1", "value")
	// Both commands have connected once they use their pipe.
	exported, output := io.Pipe()
	input, imported := io.Pipe()
	var exportErrors, importErrors bytes.Buffer
	exportCode, importCode := make(chan int, 1), make(chan int, 1)
	go func() {
		exportCode <- Run([]string{"export", "--prefix", "a/", "--endpoints", endpoint.Address}, nil, output, &exportErrors)
		_ = output.Close()
	}()
	go func() {
		importCode <- Run([]string{"import", "-", "--endpoints", endpoint.Address}, input, io.Discard, &importErrors)
		_ = input.Close()
	}()
	_, err := exported.Read(make([]byte, 1))
	require.NoError(t, err)
	_, err = io.Copy(imported, strings.NewReader(makeImportLines("b/", 1)))
	require.NoError(t, err)

	require.NoError(t, endpoint.Kill())
	// The directory and the shard have leaders again.
	runner.requireExit(exitSuccess, "purge", "settings", "--max-shards", "64")
	runner.requireExit(exitSuccess, "put", "c", "value")
	_, err = io.ReadAll(exported)
	require.NoError(t, err)
	require.NoError(t, imported.Close())
	require.Equal(t, exitSuccess, <-exportCode, &exportErrors)
	require.Equal(t, exitSuccess, <-importCode, &importErrors)
	require.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "export-")
}
