package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func (cluster *testCluster) putLargeValue(key string) {
	put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key), Value: make([]byte, pb.MaxValueBytes)}}}
	cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: put})
}

// countRefusals starts count copies of request at once, and returns how many are refused as overloaded.
func (cluster *testCluster) countRefusals(target *testNode, request *pb.Request, count int) (refusalCount int) {
	var waits []func() *pb.Response
	for range count {
		waits = append(waits, cluster.startRequest(target, request))
	}
	for _, wait := range waits {
		if failure := wait().Error; failure != nil {
			require.Equal(cluster.t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code, failure.Message)
			refusalCount++
		}
	}
	return refusalCount
}

func TestUnfinishedMultiGetsHoldAShareOfTheMemory(t *testing.T) {
	cluster := startCluster(t, 1, "m")
	cluster.putLargeValue("a")
	cluster.putLargeValue("b")
	// A page ends after one such row, so each call holds its first while it reads the second.
	request := &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: [][]byte{[]byte("a"), []byte("b")}}}
	leader, _ := cluster.findLeader("a")
	openReadWindow := func() {
		for range 100 {
			cluster.requireSuccess(leader, &pb.Request{MultiGet: &pb.MultiGetRequest{Keys: [][]byte{[]byte("absent")}}})
		}
	}
	openReadWindow()
	require.Zero(t, cluster.countRefusals(leader, request, 3))
	openReadWindow()
	require.Positive(t, cluster.countRefusals(leader, request, 12))
	require.Zero(t, cluster.countRefusals(leader, request, 12), "after large results, the calls wait instead")
}

// measureForwardedBytes returns the size of the rows that a gateway requests at once for many gets, after it has read earlierKeys.
func measureForwardedBytes(t *testing.T, earlierKeys ...string) int {
	const getCount = 256 << 20 / pb.MaxValueBytes // Their rows take all of the node's memory.
	cluster := startCluster(t, 1)
	cluster.putLargeValue("a")
	leader, _ := cluster.findLeader("a")
	gateway := cluster.getNextNode(leader)
	for _, key := range earlierKeys {
		cluster.requireSuccess(gateway, &pb.Request{Get: &pb.GetRequest{Key: []byte(key)}})
	}
	leader.process.Pause()
	var waits []func() *pb.Response
	for range getCount {
		waits = append(waits, cluster.startRequest(gateway, &pb.Request{Get: &pb.GetRequest{Key: []byte("a")}}))
	}
	cluster.waitUntil(func() bool {
		stats := gateway.Coordinator.GetStats()
		return stats.ActiveRequestCount+int(stats.RefusedCount) >= getCount
	})
	sentCount := gateway.Coordinator.GetRouter().GetRequestCount(leader.id)
	leader.process.Resume()
	for _, wait := range waits {
		require.Len(t, wait().Get.GetRow().GetValue(), pb.MaxValueBytes)
	}
	return sentCount * pb.MaxValueBytes
}

func TestForwardedGetsReserveMemoryForTheirRows(t *testing.T) {
	const maxBytes = 256 << 20 / 8
	assert.LessOrEqual(t, measureForwardedBytes(t), maxBytes)
	assert.LessOrEqual(t, measureForwardedBytes(t, "absent", "a"), maxBytes)
	assert.LessOrEqual(knownbug.ExpectFailure(t, "forwarded-read-memory"), measureForwardedBytes(t, "absent"), maxBytes)
}

func TestQueuedVersionScansAreBounded(t *testing.T) {
	const scanCount = 200
	cluster := startCluster(t, 1)
	put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("a")}}}
	commit := cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: put}).Write.CommitTimestamp
	leader, shardID := cluster.findLeader("a")
	request := &pb.ScanVersionsRequest{Span: newUnboundedSpan(), StartTimestamp: commit, ReadTimestamp: commit}
	for range 2 { // The second round shows that the first has released everything.
		var servedCount, refusedCount int
		leader.process.Post(func() {
			for range scanCount {
				leader.Store.Inspector.ScanVersions("", shardID, request.Span.GetKeySpan(), request, nil, func(_ *pb.ScanVersionsResponse, failure *pb.Error) {
					if failure == nil {
						servedCount++
					} else if assert.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code) {
						refusedCount++
					}
				})
			}
		})
		cluster.waitUntil(func() bool { return servedCount+refusedCount == scanCount })
		require.Equal(t, 32, servedCount)
	}
}

func TestOneUserLeavesVersionScansForOthers(t *testing.T) {
	cluster := startCluster(t, 1)
	put := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("a")}}}
	commit := cluster.requireSuccess(cluster.nodes[0], &pb.Request{Write: put}).Write.CommitTimestamp
	leader, shardID := cluster.findLeader("a")
	request := &pb.ScanVersionsRequest{Span: newUnboundedSpan(), StartTimestamp: commit, ReadTimestamp: commit}
	servedCounts, answeredCount, span := map[string]int{}, 0, request.Span.GetKeySpan()
	leader.process.Post(func() {
		for index := range 200 {
			user := []string{"greedy", "other"}[index/100]
			leader.Store.Inspector.ScanVersions(user, shardID, span, request, nil, func(_ *pb.ScanVersionsResponse, failure *pb.Error) {
				answeredCount++
				if failure == nil {
					servedCounts[user]++
				}
			})
		}
	})
	cluster.waitUntil(func() bool { return answeredCount == 200 })
	require.Equal(t, map[string]int{"greedy": 16, "other": 8}, servedCounts)
}
