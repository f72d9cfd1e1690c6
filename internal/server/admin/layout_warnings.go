package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/zone"
)

// summarizeVoterCounts returns the highest number of voters in routes, and warns if the nodes or a shard's voters are fewer.
func summarizeVoterCounts(nodeCount int, routes []*pb.Route) (replicationFactor uint32, warnings []string) {
	maxVoterCount, shardCounts := 0, map[int]int{}
	for _, route := range routes {
		maxVoterCount = max(maxVoterCount, route.Shard.CountVoters())
		shardCounts[route.Shard.CountVoters()]++
	}
	if nodeCount < maxVoterCount {
		warnings = append(warnings, fmt.Sprintf("the cluster has %s, so each shard has fewer than %d replicas; add nodes",
			english.Plural(nodeCount, "node", ""), maxVoterCount))
	}
	delete(shardCounts, maxVoterCount)
	for _, voterCount := range slices.Sorted(maps.Keys(shardCounts)) {
		warnings = append(warnings, fmt.Sprintf("the cluster was upgraded while it grew, which has left %s with %d of %d voters; "+
			"only an export and an import into a new cluster add voters", english.Plural(shardCounts[voterCount], "shard", ""),
			voterCount, maxVoterCount))
	}
	return uint32(maxVoterCount), warnings
}

// countDependentShards returns, for each failure domain in domains, the number of routes that have no quorum without its nodes.
func countDependentShards(domains map[identity.NodeID][]string, routes []*pb.Route) map[string]int {
	shardCounts := map[string]int{}
	for _, route := range routes {
		isVisited := map[string]bool{}
		for _, replica := range route.Shard.Replicas {
			for _, domain := range domains[replica.GetNode()] {
				isOutside := func(id identity.ReplicaID) bool { return !slices.Contains(domains[id.GetNode()], domain) }
				if !isVisited[domain] && !route.Shard.HasQuorum(isOutside) {
					shardCounts[domain]++
				}
				isVisited[domain] = true
			}
		}
	}
	return shardCounts
}

// listZoneWarnings names the zones and labelled machines whose failure would stop a shard. It omits a region that has the whole cluster.
func listZoneWarnings(nodes []*pb.NodeStatus, routes []*pb.Route) (warnings []string) {
	domains := map[identity.NodeID][]string{}
	for _, node := range nodes {
		paths := zone.ListZones(node.Zone)
		for len(paths) > 1 && !slices.ContainsFunc(nodes, func(other *pb.NodeStatus) bool { return !zone.Contains(paths[0], other.Zone) }) {
			paths = paths[1:]
		}
		domains[identity.NodeID(node.NodeId)] = append(paths, zone.GetMachine(node.Zone))
	}
	shardCounts := countDependentShards(domains, routes)
	delete(shardCounts, "")
	for _, path := range slices.Sorted(maps.Keys(shardCounts)) {
		advice := "zones"
		if zone.GetMachine(path) != "" {
			advice = "machines"
		}
		warnings = append(warnings, fmt.Sprintf("zone %q holds the majority of %s, which its failure would stop; use three or more %s",
			path, english.Plural(shardCounts[path], "shard", ""), advice))
	}
	return warnings
}

// listMachineWarnings names the nodes that share a machine without a machine label.
func listMachineWarnings(nodes []*pb.NodeStatus) (warnings []string) {
	nodesByBoot := map[uint64][]uint32{}
	for _, node := range nodes {
		nodesByBoot[node.MachineBootId] = append(nodesByBoot[node.MachineBootId], node.NodeId)
	}
	for _, node := range nodes {
		if ids := nodesByBoot[node.MachineBootId]; node.MachineBootId != 0 && len(ids) > 1 && ids[0] == node.NodeId {
			warnings = append(warnings, fmt.Sprintf("nodes %v run on one machine, so they may share shards, and its clock counts %d times; "+
				"restart them with the same --machine", ids, len(ids)))
		}
	}
	return warnings
}
