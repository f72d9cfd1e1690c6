package cli

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/version"
)

// goldenCluster holds the answers of an earlier release. testdata/golden-clusters/generator writes it.
type goldenCluster struct {
	// BasePort is the first node's port. The port below it belonged to a decommissioned node.
	BasePort    int      `json:"base_port"`
	NodeIDs     []uint32 `json:"node_ids"`
	ShardStarts []string `json:"shard_starts"`
	// Commands are reads and named purges, with fields of their JSON output.
	Commands []struct {
		Arguments []string       `json:"arguments"`
		Input     string         `json:"input"`
		Expected  map[string]any `json:"expected"`
	} `json:"commands"`
	// Writes are serialized requests that have IDs, and their responses.
	Writes []struct{ Request, Response []byte } `json:"writes"`
	// Counters has, for each K, the last acknowledged value of the cross-shard writes to counter/K and total/K.
	Counters map[string]int `json:"counters"`
	// ErasedCommit is a timestamp below the GC threshold.
	ErasedCommit   string `json:"erased_commit"`
	HoldTimestamp  uint64 `json:"hold_timestamp,string"`
	HoldExpiration int64  `json:"hold_expiration,string"`
	// LegalHolds are the names of the holds that do not expire.
	LegalHolds []string `json:"legal_holds"`
	// hasValueHashes is set for release 0.1.0, whose claims hash the values of a named batch.
	hasValueHashes bool
}

func TestGoldenClusters(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/golden-clusters/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			golden, cluster := startGoldenCluster(t, path)
			runner := newCommandRunner(t, cluster)
			golden.checkAnswers(t, cluster)
			require.EqualValues(t, version.BaselineClusterVersion, runJSON[upgradeStatus](runner, "upgrade", "status").ClusterVersion)

			// Splits make the current code write a checkpoint of each shard from the old files.
			for _, key := range []string{"row/050", "row/200", "row/400", "row/700", "row/900", "u"} {
				runner.requireExit(exitSuccess, "shard", "split", key)
				golden.ShardStarts = append(golden.ShardStarts, key)
			}
			runner.requireExit(exitSuccess, "put", "new", "value")
			addReceiptsUntilDirectorySplits(t, runner)
			require.NoError(t, cluster.Kill())
			require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
			require.Equal(t, []string{"new=value"}, runner.readRows("get", "new"))
			golden.checkAnswers(t, cluster)

			runner.requireExit(exitSuccess, "delete-range", "--prefix", "row/", "--name", "new-purge", "--yes")
			require.Empty(t, runner.readRows("scan", "--prefix", "row/"))
		})
	}
}

// addReceiptsUntilDirectorySplits purges by long, incompressible keys until a second system shard has taken the receipts.
func addReceiptsUntilDirectorySplits(t *testing.T, runner commandRunner) {
	const purgeCount, keyCount, keyBytes = 12, 200, 4096
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, keyBytes/2)
	for index := range purgeCount {
		var batch strings.Builder
		for range keyCount {
			_, _ = random.Read(key) // It cannot fail.
			fmt.Fprintf(&batch, `{"op": "delete", "key": "padding/%x"}`+"\n", key)
		}
		result := runner.runWithInput(batch.String(), "batch", "-", "--name", fmt.Sprint("padding-", index))
		require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	}
	require.Eventually(t, func() bool {
		return strings.Contains(runner.runWithInput("", "shard", "list").stdout, "(receipts)")
	}, time.Minute, 50*time.Millisecond)
}

