package directory_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/version"
)

func (cluster *testCluster) setSetting(via *testNode, name string, value []byte) *pb.Error {
	return cluster.run(via, func(via *directory.Directory, done func(*pb.Error)) {
		via.UpdateSetting(name, func([]byte) ([]byte, *pb.Error) { return value, nil }, done)
	})
}

func TestRegistrationIsIdempotentAcrossLeaders(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	first, failure := cluster.register("new", version.LatestClusterVersion)
	require.Nil(t, failure)
	require.EqualValues(t, 6, first.NodeId)
	require.Len(t, first.Seed.Addresses, 5)

	cluster.killNodes(cluster.getDirectoryLeader())
	for token, expected := range map[string]uint32{"new": 6, "token-2": 3, "other": 7} {
		registration, failure := cluster.register(token, version.LatestClusterVersion)
		require.Nil(t, failure)
		require.Equal(t, expected, registration.NodeId, token)
	}
	_, failure = cluster.register("", version.LatestClusterVersion)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
}

func TestConcurrentSettingUpdatesAllApply(t *testing.T) {
	cluster := newTestCluster(t, 7, directory.Tuning{})
	var watched []byte
	cluster.nodes[6].Directory.WatchSetting("members", func(value []byte) { watched = value })
	doneCount := 0
	for _, via := range cluster.nodes {
		member := byte(via.id)
		via.Loop.Post(func() {
			via.Directory.UpdateSetting("members", func(old []byte) ([]byte, *pb.Error) {
				return append(bytes.ReplaceAll(old, []byte{member}, nil), member), nil
			}, func(failure *pb.Error) {
				require.Nil(t, failure)
				require.Contains(t, via.Directory.GetSetting("members"), member)
				doneCount++
			})
		})
	}
	cluster.waitUntil("every update is visible", 15*time.Second, func() bool { return doneCount == 7 && len(watched) == 7 })
	require.ElementsMatch(t, []byte{1, 2, 3, 4, 5, 6, 7}, watched)

	require.Nil(t, cluster.setSetting(cluster.nodes[6], "members", nil))
	require.Empty(t, watched)
	require.Contains(t, cluster.setSetting(cluster.nodes[0], "large", make([]byte, directory.MaxSettingBytes+1)).GetMessage(), "above the limit of 262144")
}

func TestRestartedNodeServesWhileTheDirectoryIsDown(t *testing.T) {
	cluster := newTestCluster(t, 20, directory.Tuning{})
	cluster.preSplit(40)
	cluster.writeRows(40)
	require.Nil(t, cluster.setSetting(cluster.nodes[0], "name", []byte("value")))
	cluster.world.RunFor(20 * time.Second)
	descriptors := cluster.listDescriptors()
	for _, voter := range placement.GetVoters(descriptors[0])[:3] {
		cluster.killNodes(cluster.nodes[voter-1])
	}
	restarted := cluster.getLiveNode()
	cluster.restartNodes(restarted)
	require.Equal(t, []byte("value"), restarted.Directory.GetSetting("name"))
	require.Len(t, restarted.Routes.List(keyspan.Span{}), 40)

	servedCount := 0
	for index, descriptor := range descriptors[1:] {
		if descriptor.HasQuorum(func(id identity.ReplicaID) bool {
			return id.GetNode() != restarted.id && cluster.nodes[id.GetNode()-1].process.IsAlive()
		}) {
			require.Equal(t, makeKey(index), cluster.serve(restarted, &pb.Request{Get: &pb.GetRequest{Key: makeKey(index)}}).Get.Row.GetValue())
			cluster.serve(restarted, newPut(makeKey(index), nil))
			servedCount++
		}
	}
	require.Greater(t, servedCount, 20)
	require.False(t, restarted.Directory.IsSynced())
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, cluster.setSetting(restarted, "name", nil).GetCode())

	statuses, _ := await(cluster, restarted, func(done func([]directory.NodeStatus, *pb.Error)) {
		restarted.Directory.ListNodeStatuses(func(statuses []directory.NodeStatus) { done(statuses, nil) })
	})
	for index, status := range statuses {
		require.Equal(t, cluster.nodes[index].process.IsAlive(), status.Summary != nil)
	}
	require.Len(t, statuses, 20)
}

func TestDamagedCacheIsFetchedAgain(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{})
	cluster.world.RunFor(3 * time.Second)
	for _, target := range []*testNode{cluster.nodes[0], cluster.nodes[5]} {
		require.True(t, target.disk.Corrupt("data/directory-cache", 40))
		cluster.restartNodes(target)
		require.Empty(t, target.Directory.ListNodes())
		cluster.waitUntil("the records are back", 10*time.Second, func() bool { return len(target.Directory.ListNodes()) == 6 })
	}
}

func TestNodeChangesItsAddress(t *testing.T) {
	cluster := newTestCluster(t, 8, directory.Tuning{})
	cluster.world.RunFor(time.Second)
	cluster.nodes[1].address = "elsewhere"
	cluster.restartNodes(cluster.nodes[1])
	cluster.waitUntil("the address is known", 5*time.Second, func() bool { return cluster.nodes[7].Directory.GetAddress(2) == "elsewhere" })
	cluster.waitUntilSettled()
}

