package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
)

func TestNodeThatLacksAReplicaIsNotReadyAndNoDrainCountsIt(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
	for _, target := range cluster.nodes {
		target.config.Budgets.SnapshotBytesPerSecond = 256 << 10
	}
	cluster.restartNodes(cluster.nodes...)
	cluster.waitUntilSettled()
	cluster.writeLargeRows(6)
	// The rate limit delays only rows that are in a checkpoint. Otherwise the data shard can be copied as fast as the directory.
	for _, target := range cluster.nodes {
		target.process.Post(func() {
			for _, replica := range target.Store.AppendReplicas(nil) {
				replica.RequestCheckpoint()
			}
		})
	}
	cluster.world.RunFor(5 * time.Second)
	drained, emptied := cluster.nodes[2], cluster.nodes[3]
	cluster.killNodes(emptied)
	require.NoError(t, emptied.disk.Remove("data/tables/MANIFEST"))
	cluster.restartNodes(emptied)
	cluster.waitUntil("the directory's replica is verified", time.Minute, func() bool {
		replicas := emptied.Store.ListReplicas()
		return len(replicas) == 1 && replicas[0].IsVerified && replicas[0].Descriptor.Id == 1
	})
	cluster.killNodes(cluster.nodes[4])
	drain := func() *pb.Error {
		return cluster.run(drained, func(via *directory.Directory, done func(*pb.Error)) { via.Drain(false, done) })
	}
	assert.ErrorContains(t, emptied.Directory.CheckReadiness(), "such as shard 2")
	assert.Contains(t, drain().GetMessage(), "shard 2 has no quorum")
	require.Len(t, emptied.Store.ListReplicas(), 1)
	require.True(t, emptied.Store.Repair.Loss.IsAffected(2))

	cluster.waitUntilSettled()
	require.NoError(t, emptied.Directory.CheckReadiness())
	require.Nil(t, drain())
}

func TestNoDrainCountsAFullOrStalledDisk(t *testing.T) {
	for fault, setFault := range map[string]func(target *testNode, hasFault bool){
		"disk stalled": func(target *testNode, hasFault bool) { target.process.SetStalled(env.TaskLog, hasFault) },
		"disk full": func(target *testNode, hasFault bool) {
			const capacityBytes = 1 << 30
			require.NoError(t, target.disk.ResizeBallast("data", 0))
			target.disk.SetCapacity(capacityBytes)
			if usage, err := target.disk.GetDiskUsage("data"); assert.NoError(t, err) && hasFault {
				target.disk.SetCapacity(int64(capacityBytes - usage.AvailableBytes))
			}
		},
	} {
		t.Run(fault, func(t *testing.T) {
			cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
			cluster.waitUntilSettled()
			drained, faulty := cluster.nodes[2], cluster.nodes[3]
			drain := func() *pb.Error {
				return cluster.run(drained, func(via *directory.Directory, done func(*pb.Error)) { via.Drain(false, done) })
			}
			cluster.killNodes(cluster.nodes[4])
			setFault(faulty, true)
			if fault == "disk stalled" {
				cluster.writeLargeRows(1)
			}
			cluster.world.RunFor(3 * time.Second)
			assert.Equal(t, fault, faulty.Store.Disk.GetDiskFault())
			assert.Contains(t, drain().GetMessage(), "has no quorum")
			setFault(faulty, false)
			cluster.world.RunFor(3 * time.Second)
			require.Nil(t, drain())
		})
	}
}
