package cli

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportContinuesAfterASealedSpan(t *testing.T) {
	t.Parallel()
	const rowCount = importer.FirstBatchRowCount + 1
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/")
	result := runner.runWithInput(makeImportLines("a/", rowCount)+makeImportLines("c/", 1), "import", "-", "--output", "json")
	result.requireCounts(t, exitSealed, importCounts{Loaded: 1, Sealed: rowCount})
	require.Contains(t, result.stderr, "4,097 rows, the first with the key a/00000")
	require.Len(t, runner.readRows("scan", "--all"), 1)

	// A later run must not skip the refused rows.
	lines := makeImportLines("d/", rowCount) + makeImportLines("a/", 2) + makeImportLines("e/", 3) + "bad line"
	stderr := runner.requireExit(exitInvalidInput, "import", writeTestFile(t, lines)).stderr
	require.Contains(t, stderr, "4100 rows are loaded, and seals have refused 2")
	require.NotContains(t, stderr, "--skip-rows")
}

func TestLoadsNeedTheirPermissions(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read", "--prefix", "readable/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "write", "--prefix", "writable/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "range-delete", "--prefix", "chat/own/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	admin := cluster.commandRunner
	tenant := commandRunner{t, append([]string{"--user", "app"}, admin.globalArguments...)}

	path := writeTestFile(t, makeImportLines("chat/own/", 2)+makeImportLines("chat/a/", 1))
	admin.runPurgeAndWait("--prefix", "chat/a/", "--name", "by-admin")
	require.Contains(t, tenant.requireExit(exitInvalidInput, "import", path).stderr, "chat/a/00000")
	require.EqualValues(t, 1, runJSON[importCounts](tenant, "import", path, "--skip-purged").Purged)
	for _, prefix := range []string{"other/", "readable/", "writable/"} {
		tenant.requireExit(exitPermissionDenied, "import", writeTestFile(t, makeImportLines(prefix, 1)))
		admin.requireRows(prefix)
	}

	tenant.requireExit(exitPermissionDenied, "purge", "undo", "by-admin", "--yes")
	tenant.requireExit(exitPermissionDenied, "import", path, "--undo", "by-admin")
	require.Equal(t, "committed", runJSON[purgeRecord](admin, "purge", "status", "by-admin").State)
	require.NotContains(t, admin.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
	own := tenant.runPurgeAndWait("--prefix", "chat/own/")
	require.Equal(t, importCounts{Loaded: 2}, runJSON[importCounts](tenant, "purge", "undo", own.PurgeID, "--yes"))

	// The receipt that the tenant sees omits the other tenant's key.
	batch := `{"op": "delete_range", "prefix": "chat/own/"}` + "\n" + `{"op": "delete", "key": "other/secret"}`
	admin.requireExit(exitSuccess, "batch", writeTestFile(t, batch), "--name", "mixed")
	require.NotContains(t, tenant.requireExit(exitPermissionDenied, "purge", "undo", "mixed", "--yes").stderr, "secret")
	require.Equal(t, "committed", runJSON[purgeRecord](admin, "purge", "status", "mixed").State)

	tenant.requireExit(exitSuccess, "import-job", "create", "--prefix", "chat/", "--name", "short")
	tenant.requireExit(exitPermissionDenied, "import-job", "create", "--prefix", "chat/", "--name", "long", "--expires", "2d")
	tenant.requireExit(exitPermissionDenied, "import-job", "create", "--prefix", "other/", "--name", "foreign")
	admin.requireExit(exitSuccess, "import-job", "create", "--prefix", "other/", "--name", "hidden", "--expires", "30d")
	admin.requireExit(exitInvalidInput, "import-job", "create", "--prefix", "other/", "--name", "too-long", "--expires", "31d")
	require.Len(t, runJSON[struct{ Jobs []jobRecord }](tenant, "import-job", "list").Jobs, 1)
	tenant.requireExit(exitPermissionDenied, "import-job", "end", "hidden")
	tenant.requireExit(exitSuccess, "import-job", "end", "short")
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
