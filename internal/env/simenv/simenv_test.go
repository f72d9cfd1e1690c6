package simenv

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// runExchange sends 200 numbered messages from node 1 to node 2, and returns those that arrive.
func runExchange(world *World) (received []byte) {
	sender := world.StartProcess().NewTransport(1, "", nil)
	world.StartProcess().NewTransport(2, "", nil).Register(transport.ChannelRPC, func(_ identity.NodeID, payload []byte) {
		received = append(received, payload...)
	})
	for number := range byte(200) {
		sender.Send(2, transport.ChannelRPC, []byte{number})
	}
	world.RunFor(time.Second)
	return received
}

func TestSeedDeterminesTheRun(t *testing.T) {
	getHash := func(seed uint64) uint64 {
		world := NewWorld(seed)
		runExchange(world)
		return world.GetTraceHash()
	}
	expected := getHash(1)
	require.Equal(t, expected, getHash(1))
	require.NotEqual(t, expected, getHash(2))
}

func TestNetworkFaults(t *testing.T) {
	runWith := func(conditions Conditions) []byte {
		world := NewWorld(1)
		world.SetLinkConditions(1, 2, conditions)
		return runExchange(world)
	}
	healthy := runWith(DefaultConditions)
	require.Len(t, healthy, 200)
	require.True(t, slices.IsSorted(healthy))
	require.InDelta(t, 100, len(runWith(Conditions{LossProbability: 0.5})), 30)
	require.Len(t, runWith(Conditions{DuplicateProbability: 1}), 400)
	reordered := runWith(Conditions{ReorderProbability: 0.1, ReorderDelay: time.Millisecond})
	require.ElementsMatch(t, healthy, reordered)
	require.False(t, slices.IsSorted(reordered))

	world := NewWorld(1)
	world.SetBlocked(2, 1, true)
	require.Len(t, runExchange(world), 200)
	world.SetBlocked(1, 2, true)
	require.Empty(t, runExchange(world))
}

func TestDelayedMessageOfEarlierBootIsDropped(t *testing.T) {
	world := NewWorld(1)
	var received []string
	receiver := world.StartProcess().NewTransport(2, "address", nil)
	receiver.Register(transport.ChannelRPC, func(_ identity.NodeID, payload []byte) { received = append(received, string(payload)) })
	for _, payload := range []string{"old", "new"} {
		sender := world.StartProcess().NewTransport(1, "", nil)
		require.False(t, sender.Send(2, transport.ChannelRPC, nil))
		sender.SetAddress(2, "address")
		world.Heal()
		if payload == "old" {
			world.SetLinkConditions(1, 2, Conditions{ReorderProbability: 1, ReorderDelay: time.Hour})
		}
		require.True(t, sender.Send(2, transport.ChannelRPC, []byte(payload)))
		world.RunFor(time.Millisecond)
	}
	world.RunFor(time.Hour)
	require.Equal(t, []string{"new"}, received)
}

func TestLazyMessageWaitsForSendOrTimer(t *testing.T) {
	world := NewWorld(1)
	var actual string
	sender := world.StartProcess().NewTransport(1, "", nil)
	world.StartProcess().NewTransport(2, "", nil).Register(transport.ChannelRPC, func(_ identity.NodeID, payload []byte) { actual += string(payload) })
	sender.SendLazy(2, transport.ChannelRPC, []byte("a"))
	world.RunFor(time.Millisecond)
	require.Empty(t, actual)
	sender.Send(2, transport.ChannelRPC, []byte("b"))
	sender.SendLazy(2, transport.ChannelRPC, []byte("c"))
	world.RunFor(time.Millisecond)
	require.Equal(t, "ab", actual)
	world.RunFor(transport.MaxLazyDelay)
	require.Equal(t, "abc", actual)
}

func TestPauseStallAndKill(t *testing.T) {
	world := NewWorld(1)
	process := world.StartProcess()
	var actual []string
	submitWork := func() {
		actual = nil
		process.Schedule(time.Millisecond, func() { actual = append(actual, "timer") })
		process.Submit(env.TaskLog, func() { actual = append(actual, "task") })
	}
	submitWork()
	process.Pause()
	process.SetStalled(env.TaskLog, true)
	world.RunFor(time.Second)
	require.Empty(t, actual)
	process.Resume()
	world.RunFor(time.Second)
	require.Equal(t, []string{"timer"}, actual)
	process.SetStalled(env.TaskLog, false)
	world.RunFor(time.Second)
	require.Equal(t, []string{"timer", "task"}, actual)

	submitWork()
	process.Kill()
	require.False(t, world.RunUntil(func() bool { return actual != nil }, time.Second))
}

func TestFreezeCountsTowardsATimersExtension(t *testing.T) {
	for freezeDuration, expectedTime := range map[time.Duration]time.Duration{4 * time.Second: 10 * time.Second, 20 * time.Second: 21 * time.Second} {
		world := NewWorld(1)
		process := world.StartProcess()
		process.SetTimerExtension(func(delay time.Duration) time.Duration { return 10 * delay })
		var expirationTimes []time.Duration
		recordTime := func() { expirationTimes = append(expirationTimes, world.now.Round(time.Second)) }
		process.Schedule(time.Second, recordTime)
		cancelled, resume := process.Schedule(time.Second, recordTime), process.Freeze()
		world.RunFor(freezeDuration)
		resume()
		cancelled.Cancel()
		world.RunFor(time.Minute)
		require.Equal(t, []time.Duration{expectedTime}, expirationTimes)
	}
}
