package admin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// scriptedFleet answers a statusPoller.
type scriptedFleet struct {
	poller *statusPoller
	// nodes[i] has the ID i+1.
	nodes []*pb.NodeStatus
	// replicas is indexed by shard and voter.
	replicas [][]*pb.ReplicaStatus
	// onPoll runs before each poll.
	onPoll                          func(pollIndex int)
	pollCount, callCount, byteCount int
	// answerTime is the time that the nodes have taken.
	answerTime time.Duration
}

// newScriptedFleet returns healthy shards, the first of which is the directory. Voter 0 leads each.
func newScriptedFleet(nodeCount, shardCount int) *scriptedFleet {
	fleet := &scriptedFleet{onPoll: func(int) {}}
	fleet.poller = &statusPoller{knownRoutes: routing.NewCache(), callNodes: fleet.callNodes, sleep: func(time.Duration) {}}
	for index := range uint32(nodeCount) {
		fleet.nodes = append(fleet.nodes, &pb.NodeStatus{NodeId: index + 1, Zone: fmt.Sprint("zone-", index%5)})
		fleet.poller.members = append(fleet.poller.members, &directorypb.NodeRecord{Id: index + 1, Zone: fleet.nodes[index].Zone})
	}
	makeKey := func(index int) []byte {
		if index <= 1 || index == shardCount {
			return nil
		}
		return fmt.Appendf(nil, "tenant/%016d", index)
	}
	for index := range shardCount {
		descriptor := &pb.ShardDescriptor{Id: uint64(index) + uint64(identity.DirectoryShardID), Generation: 2, Start: makeKey(index), End: makeKey(index + 1)}
		var replicas []*pb.ReplicaStatus
		for voter := range 5 {
			node := fleet.nodes[(index+voter)%nodeCount]
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(uint32(voter+1), identity.NodeID(node.NodeId)))})
			replica := &pb.ReplicaStatus{
				Route: &pb.Route{Shard: descriptor, Term: 7, LeaderNodeId: uint32(index%nodeCount + 1)}, IsLeader: voter == 0, IsVerified: true,
				StoredBytes: 1<<30 + uint64(voter), RequestCount: 1 << 20, AppliedIndex: 1 << 20, LastIndex: 1 << 20, Incarnation: 1 << 60,
			}
			replicas, node.Replicas = append(replicas, replica), append(node.Replicas, replica)
		}
		if fleet.replicas = append(fleet.replicas, replicas); index > 0 {
			fleet.poller.knownRoutes.Update(&pb.Route{Shard: descriptor})
		}
	}
	return fleet
}

func (fleet *scriptedFleet) callNodes(requests reportRequests) (reportReplies, error) {
	replies, startTime := reportReplies{}, time.Now()
	if len(requests) > 0 {
		fleet.onPoll(fleet.pollCount)
		fleet.pollCount++
	}
	for node, request := range requests {
		status := proto.CloneOf(fleet.nodes[node-1])
		if status.Error != "" {
			status = &pb.NodeStatus{Error: status.Error}
		}
		replies[node] = makeReport(status, request)
		fleet.callCount, fleet.byteCount = fleet.callCount+1, fleet.byteCount+request.SizeVT()+replies[node].SizeVT()
	}
	fleet.answerTime += time.Since(startTime)
	return replies, nil
}

func (fleet *scriptedFleet) getStatus(t require.TestingT, includeHealthyShards bool) *pb.ClusterStatus {
	sample, err := fleet.poller.pollCluster()
	require.NoError(t, err)
	return sample.summarize(includeHealthyShards)
}

// setLeader makes voter lead a shard, or none if voter is negative.
func (fleet *scriptedFleet) setLeader(shardIndex, voter int) {
	for index, replica := range fleet.replicas[shardIndex] {
		replica.IsLeader, replica.Route.LeaderNodeId = index == voter, 0
		if voter >= 0 {
			replica.Route.LeaderNodeId = uint32(replica.Route.Shard.Replicas[voter].GetNode())
		}
	}
}

func TestStatusCostsEachNodeTheSameInALargerCluster(t *testing.T) {
	const shardsPerNode = 100
	for _, nodeCount := range []int{20, 200} {
		fleet := newScriptedFleet(nodeCount, nodeCount*shardsPerNode)
		require.True(t, fleet.getStatus(t, false).IsFullyAvailable())
		require.Equal(t, nodeCount, fleet.callCount)
		require.Less(t, fleet.byteCount/nodeCount, 5*shardsPerNode*24, "bytes for each of %d nodes", nodeCount)
	}
}

func TestContinuousTransfersAreNoOutage(t *testing.T) {
	const nodeCount, shardCount = 50, 500
	fleet := newScriptedFleet(nodeCount, shardCount)
	fleet.onPoll = func(pollIndex int) { // Each shard misses its leader in two consecutive polls.
		for index := range shardCount {
			if fleet.setLeader(index, 0); index%nodeCount == pollIndex || index%nodeCount == pollIndex-1 {
				fleet.setLeader(index, -1)
			}
		}
	}
	require.True(t, fleet.getStatus(t, false).IsFullyAvailable())
	require.Equal(t, nodeCount+2*5, fleet.callCount, "only the voters of the suspects are asked again")
}

func TestShardWithoutALeaderInEveryPollIsUnavailable(t *testing.T) {
	fleet := newScriptedFleet(10, 20)
	fleet.setLeader(3, -1)
	cluster := fleet.getStatus(t, false)
	require.EqualValues(t, 1, cluster.UnavailableShardCount)
	require.Equal(t, "no leader yet", cluster.Shards[0].Explanation)
}

