package server_test

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

type changeCall struct {
	method  string
	request proto.Message
}

// listOppositeChanges returns pairs of a delayed change and a later one that it must not undo. Most later ones alter nothing.
func listOppositeChanges() [][2]changeCall {
	span := pb.NewSpan(keyspan.FromPrefix([]byte("tenant/")))
	createHold := changeCall{pb.Purges_CreateHold_FullMethodName, &pb.CreateHoldRequest{Name: "case", Span: span}}
	releaseHold := changeCall{pb.Purges_ReleaseHold_FullMethodName, &pb.ReleaseHoldRequest{Name: "case"}}
	createJob := changeCall{pb.Loads_CreateLoadJob_FullMethodName, &pb.CreateLoadJobRequest{Name: "job", Span: span}}
	endJob := changeCall{pb.Loads_EndLoadJob_FullMethodName, &pb.EndLoadJobRequest{Name: "job"}}
	createSeal := changeCall{pb.Purges_CreateSeal_FullMethodName, &pb.SealRequest{Span: span}}
	removeSeal := changeCall{pb.Purges_RemoveSeal_FullMethodName, &pb.SealRequest{Span: span, RemovesAll: true}}
	changeSettings := func(request *pb.ChangePurgeSettingsRequest) changeCall {
		return changeCall{pb.Purges_ChangeSettings_FullMethodName, request}
	}
	changeRole := func(action pb.ChangeRoleRequest_Action) changeCall {
		return changeCall{pb.Roles_ChangeRole_FullMethodName, &pb.ChangeRoleRequest{Action: action, Role: &pb.Role{Name: "monitor", Users: []string{"user"}}}}
	}
	setState := func(state pb.NodeState) changeCall {
		return changeCall{pb.Fleet_SetNodeState_FullMethodName, &pb.SetNodeStateRequest{NodeId: 6, State: state}}
	}
	drainNode := func(isCancel bool) changeCall {
		return changeCall{pb.Fleet_DrainNode_FullMethodName, &pb.DrainNodeRequest{NodeId: 6, Force: true, Cancel: isCancel}}
	}
	moveReplica := func(from, to uint32) changeCall {
		return changeCall{pb.Fleet_MoveReplica_FullMethodName, &pb.MoveReplicaRequest{ShardId: 2, FromNodeId: from, ToNodeId: to}}
	}
	transferLeader := func(node uint32) changeCall {
		return changeCall{pb.Fleet_TransferLeader_FullMethodName, &pb.TransferLeaderRequest{ShardId: 2, NodeId: node}}
	}
	setLimit := changeCall{pb.RateLimits_SetRateLimit_FullMethodName, &pb.SetRateLimitRequest{Limit: &pb.RateLimit{Span: span, RowsPerSecond: 9}}}
	removeLimit := changeCall{pb.RateLimits_RemoveRateLimit_FullMethodName, &pb.RemoveRateLimitRequest{Span: span}}
	setRetention := changeCall{pb.Retention_SetRetention_FullMethodName, &pb.ChangeRetentionRequest{Span: span, KeepSeconds: 3600}}
	removeRetention := changeCall{pb.Retention_RemoveRetention_FullMethodName, &pb.ChangeRetentionRequest{Span: span}}
	clearLeaderZones := changeCall{pb.Fleet_SetLeaderZones_FullMethodName, &pb.SetLeaderZonesRequest{}}
	return [][2]changeCall{
		{releaseHold, createHold},
		{createHold, releaseHold},
		{createHold, releaseHold}, // The hold does not exist.
		{endJob, createJob},
		{createJob, endJob},
		{createJob, endJob}, // The job does not exist.
		{removeSeal, createSeal},
		{createSeal, removeSeal},
		{{pb.KeyValue_Write_FullMethodName, &pb.WriteRequest{RangeDeletes: []*pb.Span{span}, Purge: &pb.PurgeOptions{Seal: true}}}, removeSeal},
		{changeSettings(&pb.ChangePurgeSettingsRequest{HoldId: "case"}), createHold},
		{changeSettings(&pb.ChangePurgeSettingsRequest{MaxBytes: 1}), changeSettings(&pb.ChangePurgeSettingsRequest{MaxBytes: 2})},
		{changeRole(pb.ChangeRoleRequest_ACTION_REMOVE), changeRole(pb.ChangeRoleRequest_ACTION_ADD)},
		{changeRole(pb.ChangeRoleRequest_ACTION_ADD), changeRole(pb.ChangeRoleRequest_ACTION_REMOVE)},
		{setState(pb.NodeState_NODE_STATE_DECOMMISSIONING), setState(pb.NodeState_NODE_STATE_ACTIVE)},
		{setRetention, removeRetention},
		{removeRetention, setRetention},
		{setLimit, removeLimit},
		{removeLimit, setLimit},
		{drainNode(true), drainNode(false)},
		{drainNode(false), drainNode(true)},
		{moveReplica(1, 6), moveReplica(6, 1)},
		{transferLeader(1), transferLeader(2)},
		{clearLeaderZones, clearLeaderZones},
	}
}

