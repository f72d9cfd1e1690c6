package directory_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	zoneCount       = 3
	testHistory     = 5 * time.Second
	erasureDeadline = 45 * time.Second
)

// testNode is one machine. Node is that of its latest process.
type testNode struct {
	*node.Node
	id      identity.NodeID
	address string
	config  node.Config
	disk    *memfs.FS
	process *simenv.Process
	// The loop reports utilization, a share of the time, and requestTime as busy.
	utilization float64
	requestTime time.Duration
	// failure is why the node stopped itself.
	failure error
}

// testCluster runs whole nodes in virtual time. nodes[i] has the ID i+1.
type testCluster struct {
	t      *testing.T
	world  *simenv.World
	tuning directory.Tuning
	nodes  []*testNode

	replicationFactor int
}

func getZone(index int) string { return fmt.Sprint("zone-", index%zoneCount) }

func newTestCluster(t *testing.T, nodeCount int, tuning directory.Tuning) *testCluster {
	t.Parallel()
	cluster := &testCluster{t: t, world: simenv.NewWorld(1), tuning: tuning, replicationFactor: min(nodeCount, pb.DefaultReplicationFactor)}
	founding := &directory.Founding{ClusterId: 77}
	for index := range cluster.replicationFactor {
		founding.Founders = append(founding.Founders, &directory.Founder{
			NodeId: uint32(index + 1), Token: fmt.Sprint("token-", index), Address: fmt.Sprint("address-", index), Zone: getZone(index),
			MaxVersion: tuning.GetMaxVersion(),
		})
	}
	for range founding.Founders {
		cluster.createNode(founding, nil)
	}
	cluster.addNodes(nodeCount - len(cluster.nodes))
	cluster.waitUntilSettled()
	return cluster
}

func (cluster *testCluster) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(cluster.world.GetRandom().Uint64(), 0))
}

func (cluster *testCluster) createNode(founding *directory.Founding, seed *directory.Seed) {
	index := len(cluster.nodes)
	created := &testNode{id: identity.NodeID(index + 1), address: fmt.Sprint("address-", index), disk: memfs.New(cluster.newRandom())}
	require.NoError(cluster.t, created.disk.MakeDirectory("data"))
	budgets := store.DivideMemory(256 << 20)
	budgets.SegmentBytes = 256 << 10
	created.config = node.Config{
		Identity: node.Identity{ClusterID: 77, NodeID: created.id}, Founding: founding, Seed: seed, Zone: getZone(index),
		DataDirectory: "data", Budgets: &budgets, History: testHistory, ErasureDeadline: erasureDeadline, Tuning: cluster.tuning,
		FS: created.disk, Witness: &raftlog.MemoryWitness{}, Logger: cluster.newLogger(created.id),
		OnFailure: func(err error) {
			created.failure = err
			created.process.Kill()
		},
	}
	cluster.nodes = append(cluster.nodes, created)
	require.NoError(cluster.t, cluster.startNode(created))
}

