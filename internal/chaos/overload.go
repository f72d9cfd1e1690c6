package chaos

import (
	"time"

	"github.com/wilvane/tidemark/client"
)

func init() {
	registerScenario(Scenario{
		Name: "overload", Summary: "Five times the peak load: bounded memory, retryable refusals, 80% of peak served, quick recovery",
		Run: runOverload,
	})
}

func runOverload(harness *Harness) {
	const overloadFactor, recoveryTime, normalWriteP99Ms = 5, 5 * time.Second, 25
	config := harness.newBenchmarkConfig()
	peakRate := harness.startClusterAtPeak(config)
	// Above the client's limit, excess calls are refused instead of waiting in the generator.
	config.Load.Rate, config.Load.Concurrency = overloadFactor*peakRate, 2*client.DefaultMaxPendingCalls
	harness.StartLoad(config.Load)
	harness.Runner.SetRate(peakRate / 2)
	harness.Sleep(2 * time.Second)
	before := harness.MeasureLoad(3 * time.Second)
	harness.RecordMetric("before_write_p99_ms", before.WriteP99Ms)

	harness.PrintProgress("offering %.0f rows/s", config.Load.Rate)
	harness.Runner.SetRate(config.Load.Rate)
	window := harness.Runner.StartWindow()
	var residentBytes uint64
	for endTime := time.Now().Add(harness.getDuration(30 * time.Second)); time.Now().Before(endTime); harness.Sleep(time.Second / 2) {
		for _, node := range harness.Cluster.Nodes {
			residentBytes = max(residentBytes, harness.GetNodeStatus(node).ResidentBytes)
		}
	}
	during := window.Stop()
	harness.Runner.SetRate(peakRate / 2)
	harness.Sleep(recoveryTime)
	after := harness.MeasureLoad(3 * time.Second)

	harness.ExpectTimedAtLeast("acknowledged_share_of_peak", during.RowsPerSecond/peakRate, 0.8)
	harness.RecordMetric("refused_call_count", float64(during.OverloadedCount))
	harness.ExpectAtMost("other_error_count", float64(during.ErrorCount-during.OverloadedCount), 0)
	harness.ExpectAtMost("highest_resident_mib", float64(residentBytes>>20), float64(config.NodeMemoryBytes>>20))
	harness.ExpectTimedAtMost("after_write_p99_ms", after.WriteP99Ms, max(normalWriteP99Ms, 1.5*before.WriteP99Ms))
	harness.ExpectNoErrors(after)
}
