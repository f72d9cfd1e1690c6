package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/server/admin/statuspb"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	// statusTimeout is how long a node may take to report its status before it counts as unreachable.
	statusTimeout = 3 * time.Second
	// silentNodeTimeout replaces it for a node that has stopped reporting to the directory.
	silentNodeTimeout = time.Second
	// callsPerCallback limits the calls that one callback of the loop starts. Each may open a connection.
	callsPerCallback = 64
)

var (
	// nodeStatusMethod serves below version.AggregatedStatus, and reportMethod from then on.
	nodeStatusMethod = rpc.NewMethod[pb.GetNodeStatusRequest, pb.NodeStatus](64)
	reportMethod     = rpc.NewMethod[statuspb.ReportRequest, statuspb.Report](65)
)

type (
	reportRequests map[identity.NodeID]*statuspb.ReportRequest
	// reportReplies has a report with only Status.Error for each call that has failed.
	reportReplies map[identity.NodeID]*statuspb.Report
)

// RegisterPeerMethods answers the calls of the peers' admin services.
func (server *Server) RegisterPeerMethods() {
	nodeStatusMethod.Handle(server.Node.Endpoint, func(_ identity.NodeID, request *pb.GetNodeStatusRequest, respond func(*pb.NodeStatus)) {
		go server.sendNodeStatus(request, func(status *pb.NodeStatus) { server.Loop.Post(func() { respond(status) }) })
	})
	reportMethod.Handle(server.Node.Endpoint, func(_ identity.NodeID, request *statuspb.ReportRequest, respond func(*statuspb.Report)) {
		go server.sendNodeStatus(&pb.GetNodeStatusRequest{IncludeReplicas: true, OmitCounters: request.OmitCounters}, func(status *pb.NodeStatus) {
			report := makeReport(status, request)
			server.Loop.Post(func() { respond(report) })
		})
	})
}

func (server *Server) sendNodeStatus(request *pb.GetNodeStatusRequest, send func(*pb.NodeStatus)) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	if status, err := server.getNodeStatus(ctx, request); err == nil {
		send(status)
	}
}

// makeReport takes over status, which has all replicas.
func makeReport(status *pb.NodeStatus, request *statuspb.ReportRequest) *statuspb.Report {
	report := &statuspb.Report{Status: status}
	shardIDs := slices.Sorted(slices.Values(request.ShardIds))
	status.Replicas = slices.DeleteFunc(status.Replicas, func(replica *pb.ReplicaStatus) bool {
		descriptor := replica.Route.Shard
		if len(shardIDs) > 0 {
			_, isRequested := slices.BinarySearch(shardIDs, descriptor.Id)
			return !isRequested
		}
		if !isHealthy(replica) || descriptor.GetShardID().IsSystem() {
			return false
		}
		report.HealthyReplicas = append(report.HealthyReplicas, &statuspb.HealthyReplica{
			ShardId: descriptor.Id, Generation: descriptor.Generation, Term: replica.Route.Term, IsLeader: replica.IsLeader,
			StoredBytes: replica.StoredBytes, RequestCount: replica.RequestCount,
		})
		return true
	})
	return report
}

// isHealthy reports whether a HealthyReplica has everything of replica that summarizeShard reads.
func isHealthy(replica *pb.ReplicaStatus) bool {
	return replica.IsVerified && replica.Route.LeaderNodeId != 0 && replica.LagNanoseconds == 0 && !replica.HasLostData &&
		!replica.IsBehindRecovery && !replica.IsAtRecovery && cmp.Or(replica.WaitReason, replica.PutRefusal, replica.ClientRefusal, replica.DiskFault) == ""
}

// callNodes sends requests concurrently. Unless hasReports is set, each node sends all of its replicas in full.
func (server *Server) callNodes(ctx context.Context, requests reportRequests, hasReports bool) (reportReplies, error) {
	replies, endpoint := reportReplies{}, server.Node.Endpoint
	if len(requests) == 0 {
		return replies, nil
	}
	return guard.CallOnLoop(ctx, server.Loop, func(done func(reportReplies, *pb.Error)) {
		callNode := func(node identity.NodeID) {
			finishCall := func(report *statuspb.Report, err error) {
				if replies[node] = report; err != nil {
					replies[node] = &statuspb.Report{Status: &pb.NodeStatus{Error: err.Error()}}
				}
				if len(replies) == len(requests) {
					done(replies, nil)
				}
			}
			timeout := statusTimeout
			if server.Node.Directory.GetNode(node).GetUnreachableTimestamp() != 0 && node != endpoint.GetNodeID() {
				timeout = silentNodeTimeout
			}
			if hasReports {
				reportMethod.Call(endpoint, node, requests[node], timeout, finishCall)
				return
			}
			request := &pb.GetNodeStatusRequest{IncludeReplicas: true, OmitCounters: requests[node].OmitCounters}
			nodeStatusMethod.Call(endpoint, node, request, timeout, func(status *pb.NodeStatus, err error) {
				finishCall(&statuspb.Report{Status: status}, err)
			})
		}
		var delay time.Duration
		for nodes := range slices.Chunk(slices.Collect(maps.Keys(requests)), callsPerCallback) {
			server.Loop.Schedule(delay, func() {
				for _, node := range nodes {
					callNode(node)
				}
			})
			delay += time.Millisecond
		}
	})
}