func TestEveryChangingMethodHasAFence(t *testing.T) {
	readOnly := regexp.MustCompile(`^(Get|MultiGet|MultiScan|List|Check|Scan|Verify|Watch|WaitFor|Probe)`)
	// No later call reverses these. The writes of a stream are those of Write. A load is ordered by its as-of time.
	// A merge names its source, whose ID no split creates again.
	irreversible := []string{
		"Stream", "LoadRows", "RestoreSpan", "MarkPurgeUndone", "SplitShard", "PreSplit", "MergeShard",
		"PrepareUndo", "CommitUndo", "EndUndo", "FinalizeVersion", "FinishRecovery", "Join", "CreateCluster",
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				name := string(service.Methods().Get(methodIndex).Name())
				isTested := slices.ContainsFunc(append(listOppositeChanges(), listOppositeBackupChanges("", "")...), func(pair [2]changeCall) bool {
					field, _ := pb.FindFenceField(pair[0].request)
					return field != nil && strings.HasSuffix(pair[0].method, string(service.FullName())+"/"+name)
				})
				assert.True(t, isTested || readOnly.MatchString(name) || slices.Contains(irreversible, name), "listOppositeChanges lacks %s", name)
			}
		}
		return true
	})
}

func TestChangeWithoutAFenceIsRefused(t *testing.T) {
	t.Parallel()
	connection := dialNode(t, localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0])
	service := pb.NewKeyValueClient(connection)
	stream, err := service.Stream(t.Context())
	require.NoError(t, err)
	for _, pair := range listOppositeChanges() {
		call := pair[0]
		field, _ := pb.FindFenceField(call.request)
		*field = &pb.Fence{} // The connection would replace nil.
		assert.ErrorContains(t, connection.Invoke(t.Context(), call.method, call.request, &emptypb.Empty{}), "fence.token is 0", "%v", call)
		if write, isWrite := call.request.(*pb.WriteRequest); isWrite {
			*field = nil
			require.NoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Write: write}}}))
			batch, err := stream.Recv()
			require.NoError(t, err)
			assert.ErrorContains(t, batch.Responses[0].Error, "fence.token is 0")
		}
	}
	put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("tenant/1")}}}
	_, err = service.Write(t.Context(), put)
	require.NoError(t, err)
	put.SealChange = &pb.SealChange{Span: pb.NewSpan(keyspan.Span{})}
	_, err = service.Write(t.Context(), put)
	require.ErrorContains(t, err, "only nodes may set it")
}

func TestDelayedChangeNeverUndoesALaterOne(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 6, Settings: []string{"--disable-balancing=true"}})
	connection := dialNode(t, cluster.Nodes[0])
	purges := pb.NewPurgesClient(connection)
	addFence := func(call changeCall) changeCall {
		call.request = proto.Clone(call.request)
		field, sealSpans := pb.FindFenceField(call.request)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			var err error
			*field, err = purges.GetFence(t.Context(), &pb.GetFenceRequest{SealSpans: sealSpans})
			assert.NoError(collect, err)
		}, time.Minute, 10*time.Millisecond)
		return call
	}
	// sendCall returns the first error that is not an outage.
	sendCall := func(call changeCall) (err error) {
		require.Eventually(t, func() bool {
			err = connection.Invoke(t.Context(), call.method, call.request, &emptypb.Empty{})
			return pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		}, 2*time.Minute, 10*time.Millisecond, "%v", call)
		return err
	}
	for _, pair := range listOppositeChanges() {
		delayed, later := addFence(pair[0]), addFence(pair[1])
		if err := sendCall(later); err != nil {
			require.Regexp(t, "no (hold|job) has the name", err.Error(), "%v", later)
		}
		assert.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, pb.GetErrorCode(sendCall(delayed)), "%v", delayed)
	}

	// A retry that meets its own change succeeds, and does not apply it again.
	create, release := listOppositeChanges()[1][0], listOppositeChanges()[1][1]
	require.NoError(t, sendCall(create))
	release = addFence(release)
	require.NoError(t, sendCall(release))
	require.NoError(t, sendCall(create))
	require.NoError(t, sendCall(release))
	listed, err := purges.ListHolds(t.Context(), &pb.ListHoldsRequest{})
	require.NoError(t, err)
	require.Len(t, listed.Holds, 1)
}

func TestDirectoryLeaderWithoutAQuorumConfirmsNoList(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, Settings: []string{"--disable-balancing=true"}})
	connection := dialNode(t, cluster.Nodes[0])
	fleet, purges := pb.NewFleetClient(connection), pb.NewPurgesClient(connection)
	require.Eventually(t, func() bool {
		_, err := fleet.TransferLeader(t.Context(), &pb.TransferLeaderRequest{ShardId: 1, NodeId: uint32(cluster.Nodes[0].ID)})
		nodes, _ := fleet.ListNodes(t.Context(), &pb.ListNodesRequest{})
		roles, _ := pb.NewRolesClient(connection).ListRoles(t.Context(), &pb.ListRolesRequest{})
		return err == nil && nodes != nil && !nodes.IsUnconfirmed && roles != nil && !roles.IsUnconfirmed
	}, time.Minute, 10*time.Millisecond)
	// The leader cannot tell whether the others have elected another, which may have changed the records.
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Kill())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := purges.ListHolds(ctx, &pb.ListHoldsRequest{})
		assert.Error(t, err)
	})
	calls.Go(func() {
		_, err := purges.GetSettings(ctx, &pb.GetPurgeSettingsRequest{})
		assert.Error(t, err)
	})
	calls.Go(func() {
		nodes, err := fleet.ListNodes(t.Context(), &pb.ListNodesRequest{})
		assert.True(t, nodes.GetIsUnconfirmed(), "%v", err)
	})
	calls.Go(func() {
		shards, err := fleet.ListShards(t.Context(), &pb.ListShardsRequest{})
		assert.True(t, shards.GetIsUnconfirmed(), "%v", err)
	})
	calls.Go(func() {
		roles, err := pb.NewRolesClient(connection).ListRoles(t.Context(), &pb.ListRolesRequest{})
		assert.True(t, roles.GetIsUnconfirmed(), "%v", err)
	})
	calls.Wait()
}