// newLogger logs in virtual time if TIDEMARK_TEST_LOG is set.
func (cluster *testCluster) newLogger(id identity.NodeID) *slog.Logger {
	if os.Getenv("TIDEMARK_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(cluster.world.GetMonotonicTime())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime})).With("node_id", id)
}

func (cluster *testCluster) startNode(target *testNode) (err error) {
	process, config := cluster.world.StartProcess(), target.config
	config.Loop, config.Executor, config.Random, config.Address = process, process, cluster.newRandom(), target.address
	config.Clock = hlc.NewClock(process, 500*time.Millisecond)
	joined := recovery.History(config.Seed.GetRecoveries())
	owner := identity.Owner{ClusterID: joined.GetClusterID(config.Identity.ClusterID), NodeID: target.id}
	if config.Recovery, err = recovery.ReadNodeState(config.FS, config.DataDirectory, owner, joined); err != nil {
		return err
	}
	network := process.NewTransport(target.id, target.address, config.Clock)
	network.SetClusterID(identity.ClusterID(config.Recovery.History.GetLastPlan().GetSuccessorId()))
	config.Transport, config.Identity.ClusterID = network, config.Recovery.GetClusterID()
	config.GetBusyTime = func() time.Duration {
		return time.Duration(target.utilization*float64(process.GetMonotonicTime())) + target.requestTime
	}
	target.process, target.config.Founding = process, nil
	if target.Node, err = node.Start(config); err != nil {
		process.Kill()
	}
	return err
}

func (cluster *testCluster) killNodes(nodes ...*testNode) {
	for _, target := range nodes {
		target.process.Kill()
		target.disk.CloseHandles()
	}
}

func (cluster *testCluster) restartNodes(nodes ...*testNode) {
	cluster.killNodes(nodes...)
	for _, target := range nodes {
		require.NoError(cluster.t, cluster.startNode(target))
	}
}

func (cluster *testCluster) addNodes(count int) {
	for range count {
		index := len(cluster.nodes)
		registration, failure := cluster.register(fmt.Sprint("token-", index), version.LatestClusterVersion)
		require.Nil(cluster.t, failure)
		require.EqualValues(cluster.t, index+1, registration.NodeId)
		cluster.createNode(nil, registration.Seed)
	}
}

func (cluster *testCluster) register(token string, maxVersion uint32) (*directory.Registration, *pb.Error) {
	index, via := len(cluster.nodes), cluster.getLiveNode()
	return await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
		via.Directory.Register(token, fmt.Sprint("address-", index), getZone(index), maxVersion, done)
	})
}

func (cluster *testCluster) listLiveNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(cluster.nodes), func(target *testNode) bool { return !target.process.IsAlive() })
}

// getLiveNode returns the live node with the highest ID.
func (cluster *testCluster) getLiveNode() *testNode {
	live := cluster.listLiveNodes()
	return live[len(live)-1]
}

func (cluster *testCluster) getDirectoryLeader() (leader *testNode) {
	cluster.waitUntil("the directory has a leader", 10*time.Second, func() bool {
		for _, target := range cluster.listLiveNodes() {
			if target.Directory.IsLeader() {
				leader = target
			}
		}
		return leader != nil
	})
	return leader
}

// waitUntil returns the virtual time that passed.
func (cluster *testCluster) waitUntil(description string, timeout time.Duration, isTrue func() bool) time.Duration {
	cluster.t.Helper()
	startTime := cluster.world.GetMonotonicTime()
	for step := time.Millisecond; !isTrue(); step = min(2*step, 100*time.Millisecond) {
		if cluster.world.GetMonotonicTime()-startTime > timeout {
			for _, target := range cluster.nodes {
				require.NoError(cluster.t, target.failure, "node %d", target.id)
			}
			require.FailNow(cluster.t, "timeout", "after %v, it is not true that %s", timeout, description)
		}
		cluster.world.RunFor(step)
	}
	return cluster.world.GetMonotonicTime() - startTime
}

// await runs start on the loop of via, and the world until it calls done.
func await[T any](cluster *testCluster, via *testNode, start func(done func(T, *pb.Error))) (result T, failure *pb.Error) {
	cluster.t.Helper()
	isDone := false
	via.Loop.Post(func() { start(func(value T, err *pb.Error) { result, failure, isDone = value, err, true }) })
	cluster.waitUntil("the call has returned", time.Minute, func() bool { return isDone })
	return result, failure
}

// run calls an operation that has no result.
func (cluster *testCluster) run(via *testNode, operation func(*directory.Directory, func(*pb.Error))) *pb.Error {
	cluster.t.Helper()
	_, failure := await(cluster, via, func(done func(bool, *pb.Error)) {
		operation(via.Directory, func(failure *pb.Error) { done(true, failure) })
	})
	return failure
}

func (cluster *testCluster) setNodeState(id identity.NodeID, state pb.NodeState) *pb.Error {
	return cluster.run(cluster.listLiveNodes()[0], func(via *directory.Directory, done func(*pb.Error)) {
		via.SetNodeState(&pb.SetNodeStateRequest{NodeId: uint32(id), State: state}, done)
	})
}

func (cluster *testCluster) serve(via *testNode, request *pb.Request) *pb.Response {
	cluster.t.Helper()
	response, failure := await(cluster, via, func(done func(*pb.Response, *pb.Error)) {
		via.Serve(request, func(response *pb.Response) { done(response, response.Error) })
	})
	require.Nil(cluster.t, failure)
	return response
}

