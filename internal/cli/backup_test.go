package cli

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

var quickErasureSettings = []string{"--history=1s", "--erasure-deadline=6s"}

// listFilesWith returns the files under directory that contain text.
func listFilesWith(t *testing.T, directory, text string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// exportLines returns the lines of an export without its header.
func (runner commandRunner) exportLines(arguments ...string) string {
	_, rows, _ := strings.Cut(runner.requireExit(exitSuccess, append([]string{"export"}, arguments...)...).stdout, "\n")
	return rows
}

// runProto runs a command, and decodes its output into message.
func runProto[Message proto.Message](runner commandRunner, message Message, arguments ...string) Message {
	runner.t.Helper()
	require.NoError(runner.t, protojson.Unmarshal(runJSON[json.RawMessage](runner, arguments...), message))
	return message
}

func TestRestoreHasTheBackupWithoutLaterPurges(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("gone/5")}, Settings: quickErasureSettings})
	source := newCommandRunner(t, cluster)
	source.requireExit(exitSuccess, "hold", "create", "--prefix", "held/", "--name", "case")
	source.requireExit(exitSuccess, "role", "grant", "chat", "read", "--prefix", "kept/")
	source.requireExit(exitSuccess, "purge", "settings", "--max-shards", "7")
	source.requireExit(exitSuccess, "retention", "set", "--prefix", "kept/", "--keep", "30d", "--yes")
	source.requireExit(exitSuccess, "limit", "set", "--prefix", "kept/", "--rows-per-second", "5000")
	secret := rand.Text()
	for _, row := range [][2]string{{"gone/1", secret}, {"gone/" + secret, "b"}, {"held/1", "first"}, {"held/1", "second"}, {"held/2", "c"},
		{"kept/1", "d"}} {
		source.requireExit(exitSuccess, "put", row[0], row[1])
	}
	source.requireExit(exitSuccess, "delete", "held/2")
	backup := runProto(source, new(pb.Repository), "backup", "create", url)
	require.EqualValues(t, 6, backup.BaseRowCount)
	source.requireExit(exitSuccess, "delete-range", "--prefix", "held/", "--name", "held", "--yes")
	source.requireExit(exitSuccess, "delete-range", "--prefix", "gone/", "--seal", "--name", "offboard", "--yes")
	receipt := runJSON[purgeRecord](source, "purge", "wait", "offboard")
	require.Equal(t, []purgeBackupRecord{{URL: url, ExpirationTimestamp: receipt.CommitTimestamp + uint64(30*24*time.Hour)}}, receipt.Backups)
	require.Equal(t, "recorded", receipt.LedgerState)
	source.requireExit(exitSuccess, "backup", "verify", url)
	source.waitForOutput("status", "s old, in "+url)
	for path, expected := range map[string]string{"metrics": `tidemark_backup_age_seconds \d`, "console/state": `"backup_age":"\w+ old"`} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := http.Get(cluster.Nodes[0].GetURL() + path)
			require.NoError(collect, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(collect, err)
			require.Regexp(collect, expected, string(body))
		}, time.Minute, 100*time.Millisecond)
	}
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "restore", url, "--drill", "--yes").stderr, "needs a new cluster")
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "create", "file://"+t.TempDir()).stderr, "one repository")

	options := local.Options{Directory: t.TempDir(), NodeCount: 3, Settings: quickErasureSettings}
	target := newCommandRunner(t, localtest.StartCluster(t, options))
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "create", url).stderr, "belongs to cluster")
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "restore", url, "--take-over", "--fence-running-writer").stderr,
		fmt.Sprint(backup.Periods[0].EndTimestamp)) // It asks.
	restore := runProto(target, new(pb.Restore), "backup", "restore", url, "--take-over", "--fence-running-writer", "--yes")
	require.GreaterOrEqual(t, restore.LedgerTimestamp, receipt.CommitTimestamp)
	require.Empty(t, listFilesWith(t, options.Directory, secret))
	require.Contains(t, target.requireExit(exitSuccess, "scan", "--prefix", "kept/").stdout, "kept/1")
	require.Equal(t, source.exportLines("--all"), target.exportLines("--all"))
	require.Equal(t, source.exportLines("--prefix", "held/", "--versions"), target.exportLines("--prefix", "held/", "--versions"))
	for _, command := range [][]string{{"role", "list"}, {"seal", "list"}, {"hold", "list"}, {"purge", "settings"},
		{"retention", "list"}, {"limit", "list"}} {
		require.Equal(t, source.requireExit(exitSuccess, command...).stdout, target.requireExit(exitSuccess, command...).stdout)
	}
	target.requireExit(exitSealed, "put", "gone/1", "late")
	require.Contains(t, target.requireExit(exitSuccess, "delete-range", "--prefix", "held/", "--name", "held", "--yes").stdout,
		"Already run")

	// The hold delays only its own purge.
	target.requireExit(exitSuccess, "purge", "wait", target.runPurge("--prefix", "kept/").PurgeID, "--timeout", "1m")
	require.Equal(t, "case", runJSON[purgeRecord](target, "purge", "status", "held").Delays[0].Hold)
	target.requireExit(exitSuccess, "hold", "release", "case")
	require.Len(t, runJSON[purgeRecord](target, "purge", "wait", "held", "--timeout", "1m").Backups, 1)

	require.Contains(t, source.requireExit(exitCheckFailed, "purge", "wait", source.runPurge("--prefix", "kept/").PurgeID).stderr,
		"taken over")
	source.waitForOutput("status", "another cluster has taken over")
	source.requireExit(exitSuccess, "backup", "detach", url)
	source.requireExit(exitSuccess, "purge", "wait", "offboard")
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "create", url).stderr, "belongs to cluster")
	target.requireExit(exitSuccess, "backup", "detach", url)
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "create", url).stderr, "was detached")
}

