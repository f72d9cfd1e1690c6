package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/virtualtime"
)

// runInVirtualTime runs test with a clock that advances only while every goroutine waits, so that
// a busy machine triggers no timeout. test must use startVirtualCluster instead of sockets.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))) // The clock starts below hlc.MinValidTimestamp.
		test(t)
	})
}

// virtualCluster is a scriptedCluster whose connections are in memory.
type virtualCluster struct {
	*scriptedCluster
	listeners map[string]*bufconn.Listener
}

func startVirtualCluster(t *testing.T, script func(node uint32, request *pb.Request) *pb.Response) virtualCluster {
	listeners := map[string]*bufconn.Listener{}
	return virtualCluster{serveScript(t, script, func() (net.Listener, string) {
		address := fmt.Sprintf("node%d.invalid:7400", len(listeners)+1)
		listeners[address] = bufconn.Listen(1 << 20)
		return listeners[address], address
	}), listeners}
}

func (cluster virtualCluster) dial(t *testing.T, options Options) *Client {
	options.DialOptions = append(options.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return cluster.listeners[address].DialContext(ctx)
	}))
	options.CutoffTimeout = cmp.Or(options.CutoffTimeout, DefaultCutoffTimeout)
	return cluster.scriptedCluster.dial(t, options)
}

// The simulation asserts that a healthy node answers within the rest of DefaultCutoffTimeout.
func TestCutoffRequestReachesAHealthyNodeInTime(t *testing.T) {
	const limit = 50 * time.Millisecond
	for _, fault := range []string{"kill", "pause"} {
		for _, faulty := range [][]uint32{{1}, {2}, {3}, {1, 2}, {1, 3}, {2, 3}} {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
					if slices.Contains(faulty, node) {
						return nil
					}
					return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
				})
				client := cluster.dial(t, Options{})
				for round := range 3 { // The first round opens the connections.
					for _, node := range faulty {
						if fault == "kill" && round == 1 {
							cluster.servers[node].Stop()
						}
					}
					startTime := time.Now()
					_, err := client.GetTimestamp(t.Context(), NewPrefixSpan([]byte("a")))
					require.NoError(t, err, "%s of nodes %v", fault, faulty)
					require.LessOrEqual(t, time.Since(startTime), limit, "%s of nodes %v", fault, faulty)
				}
			})
		}
	}
}

func TestWriteReachesTheNewLeaderInTime(t *testing.T) {
	for fault, test := range map[string]struct{ electionTime, limit time.Duration }{
		"kill": {30 * time.Millisecond, 100 * time.Millisecond}, "pause": {2 * routing.StallTimeout, 500 * time.Millisecond},
	} {
		runInVirtualTime(t, func(t *testing.T) {
			var cluster virtualCluster
			cluster = startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
				if node == 1 {
					return nil
				} else if cluster.leader == 1 {
					return newRefusal(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
				}
				return acknowledgeWrite(node, request)
			})
			result := startPut(t.Context(), cluster.dial(t, Options{}))
			cluster.waitForWrites(t, 1)
			startTime := time.Now()
			cluster.mutex.Lock()
			cluster.silentNode = 1
			cluster.mutex.Unlock()
			if fault == "kill" {
				cluster.servers[1].Stop()
			}
			time.Sleep(test.electionTime)
			cluster.electLeader(3)
			require.NoError(t, <-result, fault)
			require.LessOrEqual(t, time.Since(startTime), test.limit, fault)
		})
	}
}

// A read of many megabytes on overloaded nodes can take longer than each leadership.
func TestReadOutlastsFrequentLeaderChanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var longestAttempt time.Duration
		attemptTime := time.Now()
		cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response {
			longestAttempt, attemptTime = max(longestAttempt, time.Since(attemptTime)), time.Now()
			return nil
		})
		cluster.dial(t, Options{}).ScanPageAsync(t.Context(), NewPrefixSpan([]byte("a")), ScanOptions{}, func(Page, error) {})
		for index := range uint32(40) {
			time.Sleep(200 * time.Millisecond)
			cluster.electLeader((index+1)%3 + 1)
		}
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		require.Greater(t, longestAttempt, 2*time.Second)
	})
}

func TestLeaderlessShardGetsOneRetryAtATime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const callCount, outage = 200, 5 * time.Second
		cluster := startVirtualCluster(t, acknowledgeWrite)
		cluster.electLeader(0)
		client := cluster.dial(t, Options{})
		var results []<-chan error
		for range callCount {
			results = append(results, startPut(t.Context(), client))
		}
		time.Sleep(outage)
		cluster.electLeader(3)
		electionTime := time.Now()
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.LessOrEqual(t, time.Since(electionTime), maxSearchBackoff+routing.SweepInterval)
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		require.Less(t, cluster.followerRefusalCount-callCount, 400, "each call may retry once more after a success")
	})
}

func TestClientReconnectsAtOnceToANodeThatLeadsAgain(t *testing.T) {
	for index := range 10 {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := startVirtualCluster(t, acknowledgeWrite)
			restartTime := time.Now().Add(2*time.Second + time.Duration(index)*50*time.Millisecond)
			refuseStreams := func(ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string,
				openStream grpc.Streamer, options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				if strings.HasSuffix(channel.Target(), cluster.addresses[1].Address) && time.Now().Before(restartTime) {
					return nil, net.ErrClosed
				}
				return openStream(ctx, description, channel, method, options...)
			}
			cluster.electLeader(2)
			client := cluster.dial(t, Options{DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(refuseStreams)}})
			cluster.electLeader(1)
			require.NoError(t, <-startPut(t.Context(), client))
			time.Sleep(time.Until(restartTime))
			cluster.electLeader(2)
			require.NoError(t, <-startPut(t.Context(), client))
			require.Less(t, time.Since(restartTime), 50*time.Millisecond)
		})
	}
}

func TestBacklogWithoutAReplicaDoesNotFloodTheOtherNodes(t *testing.T) {
	const callCount = 300
	runInVirtualTime(t, func(t *testing.T) {
		var attemptCount int
		var isServing bool
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if attemptCount++; isServing {
				return acknowledgeWrite(node, request)
			}
			return newRefusal(pb.ErrorCode_ERROR_CODE_OVERLOADED)
		})
		client := cluster.dial(t, Options{})
		client.updateRoutes(client.binding.Load(), []*pb.Route{{Shard: &pb.ShardDescriptor{Id: 3, Generation: 2, Replicas: []*pb.ReplicaDescriptor{{Id: 9}}}}})
		var results []<-chan error
		for range callCount {
			results = append(results, startPut(t.Context(), client))
		}
		time.Sleep(10 * time.Second)
		cluster.mutex.Lock()
		actualCount := attemptCount
		isServing = true
		cluster.mutex.Unlock()
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Less(t, actualCount, 3*callCount)
	})
}
