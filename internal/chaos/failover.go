package chaos

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/local"
)

// failoverLoadShare is the share of the peak load under which leaders fail.
const failoverLoadShare = 0.8

// returnLimitMs is the longest write while failed nodes return.
const returnLimitMs = 150

const demotionCounter = "liveness_demotion_count"

// failover is a fault of the hottest shard's leader, and perhaps of one other node.
type failover struct {
	name, summary string
	limitMs       float64
	injectFault   func(harness *Harness, round int, leader, other *local.Node)
}

func init() {
	for _, fault := range []failover{
		{"leader-kill", "SIGKILL of a leader", 100, func(harness *Harness, _ int, leader, _ *local.Node) { harness.KillNodes(leader) }},
		{"leader-pause", "SIGSTOP of a leader", 500, func(harness *Harness, _ int, leader, _ *local.Node) { harness.PauseNodes(leader) }},
		{"leader-partition", "A leader cut off from its peers", 500, injectPartition},
		{"stalled-disk", "A stalled disk costs a node its leaderships", 500, injectDiskStall},
		{"two-nodes", "A leader and another node fail at once", 600, injectTwoFailures},
	} {
		registerScenario(Scenario{
			Name: fault.name, Summary: fmt.Sprintf("%s; at 80%% of peak load no write waits over %.0f ms", fault.summary, fault.limitMs),
			Run: fault.runRounds, HasShortForm: true,
		})
	}
	registerScenario(Scenario{Name: "steady", Summary: "No election or demotion happens at peak load without a fault", Run: runSteady})
}

// injectPartition blocks both directions, then only what the leader sends, then only what it receives.
func injectPartition(harness *Harness, round int, leader, _ *local.Node) {
	leaders, others := []*local.Node{leader}, harness.ListOtherNodes(leader)
	if round != 2 {
		harness.BlockMessages(leaders, others)
	}
	if round != 1 {
		harness.BlockMessages(others, leaders)
	}
}

func injectDiskStall(harness *Harness, _ int, leader, _ *local.Node) {
	harness.GetFaults(leader).IsDiskStalled.Store(true)
	harness.WaitUntil("the stalled node leads no shard", 5*time.Second, func() error {
		if count := harness.GetNodeStatus(leader).LeaderCount; count > 0 {
			return fmt.Errorf("it leads %d", count)
		}
		return nil
	})
}

func injectTwoFailures(harness *Harness, round int, leader, other *local.Node) {
	switch round {
	case 0:
		harness.PauseNodes(leader, other)
	case 1:
		harness.KillNodes(leader, other)
	default:
		harness.IsolateNodes(other)
		harness.KillNodes(leader)
	}
}

func (fault failover) runRounds(harness *Harness) {
	config := harness.newBenchmarkConfig()
	rate := cmp.Or(harness.LoadShare, failoverLoadShare) * harness.startClusterAtPeak(config)
	harness.startLoadAt(config.Load, rate)
	before := harness.MeasureLoad(selectSize(harness, 3*time.Second, 200*time.Millisecond))
	harness.RecordMetric("no_fault_rows_per_second", before.RowsPerSecond)
	harness.RecordMetric("no_fault_longest_write_ms", before.LongestWriteMs)
	for round := range selectSize(harness, 3, 1) {
		leader := harness.FindHottestLeader()
		harness.PrintProgress("injecting the fault at node %d", leader.ID)
		window := harness.Runner.StartWindow()
		fault.injectFault(harness, round, leader, harness.DrawNodes(1, leader)[0])
		harness.SustainLoad(selectSize(harness, 3*time.Second, time.Second))
		during := window.Stop()

		window = harness.Runner.StartWindow()
		harness.RestoreCluster()
		harness.SustainLoad(selectSize(harness, 4*time.Second, 200*time.Millisecond))
		after := window.Stop()
		harness.ExpectTimedAtMost(fmt.Sprintf("fault_%d_longest_write_ms", round+1), during.LongestWriteMs, fault.limitMs)
		harness.ExpectTimedAtMost(fmt.Sprintf("return_%d_longest_write_ms", round+1), after.LongestWriteMs, returnLimitMs)
		harness.ExpectTimedAtLeast(fmt.Sprintf("round_%d_share_of_offered_rows", round+1),
			float64(during.RowCount+after.RowCount)/(during.Seconds+after.Seconds)/rate, 0.9)
		harness.ExpectNoErrors(during)
		harness.ExpectNoErrors(after)
	}
}

func runSteady(harness *Harness) {
	const counterName = "store_replicas_campaigns"
	config := harness.newBenchmarkConfig()
	config.Settings = append(config.Settings, disableBalancing)
	config.Load.Rate = harness.Rate
	harness.StartClusterWithLoad(config)
	initialCount := harness.SumCounter(counterName, harness.Cluster.Nodes...)
	measurement := harness.MeasureLoad(harness.getDuration(time.Minute))
	harness.ExpectAtMost("election_count", harness.SumCounter(counterName, harness.Cluster.Nodes...)-initialCount, 0)
	harness.ExpectAtMost("demotion_count", harness.SumCounter(demotionCounter, harness.Cluster.Nodes...), 0)
	harness.RecordMetric("rows_per_second", measurement.RowsPerSecond)
	harness.RecordMetric("longest_write_ms", measurement.LongestWriteMs)
	harness.ExpectNoErrors(measurement)
}