func TestRestoredRowsAppearInAScanThatTheEmptyClusterRepeated(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	source.requireExit(exitSuccess, "hold", "create", "--all", "--name", "case")
	source.requireExit(exitSuccess, "put", "kept/1", "a")
	source.requireExit(exitSuccess, "backup", "create", url)
	target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	for range 3 { // A repeated scan is cached.
		target.requireExit(exitSuccess, "scan", "--prefix", "kept/")
	}
	target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	require.Contains(t, target.requireExit(exitSuccess, "scan", "--prefix", "kept/").stdout, "kept/1")
}

func TestTenantReturnsToALiveClusterWithoutItsLaterDeletions(t *testing.T) {
	t.Parallel()
	url, path := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "acme.jsonl")
	live := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("acme/d")}}))
	for _, key := range []string{"acme/a/1", "acme/b/1", "acme/c/1", "acme/d/1", "other/1"} {
		live.requireExit(exitSuccess, "put", key, "value")
	}
	live.requireExit(exitSuccess, "backup", "create", url)
	live.requireExit(exitSuccess, "delete", "acme/a/1")
	live.runPurge("--prefix", "acme/b/")
	expected := live.exportLines("--all")
	live.runPurge("--prefix", "acme/", "--name", "mistake")
	arguments := []string{"backup", "restore", url, "--prefix", "acme/", "--yes"}
	require.Zero(t, runJSON[loadRecord](live, append(arguments, "--live")...).Loaded)
	live.requireExit(exitInvalidInput, append(arguments, "--live", "--undo", "unknown")...)
	live.requireExit(exitSuccess, append(arguments, "--live", "--undo", "mistake")...)
	require.Equal(t, expected, live.exportLines("--all"))
	live.requireExit(exitCheckFailed, "purge", "wait", "mistake")

	temporary := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	temporary.requireExit(exitInvalidInput, append(arguments, "--take-over")...)
	temporary.requireExit(exitInvalidInput, append(arguments, "--live")...)
	restore := runProto(temporary, new(pb.Restore), append(arguments, "--undo", "mistake")...)
	require.EqualValues(t, 3, restore.RestoredRowCount, "a row that an unnamed point delete has removed returns")
	live.runPurge("--prefix", "acme/c/")
	temporary.requireExit(exitSuccess, "export", "--prefix", "acme/", path)
	require.Zero(t, runJSON[loadRecord](live, "import", path, "--exported-at", fmt.Sprint(restore.Source.Timestamp)).Loaded)
}

