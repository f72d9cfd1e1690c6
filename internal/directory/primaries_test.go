package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/transport"
)

const primaryTestNodeCount, primaryTestShardCount = 9, 72

// newConcentratedFleet returns three cells whose primaries serve a light load.
func newConcentratedFleet(t *testing.T) (_ *fleet, requestCounts []float64) {
	fleet := newFleet(t, primaryTestNodeCount)
	fleet.preSplit(primaryTestShardCount)
	requestCounts = fleet.startReads(primaryTestShardCount, 2000)
	fleet.world.RunFor(15 * time.Second)
	require.Equal(t, 3, fleet.countServingNodes(requestCounts))
	return fleet, requestCounts
}

// countServingNodes runs for 300 ms, and returns how many nodes had over a fiftieth of the requests.
func (fleet *fleet) countServingNodes(requestCounts []float64) (count int) {
	clear(requestCounts)
	fleet.world.RunFor(300 * time.Millisecond)
	total := 0.0
	for _, requestCount := range requestCounts {
		total += requestCount
	}
	return len(slices.DeleteFunc(slices.Clone(requestCounts), func(requestCount float64) bool { return requestCount <= total/50 }))
}

func TestFullLoopsSpreadTheCellsWithinASecond(t *testing.T) {
	fleet, requestCounts := newConcentratedFleet(t)
	fleet.requestCost = 2 * time.Millisecond
	fleet.world.RunFor(700 * time.Millisecond)
	require.Equal(t, primaryTestNodeCount, fleet.countServingNodes(requestCounts))
	fleet.requestCost = 0
	fleet.world.RunFor(40 * time.Second)
	require.Equal(t, 3, fleet.countServingNodes(requestCounts))
}

func TestNoLeadershipMovesAfterTheLoadHasEnded(t *testing.T) {
	fleet, _ := newConcentratedFleet(t)
	fleet.world.RunFor(time.Minute) // A new shard goes to its primary even if it is idle.
	fleet.requestCost = 2 * time.Millisecond
	fleet.world.RunFor(time.Second)
	fleet.areReadsStopped = true
	fleet.world.RunFor(3 * time.Second)
	require.Zero(t, fleet.runPhase("idle", func() { fleet.world.RunFor(time.Minute) }))
}

func TestRestartedPrimaryGetsNoLeadershipBack(t *testing.T) {
	fleet, requestCounts := newConcentratedFleet(t)
	primary := fleet.nodes[slices.Index(requestCounts, slices.Max(requestCounts))]
	fleet.isCutOff[primary.id] = true
	fleet.world.RunFor(15 * time.Second)
	require.Equal(t, 3, fleet.countServingNodes(requestCounts))
	fleet.restartNodes(primary)
	clear(fleet.isCutOff)
	initialLeaders, initialDescriptors := fleet.listLeaders(), fleet.listDescriptors()
	transferCount := fleet.runPhase("return", func() { fleet.world.RunFor(30 * time.Second) })
	var movedIDs, transferredIDs []identity.ShardID
	leaders := fleet.listLeaders()
	for index, descriptor := range fleet.listDescriptors() {
		id := descriptor.GetShardID()
		if !slices.Equal(placement.GetVoters(descriptor), placement.GetVoters(initialDescriptors[index])) {
			movedIDs = append(movedIDs, id)
		}
		if leaders[id] != initialLeaders[id] {
			transferredIDs = append(transferredIDs, id)
		}
	}
	require.Subset(t, movedIDs, transferredIDs, "only a shard whose voters have changed may change its leader")
	require.LessOrEqual(t, transferCount, len(transferredIDs), "a shard has changed its leader more than once")
	require.Zero(t, primary.countLeaderships())
}

func TestPrimaryWithACutLinkToACellMateLosesItsRole(t *testing.T) {
	fleet, requestCounts := newConcentratedFleet(t)
	primary := fleet.nodes[slices.Index(requestCounts, slices.Max(requestCounts))]
	// Only a cell mate has a replica of each shard that the primary leads.
	peers := primary.Liveness.ListPeers()
	for _, info := range primary.Store.ListReplicas() {
		if info.IsLeader && !info.Descriptor.GetShardID().IsSystem() {
			peers = slices.DeleteFunc(peers, func(peer identity.NodeID) bool { return info.Descriptor.FindReplica(peer) == nil })
		}
	}
	mate := peers[0]
	fleet.world.Partition([]identity.NodeID{primary.id}, []identity.NodeID{mate})
	fleet.world.RunFor(15 * time.Second)
	require.False(t, primary.Liveness.GetStats().IsPrimary)
	require.Zero(t, fleet.runPhase("cut link", func() { fleet.world.RunFor(10 * time.Second) }))
	fleet.world.Heal()
	fleet.world.RunFor(30 * time.Second)
	require.Equal(t, 3, fleet.countServingNodes(requestCounts))
}

func TestNodeLeadsNoShardWhileManyOfItsReplicasAreBehind(t *testing.T) {
	fleet := newFleet(t, 5)
	fleet.preSplit(20)
	target := fleet.nodes[fleet.getDirectoryLeader().id%5]
	fleet.killNodes(target)
	fleet.world.RunFor(5 * time.Second)
	// The replicas that one peer leads stay unverified, and the others could lead.
	blocked := fleet.nodes[target.id%5]
	fleet.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		return from != blocked.id || to != target.id || channel != transport.ChannelReplica
	})
	fleet.restartNodes(target)
	fleet.world.RunFor(10 * time.Second)
	require.Zero(t, target.countLeaderships())
	fleet.world.SetFilter(nil)
	fleet.waitUntil("the node leads its part", 10*time.Second, func() bool { return target.countLeaderships() >= 3 })
}

func TestPrimaryWithAFullDiskLosesItsRole(t *testing.T) {
	fleet, requestCounts := newConcentratedFleet(t)
	primary := fleet.nodes[slices.Index(requestCounts, slices.Max(requestCounts))]
	// Without its background tasks, the node measures its disk no more.
	primary.process.SetStalled(env.TaskFlush, true)
	primary.process.Post(func() {
		primary.Store.Disk.RecordDiskUsage(diskspace.Measurement{State: replica.DiskState{RefusesPuts: true, RefusesPointDeletes: true, RefusesWrites: true}})
	})
	fleet.world.RunFor(15 * time.Second)
	require.Equal(t, "disk full", primary.Store.Disk.GetDiskFault())
	require.False(t, primary.Liveness.GetStats().IsPrimary)
	require.Zero(t, fleet.runPhase("full disk", func() { fleet.world.RunFor(10 * time.Second) }))
}