func TestFollowersVouchForALeaderThatDoesNotAnswer(t *testing.T) {
	for _, isNoticed := range []bool{false, true} {
		fleet := newScriptedFleet(10, 10)
		fleet.nodes[7].Error = "timeout"
		fleet.onPoll = func(pollIndex int) {
			if isNoticed && pollIndex > 0 {
				fleet.setLeader(7, -1)
			}
		}
		require.Equal(t, !isNoticed, fleet.getStatus(t, false).IsAvailable)
	}
}

func TestShardThatMergesDuringThePollsIsNoOutage(t *testing.T) {
	fleet := newScriptedFleet(20, 3)
	fleet.setLeader(2, -1)
	fleet.onPoll = func(pollIndex int) {
		if merged := fleet.replicas[1][0].Route.Shard; pollIndex == 1 {
			merged = proto.CloneOf(merged)
			merged.End, merged.Generation = nil, 3
			for _, replica := range fleet.replicas[1] {
				replica.Route.Shard = merged
			}
			for _, node := range fleet.nodes {
				node.Replicas = slices.DeleteFunc(node.Replicas, func(replica *pb.ReplicaStatus) bool { return slices.Contains(fleet.replicas[2], replica) })
			}
		}
	}
	cluster := fleet.getStatus(t, false)
	require.True(t, cluster.IsAvailable)
	require.EqualValues(t, 1, cluster.ShardCount)
}

// Before each poll, the last shard splits, and both halves move to other nodes.
func TestContinuousSplitsAndMovesAreNoOutage(t *testing.T) {
	const nodeCount = 20
	for splitCount := range 8 {
		fleet := newScriptedFleet(nodeCount, 2)
		fleet.poller.knownRoutes = routing.NewCache()
		last := fleet.replicas[1][0].Route.Shard
		addShard := func(descriptor *pb.ShardDescriptor, firstIndex int) {
			for voter := range 5 {
				node := fleet.nodes[(firstIndex+voter)%nodeCount]
				descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, identity.NodeID(node.NodeId)))})
				route := &pb.Route{Shard: descriptor, Term: 7, LeaderNodeId: uint32(firstIndex%nodeCount + 1)}
				node.Replicas = append(node.Replicas, &pb.ReplicaStatus{Route: route, IsLeader: voter == 0, IsVerified: true})
			}
		}
		fleet.onPoll = func(pollIndex int) {
			if pollIndex > splitCount {
				return
			}
			for _, node := range fleet.nodes {
				node.Replicas = slices.DeleteFunc(node.Replicas, func(replica *pb.ReplicaStatus) bool { return replica.Route.Shard == last })
			}
			key := []byte{byte(pollIndex + 1)}
			addShard(&pb.ShardDescriptor{Id: last.Id, Generation: last.Generation + 2, Start: last.Start, End: key}, 10*pollIndex+11)
			last = &pb.ShardDescriptor{Id: last.Id + 1, Generation: last.Generation + 2, Start: key}
			addShard(last, 10*pollIndex+6)
		}
		require.True(t, fleet.getStatus(t, false).IsFullyAvailable(), "%d splits", splitCount)
	}
}

func TestShortReportsGiveTheStatusOfFullOnes(t *testing.T) {
	faults := []func(*pb.ReplicaStatus){
		func(replica *pb.ReplicaStatus) { replica.IsVerified = false },
		func(replica *pb.ReplicaStatus) { replica.IsLeader = false },
		func(replica *pb.ReplicaStatus) { replica.Route.Term++ },
		func(replica *pb.ReplicaStatus) { replica.HasLostData = true },
		func(replica *pb.ReplicaStatus) { replica.LagNanoseconds = 2e9 },
		func(replica *pb.ReplicaStatus) { replica.DiskFault = "disk full" },
		func(replica *pb.ReplicaStatus) { replica.PutRefusal = "no puts" },
		func(replica *pb.ReplicaStatus) { replica.ClientRefusal = "no clients" },
		func(replica *pb.ReplicaStatus) { replica.WaitReason = "waiting" },
		func(replica *pb.ReplicaStatus) { replica.IsBehindRecovery = true },
	}
	rapid.Check(t, func(t *rapid.T) {
		fleet := newScriptedFleet(7, 4)
		for range rapid.IntRange(0, 12).Draw(t, "faultCount") {
			rapid.SampledFrom(faults).Draw(t, "fault")(rapid.SampledFrom(slices.Concat(fleet.replicas...)).Draw(t, "replica"))
		}
		if rapid.Bool().Draw(t, "lacksRoutes") {
			fleet.poller.knownRoutes = routing.NewCache()
		}
		require.EqualExportedValues(t, summarizeCluster(fleet.nodes, nil, nil, true), fleet.getStatus(t, true))
	})
}

// BenchmarkStatus reports the collector's time for 1,000 nodes and 100,000 shards, without that of the nodes.
func BenchmarkStatus(b *testing.B) {
	for name, prepare := range map[string]func(*scriptedFleet){
		"healthy":   func(*scriptedFleet) {},
		"no routes": func(fleet *scriptedFleet) { fleet.poller.knownRoutes = routing.NewCache() },
		"zone down": func(fleet *scriptedFleet) {
			for index := 0; index < len(fleet.nodes); index += 5 {
				fleet.nodes[index].Error = "timeout"
			}
			for index := 0; index < len(fleet.replicas); index += 5 {
				fleet.setLeader(index, 1)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			fleet := newScriptedFleet(1000, 100_000)
			prepare(fleet)
			for b.Loop() {
				require.True(b, fleet.getStatus(b, false).IsAvailable)
			}
			b.ReportMetric((b.Elapsed()-fleet.answerTime).Seconds()/float64(b.N), "collector-s/op")
			b.ReportMetric(float64(fleet.byteCount)/float64(b.N)/1e6, "MB/op")
		})
	}
}
