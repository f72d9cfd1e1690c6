package chaos

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "random", Summary: "Overlapping random faults of every kind, with short timeouts, splits and GC, change no answer",
		Run: runRandomFaults, HasShortForm: true,
	})
}

// randomFault is a fault of one or two nodes that RestoreCluster ends.
type randomFault struct {
	name        string
	injectFault func(harness *Harness, nodes []*local.Node)
}

var randomFaults = []randomFault{
	{"kill", func(harness *Harness, nodes []*local.Node) { harness.KillNodes(nodes...) }},
	{"kill all", func(harness *Harness, _ []*local.Node) { harness.KillNodes(harness.Cluster.Nodes...) }},
	{"restart", func(harness *Harness, nodes []*local.Node) {
		harness.KillNodes(nodes...)
		harness.LaunchNodes(nodes...)
		harness.ExpectExit(nodes...) // An earlier fault may still stop them.
	}},
	{"reboot", func(harness *Harness, nodes []*local.Node) {
		harness.KillNodes(nodes...)
		harness.RequireNoError(harness.Cluster.RemoveWitness(nodes[0]), "remove a witness")
	}},
	{"pause", func(harness *Harness, nodes []*local.Node) { harness.PauseNodes(nodes...) }},
	{"isolate", func(harness *Harness, nodes []*local.Node) { harness.IsolateNodes(nodes...) }},
	{"block sending", func(harness *Harness, nodes []*local.Node) {
		harness.BlockMessages(nodes, harness.ListOtherNodes(nodes...))
	}},
	{"block some links", func(harness *Harness, nodes []*local.Node) {
		others := harness.DrawNodes(2, nodes...)
		harness.BlockMessages(nodes, others)
		harness.BlockMessages(others, nodes)
	}},
	{"skew clock", func(harness *Harness, nodes []*local.Node) {
		for _, node := range nodes {
			limit := []time.Duration{400 * time.Millisecond, 3 * time.Second, time.Hour}[harness.Random.IntN(3)]
			harness.SetClockOffset(node, time.Duration(harness.Random.Int64N(int64(2*limit)))-limit)
		}
	}},
	{"slow disk", func(harness *Harness, nodes []*local.Node) {
		for _, node := range nodes {
			harness.GetFaults(node).SyncDelay.Store(harness.Random.Int64N(int64(700 * time.Millisecond)))
		}
	}},
	{"stall disk", func(harness *Harness, nodes []*local.Node) { harness.GetFaults(nodes[0]).IsDiskStalled.Store(true) }},
	{"hold apply", func(harness *Harness, nodes []*local.Node) { harness.GetFaults(nodes[0]).HoldsApply.Store(true) }},
	{"fail sync", func(harness *Harness, nodes []*local.Node) {
		harness.ExpectExit(nodes[0])
		harness.GetFaults(nodes[0]).FailsSync.Store(true)
	}},
	{"crash at a file operation", func(harness *Harness, nodes []*local.Node) {
		harness.ExpectExit(nodes[0])
		harness.GetFaults(nodes[0]).startCrashCountdown(1 + harness.Random.Int64N(10))
	}},
	{"split", func(harness *Harness, _ []*local.Node) {
		config := workload.NewConfig()
		config.TenantCount = harness.Runner.GetCheck().TenantCount
		keys := workload.GetSplitKeys(config, 200)
		request, fleet := &pb.SplitShardRequest{Key: keys[harness.Random.IntN(len(keys))]}, pb.NewFleetClient(harness.Connection)
		ctx, cancel := context.WithTimeout(harness.Context, 100*time.Millisecond)
		defer cancel()
		_, _ = fleet.SplitShard(ctx, request) // Other faults may prevent or interrupt it.
	}},
}

func runRandomFaults(harness *Harness) {
	config := harness.NewClusterConfig()
	config.LosesUnsyncedWrites, config.NodeMemoryBytes = true, 2*minNodeMemoryBytes
	config.Settings = []string{"--history=15s", "--erasure-deadline=30s"}
	config.Load.Rate, config.Load.AuditHistory, config.ClientTimeout = config.Load.Rate/2, 10*time.Second, 1500*time.Millisecond
	harness.StartClusterWithLoad(config)
	oldDiskNode := harness.DrawNodes(1)[0]
	harness.KillNodes(oldDiskNode)
	harness.BackUpDisk(oldDiskNode)
	harness.RestoreCluster()

	window, faultCount := harness.Runner.StartWindow(), 0
	for endTime := time.Now().Add(harness.getDuration(selectSize(harness, 90*time.Second, 5*time.Second))); time.Now().Before(endTime); {
		if harness.Random.IntN(8) == 0 {
			harness.PrintProgress("restore the old disk of node %d", oldDiskNode.ID)
			harness.KillNodes(oldDiskNode)
			harness.RestoreDisk(oldDiskNode)
		}
		for range 1 + harness.Random.IntN(4) {
			fault, nodes := randomFaults[harness.Random.IntN(len(randomFaults))], harness.DrawNodes(1+harness.Random.IntN(2))
			harness.PrintProgress("%s: %d nodes, the first with ID %d", fault.name, len(nodes), nodes[0].ID)
			fault.injectFault(harness, nodes)
			harness.Sleep(time.Duration(harness.Random.Int64N(int64(1500 * time.Millisecond))))
			faultCount++
		}
		harness.RestoreCluster()
		harness.SustainLoad(time.Duration(harness.Random.Int64N(int64(time.Second))))
	}
	measurement := window.Stop()
	harness.RecordMetric("fault_count", float64(faultCount))
	harness.RecordMetric("acknowledged_row_count", float64(measurement.RowCount))
	harness.RecordMetric("cutoff_timeout_count", float64(measurement.CutoffTimeoutCount))
	harness.RecordMetric("failed_call_count", float64(measurement.ErrorCount))
	harness.RecordMetric("unknown_outcome_count", float64(measurement.UnknownOutcomeCount))
}
