package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// writeOutput and readOutput use strings for timestamps, as the JSON format promises.
type writeOutput struct {
	CommitTimestamp string `json:"commit_timestamp"`
	Cutoff          string `json:"cutoff"`
}

type readOutput struct {
	Rows          []map[string]string `json:"rows"`
	ReadTimestamp string              `json:"read_timestamp"`
}

// readRows returns "key=value" for each row that a get or scan prints.
func (runner commandRunner) readRows(arguments ...string) []string {
	runner.t.Helper()
	output := runJSON[readOutput](runner, arguments...)
	require.NotEmpty(runner.t, output.ReadTimestamp)
	rows := []string{}
	for _, row := range output.Rows {
		rows = append(rows, row["key"]+"="+row["value"])
	}
	return rows
}

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// listSavedForms returns text as various editors save it.
func listSavedForms(t *testing.T, text string) map[string]string {
	windowsText := strings.ReplaceAll(text, "\n", "\r\n")
	wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	return map[string]string{
		"plain": text, "no final newline": strings.TrimSuffix(text, "\n"), "CRLF": windowsText, "UTF-16": wideText,
		"byte-order mark and blank lines": "\ufeff" + strings.ReplaceAll(windowsText, "\r\n", "\r\n  \r\n"),
	}
}

func TestDataCommands(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("purge/m"), []byte("scan/1500")}})
	for name, test := range map[string]func(*testing.T, commandRunner){
		"put, get and delete": testSingleKeys, "preconditions": testPreconditions, "binary data": testBinaryData,
		"tuples": testTuples, "range delete": testRangeDelete, "paged scan": testPagedScan, "expiry on an idle shard": testIdleExpiry,
		"saved forms of a batch": testSavedBatchForms, "refused writes": testRefusedWrites,
	} {
		t.Run(name, func(t *testing.T) { test(t, newCommandRunner(t, cluster)) })
	}
}

func testSingleKeys(t *testing.T, runner commandRunner) {
	first := runJSON[writeOutput](runner, "put", "single", "first")
	runner.requireExit(exitSuccess, "put", "single", "<b>second</b>")
	require.Equal(t, []string{"single=<b>second</b>"}, runner.readRows("get", "single"))
	runner.requireExit(exitSuccess, "delete", "single")
	require.Empty(t, runner.readRows("get", "single"))
	for nodeID := 1; nodeID <= 5; nodeID++ {
		output := runJSON[readOutput](runner, "get", "single", "--at", first.CommitTimestamp, "--replica", fmt.Sprint(nodeID))
		require.Equal(t, readOutput{[]map[string]string{{"key": "single", "value": "first", "timestamp": first.CommitTimestamp}}, first.CommitTimestamp}, output)
	}
}

func testPreconditions(t *testing.T, runner commandRunner) {
	created := runJSON[writeOutput](runner, "put", "conditional", "created", "--if-absent")
	runner.requireExit(exitPreconditionFailed, "put", "conditional", "again", "--if-absent")
	runner.requireExit(exitSuccess, "put", "conditional", "edited", "--if-timestamp", created.CommitTimestamp)
	runner.requireExit(exitPreconditionFailed, "delete", "conditional", "--if-timestamp", created.CommitTimestamp)
	require.Equal(t, []string{"conditional=edited"}, runner.readRows("get", "conditional"))
}

func testBinaryData(t *testing.T, runner commandRunner) {
	require.Zero(t, runner.runWithInput("\xff\x1b[2J\n", "put", "binary", "--stdin").exitCode)
	require.Equal(t, []string{"62696e617279=ff1b5b324a0a"}, runner.readRows("get", "--hex", "62696e617279"))
	require.Equal(t, "ff1b5b324a0a", runJSON[readOutput](runner, "get", "binary").Rows[0]["value_hex"])
	require.Contains(t, runner.requireExit(exitSuccess, "get", "binary").stdout, `"\xff\x1b[2J\n"`)

	largest := strings.Repeat("v", pb.MaxValueBytes)
	require.Zero(t, runner.runWithInput(largest, "put", "binary", "--stdin").exitCode)
	require.True(t, runJSON[readOutput](runner, "get", "binary").Rows[0]["value"] == largest)
}

func testTuples(t *testing.T, runner commandRunner) {
	for _, key := range []string{"12,general,1", "123,general,1", `"12",general,1`} {
		runner.requireExit(exitSuccess, "put", "--tuple", key, "message")
	}
	runner.requireExit(exitSuccess, "delete-range", "--tuple", "12", "--yes")
	require.Empty(t, runner.readRows("scan", "--tuple", "12"))
	require.Len(t, runner.readRows("get", "--tuple", `"12", "general", 1`), 1)
	require.Contains(t, runner.requireExit(exitSuccess, "scan", "--tuple", "123").stdout, `123,"general",1`)
}

