package chaos

import (
	"fmt"
	"time"
)

func init() {
	registerScenario(Scenario{
		Name: "thousand", Summary: "1,000 nodes with 9,000 shards form and serve, and each has no more connections or traffic than one of 120",
		Run: runThousand, IsLarge: true,
	})
}

func runThousand(harness *Harness) {
	// The copysets of the larger cluster overlap less, so a node may have a few more distinct peers.
	const tolerance = 1.1
	small := harness.measureFleet(selectSize(harness, 120, 40))
	large := harness.measureFleet(selectSize(harness, 1000, 120))
	harness.ExpectAtMost("connection_growth", large.connectionCount/small.connectionCount, tolerance)
	harness.ExpectTimedAtMost("traffic_growth", large.sentBytesPerSecond/small.sentBytesPerSecond, tolerance)
}

// measureFleet forms a cluster and runs load on it. It returns the median idle node.
func (harness *Harness) measureFleet(nodeCount int) nodeActivity {
	// idleDelay outlasts the connections that a status request or a move has opened.
	const idleDelay = 75 * time.Second
	record := func(name string, value float64) {
		harness.RecordMetric(fmt.Sprintf("nodes_%d_%s", nodeCount, name), value)
	}
	config := harness.newFleetConfig(nodeCount, 2000)
	harness.FinishCluster()
	startTime := time.Now()
	harness.StartCluster(config)
	record("start_seconds", time.Since(startTime).Seconds())
	record("pre_split_seconds", harness.runPreSplit(getEvenSplitKeys(config.Load, selectSize(harness, 9000, 1000))).Seconds())
	harness.waitUntilReplicated(2)

	harness.PrintProgress("measuring the idle nodes")
	harness.Sleep(idleDelay)
	idle, leader := harness.measureActivity(10 * time.Second)
	median := nodeActivity{
		connectionCount:    getMedian(idle, func(node nodeActivity) float64 { return node.connectionCount }),
		sentBytesPerSecond: getMedian(idle, func(node nodeActivity) float64 { return node.sentBytesPerSecond }),
	}
	record("median_connection_count", median.connectionCount)
	record("median_sent_bytes_per_second", median.sentBytesPerSecond)
	record("median_cpu_percent", getMedian(idle, func(node nodeActivity) float64 { return node.cpuPercent }))
	record("median_resident_mib", getMedian(idle, func(node nodeActivity) float64 { return node.residentMiB }))
	record("directory_connection_count", leader.connectionCount)
	record("directory_sent_bytes_per_second", leader.sentBytesPerSecond)
	record("directory_cpu_percent", leader.cpuPercent)
	record("directory_resident_mib", leader.residentMiB)

	harness.PrintProgress("running load")
	harness.StartLoad(config.Load)
	window := harness.Runner.StartWindow()
	harness.Sleep(selectSize(harness, 20*time.Second, 2*time.Second))
	harness.recordPhase(fmt.Sprintf("nodes_%d", nodeCount), window)
	return median
}
