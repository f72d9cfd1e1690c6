package admin

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
)

// shardReports holds what each node says about its replica of one shard.
type shardReports map[identity.NodeID]*pb.ReplicaStatus

// summarize derives the state of every shard.
func (sample *clusterSample) summarize(includeHealthyShards bool) *pb.ClusterStatus {
	nodes, routes, systemRoutes := sample.nodes, sample.routes, sample.systemRoutes
	cluster := &pb.ClusterStatus{Nodes: nodes, Directory: sample.describeShard(systemRoutes.Find(nil))}
	cluster.ToleratedFailureCount = cluster.Directory.ToleratedFailureCount
	for _, route := range systemRoutes.List(keyspan.Span{}) {
		shard := sample.describeShard(route)
		cluster.ToleratedFailureCount = min(cluster.ToleratedFailureCount, shard.ToleratedFailureCount)
		if shard.Explanation != "" && route.Shard.GetShardID() != identity.DirectoryShardID {
			cluster.Shards = append(cluster.Shards, shard)
			if shard.IsAvailable {
				cluster.UnderReplicatedShardCount++
			}
		}
	}
	for segment := range routes.IterateSegments(keyspan.Span{}) {
		route := segment.Route
		if route == nil {
			route = &pb.Route{Shard: &pb.ShardDescriptor{Start: segment.Span.Start, End: segment.Span.End}}
		}
		shard := sample.describeShard(route)
		cluster.ShardCount++
		cluster.ToleratedFailureCount = min(cluster.ToleratedFailureCount, shard.ToleratedFailureCount)
		if !shard.IsAvailable {
			cluster.UnavailableShardCount++
		} else if shard.Explanation != "" {
			cluster.UnderReplicatedShardCount++
		}
		if shard.PutRefusal != "" {
			cluster.PutRefusingShardCount++
		}
		if includeHealthyShards || shard.Explanation != "" || shard.PutRefusal != "" {
			cluster.Shards = append(cluster.Shards, shard)
		}
	}
	cluster.IsAvailable = cluster.UnavailableShardCount == 0
	cluster.ReplicationFactor, cluster.Warnings = summarizeVoterCounts(len(nodes), sample.listRoutes())
	cluster.Warnings = slices.Concat(cluster.Warnings, listZoneWarnings(nodes, routes.List(keyspan.Span{})), listMachineWarnings(nodes))
	return cluster
}

// addUnreachableLeaders gives each node that has not answered a report of the shards in which a quorum follows it.
// Only the link to the node that collects the status has failed then.
func addUnreachableLeaders(nodes []*pb.NodeStatus) {
	type leadership struct {
		shardID, term uint64
		nodeID        uint32
	}
	followers, unreachable := map[leadership]shardReports{}, map[uint32]*pb.NodeStatus{}
	for _, node := range nodes {
		if node.Error != "" {
			unreachable[node.NodeId] = node
		}
	}
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			route := replica.Route
			if key := (leadership{route.Shard.Id, route.Term, route.LeaderNodeId}); node.Error == "" && unreachable[key.nodeID] != nil {
				if followers[key] == nil {
					followers[key] = shardReports{}
				}
				reports := followers[key]
				reports[identity.NodeID(node.NodeId)] = replica
				if leader := unreachable[key.nodeID]; reports[identity.NodeID(key.nodeID)] == nil &&
					route.Shard.HasQuorum(func(id identity.ReplicaID) bool {
						return uint32(id.GetNode()) == key.nodeID || reports[id.GetNode()] != nil
					}) {
					inferred := &pb.ReplicaStatus{Route: route, IsLeader: true, IsVerified: true, ClientRefusal: replica.ClientRefusal}
					reports[identity.NodeID(key.nodeID)], leader.Replicas = inferred, append(leader.Replicas, inferred)
				}
			}
		}
	}
}

