package admin

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// statusTimeout is how long a node may take to report its status before it counts as unreachable.
	statusTimeout = 3 * time.Second
)

var (
	nodeStatusMethod = rpc.NewMethod[pb.GetNodeStatusRequest, pb.NodeStatus](64)
)

// RegisterPeerMethods answers the calls of the peers' admin services.
func (server *Server) RegisterPeerMethods() {
	endpoint := server.Node.Endpoint
	nodeStatusMethod.Handle(endpoint, func(_ identity.NodeID, request *pb.GetNodeStatusRequest, respond func(*pb.NodeStatus)) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
			defer cancel()
			if status, err := server.getNodeStatus(ctx, request); err == nil {
				server.Loop.Post(func() { respond(status) })
			}
		}()
	})
}

var adminMethods = guard.Methods{
	pb.Admin_GetNodeStatus_FullMethodName: {
		Level: security.LevelMonitor, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Admin_GetClusterStatus_FullMethodName: {
		Level: security.LevelMonitor, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Admin_Verify_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Admin_FinishRecovery_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Admin_FinalizeVersion_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
}

type adminService struct {
	pb.UnimplementedAdminServer
	server *Server
}

func (service *adminService) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	return service.server.getNodeStatus(ctx, request)
}

func (service *adminService) GetClusterStatus(ctx context.Context, request *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	return service.server.GetClusterStatus(ctx, request)
}

func (service *adminService) FinalizeVersion(ctx context.Context, request *pb.FinalizeVersionRequest) (*pb.FinalizeVersionResponse, error) {
	if request.Version == 0 {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "version is 0, expected at least 1")
	}
	return backend.CallWithRolesCheck(ctx, service.server.Backend, pb.Admin_FinalizeVersion_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.FinalizeVersionResponse, *pb.Error)) {
			service.server.Node.Directory.FinalizeVersion(request.Version, rolesCheck, func(failure *pb.Error) {
				if failure != nil {
					done(nil, failure)
					return
				}
				service.server.Node.Directory.AnnounceVersion(func() { done(&pb.FinalizeVersionResponse{}, nil) })
			})
		})
}

// nodeReply is one node's answer to callEveryNode.
type nodeReply[Response any] struct {
	node     *directorypb.NodeRecord
	response Response
	err      error
}

// callEveryNode calls the cluster's members, as this node last knew them, in order of ID.
func callEveryNode[Request, Response rpc.Message](ctx context.Context, server *Server, method rpc.Method[Request, Response],
	request Request) ([]nodeReply[Response], error) {
	return guard.CallOnLoop(ctx, server.Loop, func(done func([]nodeReply[Response], *pb.Error)) {
		members := server.listMembers()
		replies, remainingCount := make([]nodeReply[Response], len(members)), len(members)
		for index, member := range members {
			method.Call(server.Node.Endpoint, identity.NodeID(member.Id), request, statusTimeout, func(response Response, err error) {
				replies[index] = nodeReply[Response]{member, response, err}
				if remainingCount--; remainingCount == 0 {
					done(replies, nil)
				}
			})
		}
	})
}

// listMembers returns this node and every other that may hold a replica. It runs on the loop.
func (server *Server) listMembers() []*directorypb.NodeRecord {
	ownID := uint32(server.GetIdentity().NodeID)
	members := []*directorypb.NodeRecord{{Id: ownID, Address: server.AdvertiseAddress, Zone: server.Zone}}
	for _, record := range server.Node.Directory.ListNodes() {
		if record.Id != ownID && !catalog.IsRemoved(record) {
			members = append(members, record)
		}
	}
	slices.SortFunc(members, func(left, right *directorypb.NodeRecord) int { return int(left.Id) - int(right.Id) })
	return members
}

func (server *Server) listRoutes(ctx context.Context, span keyspan.Span) ([]*pb.Route, error) {
	return guard.CallOnLoop(ctx, server.Loop, func(done func([]*pb.Route, *pb.Error)) { done(server.Node.Routes.List(span), nil) })
}

// GetClusterStatus reports an outage only once a shard is unavailable in two consecutive samples,
// or the attempts are used up. Nodes answer at different moments, so a single sample can miss the
// leader of a shard that is just splitting or changing its leader.
func (server *Server) GetClusterStatus(ctx context.Context, request *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	const maxSampleCount, sampleInterval = 3, 100 * time.Millisecond
	var wasUnavailable map[uint64]bool
	for sampleCount := 1; ; sampleCount++ {
		cluster, err := server.sampleCluster(ctx, request, sampleCount > 1)
		if err != nil || cluster.IsFullyAvailable() || sampleCount == maxSampleCount {
			return cluster, err
		}
		isUnavailable := map[uint64]bool{}
		for _, shard := range append([]*pb.ShardStatus{cluster.Directory}, cluster.Shards...) {
			id := shard.Route.GetShard().GetId()
			if isUnavailable[id] = !shard.IsAvailable; isUnavailable[id] && wasUnavailable[id] {
				return cluster, nil
			}
		}
		wasUnavailable = isUnavailable
		time.Sleep(sampleInterval)
	}
}

