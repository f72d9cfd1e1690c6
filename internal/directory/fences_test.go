package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

func TestFenceLogSurvivesLeadersAndExpiresSafely(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	issueFence := func() *pb.Fence {
		via := cluster.getLiveNode()
		fence, failure := await(cluster, via, via.Directory.IssueFence)
		require.Nil(t, failure)
		return fence
	}
	recordChange := func(fence *pb.Fence) pb.ErrorCode {
		return cluster.run(cluster.getLiveNode(), func(via *directory.Directory, done func(*pb.Error)) {
			via.RecordChange(&directory.Change{Fence: fence, Object: "object"}, done)
		}).GetCode()
	}
	recordOthers := func(makeChange func(index int) *directory.Change) {
		const changeCount = 2100
		via, doneCount := cluster.getLiveNode(), 0
		for index := range changeCount {
			change := makeChange(index)
			via.Loop.Post(func() {
				via.Directory.RecordChange(change, func(*pb.Error) { doneCount++ })
			})
		}
		cluster.waitUntil("the other changes are answered", time.Minute, func() bool { return doneCount == changeCount })
	}
	abandoned, later := issueFence(), issueFence()
	require.Zero(t, recordChange(later))
	cluster.killNodes(cluster.getDirectoryLeader())
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, recordChange(abandoned))
	require.Zero(t, recordChange(later))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, recordChange(&pb.Fence{Token: 1 << 63}))

	newest := issueFence()
	recordOthers(func(index int) *directory.Change {
		return &directory.Change{Fence: &pb.Fence{Token: newest.Token - uint64(index)}, Object: "barrier", IsBarrier: true}
	})
	require.Zero(t, recordChange(later), "the barriers of one object take one entry")
	recordOthers(func(index int) *directory.Change { return &directory.Change{Fence: newest, Object: fmt.Sprint(index)} })
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, recordChange(abandoned))
	require.Zero(t, recordChange(issueFence()))
}

func TestOnePrincipalCannotStarveAnothersUpdate(t *testing.T) {
	const floodCount = 100
	cluster := newTestCluster(t, 5, directory.Tuning{})
	attemptCount, finishedCount := 0, 0
	update := func([]byte) ([]byte, *pb.Error) {
		attemptCount++
		return fmt.Append(nil, attemptCount), nil
	}
	via := cluster.nodes[0]
	for range floodCount {
		via.Loop.Post(func() {
			via.Directory.ChangeSetting("shared", "neighbor", nil, update, func(*pb.Error) { finishedCount++ })
		})
	}
	require.Nil(t, cluster.run(via, func(via *directory.Directory, done func(*pb.Error)) {
		via.ChangeSetting("shared", "tenant", nil, update, done)
	}))
	require.Less(t, attemptCount, floodCount/5, "the neighbor's calls wait for each other, and the tenant's does not wait for them")
	cluster.waitUntil("every call has finished", time.Minute, func() bool { return finishedCount == floodCount })
}

func TestOverlappingRefusedDrainsChangeNothing(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	target, failureCount := cluster.getDirectoryLeader(), 0
	for _, peer := range slices.DeleteFunc(slices.Clone(cluster.nodes), func(peer *testNode) bool { return peer == target })[:2] {
		peer.process.Pause()
	}
	for range 2 {
		target.Loop.Post(func() {
			target.Directory.DrainNode(&pb.DrainNodeRequest{NodeId: uint32(target.id)}, func(failure *pb.Error) {
				require.NotNil(t, failure)
				failureCount++
			})
		})
	}
	cluster.waitUntil("both drains are refused", time.Minute, func() bool { return failureCount == 2 })
	cluster.world.RunFor(2 * time.Second)
	require.True(t, target.Liveness.CanLead(target.id))
}
