package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "rolling-restart", Summary: "restarting every node in turn fails no call and delays no write by more than 100 ms",
		Run: runRollingRestart, HasShortForm: true,
	})
}

func runRollingRestart(harness *Harness) {
	config := harness.newFleetConfig(selectSize(harness, 9, 5), 20_000)
	harness.StartCluster(config)
	harness.runPreSplit(workload.GetSplitKeys(config.Load, selectSize(harness, 90, 10)))
	config.Load.Rate = harness.selectRate(config.Load, config.Load.Rate)
	harness.StartLoad(config.Load)
	harness.SustainLoad(selectSize(harness, 10*time.Second, 0))
	harness.RecordMetric("undisturbed_longest_write_ms", harness.MeasureLoad(selectSize(harness, 10*time.Second, time.Second/2)).LongestWriteMs)

	window := harness.Runner.StartWindow()
	for _, node := range harness.Cluster.Nodes {
		nodeWindow := harness.Runner.StartWindow()
		harness.ExpectExit(node)
		ctx, cancel := context.WithTimeout(harness.Context, recoveryTimeout)
		err := node.Stop(ctx)
		cancel()
		harness.RequireNoError(err, fmt.Sprintf("stop node %d", node.ID))
		harness.RestartNodes(node)
		harness.SustainLoad(selectSize(harness, 2*time.Second, 0))
		harness.PrintProgress("restarted node %d; the longest write took %.0f ms", node.ID, nodeWindow.Stop().LongestWriteMs)
	}
	harness.Runner.StopLoad()
	measurement := window.Stop()
	harness.ExpectNoErrors(measurement)
	harness.RecordMetric("write_p99_ms", measurement.WriteP99Ms)
	harness.ExpectTimedAtMost("longest_write_ms", measurement.LongestWriteMs, 100)
}
