package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

const maxOffset = 500 * time.Millisecond

type peerEvent struct {
	node  identity.NodeID
	event Event
}

type testNode struct {
	*Monitor
	process   *simenv.Process
	syncDelay time.Duration
	events    []peerEvent
}

func startNode(world *simenv.World, id identity.NodeID, watchedCount int) *testNode {
	node := &testNode{process: world.StartProcess()}
	clock := hlc.NewClock(node.process, maxOffset)
	node.Monitor = New(Options{
		NodeID: id, Loop: node.process, Transport: node.process.NewTransport(id, "", clock), Clock: clock,
		GetCPUTime:   node.process.GetCPUTime,
		GetBusyTime:  node.process.GetBusyTime,
		GetSyncDelay: func() time.Duration { return node.syncDelay },
	})
	node.Subscribe(func(peer identity.NodeID, event Event) { node.events = append(node.events, peerEvent{peer, event}) })
	for index := range watchedCount {
		node.Watch(identity.NodeID(index + 1))
	}
	return node
}

// runSeeds passes nodes indexed by ID. With an odd seed their clocks, and so their ticks, differ.
func runSeeds(t *testing.T, nodeCount int, check func(t *testing.T, world *simenv.World, nodes []*testNode)) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			world, nodes := simenv.NewWorld(seed), make([]*testNode, nodeCount+1)
			for id := 1; id <= nodeCount; id++ {
				nodes[id] = startNode(world, identity.NodeID(id), nodeCount)
				nodes[id].process.SetClockOffset(time.Duration(seed % 2 * world.GetRandom().Uint64N(uint64(HeartbeatInterval))))
			}
			world.RunFor(time.Second)
			for _, node := range nodes[1:] {
				require.Equal(t, nodeCount-1, node.GetStats().LiveCount)
				node.events = nil
			}
			check(t, world, nodes)
		})
	}
}

func TestDelayAndLossCauseNoEvent(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		world.SetConditions(simenv.Conditions{
			Latency: simenv.Latency{Max: 80 * time.Millisecond}, LossProbability: 0.01, DuplicateProbability: 0.1,
		})
		world.RunFor(time.Minute)
		for _, node := range nodes[1:] {
			require.Empty(t, node.events)
		}
	})
}

func TestKilledPeerIsDownAtOnceAndUpAfterRestart(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		nodes[2].process.Kill()
		world.RunFor(2 * time.Millisecond)
		require.False(t, nodes[1].CanLead(2))
		startNode(world, 2, 2)
		world.RunFor(HeartbeatInterval + 5*time.Millisecond)
		require.Equal(t, []peerEvent{{2, EventDown}, {2, EventRestarted}, {2, EventUp}}, nodes[1].events)
	})
}

func TestSilentRestartIsReported(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		nodes[2].process.PowerOff()
		startNode(world, 2, 2)
		world.RunFor(time.Second)
		require.Equal(t, []peerEvent{{2, EventRestarted}}, nodes[1].events)
	})
}

func TestBootThatEndsBeforeItsFirstHeartbeatCountsAsARestart(t *testing.T) {
	world := simenv.NewWorld(1)
	watcher, shortLived := startNode(world, 1, 2), startNode(world, 2, 0)
	shortLived.process.Post(func() { shortLived.options.Transport.Send(1, transport.ChannelReplica, []byte("append")) })
	world.RunFor(5 * time.Millisecond)
	watcher.Watch(2)
	shortLived.process.PowerOff()
	startNode(world, 2, 2)
	world.RunFor(time.Second)
	require.Contains(t, watcher.events, peerEvent{2, EventRestarted})
}

func TestOneWayPartitionIsDownOnBothSides(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		world.SetBlocked(1, 2, true)
		world.RunFor(Timeout - 2*HeartbeatInterval)
		require.True(t, nodes[1].IsLive(2) && nodes[2].IsLive(1))
		world.RunFor(4*HeartbeatInterval + 5*time.Millisecond)
		require.False(t, nodes[1].IsLive(2) || nodes[2].IsLive(1))
		world.RunFor(5 * time.Second)
		world.Heal()
		world.RunFor(HeartbeatInterval + 5*time.Millisecond)
		require.Equal(t, []peerEvent{{2, EventDown}, {2, EventUp}}, nodes[1].events)
		require.Equal(t, []peerEvent{{1, EventDown}, {1, EventUp}}, nodes[2].events)
	})
}

