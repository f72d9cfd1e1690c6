package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// newNodeRow returns the response to a get whose row has the ID of node as its timestamp.
func newNodeRow(node uint32) *pb.Response {
	return &pb.Response{Get: &pb.GetResponse{ReadTimestamp: testTimestamp, Row: &pb.Row{Timestamp: uint64(node)}}}
}

func findAnsweringNode(ctx context.Context, t *testing.T, client *Client) uint32 {
	result, err := client.Get(ctx, []byte("key"), ReadOptions{UsesSession: true})
	require.NoError(t, err)
	return uint32(result.Row.Timestamp)
}

func TestSessionReadPrefersItsZoneUnlessItsTokenIsRecent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if request.Write != nil {
				return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: uint64(NewTimestamp(time.Now()))}}
			}
			return newNodeRow(node)
		})
		cluster.addresses[0].Zone, cluster.addresses[1].Zone = "a", "b"
		for zone, expected := range map[string]uint32{"": 1, "a": 1, "b": 2, "unknown": 1} {
			client := cluster.dial(t, Options{Zone: zone})
			ctx := client.NewSession().BindContext(t.Context())
			assert.Equal(t, expected, findAnsweringNode(ctx, t, client), zone)
			require.NoError(t, <-startPut(ctx, client))
			assert.EqualValues(t, 1, findAnsweringNode(ctx, t, client), zone)
			time.Sleep(routing.FollowerLag)
			assert.Equal(t, expected, findAnsweringNode(ctx, t, client), zone)
		}
	})
}

func TestSessionReadPassesASilentOrRefusingNode(t *testing.T) {
	for _, failure := range []*pb.Response{nil, newRefusal(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)} {
		for faultyNode, zone := range map[uint32]string{1: "", 2: "b"} {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
					if node != faultyNode {
						return newNodeRow(node)
					} else if failure != nil {
						return &pb.Response{Error: failure.Error}
					}
					return nil
				})
				cluster.addresses[1].Zone = "b"
				client := cluster.dial(t, Options{Zone: zone})
				for range 300 {
					startTime := time.Now()
					assert.NotEqual(t, faultyNode, findAnsweringNode(client.NewSession().BindContext(t.Context()), t, client))
					require.Less(t, time.Since(startTime), routing.StallTimeout/3)
				}
			})
		}
	}
}

// A follower refuses every session read while it lags, and below cluster version 7.
func TestSessionReadThatAFollowerRefusesGoesToTheLeaderAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
			if node != 1 {
				return newRefusal(pb.ErrorCode_ERROR_CODE_NOT_LEADER)
			}
			return newNodeRow(node)
		})
		cluster.addresses[1].Zone = "b"
		client, startTime := cluster.dial(t, Options{Zone: "b"}), time.Now()
		for range 20 {
			assert.EqualValues(t, 1, findAnsweringNode(client.NewSession().BindContext(t.Context()), t, client))
		}
		assert.Zero(t, time.Since(startTime))
	})
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const readCount = 2000
		var attemptCount int
		cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response {
			attemptCount++
			return nil
		})
		client := cluster.dial(t, Options{})
		ctx := client.NewSession().BindContext(t.Context())
		for range readCount {
			client.GetAsync(ctx, []byte("key"), ReadOptions{UsesSession: true}, func(GetResult, error) {})
		}
		time.Sleep(routing.StallTimeout / 2)
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		assert.EqualValues(t, 100, client.pendingCalls.Load()-readCount)
		assert.Positive(t, attemptCount)
	})
}
