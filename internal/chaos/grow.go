package chaos

import (
	"context"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func init() {
	registerScenario(Scenario{
		Name: "grow", Summary: "5 nodes with one shard grow to 30 and shrink to 10, balanced and without a failed call",
		Run: runGrow, HasShortForm: true,
	})
}

const maxImbalance = 1.25

func runGrow(harness *Harness) {
	config := harness.newFleetConfig(pb.DefaultReplicationFactor, 10_000)
	harness.StartClusterWithLoad(config)
	window := harness.Runner.StartWindow()
	harness.checkBalance()

	harness.PrintProgress("adding nodes")
	added, err := harness.Cluster.AddNodes(selectSize(harness, 25, 3))
	harness.RequireNoError(err, "add nodes")
	ctx, cancel := context.WithTimeout(harness.Context, recoveryTimeout)
	defer cancel()
	harness.RequireNoError(harness.Cluster.StartNodes(ctx, added...), "start the new nodes")
	harness.checkBalance()

	// The oldest nodes leave, so every first replica of the directory moves too.
	removed := harness.Cluster.Nodes[:selectSize(harness, 20, 3)]
	harness.PrintProgress("decommissioning %d nodes", len(removed))
	arguments := []string{"node", "decommission"}
	for _, node := range removed {
		arguments = append(arguments, fmt.Sprint(node.ID))
	}
	startTime := time.Now()
	harness.requireCommand("", arguments...)
	harness.RecordMetric("decommission_seconds", time.Since(startTime).Seconds())
	harness.RetireNodes(removed...)
	harness.waitUntilReplicated(2)
	harness.checkBalance()
	harness.Runner.StopLoad()
	harness.recordPhase("whole_run", window)
}

// checkBalance waits for two consecutive balanced intervals, and reports a third. A short run has
// too little data and load to balance.
func (harness *Harness) checkBalance() {
	if harness.IsShort {
		harness.Sleep(time.Second)
		return
	}
	balancedCount := 0
	elapsed := harness.WaitUntil("bytes and request load are balanced", placementTimeout/2, func() error {
		byteRatio, loadRatio, shardCount := harness.measureImbalance()
		harness.PrintProgress("%d shards; the highest node has %.2f times the mean bytes and %.2f times the mean request load", shardCount, byteRatio, loadRatio)
		if balancedCount++; max(byteRatio, loadRatio) > maxImbalance {
			balancedCount = 0
		}
		if balancedCount < 2 {
			return fmt.Errorf("bytes are at %.2f and request load at %.2f times the mean", byteRatio, loadRatio)
		}
		return nil
	})
	prefix := fmt.Sprintf("nodes_%d_", len(harness.ListOtherNodes()))
	byteRatio, loadRatio, shardCount := harness.measureImbalance()
	harness.RecordMetric(prefix+"settle_seconds", elapsed.Seconds())
	harness.RecordMetric(prefix+"shard_count", float64(shardCount))
	harness.ExpectAtMost(prefix+"highest_to_mean_bytes", byteRatio, maxImbalance)
	harness.ExpectAtMost(prefix+"highest_to_mean_request_load", loadRatio, maxImbalance)
}

// measureImbalance returns the highest node's bytes, and requests to the shards of which it has a replica, each divided by the
// mean. It counts requests itself, and does not use the rates that balancing acts on.
func (harness *Harness) measureImbalance() (byteRatio, loadRatio float64, shardCount int) {
	const interval = 5 * time.Second
	nodes := harness.ListOtherNodes()
	earlierCounts := make([]map[uint64]uint64, len(nodes))
	for index, node := range nodes {
		earlierCounts[index] = map[uint64]uint64{}
		for _, replica := range harness.GetNodeStatus(node).Replicas {
			earlierCounts[index][replica.Route.Shard.Id] = replica.RequestCount
		}
	}
	harness.Sleep(interval)
	var totalBytes, highestBytes, totalLoad, highestLoad uint64
	shardLoads, shardIDs := map[uint64]uint64{}, make([][]uint64, len(nodes))
	for index, node := range nodes {
		status := harness.GetNodeStatus(node)
		for _, replica := range status.Replicas {
			id := replica.Route.Shard.Id
			shardLoads[id] += replica.RequestCount - min(replica.RequestCount, earlierCounts[index][id])
			shardIDs[index] = append(shardIDs[index], id)
		}
		totalBytes, highestBytes = totalBytes+status.StoredBytes, max(highestBytes, status.StoredBytes)
		shardCount += int(status.LeaderCount)
	}
	for _, ids := range shardIDs {
		var load uint64
		for _, id := range ids {
			load += shardLoads[id]
		}
		totalLoad, highestLoad = totalLoad+load, max(highestLoad, load)
	}
	nodeCount := float64(len(nodes))
	return float64(highestBytes) * nodeCount / float64(totalBytes), float64(highestLoad) * nodeCount / float64(totalLoad), shardCount
}
