package directory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
)

func (cluster *testCluster) rebootAndRecover(nodes []*testNode, clockOffset time.Duration) {
	for _, target := range nodes {
		target.config.Witness = &raftlog.MemoryWitness{}
		require.NoError(cluster.t, cluster.startNode(target))
		target.process.SetClockOffset(clockOffset)
	}
	cluster.world.RunFor(time.Second)
	cluster.recoverOn(nodes)
	cluster.world.RunFor(5 * time.Second)
}

// joinAfterRecovery starts a new node, whose ID need not follow the previous one.
func (cluster *testCluster) joinAfterRecovery() *testNode {
	index := len(cluster.nodes)
	registration, failure := cluster.register(fmt.Sprint("token-", index), directory.CurrentVersion)
	require.Nil(cluster.t, failure)
	joined := &testNode{
		id: identity.NodeID(registration.NodeId), address: fmt.Sprint("address-", index), disk: memfs.New(cluster.newRandom()), config: cluster.nodes[0].config,
	}
	require.NoError(cluster.t, joined.disk.MakeDirectory("data"))
	config := &joined.config
	config.Identity.NodeID, config.Seed, config.Zone, config.Logger = joined.id, registration.Seed, getZone(index), cluster.newLogger(joined.id)
	config.FS, config.Witness = joined.disk, &raftlog.MemoryWitness{}
	config.OnFailure = func(err error) { cluster.t.Errorf("node %d: %v", joined.id, err) }
	cluster.nodes = append(cluster.nodes, joined)
	require.NoError(cluster.t, cluster.startNode(joined))
	return joined
}

// recoverTwice returns a stopped node that joined between two recoveries, and has a replica of only a child of the
// first history. Nodes 3 to 5 run the second, which relies on a disk from before the first. Nodes 1 and 2 are destroyed.
func (cluster *testCluster) recoverTwice(firstClockOffset time.Duration) (joined *testNode) {
	founders := cluster.nodes[:5]
	via, restored := founders[0], founders[2]
	cluster.writeRows(10)
	cluster.world.RunFor(time.Second)
	cluster.killNodes(founders...)
	backup := restored.disk.Clone()
	cluster.rebootAndRecover(founders[:3], firstClockOffset)
	joined = cluster.joinAfterRecovery()
	joined.process.SetClockOffset(firstClockOffset)
	require.Nil(cluster.t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) { agent.SplitShard(makeKey(5), done) }))
	cluster.world.RunFor(3 * time.Second)
	move := &pb.MoveReplicaRequest{ShardId: via.Routes.Find(makeKey(5)).Shard.Id, FromNodeId: 1, ToNodeId: uint32(joined.id)}
	require.Nil(cluster.t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) { agent.MoveReplica(move, done) }))
	cluster.world.RunFor(5 * time.Second)
	require.Len(cluster.t, joined.Store.ListReplicas(), 1)
	cluster.killNodes(cluster.listLiveNodes()...)

	restored.disk, restored.config.FS = backup, backup
	cluster.world.RunFor(firstClockOffset / 2)
	cluster.rebootAndRecover(founders[2:], 0)
	for id := range identity.NodeID(2) {
		require.Nil(cluster.t, cluster.setNodeState(id+1, pb.NodeState_NODE_STATE_DESTROYED))
	}
	return joined
}

func TestErasureIsRevokedByANodeThatJoinedBetweenTwoRecoveries(t *testing.T) {
	for name, firstClockOffset := range map[string]time.Duration{"lower epoch": 0, "higher epoch": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
			joined, via := cluster.recoverTwice(firstClockOffset), cluster.nodes[2]
			require.Equal(t, firstClockOffset != 0, joined.Directory.GetEpoch() > via.Directory.GetEpoch())
			childID := joined.Store.ListReplicas()[0].Descriptor.GetShardID()
			cluster.world.RunFor(firstClockOffset)
			response := cluster.serve(via, newPut(makeKey(7), []byte("replaces the value on the joined node")))
			require.Nil(t, response.Error)
			isErased := func() bool {
				return uint64(via.Directory.GetWatermarks().GetLowest()) >= response.Write.CommitTimestamp
			}
			cluster.waitUntil("the erasure", 5*erasureDeadline, isErased)

			require.NoError(t, cluster.startNode(joined))
			cluster.world.RunFor(3 * erasureDeadline)
			require.NotNil(t, joined.Store.GetRoute(childID))
			require.False(t, isErased(), "the erasure watermark ignores a running node")
			require.Equal(t, joined.address, via.Directory.GetNode(joined.id).GetAddress())
			for _, target := range cluster.nodes[2:5] {
				require.NoError(t, target.Directory.CheckReadiness(), "node %d", target.id)
			}
			require.Greater(t, cluster.joinAfterRecovery().id, joined.id)
		})
	}
}

func TestTwoRecoveriesAssignDifferentNodeIDs(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
	givenUp := cluster.recoverTwice(0)
	require.NotEqual(t, givenUp.id, cluster.joinAfterRecovery().id)
}
