package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

const testShardID identity.ShardID = 2

// testCluster is a set of simulated stores. Nodes 1 to 5 start with one shard that holds every key.
type testCluster struct {
	t           *testing.T
	world       *simenv.World
	nodes       []*testNode
	sequence    uint64
	memoryBytes int64
	// history and erasureDeadline apply to the nodes that start later.
	history, erasureDeadline time.Duration
}

type testNode struct {
	id         identity.NodeID
	fileSystem *memfs.FS
	witness    *raftlog.MemoryWitness
	process    *simenv.Process
	liveness   *liveness.Monitor
	store      *Store
	clusterID  identity.ClusterID
	isAlone    bool
	plan       *recovery.Plan
	// copyEndTime is when the node last finished a simulated copy of a large entry.
	copyEndTime time.Duration
}

func startTestCluster(t *testing.T, nodeCount int) *testCluster {
	return startTestClusterWithMemory(t, nodeCount, 2<<20)
}

func startTestClusterWithMemory(t *testing.T, nodeCount int, memoryBytes int64) *testCluster {
	cluster := &testCluster{t: t, world: simenv.NewWorld(1), memoryBytes: memoryBytes}
	descriptor := &pb.ShardDescriptor{Id: uint64(testShardID), Generation: 1, NextReplicaSequence: 6}
	for id := range identity.NodeID(5) {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(uint32(id+1), id+1))})
	}
	for index := range nodeCount {
		node := &testNode{id: identity.NodeID(index + 1), fileSystem: memfs.New(cluster.world.NewRandom()), witness: &raftlog.MemoryWitness{}}
		cluster.nodes = append(cluster.nodes, node)
		if index < 5 {
			cluster.startNode(node, descriptor)
		} else {
			cluster.startNode(node)
		}
	}
	cluster.put("first", "value")
	cluster.world.RunFor(time.Second)
	return cluster
}

func (cluster *testCluster) startNode(node *testNode, initialShards ...*pb.ShardDescriptor) {
	require.NoError(cluster.t, cluster.tryStartNode(node, initialShards...))
}

func (cluster *testCluster) tryStartNode(node *testNode, initialShards ...*pb.ShardDescriptor) error {
	process := cluster.world.StartProcess()
	node.fileSystem.RunDirectRead = process.RunDirectRead
	clock := hlc.NewClock(process, 500*time.Millisecond)
	network := process.NewTransport(node.id, "", clock)
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("TIDEMARK_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", node.id)
	}
	var opened *Store
	monitor := liveness.New(liveness.Options{NodeID: node.id, Loop: process, Transport: network, Clock: clock,
		GetSyncDelay: func() time.Duration { return opened.Disk.GetSyncDelay() }})
	routes := routing.NewCache()
	network.SetClusterID(identity.ClusterID(node.plan.GetSuccessorId()))
	opened, err := Open(Options{
		Plan:      node.plan,
		Routes:    routes,
		ClusterID: node.clusterID, IsInitialized: initialShards == nil && node.process != nil,
		InitialShards: initialShards, InitialClusterVersion: version.LatestClusterVersion,
		NodeID: node.id, DataDirectory: "/data", Budgets: DivideMemory(cluster.memoryBytes),
		History: cmp.Or(cluster.history, 10*time.Second), ErasureDeadline: cmp.Or(cluster.erasureDeadline, 30*time.Second),
		Loop: process, Executor: process, FS: node.fileSystem, Clock: clock, Transport: network, Liveness: monitor,
		Endpoint: rpc.NewEndpoint(rpc.Options{NodeID: node.id, Loop: process, Transport: network, Liveness: monitor}),
		Witness:  node.witness, Random: cluster.world.NewRandom(), Logger: logger,
		OnFailure: func(err error) { cluster.t.Fatalf("node %d failed: %v", node.id, err) },
		HasPeers:  func() (bool, error) { return !node.isAlone, nil },
	})
	if err == nil {
		opened.Subscribe(Observer{OnRoute: func(route *pb.Route) { routes.Update(route) }})
		opened.Erasure.SetPolicy(cluster.makeGCPolicy(opened.options.History, opened.options.ErasureDeadline))
		opened.Timestamps.SetNodeLister(func() []identity.NodeID { return []identity.NodeID{1, 2, 3, 4, 5} })
	}
	node.process, node.liveness, node.store = process, monitor, opened
	return err
}

// kill ends the node's process, and leaves its disk and witness.
func (node *testNode) kill() {
	node.process.Kill()
	node.fileSystem.CloseHandles()
}

// cutPower also drops the node's unsynced writes and its witness.
func (node *testNode) cutPower() {
	node.process.PowerOff()
	node.fileSystem.Crash()
	node.witness = &raftlog.MemoryWitness{}
}

func (node *testNode) findReplica(id identity.ShardID) (ReplicaInfo, bool) {
	infos := node.store.ListReplicas()
	index := slices.IndexFunc(infos, func(info ReplicaInfo) bool { return info.Descriptor.GetShardID() == id })
	if index < 0 || !node.process.IsAlive() {
		return ReplicaInfo{}, false
	}
	return infos[index], true
}

