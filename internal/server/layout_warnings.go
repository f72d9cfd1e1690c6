package server

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// listLayoutWarnings says why the shards tolerate fewer failures than usual, even if every node runs.
func listLayoutWarnings(nodes []*pb.NodeStatus, routes []*pb.Route) (warnings []string) {
	if len(nodes) < targetVoterCount {
		warnings = append(warnings, fmt.Sprintf("the cluster has %s, so each shard has fewer than %d replicas; add nodes",
			english.Plural(len(nodes), "node", ""), targetVoterCount))
	}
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
