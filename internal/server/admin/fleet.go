package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// maxPreSplitKeyCount bounds one pre-split, whose shards do not merge by size.
const maxPreSplitKeyCount = 100_000

var fleetMethods = guard.Methods{
	pb.Fleet_GetLeaderZones_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Fleet_SetLeaderZones_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Fleet_ListNodes_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_ListShards_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
	},
	pb.Fleet_DrainNode_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_SetNodeState_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_SplitShard_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_MergeShard_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_PreSplit_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_MoveReplica_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
	pb.Fleet_TransferLeader_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount,
	},
}

type fleetService struct {
	pb.UnimplementedFleetServer
	server *Server
	// directory belongs to the loop.
	directory *directory.Directory
}

// runOperation runs a directory operation that has no result.
func (service *fleetService) runOperation(ctx context.Context, start func(done func(*pb.Error))) (*pb.FleetResponse, error) {
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.FleetResponse, *pb.Error)) {
		start(func(failure *pb.Error) { done(&pb.FleetResponse{}, failure) })
	})
}

// confirmRecords reports whether the node has every record that was written before the call.
func (service *fleetService) confirmRecords(ctx context.Context) bool {
	isConfirmed, _ := guard.CallOnLoop(ctx, service.server.Loop, func(done func(bool, *pb.Error)) {
		service.directory.ConfirmRecords(func(isConfirmed bool) { done(isConfirmed, nil) })
	})
	return isConfirmed
}

func (service *fleetService) ListNodes(ctx context.Context, _ *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	isConfirmed := service.confirmRecords(ctx)
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.ListNodesResponse, *pb.Error)) {
		service.directory.ListNodeStatuses(func(statuses []directory.NodeStatus) {
			response := &pb.ListNodesResponse{ClusterVersion: service.directory.GetClusterVersion(), IsUnconfirmed: !isConfirmed}
			replicaCounts := service.directory.CountReplicas()
			for _, status := range statuses {
				record, summary := status.Record, status.Summary
				response.Nodes = append(response.Nodes, &pb.NodeInfo{
					Id: record.Id, Address: record.Address, Zone: record.Zone, State: record.State, MaxVersion: record.MaxVersion,
					IsErased: record.IsErased, ReplicaCount: uint32(replicaCounts[identity.NodeID(record.Id)]),
					IsReachable: summary != nil, IsDraining: summary.GetIsDraining(), LeaderCount: summary.GetLeaderCount(),
					StoredBytes: summary.GetBytes(), RequestRate: summary.GetRequestRate(), DiskAvailableBytes: summary.GetDiskAvailableBytes(),
					DiskSpareBytes: summary.GetDiskSpareBytes(),
				})
			}
			done(response, nil)
		})
	})
}

func (service *fleetService) DrainNode(ctx context.Context, request *pb.DrainNodeRequest) (*pb.FleetResponse, error) {
	return service.runOperation(ctx, func(done func(*pb.Error)) { service.directory.DrainNode(request, done) })
}

func (service *fleetService) SetNodeState(ctx context.Context, request *pb.SetNodeStateRequest) (*pb.FleetResponse, error) {
	service.server.Logger.Info("an operator sets a node's state", "target_node_id", request.NodeId, "state", request.State, "caller", guard.GetCaller(ctx).Name)
	return service.runOperation(ctx, func(done func(*pb.Error)) { service.directory.SetNodeState(request, done) })
}

func (service *fleetService) ListShards(ctx context.Context, _ *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	isConfirmed := service.confirmRecords(ctx)
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.ListShardsResponse, *pb.Error)) {
		service.directory.ListShards(func(shards []*pb.ShardInfo) {
			done(&pb.ListShardsResponse{Shards: shards, IsUnconfirmed: !isConfirmed}, nil)
		})
	})
}

func validateSplitKeys(keys ...[]byte) *pb.Error {
	if len(keys) > maxPreSplitKeyCount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%d split keys exceed the limit of %d", len(keys), maxPreSplitKeyCount)
	}
	for _, key := range keys {
		if len(key) == 0 || len(key) > pb.MaxKeyBytes {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a split key has %d bytes, expected 1 to %d", len(key), pb.MaxKeyBytes)
		}
	}
	return nil
}

func (service *fleetService) SplitShard(ctx context.Context, request *pb.SplitShardRequest) (*pb.FleetResponse, error) {
	if failure := validateSplitKeys(request.Key); failure != nil {
		return nil, failure
	}
	return backend.CallWithRolesCheck(ctx, service.server.Backend, pb.Fleet_SplitShard_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.FleetResponse, *pb.Error)) {
			service.directory.SplitShardForUser(request.Key, rolesCheck, func(failure *pb.Error) { done(&pb.FleetResponse{}, failure) })
		})
}

func (service *fleetService) MergeShard(ctx context.Context, request *pb.MergeShardRequest) (*pb.MergeShardResponse, error) {
	return backend.CallWithRolesCheck(ctx, service.server.Backend, pb.Fleet_MergeShard_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.MergeShardResponse, *pb.Error)) {
			service.directory.MergeShard(request.Source, rolesCheck, done)
		})
}

func (service *fleetService) PreSplit(ctx context.Context, request *pb.PreSplitRequest) (*pb.PreSplitResponse, error) {
	if failure := validateSplitKeys(request.Keys...); failure != nil {
		return nil, failure
	}
	keys := directorypb.NormalizeSplitKeys(request.Keys)
	return backend.CallWithRolesCheck(ctx, service.server.Backend, pb.Fleet_PreSplit_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.PreSplitResponse, *pb.Error)) {
			service.directory.PreSplit(keys, rolesCheck, done)
		})
}

func (service *fleetService) MoveReplica(ctx context.Context, request *pb.MoveReplicaRequest) (*pb.FleetResponse, error) {
	return service.runOperation(ctx, func(done func(*pb.Error)) { service.directory.MoveReplica(request, done) })
}

func (service *fleetService) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.FleetResponse, error) {
	return service.runOperation(ctx, func(done func(*pb.Error)) { service.directory.TransferLeader(request, done) })
}

func (service *fleetService) GetLeaderZones(ctx context.Context, _ *pb.GetLeaderZonesRequest) (*pb.LeaderZones, error) {
	return guard.CallOnLoop(ctx, service.server.Loop, service.directory.LeaderZones.GetZones)
}

func (service *fleetService) SetLeaderZones(ctx context.Context, request *pb.SetLeaderZonesRequest) (*pb.LeaderZones, error) {
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.LeaderZones, *pb.Error)) {
		service.directory.LeaderZones.SetZones(guard.GetCaller(ctx).Name, request, done)
	})
}
