package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestRestartedNodeNeverFollowsTwoWrongClocks(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		const offset = 30 * 24 * time.Hour
		nodes[4].process.SetClockOffset(offset)
		nodes[5].process.Kill()
		for id := range identity.NodeID(3) {
			world.SetBlocked(id+1, 5, true)
		}
		restarted := startNode(world, 5, 5)
		restarted.process.SetClockOffset(offset)
		// The right clocks arrive one at a time.
		clock := restarted.options.Clock
		for id := range identity.NodeID(3) {
			world.RunFor(time.Second)
			require.False(t, clock.HasReference(), "%d right clocks are known", id)
			world.SetBlocked(id+1, 5, false)
		}
		world.RunFor(time.Second)
		require.WithinDuration(t, world.GetWallTime(), clock.GetTimestamp().ToTime(), maxOffset)
	})
}

func TestRestartedNodeTakesThreeAgreeingClocks(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[3:] {
			node.process.Kill()
		}
		restarted := startNode(world, 5, 5)
		for node, offset := range map[*testNode]time.Duration{nodes[1]: -450 * time.Millisecond, nodes[2]: -400 * time.Millisecond, restarted: 450 * time.Millisecond} {
			node.process.SetClockOffset(offset)
		}
		world.RunFor(time.Second)
		require.True(t, restarted.options.Clock.HasReference())
	})
}

func TestQuorumOfThreeVotersGetsAClockReferenceWhileItsOtherPeersAreDown(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[2:] {
			node.process.Kill()
		}
		restarted := startNode(world, 2, 4)
		restarted.options.ReplicationFactor = 3
		restarted.process.SetClockOffset(time.Hour)
		world.RunFor(time.Second)
		require.False(t, restarted.options.Clock.HasReference(), "the two clocks disagree")
		restarted.process.SetClockOffset(0)
		world.RunFor(time.Second)
		require.True(t, restarted.options.Clock.HasReference())
	})
}

func TestLongRoundTripsGiveAClockReference(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		const delay = maxOffset/4 + 10*time.Millisecond
		world.SetConditions(simenv.Conditions{Latency: simenv.Latency{Min: delay, Max: delay}})
		for index, offset := range []time.Duration{0, time.Hour} {
			id := identity.NodeID(4 + index)
			nodes[id].process.Kill()
			nodes[id] = startNode(world, id, 5)
			nodes[id].process.SetClockOffset(offset)
		}
		world.RunFor(2 * time.Second)
		for _, node := range nodes[4:] {
			require.True(t, node.options.Clock.HasReference())
			require.WithinDuration(t, world.GetWallTime(), node.options.Clock.GetTimestamp().ToTime(), maxOffset)
		}
	})
}

func TestLongFirstRoundTripsDoNotConfirmPartOfAWrongClocksLead(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		const delay = 10 * maxOffset
		nodes[5].process.Kill()
		world.SetConditions(simenv.Conditions{Latency: simenv.Latency{Min: delay, Max: delay}})
		restarted := startNode(world, 5, 5)
		restarted.process.SetClockOffset(time.Hour)
		world.RunFor(10 * delay)
		require.True(t, restarted.options.Clock.HasReference())
		require.Less(t, restarted.options.Clock.GetReferenceTime().ToTime().Sub(world.GetWallTime()), maxOffset)
	})
}

// The three wrong clocks, of nine, are the first that the restarted node knows.
func TestRestartedNodeWaitsForAMajorityOfTheLiveClocks(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		const offset = 30 * 24 * time.Hour
		nodes[9].process.Kill()
		setRightClocksBlocked := func(isBlocked bool) {
			for id := range identity.NodeID(6) {
				world.SetBlocked(id+1, 9, isBlocked)
			}
		}
		setRightClocksBlocked(true)
		nodes[9] = startNode(world, 9, 9)
		for _, node := range nodes[7:] {
			node.process.SetClockOffset(offset)
		}
		clock := nodes[9].options.Clock
		world.RunFor(Timeout - HeartbeatInterval/2)
		require.False(t, clock.HasReference())
		setRightClocksBlocked(false)
		world.RunFor(time.Second)
		require.WithinDuration(t, world.GetWallTime(), clock.GetReferenceTime().ToTime(), maxOffset)
	})
}

// Three nodes can be the majority of a shard, which must serve whatever the other nodes do.
func TestRestartedNodeTakesThreeAgreeingClocksOnceTheOtherPeersAreDown(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[3:] {
			node.process.Kill()
		}
		restarted := startNode(world, 9, 9)
		world.RunFor(time.Second)
		require.True(t, restarted.options.Clock.HasReference())
	})
}

func TestNodesOfOneMachineCountAsOneClock(t *testing.T) {
	runSeeds(t, 7, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		machines := []string{1: "a", "a", "a", "a", "b", "c", ""}
		for id, node := range nodes[1:] {
			node.options.GetMachine = func(id identity.NodeID) string { return machines[id] }
			if machines[id+1] == "a" {
				node.process.SetClockOffset(time.Hour)
			}
		}
		world.RunFor(time.Second)
		for id, node := range nodes[1:] {
			require.WithinDuration(t, world.GetWallTime(), node.options.Clock.GetReferenceTime().ToTime(), maxOffset, "node %d", id+1)
			require.Equal(t, machines[id+1] != "a", node.CanLead(identity.NodeID(id+1)), "node %d", id+1)
		}
	})
}

func TestWrongClockOfOneOfTwoMachinesIsOutvotedByTheOtherNodes(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		machines := []string{1: "a", "a", "a", "b", "b"}
		for index, node := range nodes[1:] {
			node.options.GetMachine = func(id identity.NodeID) string { return machines[id] }
			if machines[index+1] == "b" {
				node.process.SetClockOffset(time.Hour)
			}
		}
		world.RunFor(time.Second)
		for index, node := range nodes[1:] {
			require.WithinDuration(t, world.GetWallTime(), node.options.Clock.GetReferenceTime().ToTime(), maxOffset, "node %d", index+1)
		}
	})
}

func TestQuorumOnTwoOfFourMachinesGetsAClockReference(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[3:] {
			node.process.Kill()
		}
		machines, restarted := []string{1: "a", "a", "b", "c", "d"}, startNode(world, 3, 5)
		restarted.options.GetMachine = func(id identity.NodeID) string { return machines[id] }
		restarted.process.SetClockOffset(time.Hour)
		world.RunFor(time.Second)
		require.False(t, restarted.options.Clock.HasReference(), "the two clocks disagree")
		restarted.process.SetClockOffset(0)
		world.RunFor(time.Second)
		require.True(t, restarted.options.Clock.HasReference())
	})
}
