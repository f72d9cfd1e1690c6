package chaos

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	// fleetRate is the rows per second of five nodes of the fleet.
	fleetRate = 20_000.0
	// maxP99Ratio limits the write p99 during or after a fault, relative to the healthy one.
	maxP99Ratio = 1.5
)

// degradation makes a node slow. symptom is how status names it.
type degradation struct {
	symptom string
	// inject is nil for a node that is stopped for 350 ms of each second. rate is the cluster's rows per second.
	inject func(faults *Faults, rate float64)
}

func init() {
	delay := degradation{"slow network", func(faults *Faults, _ float64) { faults.SendDelay.Store(int64(100 * time.Millisecond)) }}
	loss := degradation{"slow network", func(faults *Faults, _ float64) { faults.LossPercent.Store(20) }}
	disk := degradation{"slow disk", func(faults *Faults, _ float64) { faults.SyncDelay.Store(int64(200 * time.Millisecond)) }}
	// 20 Mbit/s at fleetRate. The link is fast enough for a follower, so the symptom ends with the leaderships.
	link := degradation{"", func(faults *Faults, rate float64) { faults.SendBytesPerSecond.Store(int64(2.5e6 * rate / fleetRate)) }}
	stops := degradation{symptom: "slow process"}
	for _, scenario := range []struct {
		name, summary string
		degradations  []degradation
	}{
		{"delay", "One node sends with 100 ms of delay", []degradation{delay}},
		{"loss", "One node loses 20% of its packets", []degradation{loss}},
		{"stops", "One node stops for 350 ms of each second", []degradation{stops}},
		{"disk", "One node's syncs take 200 ms", []degradation{disk}},
		{"link", "One node sends 20 Mbit/s", []degradation{link}},
		{"two", "One node sends with delay, and another stops", []degradation{delay, stops}},
	} {
		registerScenario(Scenario{
			Name: "degraded-" + scenario.name, Summary: scenario.summary + "; no write takes over 1 s, and p99 is normal from 5 s on",
			Run: func(harness *Harness) { runDegraded(harness, scenario.degradations) }, HasShortForm: len(scenario.degradations) > 1,
		})
	}
	registerScenario(Scenario{
		Name: "client-partition", Summary: "The client cannot reach one node; no write takes over 1 s",
		Run: runClientPartition, HasShortForm: true,
	})
	registerScenario(Scenario{
		Name: "many-clients", Summary: "1,000 clients have normal latency 2 s after all nodes pause for 1 s", Run: runManyClients,
	})
}

func (harness *Harness) startClusterAtFleetRate() workload.Config {
	config := harness.newBenchmarkConfig()
	harness.StartCluster(config)
	config.Load.Rate = harness.selectRate(config.Load, selectSize(harness, fleetRate, config.Load.Rate))
	return config.Load
}

// expectSmallCost starts load, and then calls runFault twice, which must sustain a fault for the given seconds.
func (harness *Harness) expectSmallCost(load workload.Config, runFault func(seconds int)) {
	harness.startLoadAt(load, load.Rate)
	healthy := harness.MeasureLoad(selectSize(harness, 8*time.Second, 200*time.Millisecond))
	window := harness.Runner.StartWindow()
	runFault(selectSize(harness, 5, 1))
	early := window.Stop()
	window = harness.Runner.StartWindow()
	runFault(selectSize(harness, 8, 1))
	late := window.Stop()
	harness.RecordMetric("healthy_write_p99_ms", healthy.WriteP99Ms)
	harness.ExpectTimedAtMost("longest_write_ms", max(early.LongestWriteMs, late.LongestWriteMs), 1000)
	harness.ExpectTimedAtMost("write_p99_ratio", late.WriteP99Ms/max(healthy.WriteP99Ms, 1), maxP99Ratio)
	harness.ExpectNoErrors(early)
	harness.ExpectNoErrors(late)
}

func runDegraded(harness *Harness, degradations []degradation) {
	load := harness.startClusterAtFleetRate()
	nodes := harness.DrawNodes(len(degradations))
	harness.expectSmallCost(load, func(seconds int) {
		var stopped []*local.Node
		for index, node := range nodes {
			if degradations[index].inject == nil {
				stopped = append(stopped, node)
				continue
			}
			faults := harness.GetFaults(node)
			degradations[index].inject(faults, load.Rate)
			for _, peer := range harness.ListOtherNodes(node) {
				faults.SlowReceivers.Add(peer.ID)
			}
		}
		for range seconds {
			harness.PauseNodes(stopped...)
			harness.Sleep(350 * time.Millisecond)
			harness.ResumeNodes(stopped...)
			harness.Sleep(650 * time.Millisecond)
		}
	})
	var leaderCount, namedCount float64
	for index, node := range nodes {
		status := harness.GetNodeStatus(node)
		harness.PrintProgress("the state of node %d is %q", node.ID, status.DescribeState())
		if leaderCount += float64(status.LeaderCount); strings.Contains(status.DescribeState(), degradations[index].symptom) {
			namedCount++
		}
	}
	harness.ExpectTimedAtMost("degraded_leader_count", leaderCount, 0)
	harness.ExpectTimedAtLeast("named_symptom_count", namedCount, float64(len(nodes)))
	harness.ExpectTimedAtMost("needless_demotion_count", harness.SumCounter(demotionCounter, harness.ListOtherNodes(nodes...)...), 0)
}

func runClientPartition(harness *Harness) {
	load := harness.startClusterAtFleetRate()
	var isBlocked atomic.Bool
	defer isBlocked.Store(false)
	// A client keeps using its endpoint for the node that answered there.
	proxied := harness.dialClient(harness.startProxy(harness.DrawNodes(1)[0].Address, &isBlocked))
	_ = harness.Client.Close()
	harness.Client = proxied
	harness.expectSmallCost(load, func(seconds int) {
		isBlocked.Store(true)
		harness.SustainLoad(time.Duration(seconds) * time.Second)
	})
}

func (harness *Harness) dialClient(endpoint string) *client.Client {
	dialed, err := client.Dial(harness.Context, client.Options{Endpoints: []string{endpoint}, Timeout: recoveryTimeout})
	harness.RequireNoError(err, "connect to the cluster")
	return dialed
}

func runManyClients(harness *Harness) {
	load := harness.startClusterAtFleetRate()
	for range 999 {
		harness.extraClients = append(harness.extraClients, harness.dialClient(harness.DrawNodes(1)[0].Address))
	}
	harness.startLoadAt(load, load.Rate/4) // The clients open their connections.
	harness.Sleep(5 * time.Second)
	harness.Runner.SetRate(load.Rate)
	harness.Sleep(5 * time.Second)
	healthy := harness.MeasureLoad(5 * time.Second)
	window := harness.Runner.StartWindow()
	harness.PauseNodes(harness.Cluster.Nodes...)
	harness.Sleep(time.Second)
	harness.ResumeNodes(harness.Cluster.Nodes...)
	harness.Sleep(2 * time.Second)
	during := window.Stop()
	after := harness.MeasureLoad(5 * time.Second)
	harness.RecordMetric("healthy_write_p99_ms", healthy.WriteP99Ms)
	harness.RecordMetric("longest_write_ms", during.LongestWriteMs)
	harness.ExpectTimedAtMost("write_p99_ratio", after.WriteP99Ms/healthy.WriteP99Ms, maxP99Ratio)
	harness.ExpectAtMost("other_error_count", float64(during.ErrorCount-during.CutoffTimeoutCount), 0)
	harness.ExpectNoErrors(after)
}
