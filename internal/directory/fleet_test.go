package directory_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

var (
	fleetNodeCount  = flag.Int("fleet-nodes", 18, "the number of nodes of TestFleet")
	fleetShardCount = flag.Int("fleet-shards", 540, "the number of shards of TestFleet")
)

// fleet counts the traffic of each node of a large testCluster.
type fleet struct {
	*testCluster
	// These are indexed by node ID.
	sentBytes, receivedBytes []float64
	isCutOff                 []bool
	// requestCost is the busy time of each read of startReads.
	requestCost time.Duration
	// areReadsStopped ends the reads of startReads.
	areReadsStopped bool
}

func (fleet *fleet) countTransfers() (count uint64) {
	for _, target := range fleet.nodes {
		count += target.Directory.GetStats().TransferCount
	}
	return count
}

// runPhase logs the traffic during phase, and returns its number of leadership transfers.
func (fleet *fleet) runPhase(name string, phase func()) (transferCount int) {
	clear(fleet.sentBytes)
	clear(fleet.receivedBytes)
	startTime, initialCount := fleet.world.GetMonotonicTime(), fleet.countTransfers()
	phase()
	elapsed, transferCount := fleet.world.GetMonotonicTime()-startTime, int(fleet.countTransfers()-initialCount)
	sent, received := slices.Sorted(slices.Values(fleet.sentBytes[1:])), slices.Sorted(slices.Values(fleet.receivedBytes[1:]))
	divisor, count := 1000*elapsed.Seconds(), len(sent)
	fleet.t.Logf("%-28s %6.2f s, %5d transfers; KB/s of the median node: %5.0f sent, %5.0f received; most sent: %6.0f, then %5.0f",
		name, elapsed.Seconds(), transferCount, sent[count/2]/divisor, received[count/2]/divisor, sent[count-1]/divisor, sent[count-2]/divisor)
	return transferCount
}

// listLeaders returns the leaders among the nodes that run and are not cut off.
func (fleet *fleet) listLeaders() map[identity.ShardID]identity.NodeID {
	leaders := map[identity.ShardID]identity.NodeID{}
	for _, target := range fleet.listLiveNodes() {
		for _, replica := range target.Store.ListReplicas() {
			if replica.IsLeader && !fleet.isCutOff[target.id] {
				leaders[replica.Descriptor.GetShardID()] = target.id
			}
		}
	}
	return leaders
}

func (fleet *fleet) waitForLeaders(timeout time.Duration) {
	shardCount := len(fleet.listDescriptors())
	fleet.waitUntil("every shard has a leader", timeout, func() bool { return len(fleet.listLeaders()) == shardCount })
}

// waitForHints waits until observer knows 99% of the leaders.
func (fleet *fleet) waitForHints(observer *testNode) {
	fleet.waitUntil("a node knows the leaders", 2*time.Minute, func() bool {
		fleet.world.RunFor(400 * time.Millisecond)
		leaders, staleCount := fleet.listLeaders(), 0
		for shardID, leader := range leaders {
			if identity.NodeID(observer.Directory.GetRoute(shardID).GetLeaderNodeId()) != leader {
				staleCount++
			}
		}
		return staleCount <= len(leaders)/100
	})
}

func newFleet(t *testing.T, nodeCount int) *fleet {
	fleet := &fleet{
		testCluster: newTestCluster(t, nodeCount, directory.Tuning{DisableMerges: true}),
		sentBytes:   make([]float64, nodeCount+1), receivedBytes: make([]float64, nodeCount+1), isCutOff: make([]bool, nodeCount+1),
	}
	fleet.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, payload []byte) bool {
		fleet.sentBytes[from] += float64(len(payload))
		fleet.receivedBytes[to] += float64(len(payload))
		return fleet.isCutOff[from] == fleet.isCutOff[to]
	})
	return fleet
}

func TestFleet(t *testing.T) {
	nodeCount, shardCount := *fleetNodeCount, *fleetShardCount
	fleet := newFleet(t, nodeCount)
	runFor := func(duration time.Duration) func() { return func() { fleet.world.RunFor(duration) } }
	fleet.runPhase("pre-split", func() { fleet.preSplit(shardCount) })
	fleet.runPhase("balancing", runFor(15*time.Second))
	require.LessOrEqual(t, fleet.runPhase("idle", runFor(5*time.Second)), shardCount/100)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	t.Logf("heap per node: %.1f MB", float64(memory.HeapAlloc)/1e6/float64(nodeCount))

	leader, lostCount := fleet.getDirectoryLeader(), 0
	observer := fleet.nodes[int(leader.id)%zoneCount]
	for _, target := range fleet.nodes {
		if target.config.Zone == leader.config.Zone {
			fleet.isCutOff[target.id], lostCount = true, lostCount+target.countLeaderships()
		}
	}
	t.Logf("the zone of the directory's leader has %d leaderships", lostCount)
	transferCount := fleet.runPhase("zone cut off: elections", func() { fleet.waitForLeaders(600 * time.Millisecond) })
	transferCount += fleet.runPhase("zone cut off: hints", func() { fleet.waitForHints(observer) })
	transferCount += fleet.runPhase("zone cut off: balancing", runFor(10*time.Second))
	require.Less(t, transferCount, 3*lostCount/2)
	clear(fleet.isCutOff)
	transferCount = fleet.runPhase("zone returns", runFor(3*time.Second))
	transferCount += fleet.runPhase("zone returns: balancing", runFor(10*time.Second))
	require.Less(t, transferCount, 3*lostCount/2)

	fleet.killNodes(fleet.getDirectoryLeader())
	fleet.runPhase("directory's leader killed", func() { fleet.waitForLeaders(100 * time.Millisecond) })
	fleet.runPhase("after that", runFor(5*time.Second))
}
