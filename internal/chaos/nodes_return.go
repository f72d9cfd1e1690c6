package chaos

import (
	"cmp"
	"fmt"
	"time"
)

func init() {
	registerScenario(Scenario{
		Name: "nodes-return", Summary: "Two nodes restart after 6 s, twice; at 70% of peak load p99 is within twice the normal one 3 s later",
		Run: runNodesReturn,
	})
}

func runNodesReturn(harness *Harness) {
	config := harness.newBenchmarkConfig()
	harness.startLoadAt(config.Load, cmp.Or(harness.LoadShare, 0.7)*harness.startClusterAtPeak(config))
	normal, nodes := harness.MeasureLoad(3*time.Second), harness.DrawNodes(2)
	harness.RecordMetric("normal_write_p99_ms", normal.WriteP99Ms)
	for round := 1; round <= 2; round++ {
		harness.PrintProgress("killing nodes %d and %d", nodes[0].ID, nodes[1].ID)
		harness.KillNodes(nodes...)
		harness.RecordMetric(fmt.Sprintf("outage_%d_write_p99_ms", round), harness.MeasureLoad(6*time.Second).WriteP99Ms)
		harness.RestartNodes(nodes...)
		harness.PrintProgress("the nodes are ready")
		harness.RecordMetric(fmt.Sprintf("catch_up_%d_write_p99_ms", round), harness.MeasureLoad(3*time.Second).WriteP99Ms)
		after := harness.MeasureLoad(3 * time.Second)
		harness.ExpectTimedAtMost(fmt.Sprintf("after_%d_write_p99_ratio", round), after.WriteP99Ms/normal.WriteP99Ms, 2)
		harness.ExpectNoErrors(after)
	}
}
