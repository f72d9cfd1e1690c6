package admin

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/admin/statuspb"
)

// clusterSample indexes the nodes' reports by shard.
type clusterSample struct {
	// nodes have no replicas.
	nodes                []*pb.NodeStatus
	isReachable          map[identity.NodeID]bool
	routes, systemRoutes *routing.Cache
	replicas             map[uint64][]replicaReport
	lossNodeIDs          map[uint64][]uint32
	// plan has founded the cluster, unless it is nil.
	plan *recovery.Plan
	// statuses holds the shards that a poll has found available.
	statuses map[*pb.ShardDescriptor]*pb.ShardStatus
	// answers and expanded are the buffers of describeShard.
	answers  shardReports
	expanded []*pb.ReplicaStatus
}

// replicaReport has one of the two forms.
type replicaReport struct {
	node    identity.NodeID
	full    *pb.ReplicaStatus
	healthy *statuspb.HealthyReplica
}

func (report replicaReport) getTerm() uint64 {
	return max(report.full.GetRoute().GetTerm(), report.healthy.GetTerm())
}

// newClusterSample takes over knownRoutes, which cover the data shards of which no replica answers.
func newClusterSample(knownRoutes *routing.Cache, plan *recovery.Plan) *clusterSample {
	return &clusterSample{
		routes: knownRoutes, systemRoutes: routing.NewCache(), plan: plan, isReachable: map[identity.NodeID]bool{},
		replicas: make(map[uint64][]replicaReport, knownRoutes.CountSegments()), lossNodeIDs: map[uint64][]uint32{}, answers: shardReports{},
		statuses: make(map[*pb.ShardDescriptor]*pb.ShardStatus, knownRoutes.CountSegments()),
	}
}

// addReport takes over the first report of a node.
func (sample *clusterSample) addReport(report *statuspb.Report) {
	status, node := report.Status, identity.NodeID(report.Status.NodeId)
	sample.nodes, sample.isReachable[node] = append(sample.nodes, status), status.Error == ""
	for _, shardID := range status.LostShardIds {
		sample.lossNodeIDs[shardID] = append(sample.lossNodeIDs[shardID], status.NodeId)
	}
	for _, replica := range report.HealthyReplicas {
		sample.addReplica(replica.ShardId, replicaReport{node: node, healthy: replica})
	}
	for _, replica := range status.Replicas {
		sample.addFullReplica(node, replica)
	}
	status.Replicas = nil
}

func (sample *clusterSample) addReplica(shardID uint64, report replicaReport) {
	reports := sample.replicas[shardID]
	if reports == nil {
		reports = make([]replicaReport, 0, pb.DefaultReplicationFactor)
	}
	sample.replicas[shardID] = append(reports, report)
}

func (sample *clusterSample) addFullReplica(node identity.NodeID, replica *pb.ReplicaStatus) {
	sample.addDescriptor(replica.Route.Shard)
	sample.addReplica(replica.Route.Shard.Id, replicaReport{node: node, full: replica})
}

func (sample *clusterSample) addDescriptor(descriptor *pb.ShardDescriptor) {
	sample.getCache(descriptor).Update(&pb.Route{Shard: descriptor})
}

func (sample *clusterSample) getCache(descriptor *pb.ShardDescriptor) *routing.Cache {
	if descriptor.GetShardID().IsSystem() {
		return sample.systemRoutes
	}
	return sample.routes
}

func (sample *clusterSample) listRoutes() []*pb.Route {
	return slices.Concat(sample.systemRoutes.List(keyspan.Span{}), sample.routes.List(keyspan.Span{}))
}

// refreshRoutes returns the present routes of the start keys of routes.
func (sample *clusterSample) refreshRoutes(routes []*pb.Route) (refreshed []*pb.Route) {
	for _, route := range routes {
		if newest := sample.getCache(route.Shard).Find(route.Shard.Start); newest.Shard.Id == route.Shard.Id {
			route = newest
		}
		refreshed = append(refreshed, route)
	}
	return refreshed
}

// makeDescriptorRequests asks one node for each descriptor that is newer than the sample's.
func (sample *clusterSample) makeDescriptorRequests() reportRequests {
	generations, requests := make(map[uint64]uint64, len(sample.replicas)), reportRequests{}
	for _, route := range sample.routes.List(keyspan.Span{}) {
		generations[route.Shard.Id] = max(generations[route.Shard.Id], route.Shard.Generation)
	}
	for shardID, reports := range sample.replicas {
		if len(reports) == 0 {
			continue
		}
		newest := slices.MaxFunc(reports, func(left, right replicaReport) int {
			return cmp.Compare(left.healthy.GetGeneration(), right.healthy.GetGeneration())
		})
		if newest.healthy.GetGeneration() > generations[shardID] {
			requests.addShard(newest.node, shardID)
		}
	}
	return requests
}

// makeVoterRequests asks the reachable voters of routes for their replicas.
func (sample *clusterSample) makeVoterRequests(routes []*pb.Route) reportRequests {
	requests := reportRequests{}
	for _, route := range routes {
		for _, member := range route.Shard.Replicas {
			if member.IsVoter() && sample.isReachable[member.GetNode()] {
				requests.addShard(member.GetNode(), route.Shard.Id)
			}
		}
	}
	return requests
}

