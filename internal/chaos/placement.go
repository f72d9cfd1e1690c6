package chaos

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/workload"
)

// placementTimeout bounds a wait for replicas to move.
const placementTimeout = 10 * time.Minute

// newFleetConfig returns nodes in three zones with one shard, under the unchanged messaging profile.
func (harness *Harness) newFleetConfig(nodeCount int, rate float64) ClusterConfig {
	config := harness.NewClusterConfig()
	config.NodeCount, config.ZoneCount, config.ShardCount = nodeCount, 3, 1
	if !harness.IsShort {
		config.Load = workload.NewConfig()
		config.Load.Seed, config.Load.Rate = harness.Seed, cmp.Or(harness.Rate, rate)
	}
	return config
}

func (harness *Harness) requireCommand(stdin string, arguments ...string) {
	if output, err := harness.RunCommand(stdin, arguments...); err != nil {
		harness.Abort("tidemark %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

// runPreSplit returns how long "shard pre-split" took.
func (harness *Harness) runPreSplit(keys [][]byte) time.Duration {
	harness.PrintProgress("splitting at %d keys", len(keys))
	var lines strings.Builder
	for _, key := range keys {
		lines.WriteString(hex.EncodeToString(key) + "\n")
	}
	startTime := time.Now()
	harness.requireCommand(lines.String(), "shard", "pre-split", "--hex", "-")
	return time.Since(startTime)
}

func (harness *Harness) getClusterStatus() *pb.ClusterStatus {
	return harness.WaitForStatus("the cluster reports its status", func(*pb.ClusterStatus) error { return nil })
}

// waitUntilReplicated waits until every shard has five voters on nodes that are up, at most
// zoneLimit of them in one zone.
func (harness *Harness) waitUntilReplicated(zoneLimit int) time.Duration {
	return harness.WaitUntil("every shard has five live voters", placementTimeout, func() error {
		harness.Sleep(time.Second)
		status := harness.getClusterStatus()
		for _, shard := range append(status.Shards, status.Directory) {
			voters, zoneCounts := placement.GetVoters(shard.Route.Shard), map[string]int{}
			for _, voter := range voters {
				node := harness.Cluster.FindNode(voter)
				if node == nil {
					harness.Abort("shard %d has a voter on node %d, which this run did not start", shard.Route.Shard.Id, voter)
				}
				if zoneCounts[node.Zone]++; harness.isDown(node) || zoneCounts[node.Zone] > zoneLimit {
					return fmt.Errorf("shard %d is on nodes %v, and node %d is down or its zone has too many", shard.Route.Shard.Id, voters, voter)
				}
			}
			if !shard.IsAvailable || len(voters) != pb.DefaultReplicationFactor {
				return fmt.Errorf("shard %d on nodes %v: %s", shard.Route.Shard.Id, voters, shard.Explanation)
			}
		}
		return nil
	})
}

// probeShards reads and writes each shard that has a majority on nodes that are up, and returns
// their number. No workload has a row at a shard's first key.
func (harness *Harness) probeShards(shards []*pb.ShardStatus) (probedCount int) {
	var group errgroup.Group
	group.SetLimit(64)
	for _, shard := range shards {
		descriptor := shard.Route.Shard
		if len(descriptor.Start) == 0 || !descriptor.HasQuorum(func(id identity.ReplicaID) bool {
			return !harness.isDown(harness.Cluster.FindNode(id.GetNode()))
		}) {
			continue
		}
		probedCount++
		group.Go(func() error {
			_, err := harness.Client.Delete(harness.Context, descriptor.Start)
			if err == nil {
				_, err = harness.Client.Get(harness.Context, descriptor.Start, client.ReadOptions{})
			}
			if err != nil {
				return fmt.Errorf("shard %d on nodes %v: %w", descriptor.Id, placement.GetVoters(descriptor), err)
			}
			return nil
		})
	}
	harness.RequireNoError(group.Wait(), "use a shard that has a majority")
	return probedCount
}

// nodeActivity is one node's use of resources over an interval.
type nodeActivity struct {
	cpuPercent, residentMiB, replicaCount float64
	connectionCount, sentBytesPerSecond   float64
}

// measureActivity asks each node directly, because a cluster status opens connections between nodes.
// It returns the directory's leader apart from the others.
func (harness *Harness) measureActivity(duration time.Duration) (others []nodeActivity, directoryLeader nodeActivity) {
	nodes := harness.ListOtherNodes()
	before := map[*local.Node]*pb.NodeStatus{}
	for _, node := range nodes {
		before[node] = harness.GetNodeStatus(node)
	}
	harness.Sleep(duration)
	for _, node := range nodes {
		first, last := before[node], harness.GetNodeStatus(node)
		elapsed := time.Duration(last.UptimeNanoseconds - first.UptimeNanoseconds)
		activity := nodeActivity{
			cpuPercent:  100 * float64(last.CpuNanoseconds-first.CpuNanoseconds) / float64(elapsed),
			residentMiB: float64(last.ResidentBytes) / (1 << 20), replicaCount: float64(last.ReplicaCount),
			connectionCount:    last.Counters["transport_connection_count"],
			sentBytesPerSecond: (last.Counters["transport_sent_bytes"] - first.Counters["transport_sent_bytes"]) / elapsed.Seconds(),
		}
		if last.Counters["directory_is_leader"] != 0 {
			directoryLeader = activity
		} else {
			others = append(others, activity)
		}
	}
	return others, directoryLeader
}

func getMedian(activities []nodeActivity, getValue func(nodeActivity) float64) float64 {
	values := make([]float64, len(activities))
	for index, activity := range activities {
		values[index] = getValue(activity)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// recordPhase fails the run if a call failed, and reports the longest write under name.
func (harness *Harness) recordPhase(name string, window *workload.Window) {
	measurement := window.Stop()
	harness.ExpectNoErrors(measurement)
	harness.RecordMetric(name+"_write_p99_ms", measurement.WriteP99Ms)
	harness.RecordMetric(name+"_longest_write_ms", measurement.LongestWriteMs)
}
