package guard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestUserWithManyShardsLeavesVersionScansForOthers(t *testing.T) {
	const shardCount, nodeVersionScanCount = 12, 32 // The latter is the store's maxVersionScanCount.
	var runningCount atomic.Int64
	fixture := startGuardFixture(t, false, func(ctx context.Context, _ any) (any, error) {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		<-ctx.Done()
		return &pb.Span{}, nil
	})
	var routes []*pb.Route
	for index := range byte(shardCount) {
		routes = append(routes, &pb.Route{Shard: &pb.ShardDescriptor{Id: uint64(index) + 2, Start: []byte{index}, End: []byte{index + 1}, Generation: 1}})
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
	assert.Never(knownbug.ExpectFailure(t, "permits-per-shard-overload"),
		func() bool { return runningCount.Load() >= nodeVersionScanCount }, time.Minute, time.Millisecond)
	cancel()
	calls.Wait()
}
