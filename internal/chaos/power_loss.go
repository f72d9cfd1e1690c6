package chaos

import (
	"time"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "power-loss", Summary: "All nodes reboot and return one by one: no call is refused, and latency is normal 15 s after the first start",
		Run: runPowerLoss,
	})
}

func runPowerLoss(harness *Harness) {
	const nodeCount, startInterval = 12, 400 * time.Millisecond
	config := harness.newFleetConfig(nodeCount, 20_000)
	config.NodeMemoryBytes = 1 << 30
	cores := harness.listCores(nodeCount / 3) // The first nodes that return then have a backlog.
	config.ConfigureProcess = func(_ *local.Node, process *local.Process) {
		process.Arguments = append([]string{"taskset", "--cpu-list", cores}, process.Arguments...)
	}
	harness.StartCluster(config)
	harness.runPreSplit(workload.GetSplitKeys(config.Load, 250*nodeCount))
	for range 7 {
		harness.extraClients = append(harness.extraClients, harness.dialClient(harness.DrawNodes(1)[0].Address))
	}
	harness.StartLoad(config.Load)
	harness.SustainLoad(5 * time.Second)

	window := harness.Runner.StartWindow()
	harness.PrintProgress("rebooting all nodes")
	harness.KillNodes(harness.Cluster.Nodes...)
	harness.RequireNoError(harness.Cluster.RemoveWitnesses(), "remove the witnesses")
	harness.Sleep(2 * time.Second)
	startTime := time.Now()
	for _, node := range harness.DrawNodes(nodeCount) {
		harness.LaunchNodes(node)
		harness.Sleep(startInterval)
	}
	harness.WaitUntilHealthy()
	harness.RecordMetric("healthy_seconds", time.Since(startTime).Seconds())
	harness.WaitUntil("the backlog is drained", time.Minute, func() error {
		return checkDrained(harness.MeasureLoad(500*time.Millisecond), time.Second)
	})
	harness.ExpectTimedAtMost("normal_seconds", time.Since(startTime).Seconds(), 15)
	measurement := window.Stop()
	requestCount := harness.countRequests(harness.Cluster.Nodes...)
	harness.RecordMetric("requests_per_call", requestCount/(measurement.CallsPerSecond*measurement.Seconds))
	harness.ExpectOnlyCutoffTimeouts(measurement)
}
