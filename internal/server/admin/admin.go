package admin

import (
	"context"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/version"
)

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
	status.MachineBootId = server.Node.Directory.GetMachineBootHint()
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
