package chaos

import (
	"time"

	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	const limit = "; from 10 s on it serves under 1% of the calls"
	registerScenario(Scenario{Name: "half-cpu", Summary: "One node is stopped for half of the time" + limit, Run: func(harness *Harness) {
		runMildFault(harness, func(node *local.Node) func() {
			return harness.throttleNode(node, 14*time.Millisecond, 14*time.Millisecond)
		})
	}})
	registerScenario(Scenario{Name: "mild-loss", Summary: "One node loses 3% of its packets" + limit, Run: func(harness *Harness) {
		runMildFault(harness, func(node *local.Node) func() {
			faults := harness.GetFaults(node)
			faults.LossPercent.Store(3)
			for _, peer := range harness.ListOtherNodes(node) {
				faults.SlowReceivers.Add(peer.ID)
			}
			return faults.Clear
		})
	}})
}

func runMildFault(harness *Harness, startFault func(*local.Node) (stop func())) {
	load := harness.startClusterAtFleetRate()
	harness.startLoadAt(load, load.Rate)
	harness.RecordMetric("healthy_write_p99_ms", harness.MeasureLoad(3*time.Second).WriteP99Ms)
	target := harness.DrawNodes(1)[0]
	defer startFault(target)()
	early := harness.MeasureLoad(10 * time.Second)
	targetCount, totalCount := harness.countRequests(target), harness.countRequests(harness.Cluster.Nodes...)
	late := harness.MeasureLoad(harness.getDuration(10 * time.Second))
	targetCount, totalCount = harness.countRequests(target)-targetCount, harness.countRequests(harness.Cluster.Nodes...)-totalCount
	harness.RecordMetric("write_p99_ms", late.WriteP99Ms)
	harness.ExpectTimedAtMost("request_percent", 100*targetCount/totalCount, 1)
	harness.ExpectNoErrors(early)
	harness.ExpectNoErrors(late)
}

// countRequests returns the requests that the present replicas of nodes have received.
func (harness *Harness) countRequests(nodes ...*local.Node) (requestCount float64) {
	for _, node := range nodes {
		requestCount += sumRequests(harness.GetNodeStatus(node))
	}
	return requestCount
}
