package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/version"
)

// giveUpChanges runs change, and returns the founders to their earlier disks. The fifth stays down,
// and all running nodes found a successor.
func (cluster *testCluster) giveUpChanges(change func()) {
	founders := cluster.nodes[:5]
	var backups []*memfs.FS
	for _, founder := range founders[:4] {
		backups = append(backups, founder.disk.Clone())
	}
	change()
	cluster.world.RunFor(3 * time.Second)
	cluster.killNodes(founders...)
	for index, founder := range founders[:4] {
		founder.disk, founder.config.FS, founder.config.Witness = backups[index], backups[index], &raftlog.MemoryWitness{}
		require.NoError(cluster.t, cluster.startNode(founder))
	}
	cluster.recoverLiveNodes()
}

func (cluster *testCluster) recoverLiveNodes() {
	t, members := cluster.t, cluster.listLiveNodes()
	cluster.world.RunFor(time.Second)
	restartWith := func(target *testNode, state recovery.NodeState, request *recovery.Request) error {
		request.ClusterId = uint64(state.GetClusterID())
		state, _ = state.HandleRequest(request, 1)
		cluster.killNodes(target)
		require.NoError(t, state.Write(target.disk, target.config.DataDirectory))
		return cluster.startNode(target)
	}
	var states []recovery.NodeState
	var reports []*recovery.Report
	for _, target := range members {
		var frozen *node.FrozenError
		require.ErrorAs(t, restartWith(target, target.GetRecoveryState(), &recovery.Request{Freeze: true}), &frozen)
		states, reports = append(states, frozen.State), append(reports, frozen.Report)
	}
	plan, err := recovery.MakePlan(reports, cluster.newRandom().Uint64())
	require.NoError(t, err)
	for index, target := range members {
		require.NoError(t, restartWith(target, states[index], &recovery.Request{Plan: plan}))
	}
	cluster.getDirectoryLeader()
}

func (cluster *testCluster) storeSetting(name, value string) {
	require.Nil(cluster.t, cluster.setSetting(cluster.nodes[0], name, []byte(value)))
}

func TestNodesDropTheSettingsThatARecoveryGaveUp(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	cluster.storeSetting("changed", "kept")
	cluster.world.RunFor(2 * time.Second)
	cluster.giveUpChanges(func() {
		cluster.storeSetting("changed", "given up")
		cluster.storeSetting("added", "given up")
	})
	expected := map[string]string{"changed": "kept", "added": ""}
	for _, target := range slices.Backward(cluster.listLiveNodes()) {
		for _, name := range []string{"added", "changed"} {
			require.Nil(t, cluster.run(target, func(agent *directory.Directory, done func(*pb.Error)) { agent.SyncSetting(name, done) }))
			require.Equal(t, expected[name], string(target.Directory.GetSetting(name)), "setting %q on node %d", name, target.id)
		}
	}

	cluster.world.RunFor(time.Second)
	cluster.restartNodes(cluster.nodes[5])
	require.Empty(t, cluster.nodes[5].Directory.GetSetting("added"))
}

func TestRecoveryReusesNoNodeIDAndRegistersTheForgottenNode(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
	cluster.giveUpChanges(func() { cluster.addNodes(1) })
	registration, failure := await(cluster, cluster.nodes[0], func(done func(*directory.Registration, *pb.Error)) {
		cluster.nodes[0].Directory.Register("another token", "another address", "", version.LatestClusterVersion, done)
	})
	require.Nil(t, failure)
	require.Greater(t, registration.NodeId, uint32(6))
	cluster.waitUntil("node 6 is registered", 10*time.Second, func() bool {
		return cluster.nodes[0].Directory.GetNode(6).GetAddress() == cluster.nodes[5].address
	})
}

func TestShardWhoseSplitWasGivenUpLeavesEveryCatalog(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	splitAt := func(key string) identity.ShardID {
		via := cluster.nodes[0]
		require.Nil(t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) { agent.SplitShard([]byte(key), done) }))
		cluster.world.RunFor(2 * time.Second)
		return via.Routes.Find([]byte(key)).Shard.GetShardID()
	}
	var givenUpID identity.ShardID
	cluster.giveUpChanges(func() { givenUpID = splitAt("m") })
	cluster.world.RunFor(5 * time.Second)
	require.NotEqual(t, givenUpID, splitAt("t"))
	for _, target := range cluster.listLiveNodes() {
		require.Nil(t, target.Directory.GetRoute(givenUpID), "node %d", target.id)
	}
}

