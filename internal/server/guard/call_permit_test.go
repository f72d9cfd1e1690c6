package guard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestCallsForAnUnavailableShardDelayNoOthers(t *testing.T) {
	healthy, unavailable := pb.NewSpan(keyspan.FromPrefix([]byte("a"))), pb.NewSpan(keyspan.FromPrefix([]byte("x")))
	healthyOnly, both := []*pb.Span{healthy}, []*pb.Span{healthy, unavailable}
	for name, test := range map[string]struct {
		method         string
		blocked, other proto.Message
	}{
		"named purge":     {pb.Purges_CheckPurge_FullMethodName, &pb.CheckPurgeRequest{Spans: healthyOnly, Purge: &pb.PurgeOptions{Name: "name"}}, &pb.CheckPurgeRequest{Spans: healthyOnly}},
		"purge":           {pb.Purges_CheckPurge_FullMethodName, &pb.CheckPurgeRequest{Spans: both}, &pb.CheckPurgeRequest{Spans: healthyOnly}},
		"versions":        {pb.Purges_ScanVersions_FullMethodName, &pb.ScanVersionsRequest{Span: unavailable}, &pb.ScanVersionsRequest{Span: healthy}},
		"seal list":       {pb.Purges_ListSeals_FullMethodName, &pb.ListSealsRequest{Span: unavailable}, &pb.ListSealsRequest{Span: healthy}},
		"seal":            {pb.Purges_CreateSeal_FullMethodName, &pb.SealRequest{Span: unavailable}, &pb.SealRequest{Span: healthy}},
		"seal removal":    {pb.Purges_RemoveSeal_FullMethodName, &pb.SealRequest{Span: unavailable, Name: "a"}, &pb.SealRequest{Span: healthy, Name: "a"}},
		"hold":            {pb.Purges_CreateHold_FullMethodName, &pb.CreateHoldRequest{Span: unavailable}, &pb.CreateHoldRequest{Span: healthy}},
		"seal fence":      {pb.Purges_GetFence_FullMethodName, &pb.GetFenceRequest{SealSpans: both}, &pb.GetFenceRequest{SealSpans: healthyOnly}},
		"directory fence": {pb.Purges_GetFence_FullMethodName, &pb.GetFenceRequest{}, &pb.GetFenceRequest{SealSpans: healthyOnly}},
	} {
		t.Run(name, func(t *testing.T) {
			var runningCount atomic.Int64
			fixture := startGuardFixture(t, false, func(ctx context.Context, request any) (any, error) {
				if proto.Equal(request.(proto.Message), test.blocked) {
					runningCount.Add(1)
					<-ctx.Done()
				}
				return &pb.Span{}, nil
			})
			fixture.routes.UpdateAll([]*pb.Route{
				{Shard: &pb.ShardDescriptor{Id: 2, End: []byte("m"), Generation: 1}},
				{Shard: &pb.ShardDescriptor{Id: 3, Start: []byte("m"), Generation: 1}},
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			permitCount := fixture.server.methods[test.method].MaxUserCallCount
			var calls sync.WaitGroup
			for range permitCount + 1 {
				calls.Go(func() { _ = fixture.connection.Invoke(ctx, test.method, test.blocked, new(EncodedMessage)) })
			}
			require.Eventually(t, func() bool { return runningCount.Load() == int64(permitCount) }, time.Minute, time.Millisecond)
			otherContext, cancelOther := context.WithTimeout(ctx, 30*time.Second)
			defer cancelOther()
			require.NoError(t, fixture.connection.Invoke(otherContext, test.method, test.other, new(EncodedMessage)))
			require.EqualValues(t, permitCount, runningCount.Load())
			cancel()
			calls.Wait()
			fixture.waitForCallCount(t, 0)
		})
	}
}

func TestUserWithManyShardsLeavesVersionScansForOthers(t *testing.T) {
	const shardCount, unavailableCount = 18, 6
	var runningCount atomic.Int64
	fixture := startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		<-ctx.Done()
		return &pb.Span{}, nil
	})
	fixture.server.options.IsNodeLive = func(node identity.NodeID) bool { return node > unavailableCount }
	var routes []*pb.Route
	for index := range byte(shardCount) {
		routes = append(routes, &pb.Route{Shard: &pb.ShardDescriptor{
			Id: uint64(index) + 2, Start: []byte{index}, End: []byte{index + 1}, Generation: 1,
			Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, identity.NodeID(index+1))), Role: pb.ReplicaRole_REPLICA_ROLE_VOTER}},
		}})
	}
	fixture.routes.UpdateAll(routes)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for _, route := range routes {
		request := &pb.ScanVersionsRequest{Span: pb.NewSpan(keyspan.FromKey(route.Shard.Start))}
		for range PageCallCount {
			calls.Go(func() {
				_ = fixture.connection.Invoke(ctx, pb.Purges_ScanVersions_FullMethodName, request, new(EncodedMessage))
			})
		}
	}
	// Each call for an available shard holds or awaits a permit of the user's pool. The others take none.
	permits := fixture.server.options.Budgets.calls
	const expectedCount = (unavailableCount + nodeCallFactor) * PageCallCount
	require.Eventually(t, func() bool {
		permits.mutex.Lock()
		defer permits.mutex.Unlock()
		for key, pool := range permits.permits {
			if key.isForAllScopes && pool.referenceCount == (shardCount-unavailableCount)*PageCallCount {
				return runningCount.Load() >= expectedCount
			}
		}
		return false
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, expectedCount, runningCount.Load())
	cancel()
	calls.Wait()
}
