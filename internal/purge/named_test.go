package purge

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var errCrash = errors.New("the caller crashed")

func makeNamedWrite(name string, prefixes ...string) *pb.WriteRequest {
	write := &pb.WriteRequest{Purge: &pb.PurgeOptions{Name: name}}
	for _, prefix := range prefixes {
		write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(makePrefixSpan(prefix)))
	}
	return write
}

func (cluster *testCluster) requireNamed(write *pb.WriteRequest) *pb.WriteResponse {
	response, err := cluster.WriteNamed(cluster.t.Context(), write)
	require.NoError(cluster.t, err)
	return response
}

func (cluster *testCluster) putRow(key string) {
	cluster.requireWrite(cluster.ServeData, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key)}}})
}

func (cluster *testCluster) hasRow(key string) bool {
	response, err := cluster.ServeData(cluster.t.Context(), &pb.Request{Get: &pb.GetRequest{Key: []byte(key)}})
	require.NoError(cluster.t, err)
	return response.Get.Row != nil
}

// passAnHour lets the shard refuse the ID of every earlier request that has the test's clock.
func (cluster *testCluster) passAnHour() {
	cluster.now = cluster.now.Add(time.Hour)
	cluster.applyCommand(cluster.data, &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{}}})
}

// runUntilCrash runs write until its writeCount-th write has been applied, and loses that response.
func (cluster *testCluster) runUntilCrash(write *pb.WriteRequest, writeCount int) {
	wrap := func(serve ServeFunc) ServeFunc {
		return func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			response, err := serve(ctx, request)
			if request.Write != nil {
				if writeCount--; writeCount == 0 {
					return nil, errCrash
				}
			}
			return response, err
		}
	}
	write.Id = &pb.RequestId{ClientId: 7, Sequence: 1, Timestamp: uint64(cluster.now)}
	_, err := (&Catalog{ServeDirectory: wrap(cluster.ServeDirectory), ServeData: wrap(cluster.ServeData)}).WriteNamed(cluster.t.Context(), write)
	require.ErrorIs(cluster.t, err, errCrash)
}

func TestRerunAfterACrashRemovesNothingNewer(t *testing.T) {
	for variant := range 8 {
		writeCount, isPublished, isExpired := 1+variant&1, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("writes=%d,published=%t,expired=%t", writeCount, isPublished, isExpired), func(t *testing.T) {
			cluster := newTestCluster(t)
			cluster.putRow("a/old")
			cutoff := cluster.now
			cluster.runUntilCrash(makeNamedWrite("job", "a/"), writeCount)
			receipts := cluster.data.GetState().Receipts
			require.Len(t, receipts, writeCount-1)
			cluster.putRow("a/new")
			if isPublished {
				cluster.publishReceipts()
			}
			if isExpired {
				cluster.passAnHour()
			}
			response := cluster.requireNamed(makeNamedWrite("job", "a/"))
			require.Equal(t, cutoff, hlc.Timestamp(response.Cutoff))
			require.False(t, cluster.hasRow("a/old"))
			require.True(t, cluster.hasRow("a/new"))
			if len(receipts) > 0 && (isPublished || !isExpired) {
				require.Equal(t, receipts[0].GetPurgeID(), response.PurgeId)
			}
		})
	}
}

func TestConcurrentCallersShareOneWrite(t *testing.T) {
	cluster := newTestCluster(t)
	var group errgroup.Group
	responses := make([]*pb.WriteResponse, 16)
	for index := range responses {
		group.Go(func() (err error) {
			responses[index], err = cluster.WriteNamed(t.Context(), makeNamedWrite("job", "a/"))
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, cluster.data.GetState().Receipts, 1)
	for _, response := range responses {
		require.Equal(t, cluster.data.GetState().Receipts[0].GetPurgeID(), response.PurgeId)
	}
}

func TestNameBelongsToItsOperations(t *testing.T) {
	cluster := newTestCluster(t)
	expected := cluster.requireNamed(makeNamedWrite("job", "a/", "b/"))
	withPut := makeNamedWrite("job", "a/", "b/")
	withPut.Mutations = []*pb.Mutation{{Key: []byte("c")}}
	for range 2 {
		require.Equal(t, expected.PurgeId, cluster.requireNamed(makeNamedWrite("job", "b/", "a/", "a/1")).PurgeId)
		for _, other := range []*pb.WriteRequest{makeNamedWrite("job", "a/"), withPut} {
			_, err := cluster.WriteNamed(t.Context(), other)
			require.ErrorContains(t, err, `"job" already belongs to a write with other spans`)
		}
		cluster.publishReceipts()
	}
}

func TestPutsOfAnExpiredAttemptAreNotRepeated(t *testing.T) {
	cluster := newTestCluster(t)
	write := makeNamedWrite("job", "a/")
	write.Mutations = []*pb.Mutation{{Key: []byte("b/1")}}
	cluster.runUntilCrash(write, 2)
	cluster.requireNamed(makeNamedWrite("later", "b/"))
	cluster.passAnHour()
	_, err := cluster.WriteNamed(t.Context(), write)
	require.ErrorContains(t, err, "may have been applied")
	cluster.publishReceipts()
	cluster.requireNamed(write)
	require.False(t, cluster.hasRow("b/1"))
}

func TestAbortKeepsTheCutoffAndRefusalFreesTheName(t *testing.T) {
	for _, code := range []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_ABORTED, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED} {
		cluster := newTestCluster(t)
		var failed *pb.RequestId
		serve := cluster.ServeData
		cluster.ServeData = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			if request.Write.GetPurge() != nil && (failed == nil || failed.ClientId == request.Write.Id.ClientId) {
				failed = request.Write.Id
				cluster.putRow("a/new")
				return nil, pb.NewError(code, "injected")
			}
			return serve(ctx, request)
		}
		_, err := cluster.WriteNamed(t.Context(), makeNamedWrite("job", "a/"))
		if code == pb.ErrorCode_ERROR_CODE_ABORTED {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "injected")
			cluster.requireNamed(makeNamedWrite("job", "b/"))
		}
		require.True(t, cluster.hasRow("a/new"), code)
		require.Len(t, cluster.data.GetState().Receipts, 1)
	}
}