// The data shard lives on other nodes than the directory, so it keeps the hold's policy through the recovery.
func TestShardsDropAHoldThatARecoveryOfTheDirectoryGaveUp(t *testing.T) {
	cluster := newTestCluster(t, 8, directory.Tuning{DisableBalancing: true})
	for index := range uint32(3) {
		require.Nil(t, cluster.run(cluster.nodes[0], func(agent *directory.Directory, done func(*pb.Error)) {
			agent.MoveReplica(&pb.MoveReplicaRequest{ShardId: 2, FromNodeId: index + 1, ToNodeId: index + 6}, done)
		}))
		cluster.world.RunFor(3 * time.Second)
	}
	hasHold := func() bool {
		return slices.ContainsFunc(cluster.nodes[7].Store.AppendReplicas(nil), func(local *replica.Replica) bool {
			return len(local.GetState().GCPolicy.GetHolds()) > 0
		})
	}
	cluster.giveUpChanges(func() {
		via := cluster.nodes[0]
		_, failure := await(cluster, via, func(done func(*pb.Hold, *pb.Error)) {
			via.Purges.Holds.CreateHold(&pb.CreateHoldRequest{Name: "given-up", Span: pb.NewSpan(keyspan.Span{})}, hold.Owner{}, done)
		})
		require.Nil(t, failure)
		cluster.waitUntil("the shard has the hold", 5*time.Second, hasHold)
	})
	cluster.waitUntil("the shard has no hold", 20*time.Second, func() bool { return !hasHold() })
}

// Node 6 joins and receives a replica in the history that is given up. It then stays down with its rows.
func TestErasureWaitsForANodeThatNoRunningNodeKnows(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
	cluster.writeRows(10)
	via := cluster.nodes[0]
	cluster.giveUpChanges(func() {
		cluster.addNodes(1)
		cluster.world.RunFor(2 * time.Second)
		require.Nil(t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) {
			agent.MoveReplica(&pb.MoveReplicaRequest{ShardId: 2, FromNodeId: 1, ToNodeId: 6}, done)
		}))
		cluster.world.RunFor(5 * time.Second)
		require.NotNil(t, cluster.nodes[5].Store.GetRoute(2))
		cluster.killNodes(cluster.nodes[5])
	})
	cluster.world.RunFor(5 * time.Second)
	require.Nil(t, via.Directory.GetNode(6))
	response := cluster.serve(via, newPut(makeKey(0), []byte("replaces the value on node 6")))
	isErased := func() bool { return uint64(via.Directory.GetErasedThrough()) >= response.Write.CommitTimestamp }
	cluster.world.RunFor(3 * erasureDeadline)
	require.False(t, isErased(), "the erasure watermark ignores node 6")

	require.Nil(t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) { agent.FinishRecovery(nil, done) }))
	cluster.waitUntil("the erasure", erasureDeadline, isErased)
}

// The data shard lives mostly on other nodes than the directory, so it keeps its voter on node 8 through the recovery.
func TestStoppedVoterWhoseRegistrationWasGivenUpIsReplaced(t *testing.T) {
	cluster := newTestCluster(t, 7, directory.Tuning{DisableBalancing: true})
	moveReplica := func(from, to uint32) {
		require.Nil(t, cluster.run(cluster.nodes[0], func(agent *directory.Directory, done func(*pb.Error)) {
			agent.MoveReplica(&pb.MoveReplicaRequest{ShardId: 2, FromNodeId: from, ToNodeId: to}, done)
		}))
		cluster.world.RunFor(5 * time.Second)
	}
	moveReplica(1, 7)
	moveReplica(3, 6)
	cluster.giveUpChanges(func() {
		cluster.addNodes(1)
		cluster.world.RunFor(2 * time.Second)
		moveReplica(2, 8)
		cluster.killNodes(cluster.nodes[7])
	})
	cluster.waitUntil("every voter runs", time.Minute, func() bool { return cluster.isFullyReplicated(5) })
}
