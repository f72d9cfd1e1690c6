package coordinator_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
	"github.com/wilvane/tidemark/internal/version"
)

const sweepPartCount = 4

// startSweptCluster returns a cluster whose sweeps have sweepPartCount parts of partSize shards.
func startSweptCluster(t *testing.T, partSize int) *testCluster {
	var splitKeys []string
	for index := 1; index < sweepPartCount*partSize; index++ {
		splitKeys = append(splitKeys, fmt.Sprintf("%04d", index))
	}
	return startTunedCluster(t, 1, version.LatestClusterVersion, directory.Tuning{DisableBalancing: true, DisableMerges: true, SweepPartSize: partSize}, splitKeys...)
}

func (cluster *testCluster) surveyShards(origin *testNode, timestamp hlc.Timestamp) (results []coordinator.SurveyedSpan) {
	origin.process.Post(func() {
		origin.Coordinator.SurveyShards(timestamp, 2*time.Second, func(surveyed []coordinator.SurveyedSpan) { results = surveyed })
	})
	cluster.waitUntil(func() bool { return results != nil })
	slices.SortFunc(results, func(left, right coordinator.SurveyedSpan) int {
		return bytes.Compare(left.Span.Start, right.Span.Start)
	})
	var end []byte
	for _, result := range results {
		require.Equal(cluster.t, string(end), string(result.Span.Start))
		end = result.Span.End
	}
	require.Empty(cluster.t, end)
	return results
}

func newLimitsPolicy() *shardpb.RequestPolicy {
	return &shardpb.RequestPolicy{Limits: &shardpb.PurgeLimits{Version: &shardpb.SettingVersion{Sequence: 1}}}
}

// findBystander returns a node that leads the first shard of no part.
func (cluster *testCluster) findBystander(partSize int) *testNode {
	nodes := slices.Clone(cluster.nodes)
	for part := range sweepPartCount {
		leader, _ := cluster.findLeader(fmt.Sprintf("%04d", part*partSize))
		nodes = slices.DeleteFunc(nodes, func(node *testNode) bool { return node == leader })
	}
	return nodes[0]
}

func TestSweepCostsItsOriginNoMoreWithLargerParts(t *testing.T) {
	for _, partSize := range []int{5, 50} {
		cluster := startSweptCluster(t, partSize)
		origin := cluster.findBystander(partSize)
		require.Len(t, cluster.surveyShards(origin, 1), sweepPartCount)
		// The origin also answers for the shards that it leads, so only its requests count.
		callCount := origin.Endpoint.GetStats().CallCount
		require.Len(t, cluster.surveyShards(origin, 1), sweepPartCount)
		require.LessOrEqual(t, origin.Endpoint.GetStats().CallCount-callCount, uint64(sweepPartCount+1), "parts of %d shards", partSize)
	}
}

func TestSweepReachesEveryShardAlthoughItsNodesAreSilent(t *testing.T) {
	const partSize = 3
	for silentCount := range 5 {
		cluster := startSweptCluster(t, partSize)
		origin := cluster.findBystander(partSize)
		written := cluster.requireSuccess(origin, &pb.Request{Write: &pb.WriteRequest{
			Mutations: []*pb.Mutation{{Key: []byte("0007"), Value: []byte("value")}},
		}}).Write.CommitTimestamp
		// The origin's first calls of each part are lost.
		startTime := cluster.world.GetMonotonicTime()
		cluster.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, _ []byte) bool {
			return from != origin.id || channel != transport.ChannelRPC ||
				cluster.world.GetMonotonicTime()-startTime >= time.Duration(silentCount)*time.Second
		})
		var highest hlc.Timestamp
		policy, isLogged := newLimitsPolicy(), false
		origin.process.Post(func() {
			origin.Coordinator.FindHighestTimestamp(keyspan.Span{}, func(timestamp hlc.Timestamp, failure *pb.Error) {
				require.Nil(t, failure)
				highest = timestamp
			})
			origin.Coordinator.LogRequestPolicy(policy, func(failure *pb.Error) {
				require.Nil(t, failure)
				isLogged = true
			})
		})
		cluster.waitUntil(func() bool { return isLogged })
		for index := range sweepPartCount * partSize {
			leader, shardID := cluster.findLeader(fmt.Sprintf("%04d", index))
			require.True(t, leader.Store.FindReplica(shardID).GetState().RequestPolicy.Includes(policy), "shard %d", shardID)
		}
		cluster.waitUntil(func() bool { return highest != 0 })
		require.GreaterOrEqual(t, uint64(highest), written)
	}
}

func TestSweepFailsForShardsWithoutAQuorum(t *testing.T) {
	cluster := startSweptCluster(t, 3)
	origin := cluster.nodes[0]
	for _, node := range cluster.nodes[2:] {
		node.process.Kill()
	}
	for _, result := range cluster.surveyShards(origin, 1) {
		require.NotNil(t, result.Error)
	}
	var failure *pb.Error
	origin.process.Post(func() {
		origin.Coordinator.LogRequestPolicy(newLimitsPolicy(), func(result *pb.Error) { failure = result })
	})
	cluster.waitUntil(func() bool { return failure != nil })
	require.Contains(t, failure.Message, "has not confirmed the change")
}

func TestSweepKeepsTheSurveyOfAShardWithRulesApart(t *testing.T) {
	cluster := startSweptCluster(t, 3)
	origin, sealed := cluster.findBystander(3), keyspan.Span{Start: []byte("0004"), End: []byte("0005")}
	var response *pb.Response
	origin.process.Post(func() {
		write := &pb.WriteRequest{SealChange: &pb.SealChange{Span: pb.NewSpan(sealed), Name: "seal"}}
		origin.Coordinator.Serve(&pb.Request{Write: write}, func(result *pb.Response) { response = result })
	})
	cluster.waitUntil(func() bool { return response != nil })
	require.Nil(t, response.Error)
	for _, result := range cluster.surveyShards(origin, 1) {
		require.Equal(t, result.Span.Equal(sealed), result.Survey.RuleChecksum != 0, "span %s", result.Span)
		require.Equal(t, result.Span.Equal(sealed), result.Span.Overlaps(sealed), "span %s", result.Span)
	}
}
