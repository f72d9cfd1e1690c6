package cli

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

var goldenRelease = flag.String("golden", "", "create testdata/golden/RELEASE.zip from the current code")

const goldenChecksFileName = "checks.json"

// goldenCheck is a command, and a text that its output had when the archive was created.
type goldenCheck struct {
	Arguments []string `json:"arguments"`
	Expected  string   `json:"expected"`
}

// getGoldenOptions keeps enough history for reads at the recorded timestamps, years later.
func getGoldenOptions(directory string) local.Options {
	return local.Options{Directory: directory, NodeCount: 1, MemoryBytes: 64 << 20, Settings: []string{"--history=1000w", "--erasure-deadline=1001w"}}
}

func TestGoldenDirectories(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/golden/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(filepath.Join(directory, "node-1"), archive))
			encoded, err := fs.ReadFile(archive, goldenChecksFileName)
			require.NoError(t, err)
			var checks []goldenCheck
			require.NoError(t, json.Unmarshal(encoded, &checks))
			require.NotEmpty(t, checks)

			reserveGoldenCluster(t, directory)
			options := getGoldenOptions(directory)
			options.ConfirmsReplicas = true
			cluster := localtest.StartCluster(t, options)
			runner := newCommandRunner(t, cluster)
			runChecks := func() {
				for _, check := range checks {
					require.Contains(t, runner.requireExit(exitSuccess, check.Arguments...).stdout, check.Expected, check.Arguments)
				}
			}
			runChecks()
			// A split makes the current code write a checkpoint from the old files.
			runner.requireExit(exitSuccess, "put", "new", "value")
			runner.requireExit(exitSuccess, "shard", "split", "row/900")
			require.NoError(t, cluster.Kill())
			require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
			require.Equal(t, []string{"new=value"}, runner.readRows("get", "new"))
			runChecks()
		})
	}
}

func TestCreateGoldenDirectory(t *testing.T) {
	if *goldenRelease == "" {
		t.Skip("-golden RELEASE creates an archive")
	}
	options := getGoldenOptions(t.TempDir())
	options.SplitKeys = [][]byte{[]byte("row/300")}
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	var checks []goldenCheck
	write := func(arguments ...string) writeOutput {
		output := runJSON[writeOutput](runner, arguments...)
		scan := []string{"scan", "--prefix", "row/", "--at", output.CommitTimestamp, "--output", "json"}
		checks = append(checks, goldenCheck{scan, runner.requireExit(exitSuccess, scan...).stdout})
		return output
	}
	putRows := func(step int) writeOutput {
		var lines strings.Builder
		for index := 0; index < 1000; index += step {
			fmt.Fprintf(&lines, `{"op": "put", "key": "row/%03d", "value": "every %d"}`+"\n", index, step)
		}
		return write("batch", writeTestFile(t, lines.String()))
	}

	// The splits move these into tables and the manifest.
	first := putRows(5)
	putRows(7)
	write("delete", "row/010")
	write("put", "row/large", strings.Repeat("large value ", 4000))
	write("delete-range", "--start", "row/200", "--end", "row/450", "--cutoff", first.CommitTimestamp, "--name", "golden-purge", "--yes")
	runner.requireExit(exitSuccess, "shard", "split", "row/100")
	runner.requireExit(exitSuccess, "shard", "split", "row/600")
	// These are only in the log. The last one raises the timestamp of every shard.
	write("delete-range", "--start", "row/7", "--end", "row/8", "--yes")
	write("delete", "row/015")
	write("put", "row/700", "after the purge")
	write("put", "row/compressed", strings.Repeat("a compressed entry ", 400))
	putRows(99)
	runner.requireExit(exitSuccess, "role", "grant", "golden-role", "read", "--prefix", "row/")
	checks = append(checks, goldenCheck{[]string{"role", "list"}, "golden-role"},
		goldenCheck{[]string{"purge", "list"}, "golden-purge"}, goldenCheck{[]string{"status", "--output", "json"}, `"is_available": true`})
	require.NoError(t, cluster.Kill())

	encoded, err := json.Marshal(checks)
	require.NoError(t, err)
	dataDirectory := cluster.Nodes[0].DataDirectory
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, goldenChecksFileName), encoded, 0o600))
	require.NoError(t, os.MkdirAll("testdata/golden", 0o755))
	file, err := os.OpenFile("testdata/golden/"+*goldenRelease+".zip", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(dataDirectory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