// sampleCluster takes the followers' word for a leader that does not answer only if trustsFollowers. In a first sample, they may
// not have noticed its failure yet.
func (server *Server) sampleCluster(ctx context.Context, request *pb.GetClusterStatusRequest, trustsFollowers bool) (*pb.ClusterStatus, error) {
	routes, err := server.listRoutes(ctx, keyspan.Span{})
	if err != nil {
		return nil, err
	}
	replies, err := callEveryNode(ctx, server, nodeStatusMethod, &pb.GetNodeStatusRequest{IncludeReplicas: true, OmitCounters: !request.IncludeCounters})
	if err != nil {
		return nil, err
	}
	nodes := make([]*pb.NodeStatus, len(replies))
	for index, reply := range replies {
		if nodes[index] = reply.response; reply.err != nil {
			nodes[index] = &pb.NodeStatus{NodeId: reply.node.Id, Address: reply.node.Address, Zone: reply.node.Zone, Error: reply.err.Error()}
		}
	}
	if trustsFollowers {
		addUnreachableLeaders(nodes)
	}
	erasureWarnings, err := guard.CallOnLoop(ctx, server.Loop, func(done func([]string, *pb.Error)) {
		done(listErasureWarnings(server.Node.Directory.ListNodes()), nil)
	})
	if err != nil {
		return nil, err
	}
	cluster, stored := summarizeCluster(nodes, routes, server.Node.Directory.GetRecoveries().GetLastPlan(), request.IncludeHealthyShards), server.GetIdentity()
	cluster.Warnings = append(cluster.Warnings, erasureWarnings...)
	if cluster.IsRecoveryUnfinished, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.IsRecoveryUnfinished); err != nil {
		return nil, err
	}
	if cluster.IsRecoveryUnfinished {
		cluster.Warnings = append(cluster.Warnings, "no purge becomes erased, and a new purge name needs --cutoff, until 'tidemark recover finish'")
	}
	isMergePending, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.IsSettingsMergePending)
	if err != nil {
		return nil, err
	}
	if isMergePending {
		cluster.Warnings = append(cluster.Warnings,
			"with TLS, only the user admin is served until the cluster has read its backup repository, or 'tidemark backup detach' ends the backups")
	}
	if cluster.NeedsRestoreFinish, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.MayHaveLostNames); err != nil {
		return nil, err
	}
	if cluster.NeedsRestoreFinish {
		cluster.Warnings = append(cluster.Warnings,
			"the restore may have lost purge names and policies, so a new name needs --cutoff, and no policy runs, until 'tidemark recover finish'")
	}
	rateLimits, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.RateLimits.GetStats)
	if err != nil {
		return nil, err
	}
	cluster.RateLimitCount = uint32(rateLimits.LimitCount)
	cluster.Backup, err = backend.ReadOnLoop(ctx, server.Loop, server.Node.Backups.GetStatus)
	if err != nil {
		return nil, err
	}
	if repository := cluster.Backup.Repository; repository != nil {
		repository.Periods = repository.Periods[max(len(repository.Periods)-1, 0):]
	}
	now, err := backend.ReadOnLoop(ctx, server.Loop, server.Clock.GetPhysicalTime)
	if err != nil {
		return nil, err
	}
	cluster.BackupAgeNanoseconds = uint64(cluster.Backup.GetAge(uint64(now)))
	cluster.Warnings = append(cluster.Warnings, listBackupWarnings(cluster.Backup)...)
	cluster.ClusterId, cluster.NodeId = uint64(stored.ClusterID), uint32(stored.NodeID)
	for _, node := range nodes {
		node.Replicas = nil
	}
	return cluster, nil
}