func (node *testNode) isVerified() bool {
	info, _ := node.findReplica(testShardID)
	return info.IsVerified
}

func (cluster *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	cluster.t.Helper()
	for deadline := cluster.world.GetMonotonicTime() + timeout; !condition(); cluster.world.RunFor(time.Millisecond) {
		require.Less(cluster.t, cluster.world.GetMonotonicTime(), deadline, "timeout: %s", description)
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (cluster *testCluster) findLeader(id identity.ShardID) (leader *testNode) {
	var term uint64
	for _, node := range cluster.nodes {
		if info, _ := node.findReplica(id); info.IsLeader && info.IsVerified && info.Term > term && !node.process.IsPaused() {
			leader, term = node, info.Term
		}
	}
	return leader
}

func (cluster *testCluster) waitForLeader() *testNode {
	cluster.t.Helper()
	cluster.waitUntil("a leader", 5*time.Second, func() bool { return cluster.findLeader(testShardID) != nil })
	return cluster.findLeader(testShardID)
}

func (cluster *testCluster) listFollowers() []*testNode {
	leader := cluster.waitForLeader()
	return slices.DeleteFunc(slices.Clone(cluster.nodes[:5]), func(node *testNode) bool { return node == leader })
}

// sendRequest makes one attempt, and returns nil if it gets no response within timeout.
func (cluster *testCluster) sendRequest(node *testNode, request *pb.Request, timeout time.Duration) (response *pb.Response) {
	node.process.Post(func() { node.store.Serve(request, func(result *pb.Response) { response = result }) })
	cluster.world.RunUntil(func() bool { return response != nil }, timeout)
	return response
}

// sendToLeader retries request on every leader until one succeeds.
func (cluster *testCluster) sendToLeader(request *pb.Request) (response *pb.Response) {
	cluster.t.Helper()
	cluster.waitUntil("a successful response", 5*time.Second, func() bool {
		for _, node := range cluster.nodes {
			id, _ := node.store.FindShard(getRoutingKey(request))
			if node == cluster.findLeader(id) {
				response = cluster.sendRequest(node, request, 100*time.Millisecond)
			}
			if response != nil && response.Error == nil {
				return true
			}
		}
		return false
	})
	return response
}

func (cluster *testCluster) makePut(key, value string) *pb.Request {
	cluster.sequence++
	id := &pb.RequestId{ClientId: 1, Sequence: cluster.sequence, Timestamp: uint64(hlc.FromTime(cluster.world.GetWallTime()))}
	return &pb.Request{Write: &pb.WriteRequest{Id: id, LowestUnansweredSequence: id.Sequence, Mutations: []*pb.Mutation{{Key: []byte(key), Value: []byte(value)}}}}
}

func makeGet(key string, readTimestamp uint64) *pb.Request {
	return &pb.Request{Get: &pb.GetRequest{Key: []byte(key), ReadTimestamp: readTimestamp}}
}

func (cluster *testCluster) put(key, value string) (commitTimestamp uint64) {
	cluster.t.Helper()
	return cluster.sendToLeader(cluster.makePut(key, value)).Write.CommitTimestamp
}

func (cluster *testCluster) get(key string) string {
	cluster.t.Helper()
	return string(cluster.sendToLeader(makeGet(key, 0)).Get.GetRow().GetValue())
}

// makeIncompressibleValue returns a value that takes its full size in the log.
func makeIncompressibleValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return string(value)
}

// fillShard writes enough to flush the write buffers and truncate the log.
func (cluster *testCluster) fillShard() (commitTimestamp uint64) {
	value := makeIncompressibleValue(8 << 10)
	for index := range 400 {
		commitTimestamp = cluster.put(fmt.Sprintf("row%03d", index), value)
		cluster.world.RunFor(5 * time.Millisecond)
	}
	return commitTimestamp
}

// requireValueOnReplica waits until node serves the expected value of key at readTimestamp.
func (cluster *testCluster) requireValueOnReplica(node *testNode, key string, readTimestamp uint64, expected string) {
	cluster.t.Helper()
	var response *pb.Response
	cluster.waitUntil(fmt.Sprintf("a read on node %d", node.id), 5*time.Second, func() bool {
		response = cluster.sendRequest(node, makeGet(key, readTimestamp), time.Second)
		return response.GetGet() != nil
	})
	require.Equal(cluster.t, expected, string(response.Get.GetRow().GetValue()))
}

// makeGCPolicy returns a policy that supersedes those of earlier times.
func (cluster *testCluster) makeGCPolicy(history, deadline time.Duration) *shardpb.GCPolicy {
	version := uint64(cluster.world.GetMonotonicTime() + 1)
	return &shardpb.GCPolicy{Version: version, HistoryNanoseconds: int64(history), ErasureDeadlineNanoseconds: int64(deadline)}
}
