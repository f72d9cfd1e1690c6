package directory_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/placement"
)

// writeLargeRows writes rowCount incompressible rows of 1 MiB.
func (cluster *testCluster) writeLargeRows(rowCount int) {
	random := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		cluster.serve(cluster.getLiveNode(), newPut(makeKey(index), value))
	}
}

// startSlowRepair kills a voter of the data shard, and returns it and the node that has just become a learner.
func startSlowRepair(t *testing.T) (cluster *testCluster, dead, learner *testNode) {
	cluster = newTestCluster(t, 9, directory.Tuning{DisableBalancing: true, RepairDelay: 5 * time.Second})
	for _, target := range cluster.nodes {
		target.config.Budgets.SnapshotBytesPerSecond = 512 << 10
	}
	cluster.restartNodes(cluster.nodes...)
	cluster.waitUntilSettled()
	cluster.writeLargeRows(4)
	dead = cluster.nodes[0]
	cluster.killNodes(dead)
	cluster.waitUntil("the shard has a learner", time.Minute, func() bool {
		for _, target := range cluster.listLiveNodes() {
			for _, replica := range target.Store.GetRoute(2).GetShard().GetReplicas() {
				if replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER {
					learner = cluster.nodes[replica.GetNode()-1]
				}
			}
		}
		return learner != nil
	})
	return cluster, dead, learner
}

func (cluster *testCluster) requireRepairWithout(excluded ...*testNode) {
	cluster.waitUntil("another node has the replica", 2*time.Minute, func() bool {
		descriptor := cluster.listDescriptors()[1]
		return !placement.IsChanging(descriptor) && !slices.ContainsFunc(excluded, func(target *testNode) bool { return descriptor.FindReplica(target.id) != nil })
	})
	require.Len(cluster.t, cluster.listDescriptors()[1].Replicas, pb.DefaultReplicationFactor)
}

func TestRepairLeavesALearnerWhoseDiskFills(t *testing.T) {
	cluster, dead, learner := startSlowRepair(t)
	learner.fillDisk(t, 64<<20, 5<<20)
	cluster.requireRepairWithout(dead, learner)
}

func TestRepairLeavesALearnerWhoseDiskCannotHoldTheShard(t *testing.T) {
	const reserveBytes = 16 << 20
	cluster, dead, learner := startSlowRepair(t)
	learner.fillDisk(t, 64<<20, reserveBytes+1<<20)
	cluster.requireRepairWithout(dead, learner)
}

func TestRepairLeavesALearnerWhoseDiskStalls(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before its snapshot": 0, "during its snapshot": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			cluster, dead, learner := startSlowRepair(t)
			cluster.world.RunFor(delay)
			for _, class := range []env.TaskClass{env.TaskLog, env.TaskFlush, env.TaskBackground} {
				learner.process.SetStalled(class, true)
			}
			cluster.requireRepairWithout(dead, learner)
		})
	}
}
