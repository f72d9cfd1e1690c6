package recovery

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// makeLargeReports returns the reports of a healthy cluster, whose shards have random generations. They share their routes.
func makeLargeReports(nodeCount, shardCount int) (reports []*Report) {
	for node := range uint32(nodeCount) {
		reports = append(reports, &Report{NodeId: node + 1, ClusterIds: []uint64{1}})
	}
	var routes []*pb.ShardDescriptor
	for index := range shardCount + 1 {
		descriptor := &pb.ShardDescriptor{Id: uint64(index + 1), Generation: 1 + rand.Uint64N(1000)}
		if index > 1 {
			descriptor.Start = binary.BigEndian.AppendUint32(nil, uint32(index))
			routes[index-1].End = descriptor.Start
		}
		for offset := range pb.DefaultReplicationFactor {
			report := reports[(index+offset)%nodeCount]
			replicaID := uint64(identity.MakeReplicaID(uint32(offset+1), identity.NodeID(report.NodeId)))
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: replicaID, Role: pb.ReplicaRole_REPLICA_ROLE_VOTER})
			report.Logs = append(report.Logs, &Log{
				ShardId: descriptor.Id, ReplicaId: replicaID, IsUsable: true, Shard: descriptor, TermStarts: []*recoverypb.Position{initialEntry},
				CommitIndex: initialEntry.Index, LastIndex: initialEntry.Index, Contents: &recoverypb.Contents{},
			})
		}
		routes = append(routes, descriptor)
	}
	for _, report := range reports {
		report.Routes = routes
	}
	return reports
}

func TestReportsShareOnlyEqualParts(t *testing.T) {
	var parts SharedParts
	reports := makeLargeReports(5, 10)
	expected, err := MakePlan(reports, 2)
	require.NoError(t, err)
	for index := range reports {
		reports[index] = proto.CloneOf(reports[index])
		reports[index].Plan = &Plan{SuccessorId: 1}
	}
	reports[4].Routes[3].Generation--
	for _, report := range reports {
		require.NoError(t, parts.ShareParts(report))
	}
	require.Same(t, reports[0].Plan, reports[4].Plan)
	require.Same(t, reports[0].Routes[2], reports[4].Routes[2])
	require.Equal(t, reports[0].Routes[3].Generation-1, reports[4].Routes[3].Generation)
	actual, err := MakePlan(reports, 2)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))
}

// callNode returns what the command gets from a node with report, and the bytes of the request and the answer.
func callNode(t *testing.T, parts *SharedParts, report *Report) (_ *Report, byteCount int) {
	request, answer := parts.AddKnownDigests(new(Request)), proto.CloneOf(report)
	ShortenReport(answer, request)
	byteCount = request.SizeVT() + answer.SizeVT()
	require.NoError(t, parts.ShareParts(answer))
	return answer, byteCount
}

func TestSurveyFetchesEachRouteAndPlanOnce(t *testing.T) {
	measureBytesPerNode := func(nodeCount int) int {
		reports := makeLargeReports(nodeCount, 100*nodeCount)
		previousPlan, err := MakePlan(reports, 1)
		require.NoError(t, err)
		// Only one node has the newest descriptor of this shard.
		reports[7].Routes = slices.Clone(reports[7].Routes)
		reports[7].Routes[300] = proto.CloneOf(reports[7].Routes[300])
		reports[7].Routes[300].Replicas[0].Id = uint64(identity.MakeReplicaID(6, 5000))
		expected, err := MakePlan(reports, 2)
		require.NoError(t, err)
		require.EqualValues(t, 5001, expected.NextNodeId)

		parts, totalBytes := new(SharedParts), 0
		for index, report := range reports {
			report.Plan = previousPlan
			var byteCount int
			reports[index], byteCount = callNode(t, parts, report)
			totalBytes += byteCount
			require.Same(t, reports[0].Plan, reports[index].Plan)
		}
		actual, err := MakePlan(reports, 2)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual))
		return totalBytes / nodeCount
	}
	require.Less(t, measureBytesPerNode(100), measureBytesPerNode(10)*11/10)
}

func TestOmittedPartWithAnUnknownDigestIsRefused(t *testing.T) {
	require.ErrorContains(t, new(SharedParts).ShareParts(&Report{PlanDigest: []byte{1}}), "unknown digest")
	require.ErrorContains(t, new(SharedParts).ShareParts(&Report{RouteGroups: []*recoverypb.RouteGroup{{Digest: []byte{1}}}}), "unknown digest")
	require.ErrorContains(t, UnpackPlan(&Request{PackedPlan: []byte("no frame")}), "packed_plan")
}

func TestPlanIsDeliveredInOrderOnlyUntilTheDirectoryHasAQuorum(t *testing.T) {
	reports := makeLargeReports(100, 10_000)
	for _, report := range reports {
		report.FreezeToken, report.Address, report.AcceptsPackedPlan = 1, fmt.Sprint(report.NodeId), true
	}
	plan, err := MakePlan(reports, 2)
	require.NoError(t, err)
	var addressCounts []int
	operator := &Operator{SendRequest: func(addresses []string, request *Request) (answers []*Report) {
		addressCounts = append(addressCounts, len(addresses))
		received := proto.CloneOf(request)
		require.Less(t, received.SizeVT(), plan.SizeVT()/4)
		require.NoError(t, UnpackPlan(received))
		require.True(t, proto.Equal(plan, received.Plan))
		for _, address := range addresses {
			index := slices.IndexFunc(reports, func(report *Report) bool { return report.Address == address })
			answers = append(answers, &Report{NodeId: reports[index].NodeId, ClusterIds: []uint64{1, 2}})
		}
		return answers
	}}
	require.NoError(t, operator.deliverPlan(plan, reports))
	require.Equal(t, []int{1, 1, 1, 97}, addressCounts)
}

func BenchmarkPlanOfALargeCluster(b *testing.B) {
	reports := makeLargeReports(960, 100_000)
	for b.Loop() {
		plan, err := MakePlan(reports, 2)
		require.NoError(b, err)
		b.ReportMetric(float64(plan.SizeVT()), "plan_bytes")
	}
}
