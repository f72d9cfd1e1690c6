package console

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/tuple"
)

// newSampledNode has served fastCount writes within 1 ms, and slowCount between 10 and 25 ms.
func newSampledNode(bootID uint64, fastCount, slowCount float64) *pb.NodeStatus {
	counters := map[string]float64{"request_duration_seconds:write:count": fastCount + slowCount}
	for _, bound := range metrics.DurationBounds {
		counters["request_duration_seconds:write:"+metrics.FormatBound(bound)] = fastCount*metrics.ConvertBool(bound >= 0.001) + slowCount*metrics.ConvertBool(bound >= 0.025)
	}
	return &pb.NodeStatus{BootId: bootID, Counters: counters}
}

func TestChartPointCoversOnlyTheIntervalAndSkipsRestartedNodes(t *testing.T) {
	previous := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{newSampledNode(1, 0, 5000), newSampledNode(2, 9000, 0)}}
	current := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{newSampledNode(1, 980, 5020), newSampledNode(3, 7, 0)}, Directory: &pb.ShardStatus{}}
	_, point := describeCluster(current, previous, 2*time.Second)
	require.InDelta(t, 500, point.WriteRate, 1e-9)
	require.InDelta(t, 0.0175, *point.WriteP99Seconds, 1e-9)
	require.Nil(t, point.ReadP99Seconds)
}

func TestChartPointCountsMultiGetsAndIsCurrentOnlyAfterAnEarlierSample(t *testing.T) {
	newStatus := func(count float64) *pb.ClusterStatus {
		node := &pb.NodeStatus{Counters: map[string]float64{"request_duration_seconds:multi_get:count": count}}
		return &pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}, Directory: &pb.ShardStatus{}}
	}
	state, point := describeCluster(newStatus(160), newStatus(0), 2*time.Second)
	require.InDelta(t, 80, point.ReadRate, 1e-9)
	require.True(t, state.HasCurrentPoint)
	state, _ = describeCluster(newStatus(160), nil, time.Hour)
	require.False(t, state.HasCurrentPoint)
}

func TestPurgeDescriptionNamesALateErasureAndARestoredDisk(t *testing.T) {
	rows := new(console).describePurges([]*pb.Purge{
		{State: pb.PurgeState_PURGE_STATE_ERASED, ErasureDeadline: 10, ErasedTimestamp: 10},
		{State: pb.PurgeState_PURGE_STATE_ERASED, ErasureDeadline: 10, ErasedTimestamp: 11},
		{ErasureDeadline: 10, Delays: []*pb.ErasureDelay{{Reason: pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, NodeIds: []uint32{4}}}},
	}, consoleRowCount).Rows
	require.False(t, rows[0].IsLate)
	require.True(t, rows[1].IsLate)
	require.Equal(t, "waits for the restored disk of node 4, on which erased rows have reappeared", rows[2].Delay)
}

func TestDescribeSpan(t *testing.T) {
	start, end := tuple.GetSpan(tuple.MustPack(12, "general"))
	require.Equal(t, `tuple (12,"general")`, describeSpan(keyspan.Span{Start: start, End: end}))
	require.Equal(t, `prefix "acme/"`, describeSpan(keyspan.FromPrefix([]byte("acme/"))))
	require.Equal(t, `["", "\xfe\n")`, describeSpan(keyspan.Span{End: []byte("\xfe\n")}))
	prefix := strings.Repeat("k", 200)
	require.Equal(t, `["`+prefix+`1", "`+prefix+`5")`, describeSpan(keyspan.Span{Start: []byte(prefix + "1"), End: []byte(prefix + "5")}))
}

func TestShardRateIsUnknownUnlessTheSameProcessesReportTwice(t *testing.T) {
	newStatus := func(requestCount uint64, second *pb.NodeStatus) *pb.ClusterStatus {
		route := &pb.Route{Shard: &pb.ShardDescriptor{Id: 7, Replicas: []*pb.ReplicaDescriptor{{Id: 1}, {Id: 2}}}}
		return &pb.ClusterStatus{
			Nodes: []*pb.NodeStatus{{NodeId: 1, BootId: 10}, second}, Shards: []*pb.ShardStatus{{Route: route, RequestCount: requestCount}},
		}
	}
	getRate := func(earlier, later *pb.NodeStatus) *float64 {
		return listHotShards(newStatus(300, later), newStatus(100, earlier), 2*time.Second)[0].RequestRate
	}
	up, restarted := &pb.NodeStatus{NodeId: 2, BootId: 20}, &pb.NodeStatus{NodeId: 2, BootId: 21}
	down := &pb.NodeStatus{NodeId: 2, Error: "timeout"}
	require.Equal(t, new(100.0), getRate(up, up))
	require.Equal(t, new(100.0), getRate(down, down))
	require.Nil(t, getRate(down, up))
	require.Nil(t, getRate(up, down))
	require.Nil(t, getRate(up, restarted))
}

func TestChildOfASplitIsAmongTheBusiestShards(t *testing.T) {
	newShard := func(id, requestCount uint64) *pb.ShardStatus {
		return &pb.ShardStatus{Route: &pb.Route{Shard: &pb.ShardDescriptor{Id: id, Replicas: []*pb.ReplicaDescriptor{{Id: 1}}}}, RequestCount: requestCount}
	}
	nodes := []*pb.NodeStatus{{NodeId: 1, BootId: 10}}
	previous := &pb.ClusterStatus{Nodes: nodes, Shards: []*pb.ShardStatus{newShard(2, 100)}}
	hot := listHotShards(&pb.ClusterStatus{Nodes: nodes, Shards: []*pb.ShardStatus{newShard(2, 110), newShard(3, 500)}}, previous, time.Second)
	require.EqualValues(t, 3, hot[0].ID)
	require.Equal(t, new(500.0), hot[0].RequestRate)
}
