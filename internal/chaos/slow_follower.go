package chaos

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	registerScenario(Scenario{
		Name: "slow-follower", Summary: "At half of peak load, a slow follower or a rebuild raises p99 by at most 50%",
		Run: runSlowFollower, HasShortForm: true,
	})
}

// drainNode moves the node's leaderships away until it restarts.
func (harness *Harness) drainNode(node *local.Node) {
	harness.WaitUntil("the node leads no shard", recoveryTimeout, func() error {
		_, err := pb.NewFleetClient(harness.Connection).DrainNode(harness.Context, &pb.DrainNodeRequest{NodeId: uint32(node.ID)})
		if count := harness.GetNodeStatus(node).LeaderCount; err == nil && count > 0 {
			return fmt.Errorf("it leads %d", count)
		}
		return err
	})
}

// latencySamples holds the p99 of several windows.
type latencySamples struct{ writeP99s, readP99s []float64 }

func (samples *latencySamples) addWindow(harness *Harness, measurement workload.Measurement) {
	harness.ExpectNoErrors(measurement)
	samples.writeP99s, samples.readP99s = append(samples.writeP99s, measurement.WriteP99Ms), append(samples.readP99s, measurement.ReadP99Ms)
}

// expectNear compares the median window of samples with that of normal.
func (samples *latencySamples) expectNear(harness *Harness, name string, normal *latencySamples) {
	const maxRatio = 1.5
	harness.ExpectTimedAtMost(name+"_write_p99_ratio", getPercentile(samples.writeP99s, 0.5)/getPercentile(normal.writeP99s, 0.5), maxRatio)
	harness.ExpectTimedAtMost(name+"_read_p99_ratio", getPercentile(samples.readP99s, 0.5)/getPercentile(normal.readP99s, 0.5), maxRatio)
}

func runSlowFollower(harness *Harness) {
	const syncDelay = 200 * time.Millisecond
	config := harness.newBenchmarkConfig()
	config.Settings = append(config.Settings, "--repair-delay=1s")
	harness.startLoadAt(config.Load, harness.startClusterAtPeak(config)/2)
	follower := harness.DrawNodes(1)[0]
	harness.drainNode(follower)
	windowDuration := selectSize(harness, 2*time.Second, 500*time.Millisecond)
	harness.SustainLoad(windowDuration)

	var normal, slow, rebuilding latencySamples
	for range selectSize(harness, 5, 1) {
		normal.addWindow(harness, harness.MeasureLoad(windowDuration))
		harness.GetFaults(follower).SyncDelay.Store(int64(syncDelay))
		slow.addWindow(harness, harness.MeasureLoad(windowDuration))
		harness.GetFaults(follower).SyncDelay.Store(0)
		harness.SustainLoad(2 * syncDelay)
	}
	harness.RecordMetric("normal_write_p99_ms", getPercentile(normal.writeP99s, 0.5))
	harness.RecordMetric("normal_read_p99_ms", getPercentile(normal.readP99s, 0.5))
	slow.expectNear(harness, "slow_disk", &normal)

	harness.PrintProgress("rebuilding node %d from an empty disk", follower.ID)
	startTime := time.Now()
	harness.replaceDisks(follower)
	for isRebuilt := false; !isRebuilt; {
		rebuilding.addWindow(harness, harness.MeasureLoad(windowDuration))
		harness.WaitForStatus("the cluster reports its status", func(status *pb.ClusterStatus) error {
			isRebuilt = getHealthError(status) == nil
			return nil
		})
		if time.Since(startTime) > recoveryTimeout {
			harness.Abort("the rebuild has taken more than %v", recoveryTimeout)
		}
	}
	harness.RecordMetric("rebuild_seconds", time.Since(startTime).Seconds())
	rebuilding.expectNear(harness, "rebuild", &normal)
}