// replaceReplicas takes the requested replicas from replies. It trusts the followers of a leader that has not answered: in the
// first poll, they may not have noticed its failure yet.
func (sample *clusterSample) replaceReplicas(requests reportRequests, replies reportReplies) {
	var nodes []*pb.NodeStatus
	for _, first := range sample.nodes {
		node, reply := identity.NodeID(first.NodeId), replies[identity.NodeID(first.NodeId)].GetStatus()
		if first.Error != "" {
			nodes = append(nodes, &pb.NodeStatus{NodeId: first.NodeId, Error: first.Error})
		} else if reply != nil && reply.Error == "" {
			isRequested := map[uint64]bool{}
			for _, shardID := range requests[node].ShardIds {
				isRequested[shardID] = true
				sample.replicas[shardID] = slices.DeleteFunc(sample.replicas[shardID], func(report replicaReport) bool {
					return report.node == node || !sample.isReachable[report.node]
				})
			}
			reply.Replicas = slices.DeleteFunc(reply.Replicas, func(replica *pb.ReplicaStatus) bool { return !isRequested[replica.Route.Shard.Id] })
			nodes = append(nodes, reply)
		}
	}
	addUnreachableLeaders(nodes)
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			sample.addFullReplica(identity.NodeID(node.NodeId), replica)
		}
	}
}

// resolveOutdatedRoutes finds the unavailable segments whose route may be outdated or is missing. Each takes its status from one of earlierSamples
// in which its keys were available. It returns the others.
func (sample *clusterSample) resolveOutdatedRoutes(earlierSamples []*clusterSample) (unresolved []routing.Segment) {
	resolved := map[*pb.ShardDescriptor]*pb.ShardStatus{}
	for _, routes := range []*routing.Cache{sample.systemRoutes, sample.routes} {
		for segment := range routes.IterateSegments(keyspan.Span{}) {
			if segment.Route == nil {
				unresolved = append(unresolved, segment)
			}
			if segment.Route == nil || sample.describeShard(segment.Route).IsAvailable || !sample.mayBeOutdated(segment) {
				continue
			}
			descriptor := segment.Route.Shard
			index := slices.IndexFunc(earlierSamples, func(earlier *clusterSample) bool {
				return !earlier.getCache(descriptor).ContainsSegment(segment.Span, func(part routing.Segment) bool {
					return !earlier.describeShard(part.Route).IsAvailable
				})
			})
			if index < 0 {
				unresolved = append(unresolved, segment)
			} else {
				earlier := earlierSamples[index]
				resolved[descriptor] = earlier.describeShard(earlier.getCache(descriptor).Find(segment.Span.Start))
			}
		}
	}
	for _, segment := range unresolved { // One descriptor may have several segments.
		delete(resolved, segment.Route.GetShard())
	}
	maps.Copy(sample.statuses, resolved)
	return unresolved
}

// mayBeOutdated reports whether a newer route has a part of the segment's shard, or too many of its voters answer without a replica.
func (sample *clusterSample) mayBeOutdated(segment routing.Segment) bool {
	descriptor := segment.Route.Shard
	hasReport := func(id identity.ReplicaID) bool {
		return slices.ContainsFunc(sample.replicas[descriptor.Id], func(report replicaReport) bool { return report.node == id.GetNode() })
	}
	isReachable := func(id identity.ReplicaID) bool { return sample.isReachable[id.GetNode()] }
	return !segment.Span.Equal(descriptor.GetKeySpan()) || descriptor.HasQuorum(isReachable) && !descriptor.HasQuorum(hasReport)
}

// listUnavailableShards returns those of routes whose shards are unavailable.
func (sample *clusterSample) listUnavailableShards(routes []*pb.Route) []*pb.Route {
	return slices.DeleteFunc(routes, func(route *pb.Route) bool {
		shard := sample.describeShard(route)
		if shard.IsAvailable {
			sample.statuses[route.Shard] = shard
		}
		return shard.IsAvailable
	})
}

// describeShard returns the status of route, which may be nil.
func (sample *clusterSample) describeShard(route *pb.Route) *pb.ShardStatus {
	descriptor, term := route.GetShard(), route.GetTerm()
	if shard := sample.statuses[descriptor]; shard != nil {
		return shard
	}
	clear(sample.answers)
	for _, member := range descriptor.GetReplicas() {
		if sample.isReachable[member.GetNode()] {
			sample.answers[member.GetNode()] = nil
		}
	}
	for index, report := range sample.replicas[descriptor.GetId()] {
		if term = max(term, report.getTerm()); descriptor.FindReplica(report.node) != nil {
			sample.answers[report.node] = sample.expandReport(index, report)
		}
	}
	return summarizeShard(descriptor, term, sample.answers, sample.lossNodeIDs[descriptor.GetId()], sample.plan)
}

// expandReport returns the full form of report. It is valid until the next call with index.
func (sample *clusterSample) expandReport(index int, report replicaReport) *pb.ReplicaStatus {
	if report.full != nil {
		return report.full
	}
	for len(sample.expanded) <= index {
		sample.expanded = append(sample.expanded, &pb.ReplicaStatus{Route: &pb.Route{}, IsVerified: true})
	}
	full, healthy := sample.expanded[index], report.healthy
	full.Route.Term, full.IsLeader, full.StoredBytes, full.RequestCount = healthy.Term, healthy.IsLeader, healthy.StoredBytes, healthy.RequestCount
	return full
}
