package chaos

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name: "overload", Summary: "Five times the peak load: bounded memory, retryable refusals, 80% of peak served, quick recovery",
		Run: runOverload,
	})
}

// overloadedCoreCount is how many cores all nodes share. Each has overloadedMemoryBytes.
const overloadedCoreCount, overloadedMemoryBytes = 3, 512 << 20

// listCores returns up to count of this process's cores, separated by commas.
func (harness *Harness) listCores(count int) string {
	var allowed unix.CPUSet
	harness.RequireNoError(unix.SchedGetaffinity(0, &allowed), "read the CPU affinity")
	var cores []string
	for core := 0; len(cores) < min(count, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores, ",")
}

// startOverloadCluster starts a load of overloadFactor times the peak, and returns that peak. recordLaterPeak ends the load
// and measures the peak again, which shows how much of a loss is due to the growth of the data.
func (harness *Harness) startOverloadCluster(overloadFactor float64) (peakRate float64, recordLaterPeak func()) {
	harness.needsSaturation = true
	config := harness.newBenchmarkConfig()
	// The generator can only outrun nodes that have few cores. The peak here is the highest
	// throughput at any latency, so it takes more calls in flight than usual.
	cores := harness.listCores(overloadedCoreCount)
	config.ConfigureProcess = func(_ *local.Node, process *local.Process) {
		process.Arguments = append([]string{"taskset", "--cpu-list", cores}, process.Arguments...)
	}
	config.Load.Concurrency = 16_384
	// With small write buffers, flushes and compactions already run while the peak is measured.
	config.NodeMemoryBytes = overloadedMemoryBytes
	peakRate, peakLoad := harness.startClusterAtPeak(config), config.Load
	// Above the client's limit, excess calls are refused instead of waiting in the generator.
	config.Load.Rate, config.Load.Concurrency = overloadFactor*peakRate, 2*client.DefaultMaxPendingCalls
	harness.StartLoad(config.Load)
	return peakRate, func() {
		harness.FinishLoad()
		harness.RecordMetric("later_share_of_peak", harness.saturateCluster(peakLoad, 3*time.Second)/peakRate)
	}
}

func runOverload(harness *Harness) {
	const overloadFactor, recoveryTime, normalWriteP99Ms = 5, 5 * time.Second, 25
	peakRate, recordLaterPeak := harness.startOverloadCluster(overloadFactor)
	harness.Runner.SetRate(peakRate / 2)
	harness.Sleep(2 * time.Second)
	before := harness.MeasureLoad(3 * time.Second)
	harness.RecordMetric("before_write_p99_ms", before.WriteP99Ms)

	harness.PrintProgress("offering %.0f rows/s", overloadFactor*peakRate)
	harness.Runner.SetRate(overloadFactor * peakRate)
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
	messageRatio := (float64(during.GetLatency("message").Count) / during.Seconds) / (float64(before.GetLatency("message").Count) / before.Seconds)
	harness.ExpectTimedAtLeast("offered_multiple_of_peak", messageRatio/2, 0.9*overloadFactor)
	harness.ExpectAtLeast("refused_call_count", float64(during.OverloadedCount), 1)
	harness.RecordMetric("cutoff_timeout_count", float64(during.CutoffTimeoutCount))
	harness.ExpectAtMost("other_error_count", float64(during.ErrorCount-during.OverloadedCount-during.CutoffTimeoutCount), 0)
	harness.ExpectAtMost("highest_resident_mib", float64(residentBytes>>20), overloadedMemoryBytes>>20)
	harness.ExpectTimedAtMost("after_write_p99_ms", after.WriteP99Ms, max(normalWriteP99Ms, 1.5*before.WriteP99Ms))
	harness.RecordMetric("overload_longest_write_ms", during.LongestWriteMs)
	harness.ExpectNoErrors(after)
	recordLaterPeak()
}