func TestIdleShardsAddNoFeedTraffic(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{})
	cluster.preSplit(300)
	cluster.world.RunFor(20 * time.Second)
	getRecordCount := func(stats directory.Stats) uint64 { return stats.ReceivedRecordCount }
	getReportCount := func(stats directory.Stats) uint64 { return stats.ReportCount }
	recordCount, reportCount := cluster.sumStats(getRecordCount), cluster.sumStats(getReportCount)
	cluster.world.RunFor(10 * time.Second)
	// Only the cluster record changes, with the erasure watermark.
	require.LessOrEqual(t, cluster.sumStats(getRecordCount)-recordCount, uint64(6*10))
	require.LessOrEqual(t, cluster.sumStats(getReportCount)-reportCount, uint64(6*12))
}

func TestVersionIsFinalizedOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{MaxVersion: oldVersion})
	finalize := func(version uint32) *pb.Error {
		cluster.world.RunFor(3 * time.Second)
		return cluster.run(cluster.nodes[0], func(via *directory.Directory, done func(*pb.Error)) { via.FinalizeVersion(version, nil, done) })
	}
	for _, target := range cluster.nodes {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, finalize(newVersion).GetCode())
		target.config.Tuning.MaxVersion = newVersion
		cluster.restartNodes(target)
	}
	require.EqualValues(t, oldVersion, cluster.nodes[0].Directory.GetClusterVersion())
	require.Nil(t, finalize(newVersion))
	require.EqualValues(t, newVersion, cluster.nodes[0].Directory.GetClusterVersion())
	require.Contains(t, finalize(oldVersion).GetMessage(), "cannot be lowered")
	_, failure := cluster.register("old", oldVersion)
	require.Contains(t, failure.GetMessage(), fmt.Sprint("the cluster is at version ", newVersion))

	cluster.killNodes(cluster.nodes[3])
	cluster.nodes[3].config.Tuning.MaxVersion = oldVersion
	require.ErrorContains(t, cluster.startNode(cluster.nodes[3]), "upgrade the binary")
}

func TestErasureWaitsForEveryDisk(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{})
	via, secret := cluster.nodes[0], []byte("a value that must leave every disk")
	purge := func() hlc.Timestamp {
		request := &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte("k")))}}}
		return hlc.Timestamp(cluster.serve(via, request).Write.CommitTimestamp)
	}
	countCopies := func() (count int) {
		for _, target := range cluster.listLiveNodes() {
			for _, path := range target.disk.ListFiles() {
				count += bytes.Count(target.disk.ReadFile(path), secret)
			}
		}
		return count
	}
	cluster.serve(via, newPut([]byte("key"), secret))
	commit := purge()
	require.GreaterOrEqual(t, countCopies(), 3)
	cluster.waitUntil("the purge is erased", erasureDeadline+5*time.Second, func() bool { return via.Directory.GetErasedThrough() >= commit })
	require.Zero(t, countCopies())

	require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, cluster.setNodeState(3, pb.NodeState_NODE_STATE_DESTROYED).GetCode())
	cluster.serve(via, newPut([]byte("key"), secret))
	cluster.killNodes(cluster.nodes[2])
	commit = purge()
	cluster.world.RunFor(2 * erasureDeadline)
	require.Less(t, via.Directory.GetErasedThrough(), commit)
	evidence, _ := await(cluster, via, via.Directory.GetErasureEvidence)
	require.Len(t, evidence.Nodes, len(cluster.nodes))
	for _, node := range evidence.Nodes {
		require.Equal(t, node.NodeId != 3, node.Reported.ToMap().GetLowest() >= commit, "node %d", node.NodeId)
	}

	require.Nil(t, cluster.setNodeState(3, pb.NodeState_NODE_STATE_DESTROYED))
	cluster.waitUntil("the purge is erased", erasureDeadline, func() bool { return via.Directory.GetErasedThrough() >= commit })
	require.Zero(t, countCopies())
	cluster.waitUntil("the replicas are rebuilt", 10*time.Second, func() bool { return cluster.isFullyReplicated(2) })
	cluster.restartNodes(cluster.nodes[2])
	cluster.waitUntil("the node stops itself", 10*time.Second, func() bool { return cluster.nodes[2].failure != nil })
	require.ErrorContains(t, cluster.nodes[2].failure, "declared destroyed")
	cluster.killNodes(cluster.nodes...)
	require.ErrorContains(t, cluster.startNode(cluster.nodes[2]), "declared destroyed", "the node remembers its state without the directory")
}

func TestJoinedNodeFindsTheDirectoryPastSilentReplicas(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	registration, failure := cluster.register("token-5", version.LatestClusterVersion)
	require.Nil(t, failure)
	registration.Seed.Route = &pb.Route{Shard: registration.Seed.Route.Shard}
	cluster.nodes[0].process.PowerOff()
	cluster.nodes[1].process.PowerOff()
	cluster.createNode(nil, registration.Seed)
	cluster.waitUntil("the new node has the records", 15*time.Second, cluster.nodes[5].Directory.IsSynced)
}