// summarizeShard describes one shard, whose highest known term is term. lossNodeIDs are the nodes that answer, but have lost their replica of it.
func summarizeShard(descriptor *pb.ShardDescriptor, term uint64, reports shardReports, lossNodeIDs []uint32, plan *recovery.Plan) *pb.ShardStatus {
	shard := &pb.ShardStatus{Route: &pb.Route{Shard: descriptor, Term: term}}
	var voterCount int
	var waitReasons []string
	nodeIDsByDiskFault := map[string][]uint32{}
	for _, replica := range descriptor.GetReplicas() {
		if !replica.IsVoter() {
			continue
		}
		voterCount++
		nodeID, report := replica.GetNode(), reports[replica.GetNode()]
		if report == nil {
			shard.MissingNodeIds = append(shard.MissingNodeIds, uint32(nodeID))
			if slices.Contains(lossNodeIDs, uint32(nodeID)) {
				shard.DataLossNodeIds = append(shard.DataLossNodeIds, uint32(nodeID))
			}
			continue
		}
		if !report.IsVerified {
			shard.UnverifiedNodeIds = append(shard.UnverifiedNodeIds, uint32(nodeID))
		} else if report.LagNanoseconds != 0 {
			shard.LaggingNodeIds = append(shard.LaggingNodeIds, uint32(nodeID))
		}
		if report.DiskFault != "" {
			nodeIDsByDiskFault[report.DiskFault] = append(nodeIDsByDiskFault[report.DiskFault], uint32(nodeID))
		}
		if report.HasLostData {
			shard.DataLossNodeIds = append(shard.DataLossNodeIds, uint32(nodeID))
		}
		if report.IsLeader && report.Route.Term >= term {
			shard.Route.LeaderNodeId = uint32(nodeID)
		}
		if report.WaitReason != "" && len(waitReasons) == 0 {
			waitReasons = append(waitReasons, fmt.Sprintf("node %d reports: %s", nodeID, report.WaitReason))
		}
		shard.StoredBytes = max(shard.StoredBytes, report.StoredBytes)
		shard.RequestCount += report.RequestCount
	}

	isPresent := func(id identity.ReplicaID) bool { return reports[id.GetNode()] != nil }
	isVerified := func(id identity.ReplicaID) bool { return reports[id.GetNode()].GetIsVerified() }
	hasQuorum := descriptor.HasQuorum(isPresent)
	hasWorkingDisk := func(id identity.ReplicaID) bool { return isPresent(id) && reports[id.GetNode()].DiskFault == "" }
	hasLeader, hasDiskQuorum := shard.Route.LeaderNodeId != 0, descriptor.HasQuorum(hasWorkingDisk)
	clientRefusal := reports[identity.NodeID(shard.Route.LeaderNodeId)].GetClientRefusal()
	shard.IsAvailable = hasDiskQuorum && hasLeader && clientRefusal == ""
	hasLostQuorum := !descriptor.HasQuorum(func(id identity.ReplicaID) bool { return !slices.Contains(shard.DataLossNodeIds, uint32(id.GetNode())) })
	view := recovery.ShardView{Descriptor: descriptor, Replicas: reports, DataLossNodeIDs: shard.DataLossNodeIds, Plan: plan}
	shard.NeedsRecovery = !hasLeader && view.NeedsRecovery()
	if shard.IsAvailable {
		shard.ToleratedFailureCount = countToleratedFailures(descriptor, func(id identity.ReplicaID) bool { return isVerified(id) && hasWorkingDisk(id) })
		shard.PutRefusal = reports[identity.NodeID(shard.Route.LeaderNodeId)].PutRefusal
	}

	var reasons []string
	switch {
	case voterCount == 0:
		reasons = append(reasons, "no node that answers knows this shard's replicas")
	case shard.NeedsRecovery && hasLostQuorum:
		reasons = append(reasons, "too many voters have lost data, so acknowledged writes may be gone, and an election needs 'tidemark recover'")
	case shard.NeedsRecovery:
		reasons = append(reasons, "too few voters can prove that their disks are current, so an election needs every voter, or 'tidemark recover'")
	case !hasQuorum && hasLostQuorum:
		reasons = append(reasons, "too many voters have lost data, so acknowledged writes may be gone, and none that answers has a copy")
	case !hasQuorum:
		reasons = append(reasons, fmt.Sprintf("no quorum: %d of %d voters answer", voterCount-len(shard.MissingNodeIds), voterCount))
	case !hasDiskQuorum:
		reasons = append(reasons, "too few voters have a working disk")
	case !hasLeader:
		reasons = append(append(reasons, "no leader yet"), waitReasons...)
	case clientRefusal != "":
		reasons = append(reasons, clientRefusal)
	}
	if len(shard.MissingNodeIds) > 0 {
		reasons = append(reasons, "missing on "+FormatNodes(shard.MissingNodeIds))
	}
	if len(shard.DataLossNodeIds) > 0 {
		reasons = append(reasons, "data lost on "+FormatNodes(shard.DataLossNodeIds))
	}
	if len(shard.UnverifiedNodeIds) > 0 {
		reasons = append(reasons, "not yet verified on "+FormatNodes(shard.UnverifiedNodeIds))
	}
	for _, fault := range slices.Sorted(maps.Keys(nodeIDsByDiskFault)) {
		reasons = append(reasons, fault+" on "+FormatNodes(nodeIDsByDiskFault[fault]))
	}
	if len(shard.LaggingNodeIds) > 0 {
		reasons = append(reasons, "lagging on "+FormatNodes(shard.LaggingNodeIds))
	}
	shard.Explanation = strings.Join(reasons, "; ")
	return shard
}

// countToleratedFailures returns how many healthy voters, whichever they are, the quorum can lose.
func countToleratedFailures(descriptor *pb.ShardDescriptor, isHealthy func(identity.ReplicaID) bool) uint32 {
	toleratedCount := math.MaxInt
	// Each half of a joint configuration is the voters without one role.
	for _, otherHalf := range []pb.ReplicaRole{pb.ReplicaRole_REPLICA_ROLE_INCOMING, pb.ReplicaRole_REPLICA_ROLE_OUTGOING} {
		var voterCount, healthyCount int
		for _, replica := range descriptor.Replicas {
			if replica.IsVoter() && replica.Role != otherHalf {
				voterCount++
				if isHealthy(replica.GetReplicaID()) {
					healthyCount++
				}
			}
		}
		toleratedCount = min(toleratedCount, healthyCount-(voterCount/2+1))
	}
	return uint32(max(toleratedCount, 0))
}

// FormatNodes sorts nodeIDs and returns a text such as "nodes 2, 5".
func FormatNodes(nodeIDs []uint32) string {
	slices.Sort(nodeIDs)
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(nodeIDs), "[]"), " ", ", ")
	if len(nodeIDs) == 1 {
		return "node " + list
	}
	return "nodes " + list
}
