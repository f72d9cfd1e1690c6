package chaos

import (
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "kill-all", Summary: "SIGKILL of all nodes under load loses nothing acknowledged, and earlier reads repeat",
		Run: runKillAll, HasShortForm: true,
	})
}

func runKillAll(harness *Harness) {
	config := harness.NewClusterConfig()
	config.LosesUnsyncedWrites, config.Settings = true, []string{disableBalancing}
	config.Load.AuditHistory = time.Hour
	harness.StartClusterWithLoad(config)
	window := harness.Runner.StartWindow()
	for round := 1; round <= selectSize(harness, 3, 1); round++ {
		harness.SustainLoad(selectSize(harness, 4*time.Second, 0) + time.Duration(harness.Random.Int64N(int64(time.Second))))
		timestamp, err := harness.CutoffClient.GetTimestamp(harness.Context, workload.GetSpan())
		harness.RequireNoError(err, "get a timestamp")
		expectedDigest, rowCount := harness.ComputeDigest(timestamp)

		harness.PrintProgress("killing all nodes")
		harness.KillNodes(harness.Cluster.Nodes...)
		startTime := time.Now()
		harness.RestartNodes(harness.Cluster.Nodes...)
		harness.WaitUntilHealthy()
		harness.RecordMetric(fmt.Sprintf("restart_%d_ms", round), convertToMilliseconds(time.Since(startTime)))

		if actualDigest, _ := harness.ComputeDigest(timestamp); actualDigest != expectedDigest {
			harness.ReportFailure("the digest at %d is %s after the restart, expected %s", timestamp, actualDigest, expectedDigest)
		}
		harness.VerifyRows(timestamp)
		harness.ExpectAtLeast(fmt.Sprintf("reread_%d_row_count", round), float64(rowCount), 1)
	}
	harness.Runner.StopLoad()
	harness.ExpectOnlyCutoffTimeouts(window.Stop())
}
