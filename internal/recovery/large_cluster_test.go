package recovery

import (
	"encoding/binary"
	"math/rand/v2"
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
		parts.ShareParts(report)
	}
	require.Same(t, reports[0].Plan, reports[4].Plan)
	require.Same(t, reports[0].Routes[2], reports[4].Routes[2])
	require.Equal(t, reports[0].Routes[3].Generation-1, reports[4].Routes[3].Generation)
	actual, err := MakePlan(reports, 2)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, actual))
}

func BenchmarkPlanOfALargeCluster(b *testing.B) {
	reports := makeLargeReports(960, 100_000)
	for b.Loop() {
		plan, err := MakePlan(reports, 2)
		require.NoError(b, err)
		b.ReportMetric(float64(plan.SizeVT()), "plan_bytes")
	}
}