func TestPausedNodeDoesNotBlameItsPeers(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		nodes[1].process.Pause()
		world.RunFor(Timeout + HeartbeatInterval + 5*time.Millisecond)
		require.False(t, nodes[2].IsLive(1))
		world.RunFor(10 * time.Second)
		nodes[1].process.Resume()
		world.RunFor(2 * time.Second)
		require.Empty(t, nodes[1].events)
		require.Equal(t, []peerEvent{{1, EventDown}, {1, EventUp}}, nodes[2].events)
	})
}

func TestTimeoutGrowsOnlyWhileThreeNodesStall(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		stallNode := func(id identity.NodeID) (wasDown bool) {
			nodes[id].process.Pause()
			world.RunFor(time.Second)
			wasDown = !nodes[1].IsLive(id)
			nodes[id].process.Resume()
			world.RunFor(3 * HeartbeatInterval)
			return wasDown
		}
		stallNode(1)
		require.True(t, stallNode(2))
		require.False(t, nodes[5].ShouldLead(2))
		require.True(t, stallNode(3))
		require.False(t, stallNode(2))
		require.Equal(t, Timeout, nodes[5].GetStats().Timeout, "a node that does not stall")
		world.RunFor(3 * Probation)
		require.True(t, nodes[5].ShouldLead(2))
		require.True(t, stallNode(2))
	})
}

func TestPeerThatDoesNotWatchStillReplies(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		nodes[2].Watch(1)
		nodes[2].Unwatch(1)
		require.Equal(t, 1, nodes[2].GetStats().WatchedCount)
		nodes[2].Unwatch(1)
		require.Equal(t, 0, nodes[2].GetStats().WatchedCount)
		world.RunFor(5 * time.Second)
		require.Empty(t, nodes[1].events)
	})
}

func TestRestrictionsReachPeers(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for expected, setFault := range map[Restriction]func(scale time.Duration){
			RestrictionDiskStalled: func(scale time.Duration) { nodes[1].syncDelay = scale * (Timeout + 1) },
			RestrictionDraining:    func(scale time.Duration) { nodes[1].SetDraining(scale != 0) },
			RestrictionClockOffset: func(scale time.Duration) { nodes[1].process.SetClockOffset(scale * 2 * maxOffset) },
		} {
			setFault(1)
			world.RunFor(3*HeartbeatInterval/2 + 5*time.Millisecond)
			for _, node := range nodes[1:] {
				require.Equal(t, expected, node.GetRestrictions(1))
				require.True(t, node.IsLive(1) && !node.CanLead(1) && node.CanLead(2))
			}
			setFault(0)
			world.RunFor(3*HeartbeatInterval/2 + 5*time.Millisecond)
			for _, node := range nodes[1:] {
				require.Equal(t, []peerEvent{{1, EventEligibility}, {1, EventEligibility}}, node.events)
				node.events = nil
			}
		}
	})
}

func TestWrongClocksFollowTheMedian(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for id, offset := range []time.Duration{time.Hour, time.Hour, 0, 0, 0} {
			nodes[id+1].process.SetClockOffset(offset)
		}
		world.RunFor(time.Second)
		world.Partition([]identity.NodeID{1}, []identity.NodeID{2, 3, 4, 5})
		world.RunFor(2 * time.Second)
		for id, node := range nodes[1:] {
			require.WithinDuration(t, world.GetWallTime(), node.options.Clock.GetTimestamp().ToTime(), 2*time.Millisecond, "node %d", id+1)
		}
	})
}

func FuzzDecodeHeartbeat(f *testing.F) {
	f.Add(heartbeat{isPeriodic: true, restrictions: 3, wallTime: 4, sendTime: 5, echoTime: 6, holdDelay: -1, silence: 7}.appendEncoded(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, isValid := decodeHeartbeat(payload); isValid {
			require.Equal(t, payload[1:heartbeatBytes], message.appendEncoded(nil)[1:heartbeatBytes])
		}
	})
}
