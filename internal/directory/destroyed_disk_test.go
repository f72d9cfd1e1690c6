package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

func TestOnlyALaterNodeReplacesADestroyedDiskThatHasReported(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	via, destroyed := cluster.nodes[0], cluster.nodes[2]
	registerAtItsAddress := func(token string) {
		_, failure := await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
			via.Directory.Register(token, destroyed.address, getZone(2), directory.CurrentVersion, done)
		})
		require.Nil(t, failure)
	}
	isErased := func() bool { return via.Directory.GetNode(destroyed.id).IsErased }
	cluster.serve(via, newPut([]byte("key"), []byte("value")))
	cluster.killNodes(destroyed)
	cluster.world.RunFor(10 * time.Second)
	registerAtItsAddress("before")
	cluster.world.RunFor(10 * time.Second)
	require.Nil(t, cluster.setNodeState(3, pb.NodeState_NODE_STATE_DESTROYED))
	cluster.waitUntil("the disk counts as erased", 10*time.Second, isErased)

	cluster.restartNodes(destroyed)
	cluster.waitUntil("the node stops itself", 10*time.Second, func() bool { return destroyed.failure != nil })
	cluster.world.RunFor(10 * time.Second)
	require.False(t, isErased())
	registerAtItsAddress("after")
	cluster.waitUntil("the disk counts as erased", 10*time.Second, isErased)
}

func TestFifthVoterIsRemovedOnlyIfFiveNodesNeverRanTogether(t *testing.T) {
	for expectedCount, isLostFirst := range map[int]bool{4: true, 5: false} {
		t.Run(fmt.Sprint(expectedCount, " voters"), func(t *testing.T) {
			cluster := newTestCluster(t, 4, directory.Tuning{})
			via, lost := cluster.nodes[0], cluster.nodes[3]
			if isLostFirst {
				cluster.killNodes(lost)
				cluster.world.RunFor(time.Second)
			}
			registration, failure := await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
				via.Directory.Register("token-4", "address-4", getZone(4), directory.CurrentVersion, done)
			})
			require.Nil(t, failure)
			cluster.createNode(nil, registration.Seed)
			cluster.restartNodes(cluster.nodes[4])
			cluster.world.RunFor(30 * time.Second)
			requireVoterCount := func(expected int) {
				for _, descriptor := range cluster.listDescriptors() {
					require.Len(t, descriptor.Replicas, expected)
				}
			}
			requireVoterCount(5)
			// The next leader of the directory has seen neither the registration nor the reports.
			cluster.killNodes(cluster.nodes...)
			cluster.restartNodes(slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == lost })...)
			cluster.world.RunFor(30 * time.Second)
			require.Nil(t, cluster.setNodeState(lost.id, pb.NodeState_NODE_STATE_DESTROYED))
			cluster.world.RunFor(time.Minute)
			requireVoterCount(expectedCount)
		})
	}
}

func TestFiveVotersRemainIfTheDirectorysLeaderIsLostAsTheyForm(t *testing.T) {
	cluster := newTestCluster(t, 4, directory.Tuning{})
	lost := cluster.getDirectoryLeader()
	via := cluster.nodes[int(lost.id)%4]
	registration, failure := await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
		via.Directory.Register("token-4", "address-4", getZone(4), directory.CurrentVersion, done)
	})
	require.Nil(t, failure)
	cluster.createNode(nil, registration.Seed)
	cluster.restartNodes(cluster.nodes[4])
	cluster.waitUntil("the fifth node has a replica", time.Minute, cluster.nodes[4].Store.HasReplicas)
	cluster.killNodes(lost)
	cluster.world.RunFor(30 * time.Second)
	require.Nil(t, cluster.setNodeState(lost.id, pb.NodeState_NODE_STATE_DESTROYED))
	cluster.world.RunFor(time.Minute)
	for _, descriptor := range cluster.listDescriptors() {
		require.Len(t, descriptor.Replicas, 5)
	}
}

func TestFiveVotersRemainAfterAnAddressWasReused(t *testing.T) {
	cluster := newTestCluster(t, 4, directory.Tuning{})
	via, moved := cluster.nodes[0], cluster.nodes[3]
	formerAddress := moved.address
	// Node 5 registers at the address of node 4, and the two exchange their addresses.
	cluster.killNodes(moved)
	registration, failure := await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
		via.Directory.Register("token-4", formerAddress, getZone(4), directory.CurrentVersion, done)
	})
	require.Nil(t, failure)
	cluster.createNode(nil, registration.Seed)
	lost := cluster.nodes[4]
	moved.address, lost.address = lost.address, formerAddress
	cluster.restartNodes(lost, moved)
	cluster.waitUntil("five voters run", time.Minute, func() bool { return cluster.isFullyReplicated(2) })

	cluster.killNodes(lost)
	moved.address = formerAddress
	cluster.restartNodes(moved)
	cluster.world.RunFor(30 * time.Second)
	require.Nil(t, cluster.setNodeState(lost.id, pb.NodeState_NODE_STATE_DESTROYED))
	cluster.world.RunFor(time.Minute)
	for _, descriptor := range cluster.listDescriptors() {
		require.Len(t, descriptor.Replicas, 5)
	}
}
