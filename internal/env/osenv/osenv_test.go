package osenv

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

func startLoop(t testing.TB) *Loop {
	loop, err := NewLoop()
	require.NoError(t, err)
	go loop.Run()
	t.Cleanup(loop.Stop)
	return loop
}

func TestCycleContinuesWithTheEarliestPhase(t *testing.T) {
	loop := startLoop(t)
	var actual []string
	record := func(name string) func() { return func() { actual = append(actual, name) } }
	done := make(chan struct{})
	loop.Post(func() {
		loop.Schedule(2*time.Millisecond, func() { close(done) })
		loop.Schedule(time.Millisecond, record("timer"))
		loop.Schedule(0, record("cancelled")).Cancel()
		loop.Defer(env.PhaseSend, record("send"))
		loop.Defer(env.PhaseSubmit, func() { loop.Defer(env.PhasePropose, record("second propose")) })
		loop.Defer(env.PhaseSubmit, record("submit"))
		loop.Defer(env.PhasePropose, record("first propose"))
	})
	<-done
	require.ElementsMatch(t, []string{"first propose", "second propose", "submit", "send", "timer"}, actual)
	require.Equal(t, []string{"first propose", "second propose", "submit", "send"}, actual[:4])
}

func TestConcurrentPostsKeepTheirOrder(t *testing.T) {
	const posterCount, postCount = 8, 2000
	loop := startLoop(t)
	var orderedCounts [posterCount]int
	var posters sync.WaitGroup
	for poster := range posterCount {
		posters.Go(func() {
			for sequence := range postCount {
				loop.Post(func() {
					if orderedCounts[poster] == sequence {
						orderedCounts[poster]++
					}
				})
				if sequence%100 == 99 {
					_ = loop.Call(func() {})
				}
			}
		})
	}
	posters.Wait()
	for _, actual := range orderedCounts {
		require.Equal(t, postCount, actual)
	}
}

func TestCallFailsAfterStop(t *testing.T) {
	loop := startLoop(t)
	loop.Stop()
	require.ErrorIs(t, loop.Call(func() {}), ErrStopped)
}

func TestBlockedClassDelaysNoOther(t *testing.T) {
	const taskCount = 1000
	executor := startExecutor(t)
	release, results := make(chan struct{}), make(chan env.TaskClass, taskCount+1)
	for range taskCount {
		executor.Submit(env.TaskBackground, func() {
			<-release
			results <- env.TaskBackground
		})
	}
	executor.Submit(env.TaskRead, func() { results <- env.TaskRead })
	require.Equal(t, env.TaskRead, <-results)
	close(release)
	for range taskCount {
		require.Equal(t, env.TaskBackground, <-results)
	}
}

func TestEventIsDroppedIfItsInterestEndsEarlierInTheCycle(t *testing.T) {
	loop, err := NewLoop()
	require.NoError(t, err)
	defer loop.poller.close()
	readable, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(readable)
	watch, err := loop.Watch(readable, func(isReadable, _ bool) { require.False(t, isReadable) })
	require.NoError(t, err)
	loop.poller.collectEvents(0)
	require.Len(t, loop.poller.events, 1)
	loop.Post(func() { require.NoError(t, watch.SetReadInterest(false)) })
	loop.runCycle()
}