func TestDamagedFileIsNamedAndNoPartialRestoreServes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	url := "file://" + directory
	source := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	source.requireExit(exitSuccess, "put", "a", "value")
	foreign := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreign, "notes.txt"), nil, 0o600))
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "create", "file://"+foreign).stderr, "notes.txt")
	require.NotContains(t, source.requireExit(exitInvalidInput, "backup", "create", "file://key:secret@"+directory).stderr, "secret")
	source.requireExit(exitSuccess, "backup", "create", url)

	source.requireExit(exitSuccess, "backup", "detach", url)
	target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	for _, path := range slices.Backward(listFilesWith(t, directory, "TIDEMARK")) { // The base comes last.
		name := path[len(directory)+1:]
		if name == "head" || strings.Contains(name, ".tmp") { // The writer's last round may replace it.
			continue
		}
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
		require.Contains(t, target.exportLines("--all"), `"row_count":0`)
		require.Contains(t, source.requireExit(exitInvalidInput, "backup", "verify", url).stderr, name)
		require.Contains(t, target.requireExit(exitInvalidInput, "backup", "restore", url, "--drill", "--yes").stderr, name)
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.Contains(t, target.requireExit(exitUnavailable, "get", "a", "--timeout", "10s").stderr, "until the restore is complete")
	target.waitForOutput("status", "is restored: stopped")
	require.Regexp(t, "(?s)^UNAVAILABLE.*closed until the restore", target.requireExit(exitUnavailable, "status", "--check").stdout)
	require.NotEqual(t, exitSuccess, target.runWithInput("", "put", "b", "value", "--timeout", "1s").exitCode)
	target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	require.Equal(t, source.exportLines("--start", "a", "--end", "b"), target.exportLines("--start", "a", "--end", "b"))
}

func TestOnlyAnAdministratorReachesARepository(t *testing.T) {
	t.Parallel()
	url, cluster := "file://"+t.TempDir(), startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "scraper")
	cluster.requireExit(exitSuccess, "role", "assign", "admin", "app")
	cluster.requireExit(exitSuccess, "put", "a/1", "value")
	for _, arguments := range [][]string{{"create"}, {"list"}, {"verify"}, {"restore", "--prefix", "a/", "--live", "--yes"}, {"detach"}} {
		arguments = append(append([]string{"backup"}, arguments...), url, "--user")
		cluster.requireExit(exitPermissionDenied, append(arguments, "scraper")...)
		cluster.requireExit(exitSuccess, append(arguments, "app")...)
	}
	cluster.requireExit(exitPermissionDenied, "backup", "restore", url, "--drill", "--yes", "--user", "scraper")
}

func TestRefusedLiveRestoreUndoesNoPurge(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	live := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: quickErasureSettings}))
	live.requireExit(exitSuccess, "put", "acme/1", "value")
	live.requireExit(exitSuccess, "backup", "create", url)
	live.runPurge("--prefix", "acme/", "--name", "mistake")
	live.requireExit(exitSuccess, "purge", "wait", "mistake")
	arguments := []string{"backup", "restore", url, "--live", "--undo", "mistake", "--yes", "--prefix"}
	require.Contains(t, live.requireExit(exitInvalidInput, append(arguments, "acme/")...).stderr, "--allow-lost-deletes")
	require.Contains(t, live.requireExit(exitInvalidInput, append(arguments, "other/", "--allow-lost-deletes")...).stderr, "no key")
	live.requireExit(exitSuccess, "purge", "wait", "mistake")
}

func TestMissingNewestChangeFilesAreReported(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	url := "file://" + directory
	source := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	source.requireExit(exitInvalidInput, "backup", "schedule", url, "--keep", "0s")
	source.requireExit(exitSuccess, "backup", "schedule", url)
	require.Eventually(t, func() bool {
		return runProto(source, new(pb.Repository), "backup", "create", url).ChangeFileCount > 0
	}, time.Minute, time.Second)
	source.requireExit(exitSuccess, "backup", "create", url) // Its plan lists the files, and its segment counts them.
	source.requireExit(exitSuccess, "backup", "detach", url)
	source.requireExit(exitSuccess, "backup", "verify", url)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "changes")))
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "verify", url).stderr, "change files are missing")
	target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "restore", url, "--drill", "--yes").stderr, "change files are missing")
}
