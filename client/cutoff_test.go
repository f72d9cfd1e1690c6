package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
)

func TestPurgeWithoutATimelyCutoffSendsNoWrite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for name, respond := range map[string]func() *pb.Response{
			"silent":      func() *pb.Response { return nil },
			"unavailable": func() *pb.Response { return newRefusal(pb.ErrorCode_ERROR_CODE_UNAVAILABLE) },
		} {
			cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response { return respond() })
			result, err := cluster.dial(t, Options{}).DeleteRange(t.Context(), NewPrefixSpan([]byte("t/")))
			require.ErrorIs(t, err, ErrCutoffTimeout, name)
			require.Zero(t, result.Cutoff)
			require.Empty(t, cluster.waitForWrites(t, 0))
		}
	})
}

func TestCutoffTimeoutIsNotRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var requestCount, sentTimeout atomic.Uint64
		cluster := startVirtualCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			requestCount.Add(1)
			sentTimeout.Store(request.GetTimestamp.GetCutoffTimeoutNanoseconds())
			return newRefusal(pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT)
		})
		_, err := cluster.dial(t, Options{CutoffTimeout: 20 * time.Second}).DeleteRange(t.Context(), NewPrefixSpan([]byte("t/")))
		require.ErrorIs(t, err, ErrCutoffTimeout)
		require.LessOrEqual(t, requestCount.Load(), uint64(cutoffNodeCount))
		require.EqualValues(t, 20*time.Second, sentTimeout.Load())
	})
}

// Loaded rows can have any origin after the start of 1971, so a cutoff that is raised further would remove younger rows.
func TestRetentionMayReachBefore2020(t *testing.T) {
	recent, early := time.Date(2017, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(1970, 6, 1, 0, 0, 0, 0, time.UTC)
	for cutoff, expected := range map[time.Time]Timestamp{recent: hlc.FromTime(recent), early: hlc.MinOrigin} {
		cluster := startScriptedCluster(t, acknowledgeWrite)
		var batch Batch
		batch.DeleteRange(NewPrefixSpan([]byte("t/")))
		batch.SetCutoff(NewTimestamp(cutoff))
		_, err := cluster.dial(t, Options{}).Write(t.Context(), &batch)
		require.NoError(t, err)
		require.EqualValues(t, expected, cluster.waitForWrites(t, 1)[0].Cutoff)
	}
}

func TestRetentionMustBePositive(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	client := cluster.dial(t, Options{})
	expireRows := func(retention time.Duration) error {
		var batch Batch
		batch.DeleteRange(NewPrefixSpan([]byte("t/")))
		batch.SetRetention(retention)
		_, err := client.Write(t.Context(), &batch)
		return err
	}
	for _, retention := range []time.Duration{0, -time.Hour, 90} {
		require.ErrorIs(t, expireRows(retention), ErrInvalidArgument)
	}
	startTime := time.Now()
	require.NoError(t, expireRows(time.Hour))
	cutoff := Timestamp(cluster.waitForWrites(t, 1)[0].Cutoff)
	require.WithinRange(t, cutoff.ToTime().Add(time.Hour), startTime, time.Now())
}

// A client of a large cluster starts without routes.
func TestCutoffWithoutARouteDoesNotWaitForPausedNodes(t *testing.T) {
	for healthyNode := range uint32(3) {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
				if node != healthyNode+1 {
					return nil
				}
				return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
			})
			for range 10 { // The first node is a random one.
				client := cluster.dial(t, Options{})
				client.routeMutex.Lock()
				client.routes = routing.NewCache()
				client.routeMutex.Unlock()
				startTime := time.Now()
				_, err := client.GetTimestamp(t.Context(), NewPrefixSpan([]byte("a")))
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(startTime), maxCutoffHedgeDelay)
			}
		})
	}
}

func TestOnlyTheLeaderIsAskedForCutoffsThatTakeTheirUsualTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var requestCounts [4]atomic.Int32
		var cluster virtualCluster
		cluster = startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
			requestCounts[node].Add(1)
			cluster.mutex.Unlock() // Virtual time stops while a goroutine waits for a mutex.
			defer cluster.mutex.Lock()
			time.Sleep(2 * minCutoffHedgeDelay)
			return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
		})
		client := cluster.dial(t, Options{})
		const cutoffCount = 10
		countRequests := func() []int32 {
			for range cutoffCount {
				_, err := client.GetTimestamp(t.Context(), NewPrefixSpan([]byte("a")))
				require.NoError(t, err)
			}
			time.Sleep(time.Second)
			return []int32{requestCounts[1].Swap(0), requestCounts[2].Swap(0), requestCounts[3].Swap(0)}
		}
		require.NotContains(t, countRequests(), int32(0), "the first cutoffs are hedged")
		require.Equal(t, []int32{cutoffCount, 0, 0}, countRequests())
		cluster.electLeader(3)
		client.routeMutex.Lock()
		client.routes.Update(cluster.getRoutes()[0])
		client.routeMutex.Unlock()
		require.Equal(t, []int32{0, 0, cutoffCount}, countRequests())
	})
}
