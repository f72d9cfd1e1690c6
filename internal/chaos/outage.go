package chaos

import (
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "outage", Summary: "Three one-core nodes that return from a 15 s outage drain its backlog, which is not amplified",
		Run: runOutage, HasShortForm: true,
	})
}

func runOutage(harness *Harness) {
	config := harness.NewClusterConfig()
	config.Load.Rate = selectSize(harness, 8000, config.Load.Rate)
	config.Load.RowsPerRangeDelete, config.Load.CrossShardShare = 5000, 0.01
	config.ClientTimeout, config.NodeMemoryBytes = recoveryTimeout, 1<<30
	config.ConfigureProcess = func(_ *local.Node, process *local.Process) {
		process.Environment = append(process.Environment, "GOMAXPROCS=1")
	}
	harness.StartClusterWithLoad(config)
	window := harness.Runner.StartWindow()
	harness.PrintProgress("killing all nodes")
	harness.KillNodes(harness.Cluster.Nodes...)
	outage := selectSize(harness, 15*time.Second, 2*time.Second)
	harness.Sleep(outage)

	// Two nodes have no quorum, so they refuse every attempt until the third starts.
	nodes := harness.DrawNodes(3)
	harness.LaunchNodes(nodes[:2]...)
	harness.Sleep(outage / 5)
	harness.RestartNodes(nodes...)
	restartTime := time.Now()
	drainTime := harness.WaitUntil("the backlog is drained", time.Minute, func() error {
		// A slow machine never reaches the offered rate, so a short run waits only for the calls of the outage.
		maxWait := selectSize(harness, time.Second, time.Since(restartTime))
		return checkDrained(harness.MeasureLoad(500*time.Millisecond), maxWait)
	})
	measurement := window.Stop()
	var callCount int64
	for _, latency := range measurement.Operations {
		callCount += latency.Count
	}
	harness.ExpectTimedAtMost("drain_seconds", drainTime.Seconds(), 15)
	harness.RecordMetric("refused_call_count", float64(measurement.OverloadedCount))
	harness.RecordMetric("cutoff_timeout_count", float64(measurement.CutoffTimeoutCount))
	harness.ExpectAtMost("other_error_count", float64(measurement.ErrorCount-measurement.OverloadedCount-measurement.CutoffTimeoutCount), 0)
	harness.ExpectTimedAtMost("forwarded_requests_per_call", harness.SumCounter("coordinator_request_count", nodes...)/float64(callCount), 0.05)
	harness.ExpectTimedAtMost("reads_per_read_call", harness.SumCounter("store_replicas_reads", nodes...)/float64(measurement.GetLatency("read").Count), 2)
}

// checkDrained returns nil if writes were acknowledged, and none of them had waited for maxWait.
func checkDrained(measurement workload.Measurement, maxWait time.Duration) error {
	if measurement.RowCount == 0 || measurement.LongestWriteMs > convertToMilliseconds(maxWait) {
		return fmt.Errorf("%d rows were acknowledged, after up to %.0f ms", measurement.RowCount, measurement.LongestWriteMs)
	}
	return nil
}