func (server *Server) getNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	status, err := guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.NodeStatus, *pb.Error)) { done(server.DescribeReplicas(), nil) })
	if err != nil {
		return nil, err
	}
	if !request.IncludeReplicas {
		status.Replicas = nil
	}
	if !request.OmitCounters {
		if status.Counters, err = server.Metrics.GatherCounters(); err != nil {
			return nil, err
		}
	}
	stored := server.GetIdentity()
	status.NodeId, status.ClusterId, status.BootId = uint32(stored.NodeID), uint64(stored.ClusterID), uint64(server.BootID)
	status.Address, status.Zone, status.Version = server.AdvertiseAddress, server.Zone, version.GetVersion()
	status.ProcessId, status.UptimeNanoseconds = uint32(os.Getpid()), uint64(server.GetUptime())
	// A figure that cannot be read stays zero: the rest of the status is still useful.
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		status.CpuNanoseconds = uint64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	if process, err := procfs.Self(); err == nil {
		statistics, _ := process.Stat()
		status.ResidentBytes = uint64(statistics.ResidentMemory())
	}
	disk, _ := server.Node.Store.Disk.MeasureDisk()
	status.DiskTotalBytes, status.DiskAvailableBytes = disk.TotalBytes, disk.AvailableBytes
	return status, nil
}

// DescribeReplicas returns the fields of the node's status that only the loop can read.
func (server *Server) DescribeReplicas() *pb.NodeStatus {
	status := &pb.NodeStatus{IsReady: !server.IsStopping.Load() && server.Node.Directory.CheckReadiness() == nil}
	feeds := server.Node.Feeds.GetStats()
	status.FeedCount, status.FeedLagNanoseconds = uint32(feeds.ActiveCount), uint64(feeds.Lag)
	restrictions := server.Node.Liveness.GetRestrictions(server.GetIdentity().NodeID)
	if server.Node.Liveness.GetStats().ClockOffset.Abs() > server.Clock.GetMaxOffset() { // A node without replicas has only an estimate.
		restrictions |= liveness.RestrictionClockOffset
	}
	status.LeadRestriction = strings.Join(restrictions.ListNames(), ", ")
	for _, descriptor := range server.Node.Directory.ListMissingReplicas() {
		if server.Node.Store.Repair.Loss.IsAffected(descriptor.GetShardID()) {
			status.LostShardIds = append(status.LostShardIds, descriptor.Id)
		}
	}
	for _, info := range server.Node.Store.ListReplicas() {
		replica := info.MakeReport()
		replica.StoredBytes, replica.RequestCount = uint64(info.Bytes), info.RequestCount
		replica.PutRefusal = server.Node.Store.GetPutRefusal(replica.Route.Shard.GetShardID())
		replica.ClientRefusal = server.Node.Store.GetClientRefusal(replica.Route.Shard.GetShardID())
		if leader := identity.NodeID(replica.Route.LeaderNodeId); !replica.IsLeader && !server.Node.Liveness.IsLive(leader) {
			replica.Route = &pb.Route{Shard: replica.Route.Shard, Term: replica.Route.Term}
		}
		replica.DiskFault = server.Node.Store.Disk.GetDiskFault()
		status.Replicas = append(status.Replicas, replica)
		status.StoredBytes += replica.StoredBytes
		status.LagNanoseconds = max(status.LagNanoseconds, replica.LagNanoseconds)
		if !replica.IsVerified && replica.Route.Shard.FindReplica(server.GetIdentity().NodeID).IsVoter() {
			status.IsReady = false
		}
		if !replica.Route.Shard.GetShardID().IsSystem() {
			status.ReplicaCount++
			if replica.IsLeader {
				status.LeaderCount++
			}
		}
	}
	if server.Authorizer != nil && !server.Node.Access.IsConfirmed() {
		status.IsReady = false
	}
	if server.Node.Store.Repair.IsComparingAdoptedFiles() {
		status.IsReady = false
	}
	if len(status.Replicas) > 0 && !server.Clock.HasReference() {
		// The node would refuse writes as a leader.
		status.IsReady = false
	}
	if len(status.Replicas) == 0 && !server.Node.Directory.IsSynced() {
		// The node would not know where to forward requests.
		status.IsReady = false
	}
	return status
}

func (service *adminService) FinishRecovery(ctx context.Context, request *pb.FinishRecoveryRequest) (*pb.FinishRecoveryResponse, error) {
	if actualID := uint64(service.server.GetIdentity().ClusterID); request.ClusterId != actualID {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cluster_id is %d, expected %d", request.ClusterId, actualID)
	}
	return backend.CallWithRolesCheck(ctx, service.server.Backend, pb.Admin_FinishRecovery_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.FinishRecoveryResponse, *pb.Error)) {
			node, finish := service.server.Node, func(failure *pb.Error) { done(&pb.FinishRecoveryResponse{}, failure) }
			node.FinishRecovery(rolesCheck, func(failure *pb.Error) {
				if failure != nil {
					finish(failure)
				} else {
					node.Backups.FinishRestore(rolesCheck, finish)
				}
			})
		})
}