func makeKey(index int) []byte { return fmt.Appendf(nil, "%06d", index) }

func newPut(key, value []byte) *pb.Request {
	return &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: value}}}}
}

// writeRows puts each key of 0 to rowCount-1 with itself as the value.
func (cluster *testCluster) writeRows(rowCount int) {
	for index := range rowCount {
		cluster.serve(cluster.getLiveNode(), newPut(makeKey(index), makeKey(index)))
	}
}

func (cluster *testCluster) requireRows(via *testNode, rowCount int) {
	cluster.t.Helper()
	for index := range rowCount {
		require.Equal(cluster.t, makeKey(index), cluster.serve(via, &pb.Request{Get: &pb.GetRequest{Key: makeKey(index)}}).Get.Row.GetValue())
	}
}

// preSplit makes a shard for each key of 0 to shardCount-1, and returns the virtual time that it took.
func (cluster *testCluster) preSplit(shardCount int) time.Duration {
	var keys [][]byte
	for index := 1; index < shardCount; index++ {
		keys = append(keys, makeKey(index))
	}
	return cluster.waitUntil("the pre-split is complete", 2*time.Minute, func() bool {
		via := cluster.getLiveNode()
		progress, failure := await(cluster, via, func(done func(*pb.PreSplitResponse, *pb.Error)) { via.Directory.PreSplit(keys, nil, done) })
		return failure == nil && progress.RemainingKeyCount+progress.MovingShardCount+progress.LaggingNodeCount == 0
	})
}

// listDescriptors returns the directory shard and the data shards, as the last live node knows them.
func (cluster *testCluster) listDescriptors() (descriptors []*pb.ShardDescriptor) {
	via := cluster.getLiveNode()
	for _, route := range slices.Concat(via.SystemRoutes.List(keyspan.Span{}), via.Routes.List(keyspan.Span{})) {
		descriptors = append(descriptors, route.Shard)
	}
	return descriptors
}

// isSettled reports whether nothing moves, and each live node holds exactly its replicas, verified.
func (cluster *testCluster) isSettled() bool {
	expectedCounts := map[identity.NodeID]int{}
	for _, descriptor := range cluster.listDescriptors() {
		if placement.IsChanging(descriptor) {
			return false
		}
		for _, replica := range descriptor.Replicas {
			expectedCounts[replica.GetNode()]++
		}
	}
	return !slices.ContainsFunc(cluster.listLiveNodes(), func(target *testNode) bool {
		replicas := target.Store.ListReplicas()
		return !target.Directory.IsSynced() || target.Directory.GetStats().ActiveMoveCount > 0 || len(replicas) != expectedCounts[target.id] ||
			slices.ContainsFunc(replicas, func(replica store.ReplicaInfo) bool { return !replica.IsVerified || replica.Leader == 0 })
	})
}

func (cluster *testCluster) waitUntilSettled() {
	cluster.t.Helper()
	cluster.waitUntil("the cluster has settled", time.Minute, cluster.isSettled)
}

// isFullyReplicated reports whether each shard has five voters, all on live nodes, and at most zoneLimit in a zone.
func (cluster *testCluster) isFullyReplicated(zoneLimit int) bool {
	for _, descriptor := range cluster.listDescriptors() {
		zoneCounts := map[string]int{}
		for _, replica := range descriptor.Replicas {
			holder := cluster.nodes[replica.GetNode()-1]
			if zoneCounts[holder.config.Zone]++; !holder.process.IsAlive() || zoneCounts[holder.config.Zone] > zoneLimit {
				return false
			}
		}
		if len(descriptor.Replicas) != cluster.replicationFactor {
			return false
		}
	}
	return cluster.isSettled()
}

func (cluster *testCluster) sumStats(measure func(directory.Stats) uint64) (sum uint64) {
	for _, target := range cluster.listLiveNodes() {
		sum += measure(target.Directory.GetStats())
	}
	return sum
}

func (target *testNode) countLeaderships() (count int) {
	for _, replica := range target.Store.ListReplicas() {
		if replica.IsLeader {
			count++
		}
	}
	return count
}
