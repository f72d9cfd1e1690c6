package chaos

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

// maxTimelineNodeCount bounds the length of a line of the timeline.
const maxTimelineNodeCount = 9

// startTimeline prints the load and each node's state once per Options.TimelineInterval, until stop is called.
func (harness *Harness) startTimeline() (stop func()) {
	if harness.TimelineInterval <= 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(harness.Context)
	runner, nodes := harness.Runner, harness.ListOtherNodes()
	samplers := make([]nodeSampler, min(len(nodes), maxTimelineNodeCount))
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			window, columns := runner.StartWindow(), make([]string, len(samplers))
			sampleContext, cancelSample := context.WithTimeout(ctx, harness.TimelineInterval)
			var samples sync.WaitGroup
			for index := range samplers {
				samples.Go(func() { columns[index] = samplers[index].describeNode(sampleContext, nodes[index]) })
			}
			_ = workload.SleepFor(ctx, harness.TimelineInterval) // The loop's condition sees the end of ctx.
			cancelSample()
			samples.Wait()
			load := window.Stop()
			harness.PrintProgress("%7.0f rows/s  write p50 %4.0f p99 %4.0f max %4.0f  read p99 %4.0f  errors %d | %s", load.RowsPerSecond,
				load.WriteP50Ms, load.WriteP99Ms, load.LongestWriteMs, load.ReadP99Ms, load.ErrorCount, strings.Join(columns, " | "))
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// nodeSampler holds the previous status of one node, or nil.
type nodeSampler struct{ previous *pb.NodeStatus }

// describeNode returns the node's leaderships, loop utilization, requests per second as a leader, cores in use and lag.
func (sampler *nodeSampler) describeNode(ctx context.Context, node *local.Node) string {
	const unknown = "-"
	connection, err := node.Dial() // A kept connection would back off while the node is down.
	if err != nil {
		return unknown
	}
	defer connection.Close()
	status, err := pb.NewAdminClient(connection).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{IncludeReplicas: true})
	previous := sampler.previous
	sampler.previous = status
	if err != nil || previous.GetBootId() != status.BootId {
		return unknown
	}
	elapsed := time.Duration(status.UptimeNanoseconds - previous.UptimeNanoseconds)
	return fmt.Sprintf("%d x%.1f %3.0fk/s %.1fc %.1fs", status.LeaderCount, status.Counters["liveness_utilization"],
		max(0, sumRequests(status)-sumRequests(previous))/elapsed.Seconds()/1000,
		float64(status.CpuNanoseconds-previous.CpuNanoseconds)/float64(elapsed), time.Duration(status.LagNanoseconds).Seconds())
}

func sumRequests(status *pb.NodeStatus) (requestCount float64) {
	for _, replica := range status.Replicas {
		requestCount += float64(replica.RequestCount)
	}
	return requestCount
}
