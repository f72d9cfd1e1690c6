package coordinator_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// testCluster is five simulated nodes, each with a replica of every shard.
type testCluster struct {
	t     testing.TB
	world *simenv.World
	nodes []*testNode
}

type testNode struct {
	*node.Node
	id      identity.NodeID
	process *simenv.Process
}

func startCluster(t testing.TB, seed uint64, splitKeys ...string) *testCluster {
	return startTunedCluster(t, seed, 0, directory.Tuning{DisableBalancing: true}, splitKeys...)
}

func startTunedCluster(t testing.TB, seed uint64, maxVersion uint32, tuning directory.Tuning, splitKeys ...string) *testCluster {
	cluster := &testCluster{t: t, world: simenv.NewWorld(seed)}
	founding := &directory.Founding{ClusterId: 1}
	for _, key := range splitKeys {
		founding.SplitKeys = append(founding.SplitKeys, []byte(key))
	}
	for id := uint32(1); id <= 5; id++ {
		founding.Founders = append(founding.Founders, &directory.Founder{NodeId: id, Token: fmt.Sprint(id), Address: fmt.Sprintf("node%d:1", id),
			MaxVersion: maxVersion})
	}
	for _, founder := range founding.Founders {
		id, process := identity.NodeID(founder.NodeId), cluster.world.StartProcess()
		clock := hlc.NewClock(process, 500*time.Millisecond)
		started, err := node.Start(node.Config{
			Identity: node.Identity{ClusterID: 1, NodeID: id}, Founding: founding, Address: founder.Address, DataDirectory: "data",
			MemoryBytes: 256 << 20, History: time.Hour, ErasureDeadline: 2 * time.Hour, Tuning: tuning,
			Loop: process, Executor: process, FS: memfs.New(cluster.world.NewRandom()), Clock: clock,
			Transport: process.NewTransport(id, founder.Address, clock), Witness: &raftlog.MemoryWitness{},
			Random: cluster.world.NewRandom(), Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Fatal(err) },
		})
		require.NoError(t, err)
		cluster.nodes = append(cluster.nodes, &testNode{started, id, process})
	}
	cluster.world.RunFor(2 * time.Second)
	return cluster
}

func (cluster *testCluster) waitUntil(condition func() bool) {
	cluster.t.Helper()
	require.True(cluster.t, cluster.world.RunUntil(condition, time.Minute), "the condition did not hold within a simulated minute")
}

// findLeader returns the running node that takes itself for the leader of key's shard.
func (cluster *testCluster) findLeader(key string) (leader *testNode, shardID identity.ShardID) {
	cluster.waitUntil(func() bool {
		for _, leader = range cluster.nodes {
			shardID, _ = leader.Store.FindShard([]byte(key))
			if leader.process.IsAlive() && !leader.process.IsPaused() && leader.Store.GetRoute(shardID).GetLeaderNodeId() == uint32(leader.id) {
				return true
			}
		}
		return false
	})
	return leader, shardID
}

// getNextNode returns a node other than previous.
func (cluster *testCluster) getNextNode(previous *testNode) *testNode {
	return cluster.nodes[int(previous.id)%len(cluster.nodes)]
}

// startRequest returns a function that waits for the response.
func (cluster *testCluster) startRequest(target *testNode, request *pb.Request) func() *pb.Response {
	require.Nil(cluster.t, request.Validate())
	var response *pb.Response
	target.process.Post(func() { target.Serve(request, func(result *pb.Response) { response = result }) })
	return func() *pb.Response {
		cluster.waitUntil(func() bool { return response != nil })
		return response
	}
}

func (cluster *testCluster) requireSuccess(target *testNode, request *pb.Request) *pb.Response {
	cluster.t.Helper()
	response := cluster.startRequest(target, request)()
	require.Nil(cluster.t, response.Error)
	return response
}

// scanTimestamps returns the timestamp of every visible row, by key.
func (cluster *testCluster) scanTimestamps(target *testNode) map[string]uint64 {
	cluster.t.Helper()
	timestamps := map[string]uint64{}
	for scan := (&pb.ScanRequest{Span: newUnboundedSpan()}); scan.Span != nil; {
		page := cluster.requireSuccess(target, &pb.Request{Scan: scan}).Scan
		var decoded pb.ScanResponse
		require.NoError(cluster.t, decoded.UnmarshalVT(page.EncodedRows))
		for _, row := range decoded.Rows {
			timestamps[string(row.Key)] = row.Timestamp
		}
		scan = &pb.ScanRequest{Span: page.RemainingSpan, ReadTimestamp: page.ReadTimestamp}
	}
	return timestamps
}

func newUnboundedSpan() *pb.Span { return &pb.Span{UnboundedStart: true, UnboundedEnd: true} }

func newPuts(keys ...string) *pb.Request {
	write := &pb.WriteRequest{}
	for _, key := range keys {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte(key)})
	}
	return &pb.Request{Write: write}
}

func newCutoffRequest(start, end string) *pb.Request {
	return &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{{Start: []byte(start), End: []byte(end)}}}}
}

func (cluster *testCluster) newRequestID() *pb.RequestId {
	return &pb.RequestId{ClientId: 7, Sequence: 1, Timestamp: uint64(hlc.FromTime(cluster.world.GetWallTime()))}
}
