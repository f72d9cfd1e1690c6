package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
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

// listZoneWarnings names the zones whose failure would stop a shard.
func listZoneWarnings(nodes []*pb.NodeStatus, routes []*pb.Route) (warnings []string) {
	zonesByNode := map[identity.NodeID]string{}
	for _, node := range nodes {
		zonesByNode[identity.NodeID(node.NodeId)] = node.Zone
	}
	dependentShardCounts := map[string]int{}
	for _, route := range routes {
		zones := map[string]bool{}
		for _, replica := range route.Shard.Replicas {
			zones[zonesByNode[replica.GetNode()]] = true
		}
		for zone := range zones {
			if zone != "" && !route.Shard.HasQuorum(func(id identity.ReplicaID) bool { return zonesByNode[id.GetNode()] != zone }) {
				dependentShardCounts[zone]++
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(dependentShardCounts)) {
		warnings = append(warnings, fmt.Sprintf("zone %q holds the majority of %s, which its failure would stop; use three or more zones",
			zone, english.Plural(dependentShardCounts[zone], "shard", "")))
	}
	return warnings
}