func testRangeDelete(t *testing.T, runner commandRunner) {
	runner.requireExit(exitSuccess, "put", "purge/a", "before")
	tie := runJSON[writeOutput](runner, "put", "purge/a2", "tie")
	runner.requireExit(exitSuccess, "put", "purge/a3", "after")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "purge/", "--written-before", "1d", "--yes")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "purge/", "--dry-run")
	runner.requireExit(exitInvalidInput, "delete-range", "--prefix", "purge/")
	require.Equal(t, exitFailure, runner.runWithInput("n\n", "delete-range", "--prefix", "purge/").exitCode)
	require.Len(t, runner.readRows("scan", "--prefix", "purge/"), 3)

	purge := runJSON[writeOutput](runner, "delete-range", "--prefix", "purge/", "--cutoff", tie.CommitTimestamp, "--yes")
	require.Equal(t, tie.CommitTimestamp, purge.Cutoff)
	require.Equal(t, []string{"purge/a3=after"}, runner.readRows("scan", "--prefix", "purge/"))
	require.Equal(t, []string{"purge/a=before", "purge/a2=tie"}, runner.readRows("scan", "--prefix", "purge/", "--at", purge.Cutoff))

	runner.requireExit(exitSuccess, "batch", writeTestFile(t, `{"op": "put", "key": "purge/z", "value": "own put"}
{"op": "delete_range", "prefix": "purge/"}`))
	require.Equal(t, []string{"purge/z=own put"}, runner.readRows("scan", "--prefix", "purge/"))
	require.Zero(t, runner.runWithInput("y\n", "delete-range", "--start", "purge/", "--end", "purge/zz").exitCode)
	require.Empty(t, runner.readRows("scan", "--prefix", "purge/"))
}

func testIdleExpiry(t *testing.T, runner commandRunner) {
	runner.requireExit(exitSuccess, "put", "expiry", "value")
	runner.requireExit(exitSuccess, "delete-range", "--start", "expiry", "--end", "expirz", "--written-before", "1000w", "--yes")
	require.Len(t, runner.readRows("get", "expiry"), 1)

	runner.requireExit(exitSuccess, "put", "expiry", "value")
	time.Sleep(20 * time.Millisecond)
	runner.requireExit(exitSuccess, "delete-range", "--start", "expiry", "--end", "expirz", "--written-before", "10ms", "--yes")
	require.Empty(t, runner.readRows("get", "expiry"))
}

func testPagedScan(t *testing.T, runner commandRunner) {
	var lines strings.Builder
	var expected []string
	for index := range 2700 {
		fmt.Fprintf(&lines, `{"op": "put", "key": "scan/%04d", "value": "%[1]d"}`+"\n", index)
		expected = append(expected, fmt.Sprintf("scan/%04d=%[1]d", index))
	}
	require.Zero(t, runner.runWithInput(lines.String(), "batch", "-").exitCode)
	require.Equal(t, expected, runner.readRows("scan", "--prefix", "scan/"))
	require.Equal(t, expected[:1600], runner.readRows("scan", "--prefix", "scan/", "--limit", "1600"))
	require.Equal(t, []string{expected[1500], expected[1499]}, runner.readRows("scan", "--unbounded-start", "--end", "scan/1501", "--reverse", "--limit", "2"))
	require.Equal(t, 1+len(expected), strings.Count(runner.requireExit(exitSuccess, "scan", "--prefix", "scan/").stdout, "\n"))

	report := runJSON[verifyReport](runner, "verify", "--prefix", "scan/")
	require.Equal(t, verifyReport{IsConsistent: true, ReadTimestamp: report.ReadTimestamp, ShardCount: 2, ReplicaCount: 10, RowCount: 2700,
		LastReadTimestamp: report.ReadTimestamp, Problems: []verifyProblem{}}, report)
}

func testSavedBatchForms(t *testing.T, runner commandRunner) {
	for name, content := range listSavedForms(t, `{"op": "put", "key": "saved/é", "value": "日本"}`+"\n"+`{"op": "put", "key": "saved/", "value": ""}`+"\n") {
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "saved/", "--yes")
		runner.requireExit(exitSuccess, "batch", writeTestFile(t, content))
		require.Equal(t, []string{"saved/=", "saved/é=日本"}, runner.readRows("scan", "--prefix", "saved/"), name)
	}
}

func testRefusedWrites(t *testing.T, runner commandRunner) {
	runner.requireExit(exitSuccess, "put", "refused/kept", "value")
	const put = `{"op": "put", "key": "refused/new", "value": "v"}` + "\n"
	for expectedMessage, arguments := range map[string][]string{
		"8193 bytes, above the limit of 8192": {"put", strings.Repeat("k", 8193), "value"},
		`"refused/new" more than once`:        {"batch", writeTestFile(t, put+put)},
		"no range_deletes":                    {"batch", writeTestFile(t, put), "--cutoff", "2025-01-01T00:00:00Z"},
		"cutoff":                              {"delete-range", "--prefix", "refused/", "--cutoff", "2200-01-01T00:00:00Z", "--yes"},
		"read_timestamp":                      {"get", "refused/kept", "--at", "2200-01-01T00:00:00Z"},
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, arguments...).stderr, expectedMessage)
	}
	require.Equal(t, []string{"refused/kept=value"}, runner.readRows("scan", "--prefix", "refused/"))
}
