package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name: "lagging-follower", Summary: "A follower that is slower than the load is reported, delays no one and catches up afterwards",
		Run: runLaggingFollower,
	})
}

// throttleNode lets the node run for runTime after each pauseTime, as a CPU quota would, until stop is called.
func (harness *Harness) throttleNode(node *local.Node, runTime, pauseTime time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(harness.Context)
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil && node.SendSignal(syscall.SIGSTOP) == nil {
			time.Sleep(pauseTime)
			_ = node.SendSignal(syscall.SIGCONT) // It fails only if the node has exited, which fails the run.
			time.Sleep(runTime)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func runLaggingFollower(harness *Harness) {
	const windowDuration = 2 * time.Second
	harness.needsSaturation = true
	config := harness.newBenchmarkConfig()
	// With a small log, the follower soon needs snapshots.
	config.NodeMemoryBytes = 512 << 20
	harness.startLoadAt(config.Load, harness.startClusterAtPeak(config)/2)
	// The first node answers the requests for status.
	follower := harness.DrawNodes(1, harness.Cluster.Nodes[0])[0]
	harness.drainNode(follower)
	harness.Sleep(windowDuration)
	var normal, lagging, catchingUp latencySamples
	for range 5 {
		normal.addWindow(harness, harness.MeasureLoad(windowDuration))
	}

	harness.PrintProgress("throttling node %d", follower.ID)
	stopThrottling := harness.throttleNode(follower, 10*time.Millisecond, 190*time.Millisecond)
	defer stopThrottling()
	for range harness.getDuration(40*time.Second) / windowDuration {
		lagging.addWindow(harness, harness.MeasureLoad(windowDuration))
	}
	harness.WaitForStatus("status names the follower as lagging", func(status *pb.ClusterStatus) error {
		if !slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool { return slices.Contains(shard.LaggingNodeIds, uint32(follower.ID)) }) {
			return errors.New("no shard does")
		}
		return nil
	})
	stopThrottling()
	startTime := time.Now()
	harness.RecordMetric("lag_seconds", time.Duration(harness.GetNodeStatus(follower).LagNanoseconds).Seconds())
	for isCurrent := false; !isCurrent && time.Since(startTime) < recoveryTimeout; {
		catchingUp.addWindow(harness, harness.MeasureLoad(windowDuration))
		isCurrent = harness.WaitUntilHealthy().UnderReplicatedShardCount == 0
	}
	harness.ExpectAtMost("catch_up_seconds", time.Since(startTime).Seconds(), 30)
	harness.RecordMetric("snapshot_count", harness.SumCounter("store_installed_snapshots", follower))
	harness.RecordMetric("normal_write_p99_ms", getPercentile(normal.writeP99s, 0.5))
	harness.RecordMetric("normal_read_p99_ms", getPercentile(normal.readP99s, 0.5))
	harness.RecordMetric("catch_up_write_p99_ms", slices.Max(catchingUp.writeP99s))
	lagging.expectNear(harness, "lagging", &normal)
}
