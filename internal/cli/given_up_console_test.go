package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

var erasureLagPattern = regexp.MustCompile(`(?m)^tidemark_erasure_lag_seconds (\S+)$`)

// erasureReport is what one node's console and metrics say about erasure.
type erasureReport struct {
	overduePurgeIDs []string
	// consoleWatermark is the console's "erased through". metricWatermark is at or below the one that the lag metric implies.
	consoleWatermark, metricWatermark time.Time
}

func fetchErasureReport(t require.TestingT, node *local.Node) (report erasureReport) {
	fetchBody := func(path string) []byte {
		response, err := http.Get(node.GetURL() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return body
	}
	var state struct {
		ErasedThrough int64                                `json:"erased_through"`
		OverduePurges struct{ Rows []struct{ ID string } } `json:"overdue_purges"`
	}
	require.NoError(t, json.Unmarshal(fetchBody("console/state"), &state))
	for _, row := range state.OverduePurges.Rows {
		report.overduePurgeIDs = append(report.overduePurgeIDs, row.ID)
	}
	requestTime := time.Now()
	match := erasureLagPattern.FindSubmatch(fetchBody("metrics"))
	require.NotNil(t, match)
	lagSeconds, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	report.consoleWatermark = time.UnixMilli(state.ErasedThrough)
	report.metricWatermark = requestTime.Add(-time.Duration(lagSeconds * float64(time.Second)))
	return report
}

// startClusterWithSeparateDirectory has the directory on nodes 1 to 3, and the only data shard on nodes 4 to 6.
func startClusterWithSeparateDirectory(t *testing.T) (commandRunner, *local.Cluster) {
	cluster := localtest.StartCluster(t, local.Options{
		NodeCount: 6, ReplicationFactor: 3, Settings: []string{"--history=1s", "--erasure-deadline=5s", "--disable-balancing=true"},
	})
	runner := newCommandRunner(t, cluster)
	for founderID := 1; founderID <= 3; founderID++ {
		runner.requireExit(exitSuccess, "shard", "move", "2", "--from", fmt.Sprint(founderID), "--to", fmt.Sprint(founderID+3), "--timeout", "2m")
	}
	return runner, cluster
}

func killAndRemoveData(t *testing.T, nodes ...*local.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Kill())
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "*")) // A checkpoint can have the log's entries too.
		require.NoError(t, err)
		for _, path := range paths {
			if !strings.HasPrefix(filepath.Base(path), "OWNER-") {
				require.NoError(t, os.Remove(path))
			}
		}
	}
}

func TestConsoleAndMetricShowAGivenUpPurgeUntilItsRepetitionIsErased(t *testing.T) {
	t.Parallel()
	runner, cluster := startClusterWithSeparateDirectory(t)
	observer := cluster.Nodes[0]
	type purgeResult struct {
		ID              string `json:"purge_id"`
		CommitTimestamp int64  `json:"commit_timestamp,string"`
	}
	purgePrefix := func(prefix string) purgeResult {
		return runJSON[purgeResult](runner, "delete-range", "--prefix", prefix, "--yes")
	}
	erasePrefix := func(prefix string) (purgeID string) {
		purgeID = purgePrefix(prefix).ID
		runner.requireExit(exitSuccess, "purge", "wait", purgeID, "--timeout", "2m")
		return purgeID
	}
	runner.requireExit(exitSuccess, "put", "row/1", "value")
	runner.requireExit(exitSuccess, "verify")
	require.NoError(t, cluster.Nodes[3].Stop(t.Context()))
	givenUp := purgePrefix("row/")
	runner.waitForOutput("purge list", givenUp.ID)
	killAndRemoveData(t, cluster.Nodes[4:]...)
	startProcesses(t, cluster, cluster.Nodes[3:]...)
	runner.waitForOutput("status", "tidemark recover")
	runRecovery(runner)
	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	erasePrefix("other/")
	require.Equal(t, []string{"row/1=value"}, runner.readRows("get", "row/1"))

	// The margin covers rounding. The next purge commits over a history later, so its erasure takes the watermark beyond the limit.
	watermarkLimit := time.Unix(0, givenUp.CommitTimestamp).Add(500 * time.Millisecond)
	erasePrefix("later/")
	for _, node := range []*local.Node{observer, cluster.Nodes[5]} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.Contains(collect, fetchErasureReport(collect, node).overduePurgeIDs, givenUp.ID)
		}, time.Minute, 100*time.Millisecond)
		report := fetchErasureReport(t, node)
		require.Less(t, report.consoleWatermark, watermarkLimit)
		require.Less(t, report.metricWatermark, watermarkLimit)
	}

	export := runner.exportPrefix("row/")
	repetitionID := erasePrefix("row/")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report := fetchErasureReport(collect, observer)
		require.NotContains(collect, report.overduePurgeIDs, givenUp.ID)
		require.Greater(collect, report.consoleWatermark, watermarkLimit)
		require.Greater(collect, report.metricWatermark, watermarkLimit)
	}, time.Minute, 100*time.Millisecond)

	runner.requireExit(exitSuccess, "import", export, "--allow-lost-deletes", "--undo", repetitionID)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, fetchErasureReport(collect, observer).overduePurgeIDs, givenUp.ID)
	}, time.Minute, 100*time.Millisecond)
}