// startGoldenCluster starts the nodes at the addresses that their files name.
func startGoldenCluster(t *testing.T, archivePath string) (golden goldenCluster, cluster *local.Cluster) {
	golden.hasValueHashes = filepath.Base(archivePath) == "0cfa184.zip"
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	encoded, err := fs.ReadFile(archive, "expected.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &golden))
	require.NotEmpty(t, golden.Commands)
	require.NotEmpty(t, golden.Writes)
	require.NotEmpty(t, golden.Counters)

	reserveGoldenCluster(t, directory)
	options := getGoldenOptions(directory)
	options.NodeCount, options.BasePort, options.MemoryBytes = len(golden.NodeIDs), golden.BasePort, 0
	// Releases before merges marked no bound as manual, so their small shards would merge after about 10 s.
	options.Settings = append(options.Settings, "--disable-balancing=true", "--disable-merges=true")
	return golden, localtest.StartCluster(t, options)
}

func (golden *goldenCluster) checkAnswers(t *testing.T, cluster *local.Cluster) {
	runner := newCommandRunner(t, cluster)
	connection, err := cluster.Nodes[0].Dial()
	require.NoError(t, err)
	defer connection.Close()
	// Request IDs expire only when the GC threshold advances, which the long history prevents.
	for _, write := range golden.Writes {
		request, expected := new(pb.WriteRequest), new(pb.WriteResponse)
		require.NoError(t, request.UnmarshalVT(write.Request))
		require.NoError(t, expected.UnmarshalVT(write.Response))
		if request.RequireCutoff() != nil { // The release chose the cutoff, which a retry with a later one must return.
			request.Cutoff = expected.CommitTimestamp
		}
		actual, err := pb.NewKeyValueClient(connection).Write(t.Context(), request)
		require.NoError(t, err, request)
		require.Equal(t, []any{expected.CommitTimestamp, expected.Cutoff, expected.PurgeId},
			[]any{actual.CommitTimestamp, actual.Cutoff, actual.PurgeId}, request)
	}
	for _, command := range golden.Commands {
		variants := [][]string{nil}
		if command.Arguments[0] == "scan" {
			for _, nodeID := range golden.NodeIDs {
				variants = append(variants, []string{"--replica", fmt.Sprint(nodeID)})
			}
		}
		for _, variant := range variants {
			arguments := slices.Concat(command.Arguments, variant, []string{"--output", "json"})
			result := runner.runWithInput(command.Input, arguments...)
			if golden.hasValueHashes && arguments[0] == "batch" && slices.Contains(arguments, "--name") {
				require.Equal(t, exitInvalidInput, result.exitCode, arguments)
				require.Contains(t, result.stderr, "release 0.1.0, which cannot be rerun")
				continue
			}
			require.Equal(t, exitSuccess, result.exitCode, "%q: %s", arguments, result.stderr)
			var actual any
			require.NoError(t, json.Unmarshal([]byte(result.stdout), &actual))
			removeNewFields(command.Expected, actual)
			require.Equal(t, command.Expected, actual, arguments)
		}
	}
	for suffix, count := range golden.Counters {
		rows := slices.Concat(runner.readRows("get", "counter/"+suffix), runner.readRows("get", "total/"+suffix))
		formatRows := func(value int) string { return fmt.Sprintf("counter/%s=%d total/%[1]s=%[2]d", suffix, value) }
		require.Contains(t, []string{formatRows(count), formatRows(count + 1)}, strings.Join(rows, " "))
	}
	require.Contains(t, runner.requireExit(exitInvalidInput, "get", "row/erased/1", "--at", golden.ErasedCommit).stderr, "GC threshold")

	// A hold lasts until the nodes have run for its duration, at any date. Only format version 1, which
	// has no legal holds, stores no remaining duration, so its hold ends at its expiration.
	settings, err := pb.NewPurgesClient(connection).GetSettings(t.Context(), &pb.GetPurgeSettingsRequest{})
	require.NoError(t, err)
	if remaining := time.Until(time.Unix(0, golden.HoldExpiration)); remaining > time.Minute || len(golden.LegalHolds) > 0 {
		require.Len(t, settings.Holds, 1+len(golden.LegalHolds))
		require.Equal(t, golden.HoldTimestamp, settings.Holds[0].Timestamp)
	} else if remaining < -time.Minute {
		require.Len(t, settings.Holds, len(golden.LegalHolds))
	}

	for _, name := range golden.LegalHolds {
		require.Contains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, name)
	}

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		routes, err := pb.NewKeyValueClient(connection).GetRoutes(t.Context(), &pb.GetRoutesRequest{})
		require.NoError(collect, err)
		var starts []string
		for _, route := range routes.Routes {
			starts = append(starts, string(route.Shard.Start))
		}
		require.ElementsMatch(collect, golden.ShardStarts, starts)
	}, time.Minute, 50*time.Millisecond)
	runner.requireExit(exitSuccess, "verify")
}

// removeNewFields deletes the fields of the JSON value actual that expected lacks, at any depth.
func removeNewFields(expected, actual any) {
	switch actual := actual.(type) {
	case map[string]any:
		expectedFields, _ := expected.(map[string]any)
		for name, value := range actual {
			if expectedValue, isFound := expectedFields[name]; isFound {
				removeNewFields(expectedValue, value)
			} else {
				delete(actual, name)
			}
		}
	case []any:
		expectedElements, _ := expected.([]any)
		for index := range min(len(expectedElements), len(actual)) {
			removeNewFields(expectedElements[index], actual[index])
		}
	}
}
