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
